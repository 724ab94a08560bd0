#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Takes back the lock of a call whose later step has failed.
class LockUndo : public std::enable_shared_from_this<LockUndo> {
 public:
  explicit LockUndo(const HeldLock& lock) : lock_(lock) {}

  /// From now on, the bytes of each lock or unlock call of the owner are exempt from the undo.
  /// `end_exemption` is the result of `record_call` for this call.
  void watch_later_calls(FileState& file, std::function<void()> end_exemption = {});
  /// Returns the function that ends the exemption, for a call that has failed. It is empty if the
  /// call concerns no undo.
  static std::function<void()> record_call(FileState& file, OwnerId owner, LockRange range);
  /// Records what the owner holds in the range. Call it just before the grant.
  void record_locks(const LockTable& table);

  /// False for a downgrade: another owner may take a shared lock at once.
  [[nodiscard]] bool is_possible() const { return !is_downgrade_; }
  /// Restores the recorded locks, then calls `on_done`. Defined in lock_requests.cpp.
  void restore_locks(CoreState& core, const OpenReference& open, std::function<void()> on_done);

 private:
  using List = std::vector<std::shared_ptr<LockUndo>>;

  struct LaterCall {
    LockRange range;
    /// The undos that its failure repeats. The call owns the list.
    std::weak_ptr<List> deferred_undos;
    bool has_failed = false;
  };

  /// Keeps this undo alive until its pending later calls have ended.
  void defer_to_later_calls();
  [[nodiscard]] std::vector<LockRange> subtract_later_calls(
      std::span<const LockRange> ranges) const;

  HeldLock lock_;
  std::vector<std::shared_ptr<LaterCall>> later_calls_;
  std::function<void()> end_exemption_;
  std::function<void()> repeat_restore_;  // Set by `restore_locks`.
  bool is_restoring_ = false;
  std::vector<LockRange> unlocked_ranges_;
  std::vector<LockRange> upgraded_ranges_;
  bool is_downgrade_ = false;
};

}  // namespace rangefs::client
