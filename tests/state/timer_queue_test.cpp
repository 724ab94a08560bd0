#include "state/model/timer_queue.h"

#include <gtest/gtest.h>

namespace rangefs {
namespace {

size_t count_due_actions(TimerQueue& timers, LeaseTime now) {
  size_t action_count = 0;
  while (const size_t batch_size = timers.take_due_actions(now).size()) action_count += batch_size;
  return action_count;
}

TEST(TimerQueueTest, DiscardsOnlyTheTimersOfDestroyedSubjects) {
  constexpr LeaseTime kEarlyDeadline{1};
  constexpr LeaseTime kLateDeadline{2};
  const auto do_nothing = [](const auto&...) {};
  TimerQueue timers;
  const auto live_subject = std::make_shared<int>();
  timers.add_timer(kEarlyDeadline, do_nothing);
  timers.add_timer(kEarlyDeadline, live_subject, do_nothing);
  for (int index = 0; index < 100'000; ++index) {
    timers.add_timer(kLateDeadline, std::make_shared<int>(), do_nothing);
  }
  EXPECT_EQ(count_due_actions(timers, kEarlyDeadline), 2);
  EXPECT_LT(count_due_actions(timers, kLateDeadline), 5000);
}

}  // namespace
}  // namespace rangefs
