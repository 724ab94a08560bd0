#include "client/locking/lock_limit.h"

namespace rangefs::client {
namespace {

constexpr size_t kMinQuotaStep = 16;

size_t count_locks(FileState& file) {
  return file.locks.take_contents().table.get_lock_count() + file.pending_split_count;
}

/// Takes back every file's unused quota.
void recount_locks(CoreState& core) {
  core.reserved_lock_count = 0;
  for (const auto& [handle, file] : core.files) {
    LocalLocks::Contents& contents = file->locks.take_contents();
    contents.lock_quota = count_locks(*file);
    core.reserved_lock_count += contents.lock_quota;
    core.schedule_advance(*file);
  }
}

bool reserve_table_entry(CoreState& core, FileState& file, bool is_for_unlock) {
  LocalLocks::Contents& contents = file.locks.take_contents();
  const size_t lock_count = count_locks(file);
  if (lock_count < contents.lock_quota) return true;
  core.reserved_lock_count += lock_count - std::exchange(contents.lock_quota, lock_count);
  const size_t limit = core.session.get_max_lock_count();
  if (core.reserved_lock_count >= limit) recount_locks(core);
  if (core.reserved_lock_count >= limit)
    return is_for_unlock && core.reserved_lock_count < 2 * limit;
  const size_t step =
      std::min(std::max(kMinQuotaStep, lock_count), limit - core.reserved_lock_count);
  contents.lock_quota += step;
  core.reserved_lock_count += step;
  return true;
}

}  // namespace

bool reserve_lock(CoreState& core, FileState& file) {
  return reserve_table_entry(core, file, /*is_for_unlock=*/false);
}

bool splits_lock(FileState& file, OwnerId owner, LockRange range) {
  const auto held = file.locks.take_contents().table.find_first_lock(owner, range);
  return held && held->range.first < range.first && held->range.last > range.last;
}

bool reserve_unlock(CoreState& core, FileState& file, OwnerId owner, LockRange range) {
  return !splits_lock(file, owner, range) ||
         reserve_table_entry(core, file, /*is_for_unlock=*/true);
}

}  // namespace rangefs::client
