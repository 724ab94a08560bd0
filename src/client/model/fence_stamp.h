#pragma once

#include "client/model/shared_state.h"
#include "rangefs/error.h"

namespace rangefs::client {

/// The state of the client's fence when a call entered the library.
class FenceStamp {
 public:
  explicit FenceStamp(const SharedState& shared)
      : shared_(&shared),
        loss_count_(shared.loss_count),
        was_fenced_(shared.fence_reference_count > 0) {}

  /// The client has lost a lock or a write since the call began.
  [[nodiscard]] bool is_stale() const { return loss_count_ != shared_->loss_count; }
  /// Once false, it stays false, even if another thread closes the lost files.
  [[nodiscard]] bool permits_change() const { return !was_fenced_ && !is_stale(); }

 private:
  const SharedState* shared_;
  uint64_t loss_count_;
  bool was_fenced_;
};

[[nodiscard]] inline Error make_fence_error() {
  return {.code = ErrorCode::kLockLost,
          .detail = "the client makes no change until every file with a lost lock is closed"};
}

}  // namespace rangefs::client
