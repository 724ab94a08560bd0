#include "storage/checkpoint/checkpointer.h"

#include <absl/cleanup/cleanup.h>

#include <future>

namespace rangefs {
namespace {

/// Keeps a restart short. The rest of a larger log absorbs bursts that outrun the device.
constexpr uint64_t kMaxCheckpointIntervalBytes = uint64_t{64} << 20;
/// Deletions release much and log little.
constexpr uint64_t kMaxReleasedBytes = uint64_t{1} << 30;

/// On a full disk a deletion needs a checkpoint soon, or a restart would replay the writes that
/// filled it.
uint64_t get_max_released_bytes(const SpaceMonitor& space) {
  return space.is_out_of_space() ? 0 : std::min(space.get_spare_bytes() / 2, kMaxReleasedBytes);
}
constexpr uint64_t kWriteBackIntervalBytes = uint64_t{1} << 20;
/// A checkpoint frees only what was applied when it began, but has to write everything. It
/// therefore begins when writeback has come this close to the applied offset.
constexpr uint64_t kMaxCheckpointBacklogBytes = uint64_t{16} << 20;
constexpr std::chrono::milliseconds kBacklogPollInterval{1};

}  // namespace

Checkpointer::Checkpointer(AppliedState& state, LogWriter& log, SpaceMonitor& space,
                           bool has_threads)
    : state_(state),
      log_(log),
      space_(space),
      has_threads_(has_threads),
      written_back_offset_(log.get_progress().checkpoint_offset),
      compactor_(state),
      write_back_queue_("store-writeback", has_threads ? 1 : 0) {
  update_write_limit();
}

void Checkpointer::update_write_limit() {
  const LogProgress log_progress = log_.get_progress();
  const WriteLimit::Progress progress{.capacity = log_.get_file().get_capacity(),
                                      .checkpoint_offset = log_progress.checkpoint_offset,
                                      .written_back_offset = written_back_offset_,
                                      .replay_end_offset = log_progress.replay_end_offset,
                                      .end_offset = log_progress.end_offset,
                                      .is_committing = is_committing_};
  // Without threads, there is no writeback before the checkpoint.
  log_.set_write_limit(has_threads_ ? write_limit_.update_limit(progress)
                                    : WriteLimit::get_max_offset(progress));
}

Checkpointer::Request Checkpointer::request_checkpoint() {
  const std::lock_guard lock{request_mutex_};
  return request_ = {state_.counters.encoded_checkpoint_count + 1};
}

Checkpointer::Request Checkpointer::force_checkpoint() {
  const std::lock_guard lock{request_mutex_};
  return forced_request_ = {state_.counters.encoded_checkpoint_count + 1,
                            log_.get_progress().end_offset};
}

bool Checkpointer::is_complete(const Request& request, const LogProgress& progress) const {
  return state_.counters.committed_checkpoint_count >= request.checkpoint_count &&
         progress.checkpoint_offset >= request.log_offset;
}

bool Checkpointer::is_complete(const Request& request) {
  return is_complete(request, log_.get_progress());
}

bool Checkpointer::is_requested(const LogProgress& progress) {
  const std::lock_guard lock{request_mutex_};
  return !is_complete(request_, progress) ||
         (!is_complete(forced_request_, progress) &&
          progress.applied_offset >= forced_request_.log_offset);
}

bool Checkpointer::is_checkpoint_due(const LogProgress& progress) {
  const LogFile& file = log_.get_file();
  const uint64_t capacity = file.get_capacity();
  return is_committing_ || is_requested(progress) ||
         file.get_checkpoint_capacity(progress.applied_offset) != capacity ||
         progress.applied_offset >=
             progress.checkpoint_offset + std::min(kMaxCheckpointIntervalBytes, capacity / 4) ||
         state_.counters.released_bytes > get_max_released_bytes(space_);
}

bool Checkpointer::has_work() {
  const LogProgress progress = log_.get_progress();
  return progress.applied_offset >= written_back_offset_ + kWriteBackIntervalBytes ||
         is_checkpoint_due(progress);
}

// In a group, a checkpoint waits for the commit of its position, unless a caller or a writer would
// wait for the checkpoint.
bool Checkpointer::may_commit() {
  const LogProgress progress = log_.get_progress();
  const std::lock_guard lock{request_mutex_};
  return pending_checkpoint_->anchor.cursor.position <= progress.committed_position ||
         !is_complete(forced_request_, progress) ||
         progress.end_offset - progress.checkpoint_offset >= log_.get_file().get_capacity() / 2;
}

void Checkpointer::write_back_blocks() {
  const uint64_t start_offset = written_back_offset_;
  const uint64_t size = std::max(log_.get_progress().applied_offset, start_offset) - start_offset;
  const auto advance_offset = [&](double completed_fraction) {
    written_back_offset_ =
        start_offset + static_cast<uint64_t>(completed_fraction * static_cast<double>(size));
    update_write_limit();
  };
  state_.disk.write_back_blocks(advance_offset);
  if (const auto written = state_.disk.check_write_back(); !written)
    log_.report_failure(written.error());
  advance_offset(1);
}

uint64_t Checkpointer::get_backlog_size() {
  const uint64_t applied_offset = log_.get_progress().applied_offset;
  return applied_offset - std::min(applied_offset, written_back_offset_.load());
}

template <typename Task>
auto Checkpointer::run_beside_write_back(const Task& task) {
  std::promise<void> completion;
  const auto write_back =
      std::make_shared<std::packaged_task<void()>>([this, completed = completion.get_future()] {
        for (Duration pause{}; completed.wait_for(pause) == std::future_status::timeout;) {
          const bool has_backlog = get_backlog_size() >= kWriteBackIntervalBytes;
          if (has_backlog) write_back_blocks();
          pause = has_backlog ? Duration{} : kBacklogPollInterval;
        }
      });
  const absl::Cleanup end_write_back = [&, ended = write_back->get_future()] {
    completion.set_value();
    write_back_queue_.run_task();  // If the thread has not begun it, it returns at once.
    ended.wait();
  };
  write_back_queue_.queue_task([write_back] { (*write_back)(); });
  return task();
}

IoResult<> Checkpointer::prepare_checkpoint() {
  write_back_blocks();
  const uint64_t full_bytes = state_.counters.next_full_record_bytes;
  const bool may_compact =
      !compactor_.is_active() && space_.get_unallocated_bytes() > full_bytes / 4 * 5;
  const bool needs_slices = full_bytes > state_.slice_bytes;
  if (may_compact && needs_slices && state_.is_compaction_due()) compactor_.start();
  auto checkpoint = run_beside_write_back([&] {
    return state_.encode_checkpoint(may_compact && !needs_slices, [&](LogAnchor& anchor) {
      anchor.log_bytes = log_.get_file().get_checkpoint_capacity(anchor.log_offset);
    });
  });
  RANGEFS_RETURN_IF_ERROR(checkpoint);
  pending_checkpoint_ = std::move(*checkpoint);
  is_committing_ = true;
  update_write_limit();
  if (const auto synced = state_.disk.sync_blocks(); !synced) log_.report_failure(synced.error());
  return {};
}

bool Checkpointer::run_checkpoint() {
  if (log_.get_failure() || !is_checkpoint_due(log_.get_progress())) return false;
  if (!pending_checkpoint_) {
    const auto prepared = prepare_checkpoint();
    if (!prepared) return space_.handle_write_error(prepared.error());
    if (log_.get_failure() || !may_commit()) return true;
  }
  if (!may_commit()) return false;
  const auto committed =
      run_beside_write_back([&] { return state_.commit_checkpoint(*pending_checkpoint_); });
  if (!committed) return space_.handle_write_error(committed.error());
  const LogAnchor anchor = pending_checkpoint_->anchor;
  handle_compaction_result(compactor_.add_checkpoint(pending_checkpoint_->record.get_bytes()));
  pending_checkpoint_.reset();
  is_committing_ = false;
  written_back_offset_ = std::max(written_back_offset_.load(), anchor.log_offset);
  space_.handle_write_success();
  space_.refresh_space();
  log_.get_file().set_capacity(anchor.log_bytes);
  log_.set_checkpoint_offset(anchor.log_offset);
  update_write_limit();
  return true;
}

// Without space or descriptors, a later checkpoint starts the compaction again.
void Checkpointer::handle_compaction_result(const IoResult<>& result) {
  if (!result && result.error().kind != IoErrorKind::kNoSpace &&
      result.error().kind != IoErrorKind::kWouldBlock) {
    log_.report_failure(result.error());
  }
}

bool Checkpointer::run_compaction() {
  if (pending_checkpoint_ || !compactor_.has_more_slices() || log_.get_failure()) return false;
  handle_compaction_result(run_beside_write_back([&] { return compactor_.stage_slice(); }));
  if (compactor_.is_active() && !compactor_.has_more_slices()) request_checkpoint();
  return true;
}

bool Checkpointer::run_step() {
  if (const auto start_time = std::exchange(idle_start_time_, std::nullopt)) {
    write_limit_.add_idle_time(BootClock::now() - *start_time);
    update_write_limit();
  }
  const bool has_compacted = run_compaction();
  const LogProgress progress = log_.get_progress();
  const uint64_t backlog_size = get_backlog_size();
  if ((backlog_size < kMaxCheckpointBacklogBytes || is_requested(progress)) && run_checkpoint()) {
    return true;
  }
  if (backlog_size < kWriteBackIntervalBytes) {
    if (!has_compacted) idle_start_time_ = BootClock::now();
    return has_compacted;
  }
  write_back_blocks();
  return true;
}

}  // namespace rangefs
