#include "state/authorization/authorizer.h"

#include <algorithm>
#include <mutex>

namespace rangefs {

using nfs::Status;

namespace {

constexpr uint32_t kListingBits = kExecuteBits | S_IRUSR | S_IRGRP | S_IROTH;

bool has_all(uint32_t permissions, uint32_t required) { return (required & ~permissions) == 0; }

/// For a caller other than root. `required` has the values of a mode's bits.
bool is_permitted(const Credentials& caller, const FileSecurity& file, uint32_t required) {
  const uint32_t mode = file.acl ? file.acl.get_mode() : file.mode;
  if (caller.uid == file.uid) return has_all(mode >> 6, required);
  // As on Linux, an ACL with an empty mask has no effect.
  if (!file.acl || (mode & S_IRWXG) == 0) {
    if (caller.is_in_group(file.gid)) return has_all(mode >> 3, required);
    return has_all(mode, required) &&
           (file.gid <= caller.last_listed_group || has_all(mode >> 3, required));
  }
  bool has_group_entry = false;
  for (const auto& [tag, id, permissions] : file.acl.get_entries()) {
    const bool is_granted = has_all(permissions & mode >> 3, required);
    if (tag == AclTag::kUser && id == caller.uid) return is_granted;
    if ((tag == AclTag::kOwningGroup && caller.is_in_group(file.gid)) ||
        (tag == AclTag::kGroup && caller.is_in_group(id))) {
      if (is_granted) return true;
      has_group_entry = true;
    } else if (!is_granted && (tag == AclTag::kOwningGroup || tag == AclTag::kGroup)) {
      has_group_entry |= (tag == AclTag::kGroup ? id : file.gid) > caller.last_listed_group;
    }
  }
  return !has_group_entry && has_all(mode, required);
}

}  // namespace

AccessMask Authorizer::get_allowed_access(const Credentials& caller, const FileSecurity& file) {
  AccessMask allowed = 0;
  for (const AccessMask permission : {kMayExecute, kMayWrite, kMayRead, kMaySearch}) {
    if (check_access(caller, file, permission) == Status::kOk) allowed |= permission;
  }
  return allowed;
}

Status Authorizer::check_access(const Credentials& caller, const FileSecurity& file,
                                AccessMask required) {
  if (!has_all(caller.permission_mask, required)) return Status::kAccess;
  const bool is_allowed =
      caller.is_root()
          ? (required & kMayExecute) == 0 || (file.mode & kExecuteBits) != 0
          : is_permitted(caller, file,
                         (required & S_IRWXO) | ((required & kMaySearch) != 0 ? kMayExecute : 0));
  return is_allowed ? Status::kOk : Status::kAccess;
}

bool Authorizer::is_public(const FileSecurity& directory) {
  return has_all(get_narrowed_mode(directory), kListingBits);
}

bool Authorizer::may_restrict_access(const FileSecurity& previous, const FileSecurity& updated) {
  if (is_public(updated)) return false;
  return previous.uid != updated.uid || previous.gid != updated.gid ||
         previous.acl != updated.acl || (previous.mode & ~updated.mode & kListingBits) != 0;
}

Status Authorizer::check_directory_access(const Credentials& caller, const FileMetadata& directory,
                                          AccessMask required) const {
  const Status status = check_access(caller, get_security(directory), required);
  if (status != Status::kOk || !has_volume_parents_ || directory.volume_id != 0) return status;
  const std::shared_lock lock{mutex_};
  if (!volume_parents_) return Status::kDelay;
  const auto [first, end] = volume_parents_->equal_range(directory.file_id);
  const bool is_allowed = std::all_of(first, end, [&](const auto& parent) {
    return check_access(caller, parent.second, required) == Status::kOk;
  });
  return is_allowed ? Status::kOk : Status::kAccess;
}

Status Authorizer::check_former_access(const Credentials& caller, const FileMetadata& file,
                                       LogPosition position, AccessMask required) const {
  const Status status = check_access(caller, get_security(file), required);
  if (status != Status::kOk || holds_namespace_root_ || file.volume_id != 0) return status;
  const std::shared_lock lock{mutex_};
  if (!volume_parents_) return Status::kDelay;
  const auto [first, end] = parent_history_.equal_range(file.file_id);
  const bool is_allowed = std::all_of(first, end, [&](const auto& entry) {
    const ParentPeriod& period = entry.second;
    return position < period.start_position || position > period.end_position ||
           check_access(caller, period.security, required) == Status::kOk;
  });
  return is_allowed ? Status::kOk : Status::kAccess;
}

Status Authorizer::check_new_entry(const Credentials& caller, const FileMetadata& directory) const {
  return holds_namespace_root_ || directory.volume_id != 0 || caller.is_root() ? Status::kOk
                                                                               : Status::kRoFs;
}

void Authorizer::set_parent_history(const std::vector<ParentPeriod>& periods) {
  const std::unique_lock lock{mutex_};
  parent_history_.clear();
  for (const ParentPeriod& period : periods) parent_history_.emplace(period.directory_id, period);
}

void Authorizer::set_volume_parents(std::optional<ParentTable> parents) {
  const std::unique_lock lock{mutex_};
  holds_namespace_root_ = false;
  volume_parents_ = std::move(parents);
  has_volume_parents_ = !volume_parents_ || !volume_parents_->empty();
}

}  // namespace rangefs
