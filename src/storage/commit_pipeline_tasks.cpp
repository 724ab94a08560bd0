#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/time.h"
#include "storage/commit_pipeline.h"
#include "storage/disk_update.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPrefetchThreadCount = 8;
/// The apply thread polls at this interval while frames arrive, which spares commits a wake-up.
constexpr auto kApplyInterval = 2ms;
constexpr auto kRetryInterval = 100ms;
constexpr uint64_t kMinAvailableFileCount = 1024;

}  // namespace

IoResult<> CommitPipeline::replay_log() {
  const std::shared_ptr<char> mapping = disk_.map_log();
  auto replayed = log_.replay_frames(checkpoint_control_, [&](Frame frame) -> IoResult<> {
    // Beyond one write buffer, frames refer to the mapping, which bounds the memory of a restart.
    const Frame loaded_frame = frame;
    const uint64_t file_offset = frame.log_offset % log_.get_capacity();
    if (mapping && file_offset + frame.get_size() <= log_.get_capacity() &&
        frame.log_offset - checkpoint_control_.log_offset >= options_.write_buffer_bytes) {
      frame.data = {mapping, mapping.get() + file_offset};
    }
    RANGEFS_RETURN_IF_ERROR(visit_mutations(loaded_frame.get_payload(), [&](Operation operation,
                                                                            LogPosition position) {
      if (operation.kind == OperationKind::kWrite) {
        operation.bytes = {frame.data.get() + (operation.bytes.data() - loaded_frame.data.get()),
                           operation.bytes.size()};
      }
      return state_.apply_operation(operation, position);
    }));
    for (std::string_view rest = loaded_frame.get_payload();
         const auto mutation = take_mutation(rest);) {
      advance_last_cursor(mutation->cursor);
    }
    end_offset_ = frame.get_end_offset();
    is_tail_confirmed_ = frame.payload_size == 0;
    if (frame.payload_size > 0) retained_frames_.emplace_back(frame).data.reset();
    // The data files catch up in the background; until then reads are served from these frames.
    unapplied_frames_.push_back(std::move(frame));
    return {};
  });
  if (!replayed) {
    if (!options_.ignores_log_corruption) return replayed;
    spdlog::warn("{}", replayed.error().message);
  }
  // A killed process may have written its last frame without syncing it.
  RANGEFS_RETURN_IF_ERROR(disk_.sync_log());
  sealed_cursor_ = last_cursor_;
  replay_end_offset_ = end_offset_;
  indexed_offset_ = checkpoint_control_.log_offset;
  last_position_ = durable_position_ = synced_position_ = last_cursor_.position;
  return {};
}

IoResult<> CommitPipeline::start() {
  RANGEFS_RETURN_IF_ERROR(replay_log());
  const auto rewind_limit = read_rewind_limit(disk_);
  RANGEFS_RETURN_IF_ERROR(rewind_limit);
  rewind_limit_ = *rewind_limit;
  committed_position_ =
      options_.role == StoreRole::kStandalone ? UINT64_MAX : checkpoint_control_.cursor.position;
  Lock lock{*this};
  refresh_space(lock.guard_);
  if (options_.role == StoreRole::kStandalone) {
    // Positions serve as change attributes, so the epoch must be durable before one is seen.
    RANGEFS_RETURN_IF_ERROR(begin_epoch(lock, get_epoch(last_cursor_.position) + 1));
    RANGEFS_RETURN_IF_ERROR(
        run_tasks_until(lock.guard_, [&] { return synced_position_ == last_cursor_.position; }));
  }
  if (!options_.has_threads) return {};
  const auto start_thread = [this](const char* name, void (CommitPipeline::*loop)()) {
    std::jthread thread{[this, loop] { (this->*loop)(); }};
    pthread_setname_np(thread.native_handle(), name);
    return thread;
  };
  for (size_t index = 0; index < 2; ++index) {
    callback_threads_.push_back(start_thread("store-commit", &CommitPipeline::run_commit_thread));
  }
  for (size_t index = 0; index < kPrefetchThreadCount; ++index) {
    callback_threads_.push_back(
        start_thread("store-prefetch", &CommitPipeline::run_prefetch_thread));
  }
  disk_threads_.push_back(start_thread("store-apply", &CommitPipeline::run_apply_thread));
  disk_threads_.push_back(start_thread("store-checkpt", &CommitPipeline::run_checkpoint_thread));
  disk_threads_.push_back(start_thread("store-growth", &CommitPipeline::run_growth_thread));
  return {};
}

CommitPipeline::~CommitPipeline() {
  stop();
  disk_threads_.clear();
}

