#pragma once

#include <absl/container/btree_map.h>

#include <condition_variable>
#include <thread>

#include "base/time.h"
#include "storage/epoch_history.h"
#include "storage/log/durability_waiters.h"
#include "storage/log/log_reader.h"
#include "storage/log/position_signal.h"

namespace rangefs {

/// How far each stage has come. Offsets are log offsets.
struct LogProgress {
  uint64_t end_offset = 0;  ///< After the newest frame.
  uint64_t synced_offset = 0;
  uint64_t applied_offset = 0;
  uint64_t checkpoint_offset = 0;
  uint64_t replay_end_offset = 0;  ///< The end offset at start-up.
  LogPosition applied_position = 0;
  LogPosition committed_position = 0;  ///< No rewind can go below it.
};

/// Orders mutations, makes them durable by group commit, and runs the callbacks that wait for that.
/// It keeps each frame in memory until it is applied, and in the log until a checkpoint has it.
///
/// Thread-safe. One mutex orders mutations and guards the queues; no I/O or callback runs under it.
/// Methods that share a name with one of LogStore have its contract.
class LogWriter {
 public:
  struct Hooks {
    /// Gets each operation in log order, under the mutex. The bytes stay valid until its frame is
    /// released. Fails if the operation contradicts the state.
    std::function<IoResult<>(const Operation&, LogPosition)> publish_operation;
    /// Runs under the mutex after a frame has become durable.
    std::function<void()> on_synced;
    /// Whether writes must wait until more frames are applied. Runs under the mutex.
    std::function<bool()> is_pool_overcommitted;
  };

  /// Holds the mutex, and so excludes every other mutation.
  class Lock {
   public:
    explicit Lock(LogWriter& log);
    ~Lock();

    [[nodiscard]] bool is_primary() const { return log_.accepts_mutations(); }
    [[nodiscard]] LogPosition get_next_position() const { return log_.last_cursor_.position + 1; }
    [[nodiscard]] const EpochHistory& get_epochs() const { return log_.epochs_; }
    [[nodiscard]] bool is_out_of_space() const { return log_.statistics_.is_out_of_space; }
    [[nodiscard]] bool is_writable() const { return log_.is_writable(); }
    /// Whether a write fits the write buffer and the log. Counts a refusal.
    [[nodiscard]] bool admit_write();
    /// Starts the sync of the mutations so far. Otherwise it waits a few milliseconds for a
    /// `call_when_durable`, so that an awaited sync does not queue behind one that nobody awaits.
    void request_sync();
    /// Logs a mutation and publishes it. Precondition: `is_primary()`.
    LogPosition append_mutation(std::string_view operations);

   private:
    friend LogWriter;
    LogWriter& log_;
    std::unique_lock<std::mutex> guard_;
    bool wakes_commit_thread_ = false;
    LogPosition requested_position_ = 0;
  };

  /// `disk` and `options` must outlive the writer. `epochs` are those of the checkpoint `anchor`.
  LogWriter(Disk& disk, const LogAnchor& anchor, EpochHistory epochs, const StoreOptions& options,
            Hooks hooks);

  // Start-up and shutdown.

  /// Publishes the mutations that follow the checkpoint.
  IoResult<> replay_log(const LogAnchor& anchor);
  /// Logs the start of the next epoch. From then on, durable means on the local disk.
  IoResult<> become_standalone();
  void start_threads();
  /// Refuses further mutations, destroys the callbacks, and joins the threads once they have
  /// written every frame that the log has room for.
  void stop_threads();
  /// `on_failure` does not run after this call.
  void complete_stop();

  // Tasks. Each returns whether there was anything to do.

  bool write_frame();
  bool sync_frame();
  bool run_callbacks();

  // For the later stages.

