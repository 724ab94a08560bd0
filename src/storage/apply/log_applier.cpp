#include "storage/apply/log_applier.h"

namespace rangefs {
namespace {

/// The file system counts early writes before the blocks that they replace count as unused. With
/// less space, that could make the disk look full.
constexpr uint64_t kMinSpareBytesForEarlyWrites = uint64_t{1} << 30;

}  // namespace

bool LogApplier::apply_frames(size_t max_size) {
  std::unique_lock lock{state_.mutex, std::defer_lock};
  if (unpublished_frames_.empty()) {
    unpublished_frames_ = log_.list_unapplied_frames(max_size);
    if (unpublished_frames_.empty()) return false;
    lock.lock();
    merge_bytes_ = space_.reserve_merge_space();
    state_.files.set_merge_budget(merge_bytes_ / kBlockSize);
    if (space_.get_spare_bytes() >= kMinSpareBytesForEarlyWrites) {
      state_.writer.start_early_writes(write_queue_);
    }
    for (const Frame& frame : unpublished_frames_) state_.apply_mutations(frame.get_payload());
    state_.header.anchor.log_offset = unpublished_frames_.back().get_end_offset();
  } else {
    if (log_.get_failure()) return false;
    lock.lock();
  }
  const auto published = state_.publish_changes();
  lock.unlock();
  if (!published) return space_.handle_write_error(published.error());

  space_.handle_write_success();
  space_.refresh_space(/*is_between_batches=*/true);
  space_.release_merge_space(merge_bytes_);
  const std::vector<Frame> frames = std::exchange(unpublished_frames_, {});
  for (const Frame& frame : frames) {
    static_cast<void>(
        visit_mutations(frame.get_payload(), [&](const Operation& operation, LogPosition position) {
          if (operation.changes_data()) {
            retire_operation_(operation, position);
            space_.remove_pending_operation(operation);
          }
          return IoResult<>{};
        }));
  }
  space_.remove_pending_rows(frames.back().last.position);
  log_.release_applied_frames(frames.size());
  return true;
}

}  // namespace rangefs
