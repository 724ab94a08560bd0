#include "storage/log/log_writer.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/scheduling.h"
#include "base/spinning_lock.h"

namespace rangefs {
namespace {

/// A frame that nobody waits for is written after this time, or at this size.
constexpr std::chrono::milliseconds kMaxSyncDelay{5};
constexpr size_t kMaxDelayedSize = 256 << 10;
/// In a burst, the device's bandwidth is the limit. The write and the flush of a mark take about as
/// much of it as a copy of this size.
constexpr size_t kMaxCopiedSizeInBurst = 32 << 10;
/// A burst has ended if it has not been reported for this long.
constexpr std::chrono::milliseconds kBurstTimeout{50};
/// A primary whose disk is faster than its standbys waits for them this long after a sync has
/// begun. Further syncs would complete no commit, and each costs several wake-ups.
constexpr std::chrono::microseconds kMaxStandbyWait{500};
/// Blocked writers retry this many at a time. There may be room for only a few of them, and the
/// replies of the next commit wait behind the retries.
constexpr size_t kWriterBatchSize = 16;
/// The log commits in order, so every stable write waits until the standbys have this much.
constexpr uint64_t kMaxUncommittedSize = 32 << 20;
/// An epoch of a group starts in the first quarter of its indexes, and one of a single server in
/// the third. A member's copy that is served alone therefore shares no new position with its group.
constexpr uint64_t kFirstIndexCount = uint64_t{1} << (kEpochShift - 2);
static_assert(kMinStandaloneIndex == 2 * kFirstIndexCount);

}  // namespace

LogWriter::Lock::Lock(LogWriter& log) : log_(log), guard_(log.mutex_, std::defer_lock) {
  lock_with_spinning(guard_);
  log_.prefetch_mutation_state();
}

LogWriter::Lock::~Lock() {
  const bool notifies = wakes_commit_thread_ && !std::exchange(log_.is_wake_up_pending_, true);
  guard_.unlock();
  if (requested_position_ != 0) log_.stream_signal_.advance_position(requested_position_);
  if (notifies) log_.commit_condition_.notify_one();
}

void LogWriter::Lock::request_sync() {
  requested_position_ = log_.requested_position_ = log_.last_cursor_.position;
  wakes_commit_thread_ |= log_.can_write_frame();
}

bool LogWriter::Lock::admit_write() {
  if (log_.is_writable()) return true;
  ++log_.statistics_.blocked_write_count;
  return false;
}

LogPosition LogWriter::Lock::append_mutation(std::string_view operations) {
  return log_.append_mutation(*this, get_next_position(), operations);
}

LogWriter::LogWriter(Disk& disk, const LogAnchor& anchor, EpochHistory epochs,
                     const StoreOptions& options, Hooks hooks)
    : disk_(disk),
      options_(options),
      hooks_(std::move(hooks)),
      file_(disk, anchor),
      reader_(file_, anchor),
      buffer_pool_(std::make_shared<LogBufferPool>(file_.get_max_frame_size())),
      progress_{.end_offset = anchor.log_offset,
                .applied_offset = anchor.log_offset,
                .checkpoint_offset = anchor.log_offset,
                .applied_position = anchor.cursor.position,
                .committed_position = anchor.cursor.position},
      last_cursor_(anchor.cursor),
      epochs_(std::move(epochs)) {}

IoResult<> LogWriter::replay_log(const LogAnchor& anchor) {
  auto replayed = file_.replay_frames(anchor, [&](Frame frame) -> IoResult<> {
    // The frames stay in memory: a second read of the log would not be verified.
    for (std::string_view rest = frame.get_payload(); const auto mutation = take_mutation(rest);) {
      RANGEFS_RETURN_IF_ERROR(
          visit_operations(mutation->operations, [&](const Operation& operation) {
            return hooks_.publish_operation(operation, mutation->cursor.position);
          }));
      advance_last_cursor(mutation->cursor);
    }
    progress_.end_offset = frame.get_end_offset();
    // Without its data: the log file has it.
    reader_.add_frame({nullptr, frame.payload_size, frame.log_offset, frame.previous, frame.last});
    // The block pool catches up in the background; until then reads are served from these frames.
    unapplied_frames_.push_back(std::move(frame));
    return {};
  });
  if (!replayed) {
    if (!options_.ignores_log_corruption || replayed.error().kind == IoErrorKind::kInvalid) {
      return replayed;
    }
    spdlog::warn("{}", replayed.error().message);
  }
  // A killed process may have written its last frame without syncing it.
  RANGEFS_RETURN_IF_ERROR(disk_.sync_log());
  progress_.replay_end_offset = progress_.synced_offset = progress_.end_offset;
  last_position_ = durable_position_ = synced_position_ = last_cursor_.position;
  return {};
}

IoResult<> LogWriter::become_standalone() {
  Lock lock{*this};
  progress_.committed_position = UINT64_MAX;
  return begin_epoch(lock, get_epoch(last_cursor_.position) + 1, kMinStandaloneIndex);
}

void LogWriter::start_threads() {
  file_.start_thread();
  for (size_t index = 0; index < 2; ++index) {
    threads_.emplace_back([this] { run_commit_thread(); });
    pthread_setname_np(threads_.back().native_handle(), "store-commit");
  }
}

void LogWriter::stop_threads() {
  Guard guard{mutex_};
  is_stopping_ = true;
  const auto durability_callbacks = waiters_.close();
  const auto writability_callbacks = std::exchange(writability_callbacks_, {});
  guard.unlock();
  commit_condition_.notify_all();
  threads_.clear();
  guard.lock();
  callback_condition_.wait(guard,
                           [&] { return !is_running_callbacks_; });  // See `complete_commits`.
  guard.unlock();
}

void LogWriter::complete_stop() {
  Guard guard{mutex_};
  failure_condition_.wait(guard, [&] { return !failure_ || statistics_.has_failed; });
  is_stopped_ = true;
}

tl::unexpected<IoError> LogWriter::make_halt_error() const {
  return tl::make_unexpected(failure_.value_or(IoError{IoErrorKind::kIo, "the store is stopped"}));
}

uint64_t LogWriter::compute_write_headroom() const {
  const uint64_t buffer_end_offset =
      progress_.end_offset - get_buffered_size() + options_.write_buffer_bytes;
  const uint64_t limit_offset = std::min(buffer_end_offset, write_limit_offset_);
  if (progress_.end_offset >= limit_offset || hooks_.is_pool_overcommitted()) return 0;
  return limit_offset - progress_.end_offset;
}

bool LogWriter::is_writable() const {
  return compute_write_headroom() > 0 &&
         (uncommitted_frames_.empty() ||
          progress_.end_offset - uncommitted_frames_.front().second < kMaxUncommittedSize);
}

uint64_t LogWriter::get_write_headroom() {
  const Lock lock{*this};
  return compute_write_headroom();
}

void LogWriter::open_frame(size_t payload_size) {
  const size_t buffer_size = file_.get_max_frame_size();
  RANGEFS_CHECK(Frame::kHeaderSize + payload_size <= buffer_size);
  if (!buffer_ || buffer_used_size_ + Frame::kHeaderSize + payload_size > buffer_size) {
    buffer_ = buffer_pool_->take_buffer();
    buffer_used_size_ = 0;
  }
  if (unwritten_frames_.empty()) sync_deadline_ = BootClock::now() + kMaxSyncDelay;
  unwritten_frames_.push_back({.data = {buffer_, buffer_.get() + buffer_used_size_},
                               .log_offset = progress_.end_offset,
                               .previous = last_cursor_,
                               .last = last_cursor_});
  buffer_used_size_ += kBlockSize;
  progress_.end_offset += kBlockSize;
}

// The previous holder of the mutex has these cache lines. One after another, their transfers would
// take as long as the rest of a small mutation.
void LogWriter::prefetch_mutation_state() const {
  constexpr size_t kSmallMutationSize = 128;
  if (next_output_ != nullptr) prefetch_region({next_output_, kSmallMutationSize});
  prefetch_object(last_position_);
  prefetch_object(progress_);
  prefetch_object(last_cursor_);
  prefetch_object(epochs_);
  prefetch_object(buffer_used_size_);
  prefetch_object(unwritten_frames_);
  prefetch_object(requested_position_);
}

char* LogWriter::extend_open_frame(Lock& lock, size_t size) {
  const auto get_frame_end = [&] {
    const Frame& frame = unwritten_frames_.back();
    return frame.data.get() + Frame::kHeaderSize + frame.payload_size;
  };
  if (unwritten_frames_.empty() ||
      static_cast<size_t>(get_frame_end() - buffer_.get()) + size > file_.get_max_frame_size()) {
    open_frame(size);
    lock.wakes_commit_thread_ = !unsynced_frame_;
  }
  char* output = get_frame_end();
  Frame& frame = unwritten_frames_.back();
  frame.payload_size += size;
  lock.wakes_commit_thread_ |= frame.payload_size >= kMaxDelayedSize && !unsynced_frame_;
  buffer_used_size_ += frame.get_end_offset() - progress_.end_offset;
  progress_.end_offset = frame.get_end_offset();
  next_output_ = reinterpret_cast<const std::byte*>(output + size);
  return output;
}

void LogWriter::advance_last_cursor(const LogCursor& cursor) {
  if (get_epoch(cursor.position) != get_epoch(last_cursor_.position)) {
    fork_positions_.emplace(get_epoch(cursor.position), last_cursor_.position);
    epoch_start_position_ = cursor.position;
  }
  epochs_.advance_position(last_cursor_.position, cursor.position);
  last_cursor_ = cursor;
}

bool LogWriter::has_ancestor(LogPosition position) {
  // In this order, so that the start is not that of an earlier epoch.
  const LogPosition last_position = last_position_;
  if (position >= epoch_start_position_ && position <= last_position) return true;
  const Lock lock{*this};
  return epochs_.is_ancestor(position, last_cursor_.position);
}

std::optional<LogPosition> LogWriter::find_fork_position(LogPosition position) {
  const Guard guard{mutex_};
  const auto fork = fork_positions_.upper_bound(get_epoch(position));
  if (fork == fork_positions_.end() || fork->second >= position) return std::nullopt;
  return fork->second;
}

IoResult<> LogWriter::publish_mutation(const LoggedMutation& mutation) {
  advance_last_cursor(mutation.cursor);
  unwritten_frames_.back().last = last_cursor_;
  // Before the state changes: whoever sees the change must get a position that includes it.
  last_position_ = mutation.cursor.position;
  return visit_operations(mutation.operations, [&](const Operation& operation) {
    return hooks_.publish_operation(operation, mutation.cursor.position);
  });
}

LogPosition LogWriter::append_mutation(Lock& lock, LogPosition position,
                                       std::string_view operations) {
  char* output = extend_open_frame(lock, kMutationHeaderSize + operations.size());
  RANGEFS_CHECK(publish_mutation(encode_mutation(last_cursor_, position, operations, output)));
  return position;
}

IoResult<> LogWriter::begin_epoch(Lock& lock, uint64_t epoch, uint64_t min_index) {
  if (epoch <= get_epoch(last_cursor_.position) || epoch > kMaxEpoch) {
    return make_io_error(IoErrorKind::kInvalid, "epoch={} must be above {} and at most {}", epoch,
                         get_epoch(last_cursor_.position), kMaxEpoch);
  }
  is_primary_ = true;
  // An earlier copy of the directory, as after the rollback of a virtual machine, repeats epochs.
  // It must not repeat their positions, which replicas, backups and clients' caches still hold.
  const uint64_t index = min_index + make_random_source(options_.random_seed)() % kFirstIndexCount;
  append_mutation(lock, (epoch << kEpochShift) + index, {});
  lock.request_sync();
  return {};
}

IoResult<> LogWriter::promote(uint64_t epoch) {
  Lock lock{*this};
  if (is_halted()) return make_halt_error();
  if (is_primary_) return make_io_error(IoErrorKind::kInvalid, "the store is not a standby");
  RANGEFS_RETURN_IF_ERROR(begin_epoch(lock, epoch, 0));
  replicated_position_ = 0;
  return {};
}

IoResult<LogPosition> LogWriter::append_batch(std::string_view bytes) {
  const LogCursor previous = get_last_cursor();
  const bool is_intact = verify_mutations(bytes, previous).has_value();
  if (is_intact) RANGEFS_RETURN_IF_ERROR(check_operations(bytes));
  Lock lock{*this};
  if (is_halted()) return make_halt_error();
  if (is_primary_) return make_io_error(IoErrorKind::kInvalid, "the store is not a standby");
  if (!is_intact || previous != last_cursor_) {
    return make_io_error(IoErrorKind::kNotInLog,
                         "the batch is damaged or does not follow position {}",
                         last_cursor_.position);
  }
  // A standby may use most of the log's last quarter: the batch may be a recovery record that the
  // primary accepted while it refused writes.
  if (get_buffered_size() >= 2 * options_.write_buffer_bytes ||
      progress_.end_offset - progress_.checkpoint_offset >= file_.get_capacity() / 8 * 7 ||
      hooks_.is_pool_overcommitted()) {
    return make_io_error(IoErrorKind::kWouldBlock, "the write buffer is full");
  }
  for (std::string_view rest = bytes; const auto mutation = take_mutation(rest);) {
    if (Frame::kHeaderSize + mutation->encoding.size() > file_.get_max_frame_size()) {
      return make_io_error(IoErrorKind::kInvalid, "a mutation of {} bytes exceeds log_bytes={} / 8",
                           mutation->encoding.size(), file_.get_capacity());
    }
  }
  while (const auto mutation = take_mutation(bytes)) {
    const size_t size = mutation->encoding.size();
    char* output = extend_open_frame(lock, size);
    mutation->encoding.copy(output, size);
    std::string_view copy{output, size};
    if (const auto published = publish_mutation(*take_mutation(copy)); !published) {
      report_failure(lock.guard_, published.error());
      return make_halt_error();
    }
  }
  lock.request_sync();
  return last_cursor_.position;
}

IoResult<LogBatch> LogWriter::read_batch(const LogCursor& cursor) {
  std::optional<LogBatch> batch;
  {
    const Lock lock{*this};
    if (cursor == last_cursor_) return LogBatch{cursor, cursor};
    // The reader gets a frame only after its write has begun.
    const auto check_frame = [&](const Frame& frame) {
      if (frame.previous.position <= cursor.position && cursor.position < frame.last.position) {
        batch = make_batch(frame);
      }
    };
    if (unsynced_frame_) check_frame(*unsynced_frame_);
    std::ranges::for_each(unwritten_frames_, check_frame);
  }
  return batch ? skip_to_cursor(std::move(*batch), cursor) : reader_.read_batch(cursor);
}

void LogWriter::advance_durable_position() {
  if (failure_) return;
  const LogPosition position =
      std::max(std::min(synced_position_.load(), replicated_position_), remote_position_);
  if (position > durable_position_) durable_position_ = position;
  while (!uncommitted_frames_.empty() && uncommitted_frames_.front().first <= position) {
    uncommitted_frames_.pop_front();
  }
}

void LogWriter::advance_commit_positions(LogPosition position, LogPosition remote_position) {
  replicated_position_ = std::max(replicated_position_, position);
  remote_position_ = std::max(remote_position_, remote_position);
  progress_.committed_position = std::max(progress_.committed_position, position);
  advance_durable_position();
  if (is_awaiting_standbys_ && !is_ahead_of_standbys()) standby_condition_.notify_one();
}

void LogWriter::set_commit_positions(LogPosition position, LogPosition remote_position) {
  Lock lock{*this};
  advance_commit_positions(position, remote_position);
  lock.wakes_commit_thread_ = can_run_callbacks();
}

void LogWriter::complete_commits(LogPosition position, LogPosition remote_position) {
  Lock lock{*this};
  advance_commit_positions(position, remote_position);
  run_callbacks(lock.guard_);
  lock.wakes_commit_thread_ = can_run_callbacks();
}

void LogWriter::call_when_durable(LogPosition position, std::function<void()> callback) {
  const LogPosition last_position = last_position_;
  waiters_.add_callback(position, last_position, std::move(callback));
  stream_signal_.advance_position(std::min(position, last_position));
  if (is_syncing_ && position > durable_position_) return;
  Lock lock{*this};
  lock.wakes_commit_thread_ = position <= durable_position_ || can_write_frame();
}

void LogWriter::call_when_writable(std::function<void()> callback) {
  Lock lock{*this};
  if (is_halted()) return;
  writability_callbacks_.push_back(std::move(callback));
  lock.wakes_commit_thread_ = can_run_callbacks();
}

void LogWriter::report_failure(Guard& guard, const IoError& error) {
  if (failure_) return;
  // After a failed sync the kernel may have discarded the data, and a retry would report success.
  // Only a restart, which replays the log, is safe.
  failure_ = error;
  commit_condition_.notify_all();
  const bool has_handler = options_.on_failure && !is_stopped_;
  guard.unlock();
  if (has_handler) {
    options_.on_failure(error);
  } else {
    spdlog::error("the store has stopped: {}", error.message);
  }
  guard.lock();
  // Not earlier: if `on_failure` exits, clients retry after the restart instead of seeing EIO.
  statistics_.has_failed = true;
  failure_condition_.notify_all();
}

void LogWriter::report_failure(const IoError& error) {
  Guard guard{mutex_};
  report_failure(guard, error);
}

std::optional<IoError> LogWriter::get_failure() {
  const Lock lock{*this};
  return failure_;
}

IoResult<> LogWriter::check_running() {
  const Lock lock{*this};
  if (is_halted()) return make_halt_error();
  return {};
}

bool LogWriter::can_write_frame() const {
  return !failure_ && !unsynced_frame_ && !is_awaiting_standbys_ && !unwritten_frames_.empty() &&
         unwritten_frames_.front().get_end_offset() - get_start_offset() <= file_.get_capacity();
}

bool LogWriter::is_sync_due(TimePoint now) const {
  const Frame& frame = unwritten_frames_.front();
  return std::max(requested_position_, waiters_.get_requested_position()) >
             frame.previous.position ||
         now >= sync_deadline_ || is_stopping_ || unwritten_frames_.size() > 1 ||
         frame.payload_size >= kMaxDelayedSize || !writability_callbacks_.empty();
}

bool LogWriter::write_frame() {
  Guard guard{mutex_};
  return write_frame(guard);
}

bool LogWriter::sync_frame() {
  Guard guard{mutex_};
  return sync_frame(guard);
}

bool LogWriter::run_callbacks() {
  Guard guard{mutex_};
  return run_callbacks(guard);
}

bool LogWriter::write_frame(Guard& guard) {
  if (!can_write_frame()) return false;
  const Frame frame = std::move(unwritten_frames_.front());
  unwritten_frames_.pop_front();
  unsynced_frame_ = frame;
  const bool has_copy = has_unsynced_copy_ =
      file_.can_copy_frame(frame, get_start_offset()) &&
      (frame.get_size() <= kMaxCopiedSizeInBurst || BootClock::now() >= burst_end_time_);
  if (is_primary_ && replicated_position_ < frame.last.position) {
    uncommitted_frames_.emplace_back(frame.last.position, frame.log_offset);
  }
  is_syncing_ = true;
  guard.unlock();
  reader_.add_frame(frame);
  stream_signal_.advance_position(frame.last.position);
  const auto written = file_.write_frame(frame, has_copy);
  lock_with_spinning(guard);
  if (!written) report_failure(guard, written.error());
  return true;
}

bool LogWriter::sync_frame(Guard& guard) {
  if (failure_ || !unsynced_frame_) return false;
  const uint64_t end_offset = unsynced_frame_->get_end_offset();
  const bool needs_mark = !has_unsynced_copy_;
  guard.unlock();
  auto synced = disk_.sync_log();
  // Before any reply, so that damage to an acknowledged frame does not pass for a torn write.
  if (synced && needs_mark) synced = file_.write_mark_copy(end_offset);
  lock_with_spinning(guard);
  if (!synced) {
    report_failure(guard, synced.error());
    return true;
  }
  Frame frame = *std::exchange(unsynced_frame_, std::nullopt);
  is_syncing_ = false;
  ++statistics_.log_sync_count;
  statistics_.log_written_bytes += frame.get_size();
  synced_position_ = frame.last.position;
  advance_durable_position();
  progress_.synced_offset = frame.get_end_offset();
  unapplied_frames_.push_back(std::move(frame));
  hooks_.on_synced();
  return true;
}

bool LogWriter::can_run_callbacks() const {
  if (is_halted() || is_running_callbacks_) return false;
  return waiters_.get_first_position() <= durable_position_ ||
         (!writability_callbacks_.empty() && (is_writable() || statistics_.is_out_of_space));
}

bool LogWriter::run_callbacks(Guard& guard) {
  if (!can_run_callbacks()) return false;
  std::vector<Callback> callbacks;
  if (is_writable() || statistics_.is_out_of_space) {
    const auto batch_end =
        writability_callbacks_.begin() + std::min(writability_callbacks_.size(), kWriterBatchSize);
    std::move(writability_callbacks_.begin(), batch_end, std::back_inserter(callbacks));
    writability_callbacks_.erase(writability_callbacks_.begin(), batch_end);
  }
  is_running_callbacks_ = true;
  const bool wakes_other_thread = can_write_frame();
  guard.unlock();
  if (wakes_other_thread) commit_condition_.notify_one();
  for (const Callback& callback : waiters_.take_callbacks(durable_position_)) callback();
  for (const Callback& callback : callbacks) callback();
  callbacks.clear();
  lock_with_spinning(guard);
  is_running_callbacks_ = false;
  if (is_stopping_) callback_condition_.notify_all();
  return true;
}

void LogWriter::wait_for_standbys(Guard& guard, Duration timeout) {
  is_awaiting_standbys_ = is_syncing_ = true;
  standby_condition_.wait_for(guard, timeout, [this] { return !is_ahead_of_standbys(); });
  is_awaiting_standbys_ = is_syncing_ = false;
}

// Two threads run this loop. The one that completes a sync runs the callbacks itself, without a
// thread handoff, while the other one starts the next sync.
void LogWriter::run_commit_thread() {
  request_short_time_slice();  // A commit sleeps twice: for the write and for the flush.
  Guard guard{mutex_};
  while (!failure_) {
    is_wake_up_pending_ = false;
    if (run_callbacks(guard)) continue;
    const TimePoint start_time = BootClock::now();
    if (can_write_frame() && !is_sync_due(start_time)) {
      commit_condition_.wait_for(guard, sync_deadline_ - start_time);
    } else if (can_write_frame() && is_ahead_of_standbys() && start_time < standby_deadline_ &&
               progress_.end_offset - progress_.synced_offset < kMaxDelayedSize) {
      wait_for_standbys(guard, standby_deadline_ - start_time);
    } else if (write_frame(guard)) {
      standby_deadline_ = start_time + kMaxStandbyWait;
      sync_frame(guard);
      statistics_.log_sync_nanoseconds += (BootClock::now() - start_time).count();
    } else if (is_stopping_) {
      return;
    } else {
      commit_condition_.wait(guard);
    }
  }
}

LogCursor LogWriter::get_last_cursor() {
  const Guard guard{mutex_};
  return last_cursor_;
}

LogProgress LogWriter::get_progress() {
  const Lock lock{*this};
  return progress_;
}

std::vector<Frame> LogWriter::list_unapplied_frames(size_t max_size) {
  std::vector<Frame> frames;
  const Lock lock{*this};
  for (const Frame& frame : unapplied_frames_) {
    if (failure_ || frame.log_offset - progress_.applied_offset >= max_size) break;
    frames.push_back(frame);
  }
  return frames;
}

void LogWriter::release_applied_frames(size_t count) {
  Lock lock{*this};
  const auto end = unapplied_frames_.begin() + count;
  progress_.applied_offset = std::prev(end)->get_end_offset();
  progress_.applied_position = std::prev(end)->last.position;
  unapplied_frames_.erase(unapplied_frames_.begin(), end);
  lock.wakes_commit_thread_ = can_run_callbacks() || can_write_frame();
}

void LogWriter::set_checkpoint_offset(uint64_t offset) {
  Lock lock{*this};
  progress_.checkpoint_offset = offset;
  ++statistics_.checkpoint_count;
  lock.wakes_commit_thread_ = can_write_frame();
}

void LogWriter::set_write_limit(uint64_t offset) {
  Lock lock{*this};
  write_limit_offset_ = offset;
  lock.wakes_commit_thread_ = can_run_callbacks();
}

void LogWriter::report_burst(TimePoint now) {
  const Lock lock{*this};
  burst_end_time_ = now + kBurstTimeout;
}

void LogWriter::set_out_of_space(bool is_out_of_space) {
  Lock lock{*this};
  statistics_.is_out_of_space = is_out_of_space;
  lock.wakes_commit_thread_ = can_run_callbacks();
}

void LogWriter::begin_growth(uint64_t capacity) {
  Lock lock{*this};
  file_.begin_growth(capacity, progress_.end_offset);
  // The sync of this frame makes the file's size and the zeros durable.
  open_frame(0);
  lock.wakes_commit_thread_ = true;
}

StoreStatistics LogWriter::get_statistics() {
  const Guard guard{mutex_};
  StoreStatistics statistics = statistics_;
  statistics.log_capacity_bytes = file_.get_capacity();
  statistics.log_used_bytes = progress_.end_offset - progress_.checkpoint_offset;
  statistics.buffered_bytes = progress_.end_offset - progress_.applied_offset;
  return statistics;
}

}  // namespace rangefs
