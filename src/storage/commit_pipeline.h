#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "base/time.h"
#include "storage/log_file.h"
#include "storage/store_state.h"

namespace rangefs {

/// Moves mutations from memory to the log, then to the data files, then into a checkpoint, and
/// runs the callbacks that wait for those steps. Each step is a StoreTask, run either by the
/// pipeline's threads or by `run_task`.
///
/// Thread-safe. One mutex orders mutations and guards the queues; no I/O or callback runs under it.
/// Methods that share a name with one of LogStore have its contract.
class CommitPipeline {
 public:
  /// Holds the pipeline's mutex, and so excludes every other mutation.
  class Lock {
   public:
    explicit Lock(CommitPipeline& pipeline);
    ~Lock();

    [[nodiscard]] bool is_primary() const { return pipeline_.accepts_mutations(); }
    [[nodiscard]] LogPosition get_next_position() const {
      return pipeline_.last_cursor_.position + 1;
    }
    [[nodiscard]] bool is_out_of_space() const { return pipeline_.statistics_.is_out_of_space; }
    /// Whether a write fits the write buffer and the log. Counts a refusal.
    [[nodiscard]] bool admit_write();
    /// Counts a recovery record for which an OPEN waits.
    void count_open();
    /// Logs a mutation and applies it to the state. Precondition: `is_primary()`.
    LogPosition append_mutation(std::string_view operations);

   private:
    friend CommitPipeline;
    CommitPipeline& pipeline_;
    std::unique_lock<std::mutex> guard_;
    bool wakes_commit_thread_ = false;
  };

  /// `disk` and `state` must outlive the pipeline. `state` holds the checkpoint `control`.
  CommitPipeline(Disk& disk, StoreState& state, const ControlRow& control, StoreOptions options);
  ~CommitPipeline();

  /// Replays the log into the state, starts an epoch unless this is a standby, and starts threads.
  IoResult<> start();
  void stop();
  bool run_task(StoreTask task);
  IoResult<> write_checkpoint();

  [[nodiscard]] size_t get_max_write_size() const { return log_.get_max_write_size(); }
  [[nodiscard]] LogPosition get_last_position() const { return last_position_; }
  [[nodiscard]] LogPosition get_durable_position() const { return durable_position_; }
  [[nodiscard]] LogPosition get_local_durable_position() const { return synced_position_; }
  [[nodiscard]] LogCursor get_last_cursor();
  /// The data files contain every mutation up to this cursor.
  [[nodiscard]] LogCursor get_applied_cursor();
  /// Blocks until the applied cursor reaches `position`. Without threads, fails with kWouldBlock.
  IoResult<> wait_until_applied(LogPosition position);
  [[nodiscard]] SpaceUsage get_space_usage();
  [[nodiscard]] StoreStatistics get_statistics();

  void call_when_durable(LogPosition position, std::function<void()> callback);
  void call_when_writable(std::function<void()> callback);
  /// Runs `task`, which may wait for the disk, on a prefetch thread.
  void queue_prefetch(std::function<void()> task);

  IoResult<> promote(uint64_t epoch);
  void set_replicated_position(LogPosition position);
  std::optional<LogPosition> find_fork_position(LogPosition position);
  void set_batch_listener(std::function<void(const LogBatch&)> listener);
  IoResult<LogBatch> read_batch(const LogCursor& cursor);
  IoResult<LogPosition> append_batch(std::string_view bytes);

 private:
  using Guard = std::unique_lock<std::mutex>;
  using Callback = std::function<void()>;

  struct LogGrowth {
    uint64_t capacity = 0;
    uint64_t zeroed_size = 0;            ///< Includes the current capacity.
    uint64_t start_offset = UINT64_MAX;  ///< Of the first frame that is written for `capacity`.
  };

  // commit_pipeline.cpp: from memory to the log.
  [[nodiscard]] bool accepts_mutations() const {
    return is_primary_ && !is_stopping_ && !statistics_.has_failed;
  }
  [[nodiscard]] bool is_halted() const { return failure_ || is_stopping_; }
  [[nodiscard]] tl::unexpected<IoError> make_halt_error() const;
  /// Replayed frames do not count, so that writes resume before those have been applied.
  [[nodiscard]] uint64_t get_buffered_size() const {
    return end_offset_ - std::max(applied_control_.log_offset, replay_end_offset_);
  }
  [[nodiscard]] bool is_writable() const;
  char* extend_open_frame(Lock& lock, size_t size);
  void open_frame(size_t payload_size);
  void advance_last_cursor(const LogCursor& cursor);
  IoResult<> publish_mutation(const Mutation& mutation);
  LogPosition append_mutation(Lock& lock, LogPosition position, std::string_view operations);
  IoResult<> begin_epoch(Lock& lock, uint64_t epoch);
  IoResult<> index_earlier_frames(LogPosition position);
  void advance_durable_position();
  void report_failure(Guard& guard, const IoError& error);
  [[nodiscard]] bool can_write_frame() const;
  bool write_frame(Guard& guard);
  bool sync_frame(Guard& guard);
  [[nodiscard]] bool can_run_callbacks() const;
  bool run_callbacks(Guard& guard);
  void run_commit_thread();

