#include "storage/checkpoint/write_back_thread.h"

namespace rangefs {
namespace {

/// Keeps a restart short. The rest of a larger log absorbs bursts that outrun the device.
constexpr uint64_t kMaxCheckpointIntervalBytes = uint64_t{64} << 20;
constexpr uint64_t kMaxStartBacklogBytes = uint64_t{1} << 20;

/// The rest is left to namespace changes and recovery records, so that an OPEN never waits.
uint64_t get_writable_size(uint64_t capacity) { return capacity / 4 * 3; }

}  // namespace

uint64_t WriteBackThread::get_checkpoint_interval(uint64_t capacity) {
  return std::min(kMaxCheckpointIntervalBytes, capacity / 4);
}

// Behind a full window, the log holds the window that a checkpoint waits for and the one that is
// written meanwhile. One interval remains for the time of its commit, so that writers never stop.
uint64_t WriteBackThread::get_window_size(uint64_t capacity) {
  return (get_writable_size(capacity) - get_checkpoint_interval(capacity)) / 2;
}

WriteBackThread::WriteBackThread(Disk& disk, LogWriter& log, bool has_threads)
    : disk_(disk),
      log_(log),
      has_threads_(has_threads),
      written_back_offset_(log.get_progress().checkpoint_offset) {
  update_write_limit();
  if (has_threads) worker_.start("store-writeback", {}, [this] { return run_step(); });
}

void WriteBackThread::update_write_limit() {
  const std::lock_guard lock{limit_mutex_};
  const LogProgress progress = log_.get_progress();
  const uint64_t capacity = log_.get_file().get_capacity();
  const uint64_t max_offset = progress.checkpoint_offset + get_writable_size(capacity);
  // After a restart, writes resume before the replayed frames have been applied.
  const uint64_t window_end_offset =
      std::max(written_back_offset_.load(), progress.replay_end_offset) + get_window_size(capacity);
  log_.set_write_limit(has_threads_ ? std::min(window_end_offset, max_offset) : max_offset);
}

bool WriteBackThread::is_due(const LogProgress& progress) const {
  const uint64_t offset = written_back_offset_;
  const uint64_t start_backlog_size =
      std::min(kMaxStartBacklogBytes, get_window_size(log_.get_file().get_capacity()) / 2);
  return offset < awaited_offset_ || progress.applied_offset >= offset + start_backlog_size;
}

void WriteBackThread::wake_if_due(const LogProgress& progress) {
  if (is_due(progress)) worker_.wake();
}

void WriteBackThread::wait_for_blocks(uint64_t log_offset) {
  if (!has_threads_) return;
  // A checkpoint may have written the blocks of a batch that the apply thread has not released.
  const uint64_t end_offset = awaited_offset_ =
      std::min(log_offset, log_.get_progress().applied_offset);
  worker_.wake();
  for (uint64_t offset = 0; (offset = written_back_offset_) < end_offset;) {
    written_back_offset_.wait(offset);
  }
}

bool WriteBackThread::run_step() {
  if (!is_due(log_.get_progress())) return false;
  const uint64_t start_offset = written_back_offset_;
  const uint64_t size = log_.get_progress().applied_offset - start_offset;
  worker_.set_urgent(size >= get_window_size(log_.get_file().get_capacity()) / 2);
  const auto advance_offset = [&](double completed_fraction) {
    const uint64_t offset =
        start_offset + static_cast<uint64_t>(completed_fraction * static_cast<double>(size));
    const uint64_t old_offset = written_back_offset_.exchange(offset);
    if (const uint64_t awaited_offset = awaited_offset_;
        old_offset < awaited_offset && awaited_offset <= offset) {
      written_back_offset_.notify_all();
    }
    update_write_limit();
    return !is_cancelled_;
  };
  disk_.write_back_blocks(advance_offset);
  if (const auto written = disk_.check_write_back(); !written) log_.report_failure(written.error());
  advance_offset(1);  // Also after a cancellation, which ends `wait_for_blocks`.
  return true;
}

}  // namespace rangefs
