#pragma once

// POSIX permission rules over mode bits.

#include <boost/container/small_vector.hpp>

#include "state/model/result.h"
#include "wire/rpc.h"

namespace rangefs {

inline constexpr uint32_t kMayExecute = 1;
inline constexpr uint32_t kMayWrite = 2;
inline constexpr uint32_t kMayRead = 4;

/// The caller, after root squashing. The default is the anonymous user.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector allocates nothing.
struct Credentials {
  static constexpr uint32_t kNobody = 65534;
  /// As `gid`: the caller has no primary group. Its new files get the group `kNobody`.
  static constexpr uint32_t kNoGroup = UINT32_MAX;
  static constexpr uint32_t kAllPermissions = kMayRead | kMayWrite | kMayExecute;

  uint32_t uid = kNobody;
  uint32_t gid = kNobody;
  boost::container::small_vector<uint32_t, AuthSys::kMaxGroupCount> groups;
  /// What the client's rule allows on the current file, even to root and to the file's owner.
  uint32_t permission_mask = kAllPermissions;

  bool operator==(const Credentials&) const = default;
  [[nodiscard]] bool is_root() const { return uid == 0; }
  [[nodiscard]] bool is_owner_of(const FileMetadata& file) const {
    return is_root() || uid == file.uid;
  }
  [[nodiscard]] bool is_in_group(uint32_t group) const;
};

Credentials make_credentials(const AuthSys& credential);
/// Replaces user and group 0 with the anonymous ones.
void squash_root(Credentials& caller);

/// The kMay* bits that the caller has on `file`.
uint32_t get_permissions(const Credentials& caller, const FileMetadata& file);
Status check_permissions(const Credentials& caller, const FileMetadata& file, uint32_t required);
/// For the kShare* bits of `share_access`. Execute permission allows reading.
Status check_open_permissions(const Credentials& caller, const FileMetadata& file,
                              uint32_t share_access);
/// Like `check_open_permissions`, for a file that the caller already has open. Its owner always
/// passes, because a mode change does not affect open descriptors.
Status check_io_permissions(const Credentials& caller, const FileMetadata& file,
                            uint32_t share_access);
/// For removing or renaming the name of `file` in `directory`.
Status check_unlink_permissions(const Credentials& caller, const FileMetadata& directory,
                                const FileMetadata& file);

/// Checks the mode and ownership changes in `update`, and clears the set-ID bits that they drop.
Status authorize_update(const Credentials& caller, const FileMetadata& file,
                        MetadataUpdate& update);
/// Checks the requested ownership of a new file, and fills in its default owner, group and mode.
Status authorize_creation(const Credentials& caller, const FileMetadata& directory, NewFile& file);
/// The mode that `file` must get before the caller modifies its data, if that differs.
std::optional<uint32_t> get_mode_after_write(const Credentials& caller, const FileMetadata& file);

}  // namespace rangefs
