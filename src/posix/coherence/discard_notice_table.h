#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <mutex>

namespace rangefs::posix {

/// The open file descriptions that had an exclusive lock when refused stores were discarded, and
/// their file had no descriptor left to report that. Thread-safe.
class DiscardNoticeTable {
 public:
  void add_description(uint64_t file_handle) {
    const std::lock_guard lock(mutex_);
    notified_process_ids_[file_handle].clear();
  }
  void remove_description(uint64_t file_handle) {
    const std::lock_guard lock(mutex_);
    notified_process_ids_.erase(file_handle);
  }
  /// Returns true once for each process that uses such a description.
  [[nodiscard]] bool take_notice(uint64_t file_handle, pid_t process_id) {
    const std::lock_guard lock(mutex_);
    const auto entry = notified_process_ids_.find(file_handle);
    return entry != notified_process_ids_.end() && entry->second.insert(process_id).second;
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, absl::flat_hash_set<pid_t>> notified_process_ids_;
};

}  // namespace rangefs::posix