  [[nodiscard]] LogFile& get_file() { return file_; }
  [[nodiscard]] LogProgress get_progress();
  /// The oldest durable frames that have not been released: at least one, if there is one, and no
  /// more than reach `max_size`.
  [[nodiscard]] std::vector<Frame> list_unapplied_frames(size_t max_size);
  void release_applied_frames(size_t count);
  /// The log before `offset` may be overwritten.
  void set_checkpoint_offset(uint64_t offset);
  /// Writes are refused while the log reaches this offset.
  void set_write_limit(uint64_t offset);
  /// Call every few milliseconds during a burst. Its frames get a mark instead of a copy, unless
  /// they are small. See journal/bugs/storage/writeback-delayed-commits-on-a-slow-disk.md.
  void report_burst(TimePoint now);
  /// Makes one more part of the write buffer resident. Returns false once all of it is. One call at
  /// a time.
  bool prefault_write_buffer() {
    return buffer_pool_->add_spare_buffer(options_.write_buffer_bytes);
  }
  /// How much more can be logged before writes wait for the write buffer or the log.
  [[nodiscard]] uint64_t get_write_headroom();
  void set_out_of_space(bool is_out_of_space);
  /// See `LogFile::begin_growth`.
  void begin_growth(uint64_t capacity);
  /// Stops the store for good.
  void report_failure(const IoError& error);
  [[nodiscard]] std::optional<IoError> get_failure();
  /// Fails once the store has failed or is stopping.
  IoResult<> check_running();

  // For LogStore.

  [[nodiscard]] LogPosition get_last_position() const { return last_position_; }
  [[nodiscard]] LogPosition get_durable_position() const { return durable_position_; }
  [[nodiscard]] LogPosition get_local_durable_position() const { return synced_position_; }
  [[nodiscard]] LogCursor get_last_cursor();
  /// See `EpochHistory::is_ancestor`.
  [[nodiscard]] bool has_ancestor(LogPosition position);
  /// Fills the fields that concern the log.
  [[nodiscard]] StoreStatistics get_statistics();
  void call_when_durable(LogPosition position, std::function<void()> callback);
  void call_when_writable(std::function<void()> callback);

  IoResult<> promote(uint64_t epoch);
  void set_commit_positions(LogPosition position, LogPosition remote_position);
  void complete_commits(LogPosition position, LogPosition remote_position);
  std::optional<LogPosition> find_fork_position(LogPosition position);
  void wait_for_batch(LogPosition position, Duration timeout, const std::stop_token& stop_token) {
    stream_signal_.wait_beyond(position, timeout, stop_token);
  }
  IoResult<LogBatch> read_batch(const LogCursor& cursor);
  IoResult<LogPosition> append_batch(std::string_view bytes);

 private:
  using Guard = std::unique_lock<std::mutex>;
  using Callback = std::function<void()>;

  [[nodiscard]] bool accepts_mutations() const {
    return is_primary_ && !is_stopping_ && !statistics_.has_failed;
  }
  [[nodiscard]] bool is_halted() const { return failure_ || is_stopping_; }
  [[nodiscard]] tl::unexpected<IoError> make_halt_error() const;
  /// Replayed frames do not count, so that writes resume before those have been applied.
  [[nodiscard]] uint64_t get_buffered_size() const {
    return progress_.end_offset - std::max(progress_.applied_offset, progress_.replay_end_offset);
  }
  /// The log from here on must not be overwritten.
  [[nodiscard]] uint64_t get_start_offset() const {
    return std::min(progress_.checkpoint_offset, progress_.applied_offset);
  }
  [[nodiscard]] uint64_t compute_write_headroom() const;
  [[nodiscard]] bool is_writable() const;
  void prefetch_mutation_state() const;
  char* extend_open_frame(Lock& lock, size_t size);
  void open_frame(size_t payload_size);
  void advance_last_cursor(const LogCursor& cursor);
  IoResult<> publish_mutation(const LoggedMutation& mutation);
  LogPosition append_mutation(Lock& lock, LogPosition position, std::string_view operations);
  IoResult<> begin_epoch(Lock& lock, uint64_t epoch, uint64_t min_index);
  void advance_durable_position();
  void advance_commit_positions(LogPosition position, LogPosition remote_position);
  void report_failure(Guard& guard, const IoError& error);
  [[nodiscard]] bool can_write_frame() const;
  /// Precondition: `can_write_frame()`.
  [[nodiscard]] bool is_sync_due(TimePoint now) const;
  [[nodiscard]] bool is_ahead_of_standbys() const { return durable_position_ < synced_position_; }
  void wait_for_standbys(Guard& guard, Duration timeout);
  bool write_frame(Guard& guard);
  bool sync_frame(Guard& guard);
  [[nodiscard]] bool can_run_callbacks() const;
  bool run_callbacks(Guard& guard);
  void run_commit_thread();

