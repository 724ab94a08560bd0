#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Takes back the lock of a call whose later step has failed.
class LockUndo {
 public:
  /// Records what the owner of `lock` holds in its range. Construct it before the grant. Disables
  /// the fast path of `file` until the core advances it.
  LockUndo(FileState& file, const HeldLock& lock);

  /// False for a downgrade: another owner may take a shared lock at once.
  [[nodiscard]] bool is_possible() const { return !is_downgrade_; }
  /// Restores the recorded locks, then calls `on_done`.
  void restore_locks(CoreState& core, const OpenReference& open,
                     std::function<void()> on_done) const;

 private:
  OwnerId owner_;
  std::vector<LockRange> unlocked_ranges_;
  std::vector<LockRange> upgraded_ranges_;
  bool is_downgrade_ = false;
};

}  // namespace rangefs::client
