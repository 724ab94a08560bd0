#pragma once

#include "replication/core/group_types.h"
#include "storage/log_store.h"

namespace rangefs {

/// A member's copy of the store and its identity, as a standby changes them.
class ReplicaStorage {
 public:
  virtual ~ReplicaStorage() = default;

  [[nodiscard]] virtual DiskState get_state() const = 0;
  /// Null if the store is closed, corrupt or an incomplete snapshot.
  [[nodiscard]] virtual LogStore* get_store() = 0;
  /// Opens the store as a standby, closing it first if necessary.
  virtual IoResult<> reopen_store() = 0;
  /// Discards the log after `position`, and reopens the store. Returns false if that is impossible.
  virtual IoResult<bool> rewind_log(LogPosition position) = 0;
  /// Closes the store. Call `reopen_store` after destroying the installer. `needs_full_copy` is for
  /// a disk that an earlier attempt has filled.
  virtual IoResult<std::unique_ptr<SnapshotInstaller>> create_installer(bool needs_full_copy) = 0;
  /// Durably selects a new disk ID, so that this copy is no voter.
  virtual IoResult<> discard_identity() = 0;
  /// See DiskState.
  virtual void set_lacks_snapshot_space(bool lacks_space) = 0;
};

}  // namespace rangefs
