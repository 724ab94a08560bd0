#include "base/poll_policy.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

class PollPolicyTest : public testing::Test {
 protected:
  /// Starts a wait every millisecond for 10 s, and returns how many of them polled. Work arrives,
  /// or the thread gets its CPU back, after `delay`.
  int count_polls(Duration delay, bool has_work) {
    int poll_count = 0;
    for (const TimePoint end = now_ + 10s; now_ < end; now_ += 1ms) {
      const TimePoint deadline = now_ + 200us;
      if (!policy_.should_poll(now_, deadline)) continue;
      ++poll_count;
      if (has_work) {
        policy_.record_work(now_ + delay);
      } else {
        EXPECT_FALSE(policy_.should_poll(now_ + delay, deadline));
      }
    }
    return poll_count;
  }

  TimePoint now_{1h};
  PollPolicy policy_;
};

TEST_F(PollPolicyTest, PollsWhileWorkArrivesInTime) { EXPECT_EQ(count_polls(50us, true), 10'000); }

TEST_F(PollPolicyTest, RarelyPollsWhileNoWorkArrives) {
  EXPECT_LE(count_polls(200us, false), 500);
  EXPECT_GE(count_polls(50us, true), 9'900);
}

TEST_F(PollPolicyTest, RarelyYieldsToABusyThread) {
  EXPECT_LE(count_polls(3ms, true), 15);
  EXPECT_GE(count_polls(50us, true), 8'900);
}

}  // namespace
}  // namespace rangefs
