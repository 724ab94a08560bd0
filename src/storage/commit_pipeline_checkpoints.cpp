// Writeback, checkpoints, and the limit that they put on writers.
// See journal/checkpoint-latency.md and journal/write-throttling.md.

#include "base/time.h"
#include "storage/commit_pipeline.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr auto kMaxCheckpointInterval = 30s;
constexpr auto kSpaceRefreshInterval = 500ms;
/// Keeps a restart short. The rest of a larger log absorbs bursts that outrun the data files.
constexpr uint64_t kMaxCheckpointIntervalBytes = uint64_t{64} << 20;
constexpr uint64_t kWriteBackIntervalBytes = uint64_t{4} << 20;
/// A checkpoint frees only what was applied when it began, but has to write everything. It
/// therefore begins when writeback has come this close to the applied offset.
constexpr uint64_t kMaxCheckpointBacklogBytes = uint64_t{16} << 20;
/// A burst is 64 OPENs within 16 ms (4,000 a second), and lasts 100 ms beyond the last such sample.
constexpr uint64_t kOpenSampleSize = 64;
constexpr auto kMaxOpenSampleDuration = 16ms;
constexpr auto kOpenBurstExtension = 100ms;

}  // namespace

// Beyond half of the log, writers advance at a quarter of the speed of writeback, which catches up
// with them at two thirds. They slow down instead of stopping for a whole checkpoint. The room up
// to three quarters carries them through the checkpoint's syncs, and the rest is left to namespace
// changes and recovery records, so that an OPEN never waits.
uint64_t CommitPipeline::get_write_limit() const {
  const uint64_t start_offset = checkpoint_control_.log_offset;
  const uint64_t capacity = log_.get_capacity();
  const uint64_t max_limit = start_offset + capacity / 4 * 3;
  // Without threads, there is no writeback before the checkpoint.
  if (is_committing_checkpoint_ || !options_.has_threads) return max_limit;
  // After a restart, writes resume before the replayed frames have been applied.
  const uint64_t base_limit =
      std::max(start_offset + capacity / 2, replay_end_offset_ + capacity / 16);
  return std::min(base_limit + (written_back_offset_ - start_offset) / 4, max_limit);
}

bool CommitPipeline::is_checkpoint_requested() const {
  return checkpoint_control_.log_offset < requested_checkpoint_offset_ &&
         requested_checkpoint_offset_ <= applied_control_.log_offset;
}

bool CommitPipeline::is_checkpoint_due() const {
  return is_checkpoint_requested() || completes_log_growth(applied_control_.log_offset) ||
         applied_control_.log_offset - checkpoint_control_.log_offset >=
             std::min(kMaxCheckpointIntervalBytes, log_.get_capacity() / 4);
}

bool CommitPipeline::is_write_back_due() const {
  return applied_control_.log_offset - written_back_offset_ >= kWriteBackIntervalBytes;
}

void CommitPipeline::Lock::count_open() {
  if (!pipeline_.options_.has_threads || ++pipeline_.open_count_ % kOpenSampleSize != 0) return;
  const TimePoint now = BootClock::now();
  if (now - std::exchange(pipeline_.open_sample_time_, now) >= kMaxOpenSampleDuration) return;
  if (pipeline_.open_burst_end_time_.exchange(now + kOpenBurstExtension) < now) {
    pipeline_.open_burst_start_offset_ = pipeline_.end_offset_;
  }
}

// Each log sync also flushes the data blocks written since the previous one. During a recall storm
// every handoff waits for such a sync, so writeback pauses while the log has ample room. A long
// burst gets one pause: each further one would build a backlog that slows the writers.
void CommitPipeline::wait_for_open_burst() {
  while (BootClock::now() < open_burst_end_time_.load()) {
    Guard guard{mutex_};
    const uint64_t start_offset =
        std::min(checkpoint_control_.log_offset, open_burst_start_offset_);
    if (is_stopping_ || end_offset_ - start_offset >= log_.get_capacity() / 8 * 3) return;
    guard.unlock();
    std::this_thread::sleep_for(kOpenBurstExtension / 10);
  }
}

void CommitPipeline::write_back_data(Guard& guard) {
  const uint64_t start_offset = written_back_offset_;
  const uint64_t end_offset = applied_control_.log_offset;
  const auto advance_offset = [this](uint64_t offset) {
    written_back_offset_ = std::max(written_back_offset_, offset);
    if (can_run_callbacks()) commit_condition_.notify_one();
  };
  guard.unlock();
  disk_.write_back_data([&](double completed_fraction) {
    wait_for_open_burst();
    const Guard progress_guard{mutex_};
    advance_offset(
        start_offset +
        static_cast<uint64_t>(completed_fraction * static_cast<double>(end_offset - start_offset)));
  });
  guard.lock();
  advance_offset(end_offset);
}

bool CommitPipeline::run_checkpoint(Guard& guard) {
  if (failure_ || !is_checkpoint_due()) return false;
  if (!pending_checkpoint_) write_back_data(guard);
  guard.unlock();
  wait_for_open_burst();
  guard.lock();
  is_committing_checkpoint_ = true;
  if (can_run_callbacks()) commit_condition_.notify_one();
  if (!pending_checkpoint_) {
    is_syncing_data_ = true;
    guard.unlock();
    {
      const std::lock_guard delta_lock{delta_mutex_};
      pending_checkpoint_.emplace(applied_control_, std::exchange(delta_, {}));
    }
    const auto synced = disk_.sync_data();
    guard.lock();
    is_syncing_data_ = false;
    if (!synced) {
      report_failure(guard, synced.error());
      return true;
    }
  }
  ControlRow control = pending_checkpoint_->first;
  const bool completes_growth = completes_log_growth(control.log_offset);
  control.log_bytes = completes_growth ? log_growth_->capacity : log_.get_capacity();
  guard.unlock();
  pending_checkpoint_->second.rows[kControlKey] = encode_value(control);
  const auto committed = disk_.commit_metadata(pending_checkpoint_->second);
  if (committed) pending_checkpoint_.reset();
  guard.lock();
  is_committing_checkpoint_ = false;
  if (!committed) return handle_write_error(guard, committed.error());
  checkpoint_control_ = control;
  if (completes_growth) {
    log_.complete_growth();
    log_growth_.reset();
  }
  written_back_offset_ = std::max(written_back_offset_, control.log_offset);
  ++statistics_.checkpoint_count;
  space_error_count_ = 0;
  progress_condition_.notify_all();
  commit_condition_.notify_one();
  return true;
}

void CommitPipeline::run_checkpoint_thread() {
  Guard guard{mutex_};
  TimePoint deadline = BootClock::now() + kMaxCheckpointInterval;
  while (!is_stopping_) {
    const uint64_t backlog_size = applied_control_.log_offset - written_back_offset_;
    if ((backlog_size < kMaxCheckpointBacklogBytes || is_checkpoint_requested()) &&
        run_checkpoint(guard)) {
      deadline = BootClock::now() + kMaxCheckpointInterval;
      continue;
    }
    if (is_write_back_due()) {
      write_back_data(guard);
      continue;
    }
    if (is_stopping_) return;
    checkpoint_condition_.wait_for(guard, kSpaceRefreshInterval);
    refresh_space(guard);
    if (BootClock::now() >= deadline) {
      requested_checkpoint_offset_ =
          std::max(requested_checkpoint_offset_, applied_control_.log_offset);
    }
  }
}

}  // namespace rangefs