void CommitPipeline::stop() {
  const std::lock_guard stop_lock{stop_mutex_};
  Guard guard{mutex_};
  is_stopping_ = true;
  guard.unlock();
  for (auto* condition : {&commit_condition_, &apply_condition_, &checkpoint_condition_,
                          &growth_condition_, &prefetch_condition_, &progress_condition_}) {
    condition->notify_all();
  }
  const bool had_threads = !callback_threads_.empty();
  callback_threads_.clear();
  guard.lock();
  if (had_threads && !failure_ && !unwritten_frames_.empty()) {
    // The log is full.
    guard.unlock();
    disk_threads_.clear();
    guard.lock();
    const auto flushed = run_tasks_until(
        guard, [&] { return unwritten_frames_.empty() && !unsynced_frame_.has_value(); });
    if (!flushed) report_failure(guard, flushed.error());
  }
  progress_condition_.wait(guard, [&] { return !failure_ || statistics_.has_failed; });
  is_stopped_ = true;
  const auto durability_callbacks = std::exchange(durability_callbacks_, {});
  const auto writability_callbacks = std::exchange(writability_callbacks_, {});
  const auto prefetch_tasks = std::exchange(prefetch_tasks_, {});
  guard.unlock();
}

bool CommitPipeline::run_task(StoreTask task) {
  RANGEFS_CHECK(!options_.has_threads);
  Guard guard{mutex_};
  return !is_halted() && run_task(guard, task);
}

bool CommitPipeline::run_task(Guard& guard, StoreTask task) {
  switch (task) {
    case StoreTask::kWriteLog:
      return write_frame(guard);
    case StoreTask::kSyncLog:
      return sync_frame(guard);
    case StoreTask::kCallbacks:
      return run_callbacks(guard);
    case StoreTask::kPrefetch:
      return run_prefetch(guard);
    case StoreTask::kApply:
      return apply_frame(guard);
    case StoreTask::kCheckpoint:
      refresh_space(guard);
      return run_checkpoint(guard) || grow_log(guard);
  }
  return false;
}

IoResult<> CommitPipeline::run_tasks_until(Guard& guard, absl::FunctionRef<bool()> is_done) {
  while (!is_done()) {
    if (failure_) return make_halt_error();
    if (!sync_frame(guard) && !write_frame(guard) && !apply_frame(guard) &&
        !run_checkpoint(guard)) {
      return make_io_error(IoErrorKind::kNoSpace,
                           "cannot write to {}: no disk space or file descriptor is available",
                           disk_.get_name());
    }
  }
  return {};
}

IoResult<> CommitPipeline::write_checkpoint() {
  Guard guard{mutex_};
  const uint64_t offset = end_offset_;
  requested_checkpoint_offset_ = offset;
  requested_apply_position_ = last_cursor_.position;
  apply_condition_.notify_one();
  const auto is_done = [&] { return checkpoint_control_.log_offset >= offset; };
  if (!options_.has_threads) return run_tasks_until(guard, is_done);
  checkpoint_condition_.notify_one();
  progress_condition_.wait(guard,
                           [&] { return is_done() || is_halted() || is_stalled_for_space(); });
  if (is_done()) return {};
  if (is_halted()) return make_halt_error();
  return make_system_error(ENOSPC, "write a checkpoint to", disk_.get_name());
}

IoResult<> CommitPipeline::wait_until_applied(LogPosition position) {
  Guard guard{mutex_};
  requested_apply_position_ = std::max(requested_apply_position_, position);
  apply_condition_.notify_one();
  while (applied_control_.cursor.position < position) {
    if (is_halted()) return make_halt_error();
    if (is_stalled_for_space()) return make_system_error(ENOSPC, "write to", disk_.get_name());
    if (!options_.has_threads) {
      return make_io_error(IoErrorKind::kWouldBlock, "position {} is not applied yet", position);
    }
    progress_condition_.wait(guard);
  }
  return {};
}

void CommitPipeline::queue_prefetch(std::function<void()> task) {
  {
    const Guard guard{mutex_};
    if (is_halted()) return;
    prefetch_tasks_.push_back(std::move(task));
  }
  prefetch_condition_.notify_one();
}

bool CommitPipeline::run_prefetch(Guard& guard) {
  if (prefetch_tasks_.empty()) return false;
  Callback task = std::move(prefetch_tasks_.front());
  prefetch_tasks_.pop_front();
  guard.unlock();
  std::exchange(task, nullptr)();
  guard.lock();
  return true;
}

// Writes are refused well before the disk is full. If another program fills it anyway, releasing
// the reserve lets acknowledged writes, and the deletions queued behind them, reach the data files.
void CommitPipeline::refresh_space(Guard& guard) {
  guard.unlock();
  const std::lock_guard space_lock{space_mutex_};
  const uint64_t reserve_bytes = options_.write_buffer_bytes;
  auto space = disk_.query_space();
  if (space && !has_reserve_ && space->available_bytes >= 2 * reserve_bytes) {
    has_reserve_ = disk_.resize_reserve(reserve_bytes).has_value();
    space = disk_.query_space();
  }
  guard.lock();
  if (space) space_ = *space;
  const bool is_out_of_space = space_error_count_ > 0 || !has_reserve_ ||
                               space_.available_bytes < reserve_bytes ||
                               space_.available_file_count < kMinAvailableFileCount;
  if (std::exchange(statistics_.is_out_of_space, is_out_of_space) == is_out_of_space) return;
  commit_condition_.notify_one();
  if (is_out_of_space) {
    spdlog::error("{} is out of space (available_bytes={}, available_inodes={}): refusing writes",
                  disk_.get_name(), space_.available_bytes, space_.available_file_count);
  } else {
    spdlog::info("{} has space again: accepting writes", disk_.get_name());
  }
}

