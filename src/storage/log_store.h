#pragma once

#include <filesystem>
#include <memory>

#include "storage/disk.h"
#include "storage/integrity_service.h"
#include "storage/log_position.h"
#include "storage/replicated_log.h"
#include "storage/snapshot_store.h"

namespace rangefs {

enum class StoreRole : uint8_t {
  kStandalone,  ///< Starts a new epoch and accepts mutations. Durable means on the local disk.
  kStandby,     ///< Accepts `append_batch` until `promote`. Mutations fail with kIo.
};

struct StoreOptions {
  StoreRole role = StoreRole::kStandalone;
  /// If false, the store starts no thread and the caller drives it with `run_task`. Destroying
  /// such a store writes nothing, like a crash.
  bool has_threads = true;
  /// The size of the circular log of a new store: a multiple of 4096, at least 64 KiB. A write is
  /// limited to a sixteenth of it, and to 1 MiB.
  uint64_t log_bytes = uint64_t{512} << 20;
  /// The log doubles while it has less than 8 KiB for each file, but not beyond this size.
  uint64_t max_log_bytes = 0;
  /// Writes get kWouldBlock while this many logged bytes have not reached the block pool.
  uint64_t write_buffer_bytes = uint64_t{32} << 20;
  /// The pace at which a store with threads verifies its data on the device; 0 for never.
  uint64_t scrub_bytes_per_second = uint64_t{16} << 20;
  /// The most time between the starts of two such passes, unless a pass takes longer.
  int64_t max_scrub_interval_seconds = int64_t{7} * 24 * 3600;
  /// The pace at which a store with threads moves data of format version 1 into the block pool.
  uint64_t migration_bytes_per_second = uint64_t{100} << 20;
  /// After this many new old versions, those that snapshots need move to the history files.
  uint64_t archive_threshold = 4096;
  /// The files share this many block pointers that wait in memory before they enter an index node.
  /// Each gets 32 to 320. More of them mean fewer nodes to write for scattered updates.
  size_t recent_entry_budget = size_t{13} << 20;
  /// Checkpoint records are compacted in steps of this size, between which writes are applied.
  size_t compaction_slice_bytes = size_t{1} << 20;
  /// For salvage: recovery stops at a corrupt frame instead of failing. Only for a standby without
  /// threads whose tasks never run, so that the disk stays as it is.
  bool ignores_log_corruption = false;
  /// For reproducible tests. The defaults are the system's random source and CLOCK_REALTIME.
  std::optional<uint64_t> random_seed;
  std::function<Timestamp()> wall_clock;
  /// Runs once, on a store thread, after an I/O error has stopped the store for good: nothing more
  /// becomes durable and mutations fail with kIo. The process should exit.
  std::function<void(const IoError&)> on_failure;
  /// Runs when damage has been repaired, and when a file is added to `list_damage`: on a store
  /// thread, or in a blocking read. `description` is that of `describe_damage`.
  std::function<void(const DataDamage&, const std::string& description, bool is_repaired)>
      on_damage;
};

/// The background work of a store, in pipeline order.
enum class StoreTask : uint8_t {
  kWriteLog,    ///< Seals a batch and writes it.
  kSyncLog,     ///< Makes the written batch durable.
  kCallbacks,   ///< Runs the callbacks that are due: of durability, of room, and of queued writes.
  kPrefetch,    ///< Serves one `prefetch_range` or `browse_snapshots`.
  kApply,       ///< Copies durable batches to the block pool.
  kCheckpoint,  ///< If one is due: syncs the pool, commits a checkpoint and frees log space.
                ///< Otherwise one step of log growth, snapshot deletion, migration, repair or
                ///< accounting.
};
inline constexpr std::array kStoreTasks = {StoreTask::kWriteLog,  StoreTask::kSyncLog,
                                           StoreTask::kCallbacks, StoreTask::kPrefetch,
                                           StoreTask::kApply,     StoreTask::kCheckpoint};

struct PoolSpace {
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;  ///< The `used_bytes` at which this disk refuses writes.
  bool is_at_limit = false;     ///< Only `set_pool_limit` refuses writes.
  bool is_stalled = false;      ///< The log cannot be applied until the file system has space.
};

struct StoreStatistics {
  uint64_t log_sync_count = 0;
  uint64_t log_sync_nanoseconds = 0;
  uint64_t log_written_bytes = 0;
  uint64_t checkpoint_count = 0;
  uint64_t blocked_write_count = 0;  ///< Writes answered with kWouldBlock.
  uint64_t log_capacity_bytes = 0;   ///< Gauge.
  uint64_t log_used_bytes = 0;       ///< Gauge: what a restart would replay.
  uint64_t buffered_bytes = 0;       ///< Gauge: logged, but not yet in the block pool.
  uint64_t pool_used_bytes = 0;      ///< Gauge: file data and its index, snapshots included.
  uint64_t pool_free_bytes = 0;      ///< Gauge: taken from the file system, and reusable.
  uint64_t unmigrated_bytes = 0;     ///< Gauge: of format version 1, holes included.
  uint64_t scrubbed_bytes = 0;
  uint64_t repaired_bytes = 0;
  uint64_t damaged_file_count = 0;  ///< Gauge: the size of `list_damage`.
  /// Reads that failed although another replica had supplied the block.
  uint64_t failed_repair_count = 0;
  uint64_t pending_read_nanoseconds = 0;  ///< Gauge: the age of the oldest read of the device.
  uint64_t rollback_report_count = 0;     ///< See `count_rollback_report`.
  bool is_out_of_space = false;
  bool has_failed = false;
};

/// The production Store. See docs/storage.md. Thread-safe.
///
/// The destructor of a store with threads makes every mutation locally durable, and joins them.
class LogStore : public Store, public SnapshotStore, public IntegrityService, public ReplicatedLog {
 public:
  /// Recovers the store on `disk`, or initializes an empty disk.
  static IoResult<std::unique_ptr<LogStore>> open(std::shared_ptr<Disk> disk,
                                                  StoreOptions options = {});
  /// The same, on `open_data_directory(data_directory)`.
  static IoResult<std::unique_ptr<LogStore>> open(const std::filesystem::path& data_directory,
                                                  StoreOptions options = {});

