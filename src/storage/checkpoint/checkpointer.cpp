#include "storage/checkpoint/checkpointer.h"

namespace rangefs {
namespace {

/// Keeps a restart short. The rest of a larger log absorbs bursts that outrun the device.
constexpr uint64_t kMaxCheckpointIntervalBytes = uint64_t{64} << 20;
/// Deletions release much and log little.
constexpr uint64_t kMaxReleasedBytes = uint64_t{1} << 30;
constexpr uint64_t kWriteBackIntervalBytes = uint64_t{1} << 20;
/// A checkpoint frees only what was applied when it began, but has to write everything. It
/// therefore begins when writeback has come this close to the applied offset.
constexpr uint64_t kMaxCheckpointBacklogBytes = uint64_t{16} << 20;

}  // namespace

Checkpointer::Checkpointer(AppliedState& state, LogWriter& log, SpaceMonitor& space,
                           bool has_threads)
    : state_(state),
      log_(log),
      space_(space),
      has_threads_(has_threads),
      written_back_offset_(log.get_progress().checkpoint_offset) {
  update_write_limit();
}

// Beyond half of the log, writers advance at a quarter of the speed of writeback, which catches up
// with them at two thirds. They slow down instead of stopping for a whole checkpoint. The room up
// to three quarters carries them through the checkpoint's syncs, and the rest is left to namespace
// changes and recovery records, so that an OPEN never waits.
void Checkpointer::update_write_limit() {
  const LogProgress progress = log_.get_progress();
  const uint64_t start_offset = progress.checkpoint_offset;
  const uint64_t capacity = log_.get_file().get_capacity();
  const uint64_t max_limit = start_offset + capacity / 4 * 3;
  // Without threads, there is no writeback before the checkpoint.
  if (is_committing_ || !has_threads_) return log_.set_write_limit(max_limit);
  // After a restart, writes resume before the replayed frames have been applied.
  const uint64_t base_limit =
      std::max(start_offset + capacity / 2, progress.replay_end_offset + capacity / 16);
  log_.set_write_limit(std::min(base_limit + (written_back_offset_ - start_offset) / 4, max_limit));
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
         state_.counters.released_bytes >
             (space_.is_out_of_space() || space_.get_spare_bytes() == 0 ? 0 : kMaxReleasedBytes);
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

IoResult<> Checkpointer::prepare_checkpoint() {
  write_back_blocks();
  const bool may_compact =
      space_.get_unallocated_bytes() > state_.counters.next_full_record_bytes / 4 * 5;
  auto checkpoint = state_.encode_checkpoint(may_compact, [&](LogAnchor& anchor) {
    anchor.log_bytes = log_.get_file().get_checkpoint_capacity(anchor.log_offset);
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
  const auto committed = state_.commit_checkpoint(*pending_checkpoint_);
  if (!committed) return space_.handle_write_error(committed.error());
  const LogAnchor anchor = pending_checkpoint_->anchor;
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

bool Checkpointer::run_step() {
  const LogProgress progress = log_.get_progress();
  const uint64_t backlog_size =
      progress.applied_offset - std::min(progress.applied_offset, written_back_offset_.load());
  if ((backlog_size < kMaxCheckpointBacklogBytes || is_requested(progress)) && run_checkpoint()) {
    return true;
  }
  if (backlog_size < kWriteBackIntervalBytes) return false;
  write_back_blocks();
  return true;
}

}  // namespace rangefs
