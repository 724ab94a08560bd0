#include "storage/commit_pipeline.h"

#include <spdlog/spdlog.h>

#include <boost/smart_ptr/detail/sp_thread_pause.hpp>

#include "base/check.h"
#include "base/scheduling.h"
#include "base/time.h"

namespace rangefs {
namespace {

/// The mutex is held for about a microsecond, and a sleep with its wake-up costs ten or more.
constexpr std::chrono::microseconds kMaxSpinDuration{10};
/// After this long without a mutation, an empty frame confirms that the last one is durable.
constexpr std::chrono::milliseconds kTailConfirmationDelay{200};
/// Blocked writers retry this many at a time. There may be room for only a few of them, and the
/// replies of the next commit wait behind the retries.
constexpr size_t kWriterBatchSize = 16;

LogBatch make_batch(const Frame& frame) {
  return {frame.previous, frame.last, frame.get_payload(), frame.data};
}

}  // namespace

CommitPipeline::Lock::Lock(CommitPipeline& pipeline)
    : pipeline_(pipeline), guard_(pipeline.mutex_, std::try_to_lock) {
  if (guard_) return;
  const TimePoint deadline = BootClock::now() + kMaxSpinDuration;
  while (BootClock::now() < deadline) {
    for (int count = 0; count < 8; ++count) boost::detail::sp_thread_pause();
    if (guard_.try_lock()) return;
  }
  guard_.lock();
}

CommitPipeline::Lock::~Lock() {
  guard_.unlock();
  if (wakes_commit_thread_) pipeline_.commit_condition_.notify_one();
}

bool CommitPipeline::Lock::admit_write() {
  if (pipeline_.is_writable()) return true;
  ++pipeline_.statistics_.blocked_write_count;
  return false;
}

LogPosition CommitPipeline::Lock::append_mutation(std::string_view operations) {
  return pipeline_.append_mutation(*this, get_next_position(), operations);
}

CommitPipeline::CommitPipeline(Disk& disk, StoreState& state, const ControlRow& control,
                               StoreOptions options)
    : disk_(disk),
      state_(state),
      options_(std::move(options)),
      log_(disk, control),
      buffer_pool_(std::make_shared<LogBufferPool>(log_.get_max_frame_size())),
      last_cursor_(control.cursor),
      end_offset_(control.log_offset),
      applied_control_(control),
      checkpoint_control_(control),
      written_back_offset_(control.log_offset) {}

tl::unexpected<IoError> CommitPipeline::make_halt_error() const {
  return tl::make_unexpected(failure_.value_or(IoError{IoErrorKind::kIo, "the store is stopped"}));
}

bool CommitPipeline::is_writable() const {
  return get_buffered_size() < options_.write_buffer_bytes && end_offset_ < get_write_limit();
}

void CommitPipeline::open_frame(size_t payload_size) {
  const size_t buffer_size = log_.get_max_frame_size();
  RANGEFS_CHECK(Frame::kHeaderSize + payload_size <= buffer_size);
  if (!buffer_ || buffer_used_size_ + Frame::kHeaderSize + payload_size > buffer_size) {
    buffer_ = buffer_pool_->take_buffer();
    buffer_used_size_ = 0;
  }
  unwritten_frames_.push_back({.data = {buffer_, buffer_.get() + buffer_used_size_},
                               .log_offset = end_offset_,
                               .previous = last_cursor_,
                               .last = last_cursor_});
  buffer_used_size_ += kLogBlockSize;
  end_offset_ += kLogBlockSize;
}

char* CommitPipeline::extend_open_frame(Lock& lock, size_t size) {
  const auto get_frame_end = [&] {
    const Frame& frame = unwritten_frames_.back();
    return frame.data.get() + Frame::kHeaderSize + frame.payload_size;
  };
  if (unwritten_frames_.empty() ||
      static_cast<size_t>(get_frame_end() - buffer_.get()) + size > log_.get_max_frame_size()) {
    open_frame(size);
    lock.wakes_commit_thread_ = !unsynced_frame_;
  }
  char* output = get_frame_end();
  Frame& frame = unwritten_frames_.back();
  frame.payload_size += size;
  buffer_used_size_ += frame.get_end_offset() - end_offset_;
  end_offset_ = frame.get_end_offset();
  return output;
}

void CommitPipeline::advance_last_cursor(const LogCursor& cursor) {
  if (get_epoch(cursor.position) != get_epoch(last_cursor_.position)) {
    fork_positions_.emplace(get_epoch(cursor.position), last_cursor_.position);
  }
  last_cursor_ = cursor;
}

std::optional<LogPosition> CommitPipeline::find_fork_position(LogPosition position) {
  const Guard guard{mutex_};
  const auto fork = fork_positions_.upper_bound(get_epoch(position));
  if (fork == fork_positions_.end() || fork->second >= position) return std::nullopt;
  return fork->second;
}

IoResult<> CommitPipeline::publish_mutation(const Mutation& mutation) {
  advance_last_cursor(mutation.cursor);
  unwritten_frames_.back().last = last_cursor_;
  // Before the state changes: whoever sees the change must get a position that includes it.
  last_position_ = mutation.cursor.position;
  return visit_operations(mutation.operations, [&](const Operation& operation) {
    return state_.apply_operation(operation, mutation.cursor.position);
  });
}

LogPosition CommitPipeline::append_mutation(Lock& lock, LogPosition position,
                                            std::string_view operations) {
  char* output = extend_open_frame(lock, kMutationHeaderSize + operations.size());
  RANGEFS_CHECK(publish_mutation(encode_mutation(last_cursor_, position, operations, output)));
  return position;
}

IoResult<> CommitPipeline::begin_epoch(Lock& lock, uint64_t epoch) {
  if (epoch <= get_epoch(last_cursor_.position) || epoch > kMaxEpoch) {
    return make_io_error(IoErrorKind::kInvalid, "epoch={} must be above {} and at most {}", epoch,
                         get_epoch(last_cursor_.position), kMaxEpoch);
  }
  is_primary_ = true;
  append_mutation(lock, epoch << kEpochShift, {});
  return {};
}

IoResult<> CommitPipeline::promote(uint64_t epoch) {
  Lock lock{*this};
  if (is_halted()) return make_halt_error();
  if (is_primary_) return make_io_error(IoErrorKind::kInvalid, "the store is not a standby");
  RANGEFS_RETURN_IF_ERROR(begin_epoch(lock, epoch));
  replicated_position_ = 0;
  return {};
}

IoResult<LogPosition> CommitPipeline::append_batch(std::string_view bytes) {
  const LogCursor previous = get_last_cursor();
  const bool is_intact = verify_mutations(bytes, previous).has_value();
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
      end_offset_ - checkpoint_control_.log_offset >= log_.get_capacity() / 8 * 7) {
    return make_io_error(IoErrorKind::kWouldBlock, "the write buffer is full");
  }
  for (std::string_view rest = bytes; const auto mutation = take_mutation(rest);) {
    if (Frame::kHeaderSize + mutation->encoding.size() > log_.get_max_frame_size()) {
      return make_io_error(IoErrorKind::kInvalid, "a mutation of {} bytes exceeds log_bytes={} / 8",
                           mutation->encoding.size(), log_.get_capacity());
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
  return last_cursor_.position;
}

// Start-up reads only the frames after the checkpoint. A standby may need older ones.
IoResult<> CommitPipeline::index_earlier_frames(LogPosition position) {
  const auto is_needed = [&] {
    const LogCursor& oldest =
        retained_frames_.empty() ? sealed_cursor_ : retained_frames_.front().previous;
    return position < oldest.position && end_offset_ - indexed_offset_ < log_.get_capacity();
  };
  if (const Guard guard{mutex_}; !is_needed()) return {};
  return log_.visit_earlier_frames(indexed_offset_, [&](Frame frame) {
    const Guard guard{mutex_};
    if (is_needed() && frame.get_end_offset() == indexed_offset_) {
      indexed_offset_ = frame.log_offset;
      if (frame.payload_size > 0) retained_frames_.push_front(std::move(frame));
    }
    return is_needed();
  });
}

IoResult<LogBatch> CommitPipeline::read_batch(const LogCursor& cursor) {
  RANGEFS_RETURN_IF_ERROR(index_earlier_frames(cursor.position));
  Guard guard{mutex_};
  if (cursor == sealed_cursor_) return LogBatch{cursor, cursor};
  const auto find_frame = [&](const std::deque<Frame>& frames) {
    const auto frame = std::partition_point(frames.begin(), frames.end(), [&](const Frame& other) {
      return other.last.position <= cursor.position;
    });
    const bool is_found = frame != frames.end() && frame->previous.position <= cursor.position;
    return is_found ? frame : frames.end();
  };
  std::optional<Frame> frame = unsynced_frame_;
  std::vector<Frame> applied_frames;
  if (const auto unapplied = find_frame(unapplied_frames_); unapplied != unapplied_frames_.end()) {
    frame = *unapplied;
  } else {
    // One read per frame would be no faster than the writer, and a standby would never catch up.
    const auto first = find_frame(retained_frames_);
    for (auto next = first;
         next != retained_frames_.end() && next->log_offset < applied_control_.log_offset &&
         next->get_end_offset() - first->log_offset <= log_.get_max_frame_size();
         ++next) {
      applied_frames.push_back(*next);
    }
  }
  guard.unlock();

  if (!applied_frames.empty()) {
    auto merged_frame = log_.reload_frames(applied_frames);
    RANGEFS_RETURN_IF_ERROR(merged_frame);
    frame = std::move(*merged_frame);
  }
  LogBatch batch = frame ? make_batch(*frame) : LogBatch{};
  while (!batch.bytes.empty()) {
    if (batch.previous == cursor) return batch;
    batch.previous = take_mutation(batch.bytes)->cursor;
  }
  return make_io_error(IoErrorKind::kNotInLog,
                       "the log does not continue from position {}: it is too old or has diverged",
                       cursor.position);
}

void CommitPipeline::set_batch_listener(std::function<void(const LogBatch&)> listener) {
  const std::lock_guard lock{listener_mutex_};
  batch_listener_ = std::move(listener);
}

void CommitPipeline::advance_durable_position() {
  if (failure_) return;
  const LogPosition position = std::min(synced_position_.load(), replicated_position_);
  if (position > durable_position_) durable_position_ = position;
}

void CommitPipeline::set_replicated_position(LogPosition position) {
  Lock lock{*this};
  replicated_position_ = std::max(replicated_position_, position);
  committed_position_ = std::max(committed_position_, position);
  if (is_apply_thread_idle_ && can_apply_frame()) apply_condition_.notify_one();
  advance_durable_position();
  lock.wakes_commit_thread_ = can_run_callbacks();
}

void CommitPipeline::call_when_durable(LogPosition position, std::function<void()> callback) {
  Lock lock{*this};
  if (is_halted()) return;
  durability_callbacks_.insert(durability_callbacks_.end(), {position, std::move(callback)});
  lock.wakes_commit_thread_ = position <= durable_position_;
}

void CommitPipeline::call_when_writable(std::function<void()> callback) {
  Lock lock{*this};
  if (is_halted()) return;
  writability_callbacks_.push_back(std::move(callback));
  lock.wakes_commit_thread_ = can_run_callbacks();
}

void CommitPipeline::report_failure(Guard& guard, const IoError& error) {
  if (failure_) return;
  // After a failed sync the kernel may have discarded the data, and a retry would report success.
  // Only a restart, which replays the log, is safe.
  failure_ = error;
  progress_condition_.notify_all();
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
  progress_condition_.notify_all();
}

bool CommitPipeline::can_write_frame() const {
  return !failure_ && !unsynced_frame_ && !unwritten_frames_.empty() &&
         unwritten_frames_.front().get_end_offset() - checkpoint_control_.log_offset <=
             log_.get_capacity();
}

bool CommitPipeline::write_frame(Guard& guard) {
  if (!can_write_frame()) return false;
  const Frame frame = std::move(unwritten_frames_.front());
  unwritten_frames_.pop_front();
  unsynced_frame_ = frame;
  sealed_cursor_ = frame.last;
  while (!retained_frames_.empty() &&
         frame.get_end_offset() - retained_frames_.front().log_offset > log_.get_capacity()) {
    retained_frames_.pop_front();
  }
  guard.unlock();
  if (frame.payload_size > 0) {
    const std::lock_guard lock{listener_mutex_};
    if (batch_listener_) batch_listener_(make_batch(frame));
  }
  const auto written = log_.write_frame(frame);
  guard.lock();
  if (!written) report_failure(guard, written.error());
  return true;
}

bool CommitPipeline::sync_frame(Guard& guard) {
  if (failure_ || !unsynced_frame_) return false;
  guard.unlock();
  const auto synced = disk_.sync_log();
  guard.lock();
  if (!synced) {
    report_failure(guard, synced.error());
    return true;
  }
  Frame frame = *std::exchange(unsynced_frame_, std::nullopt);
  ++statistics_.log_sync_count;
  statistics_.log_written_bytes += frame.get_size();
  synced_position_ = frame.last.position;
  advance_durable_position();
  is_tail_confirmed_ = frame.payload_size == 0;
  if (frame.payload_size > 0) retained_frames_.emplace_back(frame).data.reset();
  unapplied_frames_.push_back(std::move(frame));
  if (is_apply_thread_idle_) apply_condition_.notify_one();
  return true;
}

bool CommitPipeline::can_run_callbacks() const {
  if (is_halted() || is_running_callbacks_) return false;
  return (!durability_callbacks_.empty() &&
          durability_callbacks_.begin()->first <= durable_position_) ||
         (!writability_callbacks_.empty() && (is_writable() || statistics_.is_out_of_space));
}

bool CommitPipeline::run_callbacks(Guard& guard) {
  if (!can_run_callbacks()) return false;
  std::vector<Callback> callbacks;
  const auto due_end = durability_callbacks_.upper_bound(durable_position_.load());
  for (auto entry = durability_callbacks_.begin(); entry != due_end; ++entry) {
    callbacks.push_back(std::move(entry->second));
  }
  durability_callbacks_.erase(durability_callbacks_.begin(), due_end);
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
  for (const Callback& callback : callbacks) callback();
  callbacks.clear();
  guard.lock();
  is_running_callbacks_ = false;
  return true;
}

// Two threads run this loop. The one that completes a sync runs the callbacks itself, without a
// thread handoff, while the other one starts the next sync.
void CommitPipeline::run_commit_thread() {
  request_short_time_slice();  // A commit sleeps twice: for the write and for the flush.
  Guard guard{mutex_};
  const auto confirm_tail = [&] {
    if (is_tail_confirmed_ || unsynced_frame_ || !unwritten_frames_.empty()) return false;
    open_frame(0);
    return true;
  };
  while (!failure_) {
    if (run_callbacks(guard)) continue;
    const TimePoint start_time = BootClock::now();
    if (write_frame(guard)) {
      sync_frame(guard);
      statistics_.log_sync_nanoseconds += (BootClock::now() - start_time).count();
    } else if (is_stopping_) {
      if (!confirm_tail()) return;
    } else if (is_tail_confirmed_) {
      commit_condition_.wait(guard);
    } else {
      const uint64_t idle_end_offset = end_offset_;
      if (commit_condition_.wait_for(guard, kTailConfirmationDelay) == std::cv_status::timeout &&
          end_offset_ == idle_end_offset) {
        confirm_tail();
      }
    }
  }
}

LogCursor CommitPipeline::get_last_cursor() {
  const Guard guard{mutex_};
  return last_cursor_;
}

LogCursor CommitPipeline::get_applied_cursor() {
  const Guard guard{mutex_};
  return applied_control_.cursor;
}

SpaceUsage CommitPipeline::get_space_usage() {
  const Guard guard{mutex_};
  SpaceUsage usage = space_;
  usage.available_bytes -= statistics_.is_out_of_space
                               ? usage.available_bytes
                               : std::min(usage.available_bytes, options_.write_buffer_bytes);
  usage.file_count = state_.files.get_file_count();
  return usage;
}

StoreStatistics CommitPipeline::get_statistics() {
  const Guard guard{mutex_};
  StoreStatistics statistics = statistics_;
  statistics.log_capacity_bytes = log_.get_capacity();
  statistics.log_used_bytes = end_offset_ - checkpoint_control_.log_offset;
  statistics.buffered_bytes = end_offset_ - applied_control_.log_offset;
  return statistics;
}

}  // namespace rangefs
