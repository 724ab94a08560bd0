#pragma once

#include <memory>
#include <stop_token>

#include "base/time.h"
#include "storage/store_view.h"

namespace rangefs {

/// Consecutive mutations: self-delimiting and checksummed. Consecutive batches can be concatenated.
struct LogBatch {
  LogCursor previous;  ///< The cursor before the first mutation.
  LogCursor last;
  std::string_view bytes;             ///< At most `kMaxBatchBytes`; empty if `previous == last`.
  std::shared_ptr<const void> owner;  ///< Keeps `bytes` valid. Pins a buffer of up to 2 MiB.
};
inline constexpr size_t kMaxBatchBytes = size_t{2} << 20;

struct SnapshotProgress {
  uint64_t copied_file_count = 0;
  uint64_t total_file_count = 0;
  uint64_t byte_count = 0;
};

/// Produces a copy of a store at one position, for a SnapshotInstaller. Holds no lock between
/// calls, and writers cannot fail it. Not thread-safe. Must not outlive the store.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;
  /// The next checksummed chunk, of at most 8 MiB; empty after the last one. Reads the disk.
  virtual IoResult<std::string> read_chunk() = 0;
  [[nodiscard]] virtual SnapshotProgress get_progress() const = 0;
};

/// A LogStore's log, as a replica group uses it. Only `read_batch` and snapshots wait for the disk.
/// Thread-safe.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  /// The cursor of the latest mutation, durable or not. Position 0 means that the store was
  /// initialized as a standby and holds nothing.
  [[nodiscard]] virtual LogCursor get_last_cursor() const = 0;
  /// See `have_diverged`.
  [[nodiscard]] virtual std::vector<EpochId> list_epoch_ids() const = 0;
  /// Every mutation up to this position is on this machine's disk. One atomic load.
  [[nodiscard]] virtual LogPosition get_local_durable_position() const = 0;
  /// Turns a standby into a primary, in memory only. Fails unless `epoch` exceeds the epoch of the
  /// last position; no two calls in a group may use the same epoch. Logs one mutation, which
  /// persists the epoch. From then on a position is durable once it is on the local disk and
  /// `set_replicated_position` has reached it. To demote, destroy the store and open it again.
  virtual IoResult<> promote(uint64_t epoch) = 0;
  /// Reports that enough standbys have `position` on disk. Lower values than before are ignored.
  /// On a standby, reports that `position` is committed. Later mutations stay out of
  /// checkpoints, and so within reach of `rewind_store`, while they fit half of the log.
  virtual void set_replicated_position(LogPosition position) = 0;
  /// On a primary: `set_replicated_position(position)`, and makes the mutations up to
  /// `remote_position` durable even if the local disk lacks them.
  virtual void set_commit_positions(LogPosition position, LogPosition remote_position) = 0;
  /// Likewise, and runs the callbacks that are then due on the calling thread, which saves a
  /// handoff.
  virtual void complete_commits(LogPosition position, LogPosition remote_position) = 0;
  /// Makes the store refuse writes, as on a full disk, while its blocks take `byte_count`.
  virtual void set_pool_limit(uint64_t byte_count) = 0;
  /// If this log left the epoch of `position`, or skipped it, before reaching `position`: the last
  /// position before that. Another log's mutations after it can never be committed.
  [[nodiscard]] virtual std::optional<LogPosition> find_fork_position(LogPosition position) = 0;
  /// Blocks until a mutation after `position` is awaited or is being written, but not until the
  /// local disk has finished its previous write.
  virtual void wait_for_batch(LogPosition position, Duration timeout,
                              const std::stop_token& stop_token) = 0;
  /// Some mutations that follow `cursor`, whether or not they are written; empty if there are none.
  /// Fails with kNotInLog if `cursor` is too old or from another history.
  virtual IoResult<LogBatch> read_batch(const LogCursor& cursor) = 0;
  /// On a standby: appends `LogBatch::bytes` and returns the new last position, which the caller
  /// acknowledges from `call_when_durable`. Changes nothing if it fails: with kNotInLog if the
  /// bytes are damaged or do not follow `get_last_cursor`, with kInvalid if they have an unknown
  /// table, or with kWouldBlock while the write buffer is full (see `call_when_writable`).
  virtual IoResult<LogPosition> append_batch(std::string_view bytes) = 0;
  /// Takes the receiver's `SnapshotInstaller::get_manifest`. The copy has the named snapshots and
  /// only the blocks that the receiver lacks; blocks that are damaged here fail to read there.
  /// Waits like `open_view`.
  virtual IoResult<std::unique_ptr<SnapshotReader>> create_snapshot(std::string_view manifest) = 0;
};

}  // namespace rangefs
