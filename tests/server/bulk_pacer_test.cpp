#include "server/bulk_pacer.h"

#include <gtest/gtest.h>

#include <vector>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kConnectionCount = 1000;
constexpr Duration kWriteDuration = 20us;

/// The bulk replies of one simulated second. Callbacks are answered with `delays` in rotation.
size_t count_writes(BulkPacer& pacer, TimePoint now, const std::vector<Duration>& delays,
                    Duration iteration_duration = 1us) {
  size_t write_count = 0;
  size_t callback_count = 0;
  for (const TimePoint start_time = now; now < start_time + 1s; now += iteration_duration) {
    if (!delays.empty() && now >= start_time + callback_count * 1ms) {
      pacer.record_callback(now);
      pacer.record_callback_reply(now, delays[callback_count++ % delays.size()]);
    }
    if (const size_t count = pacer.get_write_limit(now, 4, kConnectionCount); count > 0) {
      const TimePoint write_time = now;
      now += count * kWriteDuration;
      pacer.record_writes(write_time, now);
      write_count += count;
    }
  }
  return write_count;
}

TEST(BulkPacerTest, LimitsTheRateByTheCallbacksAndTheirDelays) {
  const struct {
    const char* name;
    std::vector<Duration> delays;
    double expected_count;
    Duration iteration_duration = 1us;
  } test_cases[] = {
      {"no callbacks", {}, 50'000},
      {"prompt replies", {1ms}, 10'000},
      {"some slow holders", {100ms, 100ms, 100ms, 1ms}, 10'000},
      {"congested", {50ms}, 3'000},
      {"congested, with long iterations", {50ms}, 2'500, 5ms},
  };
  for (const auto& [name, delays, expected_count, iteration_duration] : test_cases) {
    SCOPED_TRACE(name);
    BulkPacer pacer;
    EXPECT_NEAR(count_writes(pacer, TimePoint{1s}, delays, iteration_duration), expected_count,
                expected_count / 20);
  }
}

TEST(BulkPacerTest, CongestionEndsWithTheCallbacks) {
  BulkPacer pacer;
  ASSERT_LT(count_writes(pacer, TimePoint{1s}, {50ms}), 4'000);
  EXPECT_GT(count_writes(pacer, TimePoint{2s}, {}), 47'000);
}

TEST(BulkPacerTest, LateRepliesDoNotThrottleALaterStorm) {
  BulkPacer pacer;
  ASSERT_LT(count_writes(pacer, TimePoint{1s}, {50ms}), 4'000);
  const TimePoint now{3s};
  pacer.record_callback(now);
  EXPECT_EQ(pacer.get_write_limit(now, 4, 1), 4);
  pacer.record_callback_reply(now, 50ms);
  EXPECT_EQ(pacer.get_write_limit(now, 4, 1), 4);
}

}  // namespace
}  // namespace rangefs
