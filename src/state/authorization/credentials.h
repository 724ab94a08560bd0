#pragma once

#include <boost/container/small_vector.hpp>

#include "base/file_security.h"
#include "wire/rpc.h"

namespace rangefs {

/// A set of kMay* bits. The first three have the values of a mode's.
using AccessMask = uint32_t;
inline constexpr AccessMask kMayExecute = 1;
inline constexpr AccessMask kMayWrite = 2;
inline constexpr AccessMask kMayRead = 4;
inline constexpr AccessMask kMaySearch = 8;  ///< Look up names in a directory.

/// The caller, after root squashing. The default is the anonymous user.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector allocates nothing.
struct Credentials {
  static constexpr uint32_t kNobody = 65534;
  /// As `gid`: the caller has no primary group. Its new files get the group `kNobody`.
  static constexpr uint32_t kNoGroup = UINT32_MAX;
  static constexpr AccessMask kAllPermissions = kMayRead | kMayWrite | kMayExecute | kMaySearch;

  uint32_t uid = kNobody;
  uint32_t gid = kNobody;
  boost::container::small_vector<uint32_t, AuthSys::kMaxGroupCount> groups;
  /// What the client's rule allows on the current file, even to root and to the file's owner.
  AccessMask permission_mask = kAllPermissions;
  /// The caller may be in any group above this one: Linux fills a full list with the lowest IDs.
  uint32_t last_listed_group = kNoGroup;

  bool operator==(const Credentials&) const = default;
  [[nodiscard]] bool is_root() const { return uid == 0; }
  /// `file` is a FileSecurity or a FileMetadata.
  [[nodiscard]] bool is_owner_of(const auto& file) const { return is_root() || uid == file.uid; }
  [[nodiscard]] bool is_in_group(uint32_t group) const;
};

Credentials make_credentials(const AuthSys& credential);
/// Replaces user and group 0 with the anonymous ones.
void squash_root(Credentials& caller);

}  // namespace rangefs