/// Returns whether anything changed, so that the task should be tried again at once.
bool CommitPipeline::handle_write_error(Guard& guard, const IoError& error) {
  if (error.kind == IoErrorKind::kWouldBlock) return false;
  if (error.kind != IoErrorKind::kNoSpace) {
    report_failure(guard, error);
    return true;
  }
  guard.unlock();
  {
    const std::lock_guard space_lock{space_mutex_};
    static_cast<void>(disk_.resize_reserve(0));
    has_reserve_ = false;
  }
  guard.lock();
  const bool is_first_error = ++space_error_count_ == 1;
  progress_condition_.notify_all();
  refresh_space(guard);
  return is_first_error;
}

// In a group, uncommitted frames stay in memory, unless a caller or a writer would wait for them.
LogPosition CommitPipeline::get_apply_limit() const {
  const LogPosition limit =
      std::max({committed_position_, rewind_limit_, requested_apply_position_});
  const uint64_t max_held_bytes = std::min(options_.write_buffer_bytes, log_.get_capacity() / 4);
  if (end_offset_ - applied_control_.log_offset < max_held_bytes) return limit;
  const auto last_released = std::partition_point(
      unapplied_frames_.begin(), unapplied_frames_.end() - 1, [&](const Frame& frame) {
        return end_offset_ - frame.get_end_offset() > max_held_bytes / 2;
      });
  return std::max(limit, last_released->last.position);
}

bool CommitPipeline::can_apply_frame() const {
  // The frame that contains a requested position may end after it.
  return !failure_ && !unapplied_frames_.empty() &&
         (unapplied_frames_.front().last.position <= get_apply_limit() ||
          unapplied_frames_.front().previous.position < requested_apply_position_);
}

bool CommitPipeline::apply_frame(Guard& guard) {
  if (!can_apply_frame()) return false;
  Frame frame = unapplied_frames_.front();
  if (frame.last.position > std::max(committed_position_, rewind_limit_)) {
    const LogPosition limit = std::max(frame.last.position, get_apply_limit());
    guard.unlock();
    const auto written = write_rewind_limit(disk_, limit);
    guard.lock();
    if (!written) return handle_write_error(guard, written.error());
    rewind_limit_ = limit;
  }
  guard.unlock();
  bool has_changed_data = false;
  const auto applied =
      visit_mutations(frame.get_payload(), [&](const Operation& operation, LogPosition) {
        if (!is_data_operation(operation)) return IoResult<>{};
        has_changed_data = true;
        return apply_data_operation(disk_, operation);
      });
  if (!applied) {
    guard.lock();
    return handle_write_error(guard, applied.error());
  }
  {
    const std::lock_guard delta_lock{delta_mutex_};
    RANGEFS_CHECK(
        visit_mutations(frame.get_payload(), [&](const Operation& operation, LogPosition position) {
          if (is_data_operation(operation)) {
            state_.files.retire_operation(operation, position);
          } else {
            merge_row_operation(delta_, operation);
          }
          return IoResult<>{};
        }));
    guard.lock();
    applied_control_.log_offset = frame.get_end_offset();
    applied_control_.cursor = frame.last;
  }
  unapplied_frames_.pop_front();
  space_error_count_ = 0;
  progress_condition_.notify_all();
  if (is_checkpoint_due() || is_write_back_due()) checkpoint_condition_.notify_one();
  if (!writability_callbacks_.empty()) commit_condition_.notify_one();
  guard.unlock();
  frame.data.reset();  // May unmap a buffer.
  guard.lock();
  if (has_changed_data) refresh_space(guard);
  return true;
}

void CommitPipeline::run_apply_thread() {
  Guard guard{mutex_};
  while (!is_stopping_) {
    // A checkpoint's sync would also write whatever is applied meanwhile.
    const bool is_deferred =
        is_syncing_data_ && get_buffered_size() < options_.write_buffer_bytes / 4 * 3;
    if (!is_deferred && apply_frame(guard)) continue;
    const bool is_retry = !is_deferred && can_apply_frame();
    if (is_stopping_) return;
    apply_condition_.wait_for(guard, is_retry ? kRetryInterval : kApplyInterval);
    is_apply_thread_idle_ = true;
    apply_condition_.wait(guard, [&] { return is_stopping_ || can_apply_frame(); });
    is_apply_thread_idle_ = false;
  }
}

void CommitPipeline::run_prefetch_thread() {
  Guard guard{mutex_};
  while (!is_stopping_) {
    if (!run_prefetch(guard)) prefetch_condition_.wait(guard);
  }
}

}  // namespace rangefs
