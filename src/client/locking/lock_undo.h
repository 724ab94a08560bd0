#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Takes back the lock of a call whose later step has failed.
class LockUndo : public std::enable_shared_from_this<LockUndo> {
 public:
  explicit LockUndo(const HeldLock& lock) : lock_(lock) {}

  /// From now on, the bytes of each lock or unlock call of the owner are exempt from the undo.
  void watch_later_calls(FileState& file);
  static void note_call(FileState& file, OwnerId owner, LockRange range);
  /// Records what the owner holds in the range. Call it just before the grant.
  void record_locks(const LockTable& table);

  /// False for a downgrade: another owner may take a shared lock at once.
  [[nodiscard]] bool is_possible() const { return !is_downgrade_; }
  /// Restores the recorded locks, then calls `on_done`. Defined in lock_requests.cpp.
  void restore_locks(CoreState& core, const OpenReference& open,
                     std::function<void()> on_done) const;

 private:
  [[nodiscard]] std::vector<LockRange> subtract_later_calls(
      std::span<const LockRange> ranges) const;

  HeldLock lock_;
  LockTable later_calls_;
  std::vector<LockRange> unlocked_ranges_;
  std::vector<LockRange> upgraded_ranges_;
  bool is_downgrade_ = false;
};

}  // namespace rangefs::client
