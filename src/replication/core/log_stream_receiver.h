#pragma once

#include "replication/core/group_member.h"
#include "replication/core/replica_storage.h"
#include "replication/core/stream_messages.h"

namespace rangefs {

/// The standby's end of the log streams of one epoch, one connection after another. It changes
/// `storage`, and knows no clock, thread or socket. Not thread-safe.
///
/// A connection begins with `make_request`. A rewind is followed by another request, and a snapshot
/// ends the connection.
class LogStreamReceiver {
 public:
  /// `storage` must outlive this object.
  explicit LogStreamReceiver(ReplicaStorage& storage) : storage_(storage) {}

  /// Nothing if the standby needs a snapshot whatever the primary's log holds.
  [[nodiscard]] std::optional<LogRequest> make_request();
  /// Fails only if the disk does.
  IoResult<> receive_rewind(LogPosition position);
  /// Returns the end of the log. Once that is durable, acknowledge the local durable position.
  /// After kWouldBlock, the call can be repeated. Only `may_pass_stalled_pool` logs a batch while
  /// the store cannot apply the previous ones for lack of space.
  IoResult<LogPosition> receive_batch(const StreamBatch& batch, bool may_pass_stalled_pool = false);
  /// Call it if a batch did not fit on the disk. May make the next connection skip the log.
  void record_full_disk(const GroupMember& member, TimePoint now);

  /// Closes the store, and returns the manifest. `keeps_store` is `GroupMember::must_keep_store`.
  /// Call `end_snapshot` also after a failure.
  IoResult<std::string> begin_snapshot(bool keeps_store);
  /// Returns true after the last chunk.
  IoResult<bool> receive_snapshot_chunk(std::string_view bytes);
  /// Reopens the store. Does nothing without a snapshot. Fails only if the disk does.
  /// `primary_used_bytes` is `GroupMember::get_primary_used_bytes`.
  IoResult<> end_snapshot(uint64_t primary_used_bytes);

  /// Whether snapshots fail for lack of space, and each attempt would only fill the disk again.
  [[nodiscard]] bool is_disk_too_small() const { return has_lacked_space_ && !needs_full_copy_; }

 private:
  struct Snapshot {
    std::unique_ptr<SnapshotInstaller> installer;
    bool keeps_store = false;
    bool has_identity = true;  ///< The disk ID is still that of the previous copy.
    bool had_store = false;
    bool is_complete = false;
    bool lacks_space = false;
  };

  IoResult<bool> install_chunk(std::string_view bytes);

  ReplicaStorage& storage_;
  std::optional<Snapshot> snapshot_;
  bool can_rewind_ = true;
  bool skips_log_ = false;
  bool has_lacked_space_ = false;
  bool needs_full_copy_ = false;
  uint64_t full_copy_bytes_ = 0;  ///< The primary's used bytes at the last full copy.
};

}  // namespace rangefs
