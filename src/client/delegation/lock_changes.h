#pragma once

#include <absl/container/inlined_vector.h>

#include "client/model/file_state.h"

namespace rangefs::client {

enum class LockAction : uint8_t { kLockShared, kLockExclusive, kUnlock, kFreeStateid };

struct LockChange {
  OwnerId owner{};
  LockRange range;
  LockAction action = LockAction::kUnlock;
};

[[nodiscard]] inline LockAction get_lock_action(LockKind kind) {
  return kind == LockKind::kShared ? LockAction::kLockShared : LockAction::kLockExclusive;
}

/// Returns the name under which the server knows `owner`, or would.
[[nodiscard]] std::string get_owner_name(const CoreState& core, FileState& file, OwnerId owner);
[[nodiscard]] OwnerState& get_or_add_owner(const CoreState& core, FileState& file, OwnerId owner);
/// Returns the process ID in a name from `get_owner_name`, or 0 for another client's name.
[[nodiscard]] uint32_t parse_process_id(std::string_view owner_name);

/// LOCK, LOCKU and FREE_STATEID operations on one file, sent in order in as few compounds as the
/// session's limits allow. Keeps the lock stateids of the file up to date.
class LockChangeList {
 public:
  /// Upper bounds on the encoded size of one change.
  static constexpr size_t kArgumentSize = 144;
  static constexpr size_t kResultSize = 24;

  void add_change(const LockChange& change) { changes_.push_back(change); }
  /// Adds every lock of `table`.
  void add_locks(const LockTable& table);
  void clear();

  /// Appends the next changes, at most `max_count`, or what fits a compound if that is 0. The
  /// current filehandle must be the file's. Returns true if no change is left for a later compound.
  bool encode(CoreState& core, FileState& file, CallBuilder& builder, size_t max_count = 0);
  /// Reads the results of the last `encode`. On failure, the failed change is the next one.
  bool decode(FileState& file, Reply& reply);
  void skip_change() { ++next_index_; }

  [[nodiscard]] bool is_complete() const { return next_index_ == changes_.size(); }
  [[nodiscard]] size_t get_completed_count() const { return next_index_; }
  [[nodiscard]] size_t get_encoded_count() const { return encoded_indexes_.size(); }

  bool is_reclaim = false;
  bool is_blocking = false;
  /// The changes are locks of owners without a stateid, and follow their OPEN in its compound. That
  /// takes up to one more operation for each owner.
  bool follows_open = false;

 private:
  [[nodiscard]] bool must_save_open() const {
    return follows_open && !is_complete() && changes_[next_index_].owner != changes_.back().owner;
  }

  absl::InlinedVector<LockChange, 2> changes_;
  absl::InlinedVector<size_t, 2> encoded_indexes_;
  size_t next_index_ = 0;
  size_t end_index_ = 0;  // Of the last `encode`.
};

}  // namespace rangefs::client
