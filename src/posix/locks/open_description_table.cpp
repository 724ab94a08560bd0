#include "posix/locks/open_description_table.h"

#include <algorithm>

namespace rangefs::posix {
namespace {

constexpr size_t kMaxPosixLockerCount = 4096;

}  // namespace

void OpenDescriptionTable::record_request(uint64_t file_handle,
                                          const std::shared_ptr<PosixLockTable>& lock_owners,
                                          uint64_t owner_id, pid_t process_id, pid_t thread_id) {
  const Locker locker{process_id, owner_id};
  const std::lock_guard lock(mutex_);
  // The library reports no deadlock for a caller whose process is unknown.
  if (process_id == 0 || posix_lockers_.contains(locker)) return;
  const auto entry = entries_.find(file_handle);
  if (entry != entries_.end() && entry->second.lockers.contains(locker)) return;
  if (!processes_.is_requesting_posix_lock(thread_id)) {
    entries_.try_emplace(file_handle, Entry{lock_owners}).first->second.lockers.insert(locker);
    return;
  }
  if (posix_lockers_.size() >= kMaxPosixLockerCount) posix_lockers_.clear();
  posix_lockers_.insert(locker);
}

void OpenDescriptionTable::remove_description(uint64_t file_handle) {
  const std::lock_guard lock(mutex_);
  entries_.erase(file_handle);
}

bool OpenDescriptionTable::has_shared_lock(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [&](const auto& item) {
    return std::ranges::any_of(item.second.lockers, [&](const Locker& locker) {
      const auto owners = locker.first == process_id ? item.second.lock_owners.lock() : nullptr;
      return owners && owners->has_lock(locker.second);
    });
  });
}

}  // namespace rangefs::posix
