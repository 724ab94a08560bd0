#include "posix/files/search_check_table.h"

#include <algorithm>

namespace rangefs::posix {

void SearchCheckTable::record_private_reply(pid_t thread_id, uint64_t change,
                                            ProcessInspector& processes) {
  const std::lock_guard lock(mutex_);
  if (unconfirmed_checks_.size() >= cleanup_count_) {
    absl::erase_if(unconfirmed_checks_,
                   [&](pid_t other_id) { return processes.has_thread_exited(other_id); });
    cleanup_count_ = std::max(kMinCleanupCount, 2 * unconfirmed_checks_.size());
  }
  unconfirmed_checks_.insert(thread_id);
  private_change_ = std::max(private_change_, change);
}

void SearchCheckTable::record_searchable_reply(pid_t thread_id, uint64_t change) {
  const std::lock_guard lock(mutex_);
  unconfirmed_checks_.erase(thread_id);
  // A late reply with an earlier mode says nothing about the other threads' calls.
  if (change > private_change_) unconfirmed_checks_.clear();
}

void SearchCheckTable::confirm_check(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  unconfirmed_checks_.erase(thread_id);
}

bool SearchCheckTable::has_passed_check(pid_t thread_id) const {
  const std::lock_guard lock(mutex_);
  // All threads outside the mount's PID namespace have the ID 0.
  return thread_id != 0 && !unconfirmed_checks_.contains(thread_id);
}

}  // namespace rangefs::posix
