#include "state/authorization/authorizer.h"

#include <algorithm>
#include <mutex>

namespace rangefs {

using nfs::Status;

AccessMask Authorizer::get_allowed_access(const Credentials& caller, const FileSecurity& file) {
  AccessMask allowed = 0;
  if (caller.is_root()) {
    const bool is_executable = (file.mode & kExecuteBits) != 0;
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

bool Authorizer::may_restrict_search(const FileSecurity& previous, const FileSecurity& updated) {
  if (is_searchable_by_all(updated)) return false;
  return previous.uid != updated.uid || previous.gid != updated.gid ||
         (previous.mode & ~updated.mode & kExecuteBits) != 0;
}

Status Authorizer::check_search(const Credentials& caller, const FileMetadata& directory) const {
  const Status status = check_access(caller, get_security(directory), kMaySearch);
  if (status != Status::kOk || !has_volume_parents_ || directory.volume_id != 0) return status;
  const std::shared_lock lock{mutex_};
  if (!volume_parents_) return Status::kDelay;
  const auto [first, end] = volume_parents_->equal_range(directory.file_id);
  const bool is_allowed = std::all_of(first, end, [&](const auto& parent) {
    return check_access(caller, parent.second, kMaySearch) == Status::kOk;
  });
  return is_allowed ? Status::kOk : Status::kAccess;
}

void Authorizer::set_volume_parents(std::optional<ParentTable> parents) {
  const std::unique_lock lock{mutex_};
  volume_parents_ = std::move(parents);
  has_volume_parents_ = !volume_parents_ || !volume_parents_->empty();
}

}  // namespace rangefs
