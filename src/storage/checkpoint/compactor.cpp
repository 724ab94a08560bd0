#include "storage/checkpoint/compactor.h"

namespace rangefs {

IoResult<> Compactor::stage_record(std::string_view record) {
  auto staged = state_.disk.stage_checkpoint(record, progress_->staged_bytes == 0);
  progress_->staged_bytes += round_up_to_block(record.size());
  if (!staged) progress_.reset();
  return staged;
}

IoResult<> Compactor::stage_slice() {
  slice_.truncate(0);
  progress_->has_all_slices = state_.encode_slice(slice_, progress_->slice_bytes == 0);
  progress_->slice_bytes += slice_.get_size();
  return stage_record(slice_.get_bytes());
}

IoResult<> Compactor::add_checkpoint(std::string_view record) {
  if (!progress_ || progress_->slice_bytes == 0) return {};
  RANGEFS_RETURN_IF_ERROR(stage_record(record));
  if (!progress_->has_all_slices) return {};
  const Progress progress = *std::exchange(progress_, std::nullopt);
  RANGEFS_RETURN_IF_ERROR(state_.disk.commit_staged_checkpoints());
  state_.complete_compaction(progress.slice_bytes, progress.staged_bytes);
  return {};
}

}  // namespace rangefs
