#pragma once

// See "Directory leases" in docs/protocol.md.

#include <string_view>
#include <vector>

#include "wire/opcodes.h"

namespace rangefs::nfs {

/// One of the two things that a client can cache about a directory.
struct DirectoryPart {
  uint64_t directory_id = 0;
  /// True for its name in its parent, and its owner and group. False for its attributes, and the
  /// absence of names in it.
  bool is_location = false;
  auto operator<=>(const DirectoryPart&) const = default;
};

/// Renews the client's one lease on all its cached directories, and adds the current directory to
/// them. The result is an optional CacheDirectoryResult, which is absent for any other file.
struct CacheDirectoryArgs {
  static constexpr Op kOp = Op::kCacheDirectory;
  std::string_view own_name;  ///< If this is the directory's name, its location is requested too.
  uint64_t epoch = 0;
  uint64_t applied_serial = 0;  ///< The client has applied the recalls of `epoch` up to this one.
};

/// CB_RECALL_DIRECTORY. The result is a uint32_t: the microseconds until the last copy expires.
struct DirectoryRecall {
  DirectoryPart part;
  uint64_t epoch = 0;
  uint64_t serial = 0;  ///< Positive, and increasing within an epoch.
};

struct CacheDirectoryResult {
  uint32_t lease_us = 0;
  uint64_t epoch = 0;  ///< The lease covers only what was granted in the same epoch.
  std::vector<DirectoryRecall> recalls;  ///< Unacknowledged. The lease does not cover these.
  bool has_contents = false;
  uint64_t parent_id = 0;  ///< Not 0 if the location is granted.
};

}  // namespace rangefs::nfs
