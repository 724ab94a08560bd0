#include "storage/checkpoint/write_limit.h"

#include <algorithm>

namespace rangefs {
namespace {

/// Keeps the log, the apply thread and writeback busy at once.
constexpr uint64_t kMinWindowBytes = uint64_t{8} << 20;
constexpr double kWindowBytesPerIdleSecond = 256 << 20;

}  // namespace

// Beyond half of the log, writers advance at a quarter of the speed of writeback, which catches up
// with them at two thirds. The window shrinks with the backlog meanwhile, and only idle time
// restores it. Otherwise each checkpoint would admit another burst, and the rate would oscillate.
uint64_t WriteLimit::update_limit(const Progress& progress) {
  // After a restart, writes resume before the replayed frames have been applied.
  const uint64_t window_start = std::max(progress.written_back_offset, progress.replay_end_offset);
  window_bytes_ = std::min(window_bytes_, std::max(progress.capacity, kMinWindowBytes));
  const uint64_t base_offset = std::max(progress.checkpoint_offset + progress.capacity / 2,
                                        progress.replay_end_offset + progress.capacity / 16);
  const uint64_t burst_limit =
      progress.is_committing
          ? UINT64_MAX
          : base_offset + (progress.written_back_offset - progress.checkpoint_offset) / 4;
  if (progress.end_offset >= limit_offset_ && burst_limit < window_start + window_bytes_) {
    window_bytes_ = std::max(burst_limit, window_start + kMinWindowBytes) - window_start;
  }
  return limit_offset_ =
             std::min({burst_limit, window_start + window_bytes_, get_max_offset(progress)});
}

void WriteLimit::add_idle_time(Duration duration) {
  const double seconds = std::chrono::duration<double>{duration}.count();
  window_bytes_ += static_cast<uint64_t>(seconds * kWindowBytesPerIdleSecond);
}

}  // namespace rangefs