  Disk& disk_;
  const StoreOptions& options_;
  const Hooks hooks_;
  LogFile file_;
  LogReader reader_;
  const std::shared_ptr<LogBufferPool> buffer_pool_;
  std::atomic<LogPosition> last_position_ = 0;
  /// Of the current epoch, if that began after the checkpoint at start-up.
  std::atomic<LogPosition> epoch_start_position_ = UINT64_MAX;
  alignas(64) std::atomic<LogPosition> durable_position_ = 0;
  std::atomic<LogPosition> synced_position_ = 0;
  /// While it is set, a commit thread is going to check `waiters_` without a wake-up.
  std::atomic<bool> is_syncing_ = false;
  DurabilityWaiters waiters_;
  PositionSignal stream_signal_;  ///< How far the log should be sent to standbys.

  alignas(64) std::mutex mutex_;
  /// Where the next mutation probably goes. Only for a prefetch, so it may dangle.
  const std::byte* next_output_ = nullptr;
  alignas(64) bool is_primary_ = false;  // Threads that spin take the mutex's cache line.
  bool is_stopping_ = false;
  bool is_stopped_ = false;
  std::optional<IoError> failure_;
  StoreStatistics statistics_;

  LogProgress progress_;
  uint64_t write_limit_offset_ = 0;
  LogCursor last_cursor_;
  LogPosition replicated_position_ = UINT64_MAX;
  LogPosition remote_position_ = 0;  ///< Durable without the local disk.
  EpochHistory epochs_;
  /// For each epoch that began since the checkpoint at start-up, the position before it.
  absl::btree_map<uint64_t, LogPosition> fork_positions_;

  std::shared_ptr<char> buffer_;  ///< New frames are consecutive parts of it.
  size_t buffer_used_size_ = 0;
  std::deque<Frame> unwritten_frames_;  ///< The last one is open: it takes new mutations.
  LogPosition requested_position_ = 0;  ///< By `Lock::request_sync`.
  TimePoint sync_deadline_;             ///< Of the first unwritten frame.
  std::optional<Frame> unsynced_frame_;
  bool has_unsynced_copy_ = false;  ///< Of `unsynced_frame_`.
  TimePoint burst_end_time_;
  std::deque<Frame> unapplied_frames_;
  /// On a group's primary: the last position and the offset of each written frame until it commits.
  std::deque<std::pair<LogPosition, uint64_t>> uncommitted_frames_;
  TimePoint standby_deadline_;  ///< Until then, the next sync may wait for the standbys.
  bool is_awaiting_standbys_ = false;

  std::deque<Callback> writability_callbacks_;
  bool is_running_callbacks_ = false;

  bool is_wake_up_pending_ = false;  ///< Whether a commit thread is notified but not running yet.
  std::condition_variable commit_condition_;
  std::condition_variable standby_condition_;
  std::condition_variable failure_condition_;
  std::condition_variable callback_condition_;  ///< Only while the writer stops.
  std::vector<std::jthread> threads_;
};

}  // namespace rangefs
