#include "mount/fuse/keyed_executor.h"

#include <gtest/gtest.h>

#include <future>

#include "mount/support/mount_fixture.h"

namespace rangefs::mount {
namespace {

TEST(KeyedExecutorTest, BlockedQueuesDelayNoOtherAndReturnTheirThreads) {
  constexpr QueueId kBlockedQueueCount = 200;
  std::promise<void> release;
  std::promise<bool> result;
  KeyedExecutor executor{/*idle_timeout=*/std::chrono::milliseconds{1}};
  const auto block = [released = release.get_future().share()] {
    released.wait();
    return true;
  };
  for (QueueId queue_id = 0; queue_id < kBlockedQueueCount; ++queue_id) {
    executor.submit_task(queue_id, block, [](bool /*is_done*/) {});
  }
  executor.submit_task(
      kBlockedQueueCount, [] { return true; }, [&](bool is_done) { result.set_value(is_done); });
  EXPECT_EQ(result.get_future().wait_for(std::chrono::seconds{30}), std::future_status::ready);
  release.set_value();
  EXPECT_TRUE(wait_until([&] { return executor.get_thread_count() == 1; }));
}

TEST(KeyedExecutorTest, RunsTheTasksOfAQueueInOrder) {
  std::vector<int> indexes;
  std::promise<void> end;
  KeyedExecutor executor;
  for (int index = 0; index < 100; ++index) {
    executor.submit_task(
        1, [] { return true; }, [&, index](bool /*is_done*/) { indexes.push_back(index); });
    executor.submit_task(
        index + 2, [] { return true; }, [](bool /*is_done*/) {});
  }
  executor.submit_task(
      1, [] { return true; }, [&](bool /*is_done*/) { end.set_value(); });
  end.get_future().wait();
  EXPECT_EQ(indexes.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(indexes));
}

}  // namespace
}  // namespace rangefs::mount
