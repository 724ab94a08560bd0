#include "storage/checkpoint/log_growth.h"

#include <spdlog/spdlog.h>

namespace rangefs {
namespace {

constexpr uint64_t kLogBytesPerFile = 8 << 10;
/// A growth takes at most this fraction of the available space.
constexpr uint64_t kAvailableSpaceDivisor = 4;

}  // namespace

bool LogGrowth::grow_log(uint64_t file_count, uint64_t available_bytes) {
  if (has_failed_) return false;
  const LogFile& file = log_.get_file();
  const uint64_t capacity = file.get_capacity();
  if (target_capacity_ <= capacity) {
    const uint64_t max_capacity =
        std::min(max_log_bytes_, capacity + available_bytes / kAvailableSpaceDivisor);
    zeroed_size_ = target_capacity_ = capacity;
    while (target_capacity_ < file_count * kLogBytesPerFile &&
           2 * target_capacity_ <= max_capacity) {
      target_capacity_ *= 2;
    }
  }
  if (zeroed_size_ == target_capacity_) return false;

  const uint64_t size = std::min(file.get_max_frame_size(), target_capacity_ - zeroed_size_);
  IoResult<> result;
  if (zeroed_size_ == capacity) result = disk_.resize_log(target_capacity_);
  // This also erases the frames of a growth that a crash interrupted.
  if (result) result = zero_log(disk_, {zeroed_size_, size});
  if (!result) {
    spdlog::warn("the log stays at {} MiB until the next start: {}", capacity >> 20,
                 result.error().message);
    static_cast<void>(disk_.resize_log(capacity));
    has_failed_ = true;
    return true;
  }
  zeroed_size_ += size;
  if (zeroed_size_ == target_capacity_ && log_.check_running()) log_.begin_growth(target_capacity_);
  return true;
}

}  // namespace rangefs
