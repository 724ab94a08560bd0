#pragma once

// See "Entry leases" in docs/protocol.md.

#include <optional>
#include <string_view>
#include <vector>

#include "wire/attributes.h"
#include "wire/opcodes.h"

namespace rangefs::nfs {

inline constexpr size_t kMaxLeasedEntryCount = 512;

/// Looks up `names` in the current directory, and leases the files that they name.
struct LeaseEntriesArgs {
  static constexpr Op kOp = Op::kLeaseEntries;
  std::vector<std::string_view> names;
  Bitmap mask;
};

struct LeaseEntriesResult {
  uint32_t lease_us = 0;
  std::vector<std::optional<Attributes>> entries;  ///< For each name. Absent unless it is leased.
};

}  // namespace rangefs::nfs
