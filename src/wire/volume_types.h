#pragma once

// The private operations that tell a client of all referrals at once. See docs/protocol.md.

#include "wire/attributes.h"
#include "wire/opcodes.h"

namespace rangefs::nfs {

/// The result is a vector of FsLocations, one for each referral that every user can reach.
struct ListReferralsArgs {
  static constexpr Op kOp = Op::kListReferrals;
};

/// The same referrals without a session. It must be the only operation of its compound.
struct DescribeNamespaceArgs {
  static constexpr Op kOp = Op::kDescribeNamespace;
};

struct VolumeLocation {
  std::vector<std::string> path;
  uint32_t server_list_index = 0;
  std::optional<std::vector<std::string>> remote_path;  ///< Absent if it equals `path`.
};

struct NamespaceDescription {
  std::string root_filehandle;
  std::vector<std::vector<std::string>> server_lists;
  std::vector<VolumeLocation> volumes;
};

}  // namespace rangefs::nfs
