// The mount's components that start a thread on demand go on working when none can be started.

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

#include "mount/fuse/colocated_writer.h"
#include "mount/fuse/keyed_executor.h"
#include "mount/process/isolated_call.h"

namespace rangefs::mount {
namespace {

class ThreadLimitTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(pthread_getattr_default_np(&original_attributes_), 0); }
  void TearDown() override {
    EXPECT_EQ(pthread_setattr_default_np(&original_attributes_), 0);
    pthread_attr_destroy(&original_attributes_);
  }

  /// RLIMIT_NPROC does not apply to root, so this makes the default stack too large to map.
  static void prevent_new_threads() {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    ASSERT_EQ(pthread_attr_setstacksize(&attributes, size_t{1} << 60), 0);
    ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
    pthread_attr_destroy(&attributes);
    ASSERT_THROW(std::thread([] {}).join(), std::system_error);
  }

 private:
  pthread_attr_t original_attributes_{};
};

TEST_F(ThreadLimitTest, ExecutorRunsTheTasksOfAllQueues) {
  std::array<std::promise<bool>, 3> results;
  KeyedExecutor executor;
  prevent_new_threads();
  for (size_t index = 0; index < results.size(); ++index) {
    executor.submit_task(
        index, [] { return true; },
        [&results, index](bool is_done) { results[index].set_value(is_done); });
  }
  for (std::promise<bool>& result : results) EXPECT_TRUE(result.get_future().get());
}

TEST_F(ThreadLimitTest, IsolatedCallRunsAndLeavesDescriptorsOpen) {
  const int descriptor = dup(STDERR_FILENO);
  prevent_new_threads();
  EXPECT_TRUE(call_without_descriptors([] { return true; }));
  EXPECT_EQ(close(descriptor), 0);
}

TEST_F(ThreadLimitTest, ColocatedWriterLeavesRepliesToTheLoop) {
  ColocatedWriter writer{/*descriptor=*/-1};
  prevent_new_threads();
  const TimePoint now = BootClock::now();
  for (uint64_t unique_id = 1; unique_id <= uint64_t{2} * ColocatedWriter::kMinRequestCount;
       ++unique_id) {
    writer.record_request(unique_id, gettid(), now);
    ASSERT_FALSE(writer.try_submit_reply(unique_id, {}, now));
  }
}

}  // namespace
}  // namespace rangefs::mount
