#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Replaces the checkpoint records of a large state without stopping the apply thread or the
/// checkpoints. It stages slices of the state and the checkpoints that are committed meanwhile.
/// After a failure, the records on the disk stay valid and the compaction has ended. Not
/// thread-safe.
class Compactor {
 public:
  /// `state` must outlive the compactor.
  explicit Compactor(AppliedState& state) : state_(state) {}

  void start() { progress_ = Progress{}; }
  [[nodiscard]] bool is_active() const { return progress_.has_value(); }
  [[nodiscard]] bool has_more_slices() const { return progress_ && !progress_->has_all_slices; }
  /// Whether the next checkpoint should wait for more slices. Otherwise, checkpoints that follow
  /// each other at once would make the next compaction due before this one has ended.
  [[nodiscard]] bool is_behind() const {
    return has_more_slices() && progress_->slice_bytes < progress_->staged_bytes / 4 * 3;
  }
  /// Precondition: `has_more_slices()`, and every encoded checkpoint has been added.
  IoResult<> stage_slice();
  /// Call with each committed checkpoint. The first one after the slices ends the compaction.
  IoResult<> add_checkpoint(std::string_view record);

 private:
  struct Progress {
    uint64_t slice_bytes = 0;
    uint64_t staged_bytes = 0;
    bool has_all_slices = false;
  };

  IoResult<> stage_record(std::string_view record);

  AppliedState& state_;
  std::optional<Progress> progress_;
  XdrWriter slice_;
};

}  // namespace rangefs
