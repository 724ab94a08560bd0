// Enlarges the log of a running store as files are added, so that it holds a burst that updates
// half of them. See journal/log-growth.md.
//
// The new part is allocated and zeroed. Frames are then written at their locations for both sizes,
// until a checkpoint after the first such frame records the new size.

#include <spdlog/spdlog.h>

#include "storage/commit_pipeline.h"

namespace rangefs {
namespace {

constexpr uint64_t kLogBytesPerFile = 8 << 10;
/// A growth takes at most this fraction of the available space.
constexpr uint64_t kAvailableSpaceDivisor = 4;
constexpr std::chrono::milliseconds kGrowthCheckInterval{500};

}  // namespace

uint64_t CommitPipeline::get_target_log_capacity() const {
  const uint64_t current_capacity = log_.get_capacity();
  const uint64_t max_capacity = std::min(
      options_.max_log_bytes, current_capacity + space_.available_bytes / kAvailableSpaceDivisor);
  uint64_t capacity = current_capacity;
  while (capacity < state_.files.get_file_count() * kLogBytesPerFile &&
         2 * capacity <= max_capacity) {
    capacity *= 2;
  }
  return capacity;
}

bool CommitPipeline::grow_log(Guard& guard) {
  if (failure_ || has_log_growth_failed_) return false;
  const uint64_t current_capacity = log_.get_capacity();
  if (!log_growth_) {
    const uint64_t capacity = get_target_log_capacity();
    if (capacity == current_capacity) return false;
    log_growth_ = {.capacity = capacity, .zeroed_size = current_capacity};
  }
  const LogGrowth growth = *log_growth_;
  if (growth.zeroed_size == growth.capacity) return false;

  const uint64_t size =
      std::min<uint64_t>(log_.get_max_frame_size(), growth.capacity - growth.zeroed_size);
  guard.unlock();
  IoResult<> result;
  if (growth.zeroed_size == current_capacity) result = disk_.resize_log(growth.capacity);
  // This also erases the frames of a growth that a crash interrupted.
  if (result) result = zero_log(disk_, {growth.zeroed_size, size});
  if (!result) {
    spdlog::warn("the log stays at {} MiB until the next start: {}", current_capacity >> 20,
                 result.error().message);
    static_cast<void>(disk_.resize_log(current_capacity));
  }
  guard.lock();
  if (!result) {
    has_log_growth_failed_ = true;
    log_growth_.reset();
    return true;
  }

  log_growth_->zeroed_size += size;
  if (log_growth_->zeroed_size < growth.capacity || is_halted()) return true;
  log_growth_->start_offset = end_offset_;
  log_.begin_growth(growth.capacity, end_offset_);
  // The sync of this frame makes the file's size and the zeros durable.
  open_frame(0);
  commit_condition_.notify_one();
  return true;
}

bool CommitPipeline::completes_log_growth(uint64_t checkpoint_offset) const {
  return log_growth_ && checkpoint_offset > log_growth_->start_offset;
}

void CommitPipeline::run_growth_thread() {
  Guard guard{mutex_};
  while (!is_stopping_) {
    if (!grow_log(guard)) growth_condition_.wait_for(guard, kGrowthCheckInterval);
  }
}

}  // namespace rangefs
