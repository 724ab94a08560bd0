#pragma once

#include <span>

#include "client/model/file_state.h"

namespace rangefs::client {

/// Hands local locks to the server with LOCK_TRANSFER, in as few compounds as the session's limits
/// allow. Keeps the lock stateids of the file up to date.
class LockTransfer {
 public:
  /// Selects the parts of the file's locks that are in `ranges`.
  void select_locks(FileState& file, std::span<const LockRange> ranges);

  /// The next locks, as many as fit one compound.
  nfs::LockTransferArgs take_next_locks(CoreState& core, FileState& file);
  /// Their owners, for a caller that does not use `decode`.
  [[nodiscard]] std::vector<OwnerId> take_encoded_owners() { return std::move(encoded_owners_); }

  /// Appends the next locks, if any. The current filehandle must be the file's. Returns true if
  /// none is left for a later compound.
  bool encode(CoreState& core, FileState& file, CallBuilder& builder);
  /// Reads the result of the last `encode`. After a failure, the next one repeats its locks.
  bool decode(FileState& file, Reply& reply);

  [[nodiscard]] std::span<const HeldLock> get_locks() const { return locks_; }
  [[nodiscard]] size_t get_lock_count() const { return locks_.size(); }

 private:
  std::vector<HeldLock> locks_;  // Those of one owner are adjacent.
  size_t next_index_ = 0;
  size_t end_index_ = 0;  // Of the last `encode`.
  std::vector<OwnerId> encoded_owners_;
};

}  // namespace rangefs::client
