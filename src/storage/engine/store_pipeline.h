#pragma once

#include "storage/apply/apply_prefetcher.h"
#include "storage/apply/log_applier.h"
#include "storage/checkpoint/checkpointer.h"
#include "storage/checkpoint/log_growth.h"
#include "storage/engine/commit_window.h"
#include "storage/engine/load_monitor.h"
#include "storage/engine/read_prefetcher.h"
#include "storage/engine/store_state.h"
#include "storage/engine/write_queue.h"
#include "storage/integrity/scrub_schedule.h"
#include "storage/migration/data_migrator.h"
#include "storage/retention/version_archiver.h"
#include "storage/retention/version_eraser.h"
#include "storage/worker.h"

namespace rangefs {

/// Connects the stages behind the log, and runs their tasks: on threads, or in `run_task`.
/// Thread-safe. Methods that share a name with one of LogStore have its contract.
class StorePipeline {
 public:
  struct Hooks {
    DamageListener on_damage;
    std::function<int64_t()> get_time_seconds;
    ReadPrefetcher::RangeLoader load_range;
  };

  /// The references must outlive the pipeline. `state` holds the checkpoint that `applied` holds.
  StorePipeline(AppliedState& applied, StoreState& state, const StoreOptions& options, Hooks hooks);
  ~StorePipeline();

  /// Replays the log into the state, starts an epoch unless this is a standby, and starts threads.
  IoResult<> start();
  void stop();
  bool run_task(StoreTask task);
  IoResult<> write_checkpoint();
  /// Blocks until every earlier mutation is applied. Without threads, runs the necessary tasks.
  IoResult<> wait_until_applied();
  /// Whether the write may be logged now. Counts a refusal.
  [[nodiscard]] bool admit_write(LogWriter::Lock& lock, WriteTicket ticket, uint64_t byte_count);
  void queue_write(WriteTicket& ticket, uint64_t byte_count, std::function<void()> callback);
  void end_reservation(WriteTicket ticket) { write_queue_.end_reservation(ticket); }
  void prefetch_range(ReadPrefetcher::Read read);
  void yield_to_requests() const;
  [[nodiscard]] StoreStatistics get_statistics();
  IoResult<> scrub_data(absl::FunctionRef<void(uint64_t byte_count)> on_progress);

  [[nodiscard]] LogWriter& get_log() { return log_; }
  [[nodiscard]] SpaceMonitor& get_space() { return space_; }
  [[nodiscard]] Repairer& get_repairer() { return repairer_; }
  [[nodiscard]] PoolSpace get_pool_space() const {
    PoolSpace space = space_.get_pool_space();
    space.capacity_bytes += migrator_.get_remaining_bytes();
    return space;
  }
  void set_pool_limit(uint64_t byte_count) { space_.set_pool_limit(byte_count); }

 private:
  void start_threads();
  void stop_disk_workers();
  void request_checkpoint();
  IoResult<> run_tasks_until(absl::FunctionRef<bool()> is_done);
  IoResult<> wait_until(absl::FunctionRef<bool()> is_done);
  IoResult<> check_writable();
  void write_log_mark();
  bool apply_frames() { return applier_.apply_frames(apply_prefetcher_.prefetch_batch()); }
  /// Unless clients have more space than that, returns to the file system what the previous process
  /// wrote after its last checkpoint, which counts as neither used nor free. Returns whether it
  /// did.
  bool discard_pool_tail(uint64_t max_available_bytes);
  /// Log growth, the deletion of old versions, and the return of free space.
  bool reclaim_or_grow();
  bool sweep_history();
  bool archive_versions();
  /// Archives for a short time. Returns the pause that must follow, or nothing if there was no
  /// work.
  std::optional<Duration> run_archive_slice();
  /// Sleeps briefly if requests need the device, and returns whether it did.
  bool pause_for_requests(Worker& worker) const;
  bool prefault_write_buffer();
  [[nodiscard]] bool are_writes_about_to_wait();
  uint64_t compute_commit_headroom(const LogWriter::Lock& lock);
  bool wake_queued_writers();
  bool run_apply_step();
  bool run_checkpoint_step();
  bool run_maintenance_step();
  bool run_scrub_step();

  AppliedState& applied_;
  StoreState& state_;
  const StoreOptions& options_;
  const Hooks hooks_;
  LogWriter log_;
  SpaceMonitor space_;
  ApplyPrefetcher apply_prefetcher_;
  LogApplier applier_;
  std::optional<Checkpointer> checkpointer_;  ///< Present once the log is replayed.
  LogGrowth log_growth_;
  VersionEraser eraser_;
  VersionArchiver archiver_;
  DataMigrator migrator_;
  Repairer repairer_;
  ScrubSchedule scrub_schedule_;
  LoadMonitor load_;
  WriteQueue write_queue_;
  CommitWindow commit_window_;                     ///< Guarded by the log's mutex.
  std::atomic<uint64_t> refused_write_count_ = 0;  ///< Besides those that the log counts.

  bool may_have_pool_tail_ = true;
  uint64_t marked_offset_ = 0;
  TimePoint checkpoint_deadline_;
  std::atomic<uint64_t> scrubbed_bytes_ = 0;
  uint64_t checkpointed_scrub_bytes_ = 0;

  /// The apply thread passes it before each batch. Without a pause of its own, that thread would
  /// keep the archiver from the state's mutex.
  std::mutex apply_turnstile_;
  std::mutex stop_mutex_;
  bool is_running_ = false;
  ReadPrefetcher read_prefetcher_;
  Worker admission_worker_;
  Worker mark_worker_;
  Worker scrub_worker_;
  /// These may be inside a long sync, for which `stop`, and with it a switchover, does not wait.
  Worker apply_worker_;
  Worker checkpoint_worker_;
  Worker maintenance_worker_;
};

}  // namespace rangefs
