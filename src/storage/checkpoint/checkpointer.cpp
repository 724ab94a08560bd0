#include "storage/checkpoint/checkpointer.h"

namespace rangefs {
namespace {

/// Deletions release much and log little.
constexpr uint64_t kMaxReleasedBytes = uint64_t{1} << 30;

/// On a full disk a deletion needs a checkpoint soon, or a restart would replay the writes that
/// filled it.
uint64_t get_max_released_bytes(const SpaceMonitor& space) {
  return space.is_out_of_space() ? 0 : std::min(space.get_spare_bytes() / 2, kMaxReleasedBytes);
}

}  // namespace

Checkpointer::Checkpointer(AppliedState& state, LogWriter& log, SpaceMonitor& space,
                           bool has_threads)
    : state_(state),
      log_(log),
      space_(space),
      compactor_(state),
      write_back_(state.disk, log, has_threads) {}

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
             progress.checkpoint_offset + WriteBackThread::get_checkpoint_interval(capacity) ||
         state_.counters.released_bytes > get_max_released_bytes(space_);
}

bool Checkpointer::handle_written_blocks() {
  const LogProgress progress = log_.get_progress();
  write_back_.wake_if_due(progress);
  return is_checkpoint_due(progress);
}

// In a group, a checkpoint waits for the commit of its position, unless a caller or a writer would
// wait for the checkpoint.
bool Checkpointer::may_commit() {
  if (is_cancelled()) return false;  // Its blocks may not be synced.
  const LogProgress progress = log_.get_progress();
  const std::lock_guard lock{request_mutex_};
  return pending_checkpoint_->anchor.cursor.position <= progress.committed_position ||
         !is_complete(forced_request_, progress) ||
         progress.end_offset - progress.checkpoint_offset >= log_.get_file().get_capacity() / 2;
}

IoResult<> Checkpointer::prepare_checkpoint() {
  const uint64_t full_bytes = state_.counters.next_full_record_bytes;
  const bool may_compact =
      !compactor_.is_active() && space_.get_unallocated_bytes() > full_bytes / 4 * 5;
  const bool needs_slices = full_bytes > state_.slice_bytes;
  if (may_compact && needs_slices && state_.is_compaction_due()) compactor_.start();
  auto checkpoint = state_.encode_checkpoint(may_compact && !needs_slices, [&](LogAnchor& anchor) {
    anchor.log_bytes = log_.get_file().get_checkpoint_capacity(anchor.log_offset);
  });
  RANGEFS_RETURN_IF_ERROR(checkpoint);
  pending_checkpoint_ = std::move(*checkpoint);
  is_committing_ = true;
  state_.disk.seal_blocks();
  write_back_.wait_for_blocks(pending_checkpoint_->anchor.log_offset);
  if (is_cancelled()) return {};
  if (const auto synced = state_.disk.sync_sealed_blocks(); !synced)
    log_.report_failure(synced.error());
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
  handle_compaction_result(compactor_.add_checkpoint(pending_checkpoint_->record.get_bytes()));
  pending_checkpoint_.reset();
  is_committing_ = false;
  space_.handle_write_success();
  space_.refresh_space();
  log_.get_file().set_capacity(anchor.log_bytes);
  log_.set_checkpoint_offset(anchor.log_offset);
  write_back_.update_write_limit();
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
  handle_compaction_result(compactor_.stage_slice());
  if (compactor_.is_active() && !compactor_.has_more_slices()) request_checkpoint();
  return true;
}

bool Checkpointer::run_step() {
  const bool has_compacted = run_compaction();
  return (has_compacted && compactor_.is_behind()) || run_checkpoint() || has_compacted;
}

}  // namespace rangefs