  /// Refuses further mutations and makes the earlier ones locally durable, without waiting for a
  /// checkpoint. No callback runs after it returns, so call it before destroying what callbacks
  /// refer to. Not from a callback.
  virtual void stop() = 0;
  /// Blocks until every earlier mutation is in a checkpoint.
  /// Without threads, runs the necessary tasks.
  virtual IoResult<> write_checkpoint() = 0;
  [[nodiscard]] virtual StoreStatistics get_statistics() const = 0;

  /// Like `read_file`, but waits for the disk. The range must be within the file.
  virtual IoResult<> read_file_blocking(FileId file_id, uint64_t offset,
                                        std::span<char> output) = 0;
  /// The first range at or after `offset` that may hold data; its length is 0 if there is none.
  /// Waits for the disk.
  virtual IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) = 0;
  /// Takes no mutex.
  [[nodiscard]] virtual PoolSpace get_pool_space() const = 0;
  /// See `StoreView::get_lost_length`. Waits for the disk.
  virtual uint64_t get_lost_length(FileId file_id, uint64_t offset) = 0;
  /// For bulk readers, between their reads: blocks while requests need the device. In the long run
  /// that is at most half of the time.
  virtual void yield_to_requests() const = 0;

  /// Only without threads. Runs one step, and returns whether there was anything to do.
  virtual bool run_task(StoreTask task) = 0;
  /// Only without threads. Runs tasks until none has work, and returns whether any had.
  bool run_pending_tasks();
};

enum class SnapshotUse : uint8_t {
  kReplica,
  /// The copy starts a history of its own. It has no client records, because the source may have
  /// granted their locks to others since.
  kRestore,
};

/// Atomically discards the mutations after `position`, which must not be committed. No LogStore may
/// be open on the disk. Fails with kNotInLog, and changes nothing, if a checkpoint has one of them.
IoResult<> rewind_store(Disk& disk, LogPosition position, const StoreOptions& options = {});

/// Whether the disk holds a store other than an incomplete snapshot. No LogStore may be open on it.
IoResult<bool> has_complete_store(Disk& disk);

/// Replaces the contents of a disk with a snapshot. No LogStore may be open on the disk meanwhile.
/// Calls block. Not thread-safe.
///
/// From the first chunk until the last, `LogStore::open` fails with kIncompleteSnapshot, also
/// after a crash. Afterwards the store opens at a cursor from which `read_batch` continues.
class SnapshotInstaller {
 public:
  /// Accepts a disk that is empty or holds any store, even a corrupt or incomplete one.
  static IoResult<std::unique_ptr<SnapshotInstaller>> create(
      std::shared_ptr<Disk> disk, StoreOptions options = {},
      SnapshotUse use = SnapshotUse::kReplica);
  virtual ~SnapshotInstaller() = default;
  /// Describes the data already on the disk, in 20 bytes for each file, including what an
  /// interrupted installation has stored.
  [[nodiscard]] virtual const std::string& get_manifest() const = 0;
  /// Changes the manifest so that the sender first discards every file here, which needs the least
  /// space. Call it before the first chunk.
  virtual void request_full_copy() = 0;
  /// Makes an interrupted installation leave the previous store instead of a part to resume from.
  /// `install_chunk` fails with kNoSpace if the disk has no space for both. Call it before the
  /// first chunk.
  virtual void keep_previous_store() = 0;
  /// Takes the chunks in order. Returns true after the last one, when the copy is durable.
  virtual IoResult<bool> install_chunk(std::string_view chunk) = 0;
  /// Makes the blocks of a range unreadable in a restored store. Call before the last chunk.
  virtual void mark_lost_range(FileId file_id, DataExtent range) = 0;
};

}  // namespace rangefs
