#include "storage/engine/load_monitor.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

class LoadMonitorTest : public testing::Test {
 protected:
  struct Totals {
    Duration burst{};
    Duration pause{};
  };

  Totals run_load(Duration duration, uint64_t kib_per_millisecond, size_t read_count = 0) {
    Totals totals;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 2ms) {
      log_offset_ += 2 * (kib_per_millisecond << 10);
      monitor_.report_cold_reads(now_, read_count);
      if (monitor_.detect_burst(now_, log_offset_)) totals.burst += 2ms;
      if (monitor_.get_pause(now_) > Duration{}) totals.pause += 2ms;
    }
    return totals;
  }

  LoadMonitor monitor_;
  TimePoint now_{1h};
  uint64_t log_offset_ = uint64_t{1} << 40;
};

TEST_F(LoadMonitorTest, ABurstEndsWithItsWrites) {
  EXPECT_EQ(run_load(1s, 5).burst, 0s);
  run_load(10s, 50);
  EXPECT_GT(run_load(1s, 150).burst, 950ms);
  EXPECT_LT(run_load(5s, 70).pause, 100ms);
}

TEST_F(LoadMonitorTest, ASustainedRateIsNoBurst) { EXPECT_LT(run_load(300s, 150).burst, 1600ms); }

TEST_F(LoadMonitorTest, AQueueOfReadsPausesBackgroundWorkButCannotStarveIt) {
  EXPECT_EQ(run_load(1s, 0, 8).pause, 0s);
  EXPECT_EQ(run_load(3s, 0, 100).pause, 3s);
  EXPECT_LT(run_load(100s, 0, 100).pause, 53s);
}

}  // namespace
}  // namespace rangefs