  // commit_pipeline_tasks.cpp: from the log to the data files, start-up and shutdown.
  IoResult<> replay_log();
  IoResult<> run_tasks_until(Guard& guard, absl::FunctionRef<bool()> is_done);
  bool run_task(Guard& guard, StoreTask task);
  bool run_prefetch(Guard& guard);
  [[nodiscard]] LogPosition get_apply_limit() const;
  [[nodiscard]] bool can_apply_frame() const;
  bool apply_frame(Guard& guard);
  bool handle_write_error(Guard& guard, const IoError& error);
  [[nodiscard]] bool is_stalled_for_space() const { return space_error_count_ > 1; }
  void refresh_space(Guard& guard);
  void run_apply_thread();
  void run_prefetch_thread();

  // commit_pipeline_checkpoints.cpp
  /// The log offset from which writes wait.
  [[nodiscard]] uint64_t get_write_limit() const;
  [[nodiscard]] bool is_checkpoint_requested() const;
  [[nodiscard]] bool is_checkpoint_due() const;
  [[nodiscard]] bool is_write_back_due() const;
  void wait_for_open_burst();
  void write_back_data(Guard& guard);
  bool run_checkpoint(Guard& guard);
  void run_checkpoint_thread();

  // commit_pipeline_growth.cpp
  [[nodiscard]] uint64_t get_target_log_capacity() const;
  bool grow_log(Guard& guard);
  [[nodiscard]] bool completes_log_growth(uint64_t checkpoint_offset) const;
  void run_growth_thread();

  Disk& disk_;
  StoreState& state_;
  const StoreOptions options_;
  LogFile log_;
  const std::shared_ptr<LogBufferPool> buffer_pool_;
  std::atomic<LogPosition> last_position_ = 0;
  alignas(64) std::atomic<LogPosition> durable_position_ = 0;
  std::atomic<LogPosition> synced_position_ = 0;

  alignas(64) std::mutex mutex_;
  bool is_primary_ = false;
  bool is_stopping_ = false;
  bool is_stopped_ = false;
  std::optional<IoError> failure_;
  StoreStatistics statistics_;
  SpaceUsage space_;
  uint64_t space_error_count_ = 0;  ///< Consecutive. The first one releases the reserve.

  LogCursor last_cursor_;
  uint64_t end_offset_ = 0;  ///< The log offset after the newest frame.
  uint64_t replay_end_offset_ = 0;
  std::shared_ptr<char> buffer_;  ///< New frames are consecutive parts of it.
  size_t buffer_used_size_ = 0;
  std::deque<Frame> unwritten_frames_;  ///< The last one is open: it takes new mutations.
  std::optional<Frame> unsynced_frame_;
  std::deque<Frame> unapplied_frames_;
  std::deque<Frame> retained_frames_;  ///< The nonempty frames on the disk, without their data.
  /// Where replay began, or as far back as `index_earlier_frames` has come since.
  std::atomic<uint64_t> indexed_offset_ = 0;
  LogCursor sealed_cursor_;
  LogPosition replicated_position_ = UINT64_MAX;
  bool is_tail_confirmed_ = true;  ///< Whether the newest frame on the disk is empty.

  /// For each epoch that began since the store was opened, the position before it.
  absl::btree_map<uint64_t, LogPosition> fork_positions_;
  LogPosition committed_position_ = 0;
  LogPosition rewind_limit_ = 0;  ///< See kRewindLimitKey.
  LogPosition requested_apply_position_ = 0;

  bool is_apply_thread_idle_ = false;
  ControlRow applied_control_;  ///< The checkpoint that `delta_` would complete.
  ControlRow checkpoint_control_;
  uint64_t requested_checkpoint_offset_ = 0;
  uint64_t written_back_offset_ = 0;  ///< An estimate while writeback is in progress.
  bool is_committing_checkpoint_ = false;
  bool is_syncing_data_ = false;
  std::optional<LogGrowth> log_growth_;
  bool has_log_growth_failed_ = false;
  uint64_t open_count_ = 0;
  TimePoint open_sample_time_;
  uint64_t open_burst_start_offset_ = 0;
  std::atomic<TimePoint> open_burst_end_time_ = TimePoint{};
  /// Taken before `mutex_`. Keeps `delta_` and `applied_control_` in step.
  std::mutex delta_mutex_;
  MetadataDelta delta_;
  /// A checkpoint in progress, kept for a retry if the disk is full.
  std::optional<std::pair<ControlRow, MetadataDelta>> pending_checkpoint_;

  absl::btree_multimap<LogPosition, Callback> durability_callbacks_;
  std::deque<Callback> writability_callbacks_;
  bool is_running_callbacks_ = false;
  std::deque<Callback> prefetch_tasks_;

  std::mutex listener_mutex_;
  std::function<void(const LogBatch&)> batch_listener_;
  std::mutex space_mutex_;  ///< Taken before `mutex_`. Serializes changes of the reserve.
  bool has_reserve_ = false;

  std::condition_variable commit_condition_;
  std::condition_variable apply_condition_;
  std::condition_variable checkpoint_condition_;
  std::condition_variable growth_condition_;
  std::condition_variable prefetch_condition_;
  std::condition_variable progress_condition_;
  std::mutex stop_mutex_;
  std::vector<std::jthread> callback_threads_;
  /// These may be inside a long sync, for which `stop`, and with it a switchover, does not wait.
  std::vector<std::jthread> disk_threads_;
};

}  // namespace rangefs
