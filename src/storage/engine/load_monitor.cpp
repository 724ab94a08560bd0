#include "storage/engine/load_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr auto kMinSampleInterval = 1ms;
/// The time constants of the two moving averages.
constexpr Seconds kRecentDuration = 20ms;
constexpr Seconds kUsualDuration = 2s;
constexpr double kBurstFactor = 1.5;
constexpr double kMinBurstBytesPerSecond = 16 << 20;
constexpr auto kMaxBurstDuration = 1500ms;
/// A queue that the device takes about a millisecond to serve.
constexpr size_t kCongestedReadCount = 32;
constexpr auto kPauseDuration = 50ms;
constexpr auto kMaxContinuousPause = 5s;

}  // namespace

bool LoadMonitor::detect_burst(TimePoint now, uint64_t log_end_offset) {
  const std::lock_guard lock{mutex_};
  const Seconds interval = now - sample_time_;
  if (interval < kMinSampleInterval) return burst_start_time_ < sample_time_;
  const uint64_t size = log_end_offset - std::exchange(sample_offset_, log_end_offset);
  const bool is_first_sample = std::exchange(sample_time_, now) == TimePoint{};
  const double rate = is_first_sample ? 0 : static_cast<double>(size) / interval.count();
  const auto update_average = [&](double& average, Seconds time_constant) {
    average = std::lerp(rate, average, std::exp(-interval / time_constant));
  };
  update_average(recent_bytes_per_second_, kRecentDuration);
  if (recent_bytes_per_second_ < kBurstFactor * usual_bytes_per_second_ + kMinBurstBytesPerSecond) {
    update_average(usual_bytes_per_second_, kUsualDuration);
  } else if (now - burst_start_time_ > kMaxBurstDuration) {
    usual_bytes_per_second_ = recent_bytes_per_second_;
  } else {
    extend_pause(now);
    return true;
  }
  burst_start_time_ = now;
  return false;
}

void LoadMonitor::report_cold_reads(TimePoint now, size_t read_count) {
  if (read_count < kCongestedReadCount) return;
  const std::lock_guard lock{mutex_};
  extend_pause(now);
}

void LoadMonitor::extend_pause(TimePoint now) {
  const Duration extension = now + kPauseDuration - std::max(now, pause_end_time_);
  if (extension <= Duration{} || balance_time_ > now + kMaxContinuousPause) return;
  balance_time_ = std::max(balance_time_, now) + 2 * extension;
  pause_end_time_ = now + kPauseDuration;
}

Duration LoadMonitor::get_pause(TimePoint now) const {
  const std::lock_guard lock{mutex_};
  return pause_end_time_ - now;
}

}  // namespace rangefs
