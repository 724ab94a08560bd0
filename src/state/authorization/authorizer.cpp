#include "state/authorization/authorizer.h"

#include <mutex>

namespace rangefs {

using nfs::Status;

AccessMask Authorizer::get_allowed_access(const Credentials& caller, const FileSecurity& file) {
  AccessMask allowed = 0;
  if (caller.is_root()) {
    const bool is_executable = (file.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    allowed = kMayRead | kMayWrite | kMaySearch | (is_executable ? kMayExecute : 0);
  } else {
    const int shift = caller.uid == file.uid ? 6 : (caller.is_in_group(file.gid) ? 3 : 0);
    allowed = file.mode >> shift & S_IRWXO;
    if ((allowed & kMayExecute) != 0) allowed |= kMaySearch;
  }
  return allowed & caller.permission_mask;
}

Status Authorizer::check_access(const Credentials& caller, const FileSecurity& file,
                                AccessMask required) {
  return (get_allowed_access(caller, file) & required) == required ? Status::kOk : Status::kAccess;
}

Status Authorizer::check_search(const Credentials& caller, const FileMetadata& directory) const {
  const Status status = check_access(caller, get_security(directory), kMaySearch);
  if (status != Status::kOk || !has_volume_parents_) return status;
  const std::shared_lock lock{mutex_};
  const auto parent = volume_parents_.find(directory.file_id);
  return parent == volume_parents_.end() ? Status::kOk
                                         : check_access(caller, parent->second, kMaySearch);
}

void Authorizer::set_volume_parents(absl::btree_map<FileId, FileSecurity> parents) {
  const std::unique_lock lock{mutex_};
  volume_parents_ = std::move(parents);
  has_volume_parents_ = !volume_parents_.empty();
}

}  // namespace rangefs
