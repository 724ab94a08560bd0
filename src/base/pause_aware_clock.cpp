#include "base/pause_aware_clock.h"

#include <atomic>
#include <mutex>

namespace rangefs {
namespace {

constexpr Duration kMinStep = std::chrono::milliseconds{1};
/// The coarse wall clock trails by up to one kernel tick, which is at most 10 ms.
constexpr Duration kMaxCoarseLag = std::chrono::milliseconds{20};

Duration read_wall_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// Bounds of the wall clock minus BootClock. They hold even if this thread stalls meanwhile.
struct OffsetBounds {
  Duration lower;
  Duration upper;
};

OffsetBounds measure_offset() {
  const Duration start_time = BootClock::now().time_since_epoch();
  const Duration wall_time = read_wall_clock(CLOCK_REALTIME);
  return {wall_time - BootClock::now().time_since_epoch(), wall_time - start_time};
}

}  // namespace

// NTP slews both clocks alike, so only a step changes their offset.
PauseAwareClock::Reading PauseAwareClock::read_clock() {
  static std::mutex mutex;
  static std::atomic<Duration> known_offset = measure_offset().upper;
  static std::atomic<Duration> total_step{};

  const TimePoint boot_time = BootClock::now();
  const Duration step =
      read_wall_clock(CLOCK_REALTIME_COARSE) - boot_time.time_since_epoch() - known_offset.load();
  if (step > kMinStep || step < -kMaxCoarseLag) {
    const std::scoped_lock lock{mutex};
    const auto [lower, upper] = measure_offset();
    if (const Duration offset = known_offset; lower - offset > kMinStep) {
      // First, so that a thread which sees the new offset also sees this.
      total_step = total_step.load() + (lower - offset);
      known_offset = lower;
    } else if (upper < offset) {
      known_offset = upper;
    }
  }
  const Duration uncounted_time = total_step;
  return {boot_time + uncounted_time, uncounted_time};
}

}  // namespace rangefs
