#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

namespace rangefs::mount {

/// Recognizes a thread that calls fsync after each write. Its writes are sent as stable ones, and
/// the fsync then needs no request. Not thread-safe.
class SyncPredictor {
 public:
  /// Returns whether an fsync is expected next.
  [[nodiscard]] bool record_write(pid_t thread_id) {
    const auto entry = threads_.find(thread_id);
    if (entry == threads_.end()) return false;
    History& history = entry->second;
    if (std::exchange(history.has_written, true)) {
      threads_.erase(entry);
      return false;
    }
    return history.pair_count >= kMinPairCount;
  }

  void record_sync(pid_t thread_id) {
    if (threads_.size() == kMaxThreadCount) threads_.clear();
    History& history = threads_[thread_id];
    if (std::exchange(history.has_written, false)) ++history.pair_count;
  }

 private:
  static constexpr uint64_t kMinPairCount = 4;
  static constexpr size_t kMaxThreadCount = 4096;

  struct History {
    uint64_t pair_count = 0;   ///< Consecutive pairs of one write and an fsync.
    bool has_written = false;  ///< Since the latest fsync.
  };

  absl::flat_hash_map<pid_t, History> threads_;
};

}  // namespace rangefs::mount
