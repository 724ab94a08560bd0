#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <numeric>

#include "base/scheduling.h"
#include "base/unique_fd.h"
#include "mount/fuse/offload_queue.h"
#include "mount/fuse/poll_policy.h"
#include "mount/fuse/reply_writer.h"
#include "mount/fuse/request_reader.h"
#include "support/wait.h"

namespace rangefs::mount {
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

class ReplyWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), 0);
    input_.reset(sockets[0]);
    output_.reset(sockets[1]);
    const timeval timeout{.tv_sec = 30};
    ASSERT_EQ(setsockopt(input_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), 0);
  }

  UniqueFd input_;
  UniqueFd output_;
};

TEST_F(ReplyWriterTest, WritesEachReplyOnceWhateverTheBatchSize) {
  ReplyWriter writer{output_.get()};
  for (size_t round = 0; round < 2000; ++round) {
    std::vector<int> expected(round * 7 % 40);
    std::iota(expected.begin(), expected.end(), 1);
    writer.begin_batch();
    for (int& value : expected) {
      const iovec part{&value, sizeof value};
      ASSERT_EQ(writer.write_reply(value, {&part, 1}), sizeof value);
    }
    writer.end_batch(BootClock::now());
    std::vector<int> received(expected.size());
    for (int& value : received) ASSERT_EQ(read(input_.get(), &value, sizeof value), sizeof value);
    std::ranges::sort(received);
    ASSERT_EQ(received, expected);
  }
}

class RequestReaderTest : public ReplyWriterTest {
 protected:
  void SetUp() override {
    ReplyWriterTest::SetUp();
    ASSERT_EQ(fcntl(input_.get(), F_SETFL, O_NONBLOCK), 0);
    reader_.emplace(input_.get());
    send_request(0);
    ASSERT_EQ(take_request(), 0);
  }

  void send_request(int value) {
    ASSERT_EQ(write(output_.get(), &value, sizeof value), sizeof value);
  }
  std::optional<int> take_request() {
    int value = 0;
    if (reader_->read_request(&value, sizeof value) == sizeof value) return value;
    EXPECT_EQ(errno, EAGAIN);
    return std::nullopt;
  }

  std::optional<RequestReader> reader_;
};

TEST_F(RequestReaderTest, LoopMayBlockOnlyIfEachRequestMakesTheDescriptorReadable) {
  send_request(1);
  send_request(2);
  EXPECT_FALSE(reader_->read_ahead());
  reader_->start_read_ahead();
  EXPECT_TRUE(reader_->read_ahead());
  EXPECT_FALSE(reader_->try_stop_read_ahead());
  EXPECT_FALSE(reader_->read_ahead());
  EXPECT_EQ(take_request(), 1);
  EXPECT_TRUE(reader_->try_stop_read_ahead());
  EXPECT_EQ(take_request(), 2);
}

TEST_F(RequestReaderTest, ReadAheadIsBoundedAndEndsWithTheBacklog) {
  constexpr int kRequestCount = RequestReader::kMaxQueuedCount + 1;
  for (int value = 1; value <= kRequestCount; ++value) send_request(value);
  reader_->start_read_ahead();
  for (int value = 1; value <= kRequestCount; ++value)
    EXPECT_EQ(reader_->read_ahead(), value < kRequestCount);
  for (int value = 1; value <= kRequestCount; ++value) EXPECT_EQ(take_request(), value);
  EXPECT_FALSE(reader_->read_ahead());
  send_request(0);
  EXPECT_FALSE(reader_->read_ahead());
}

TEST_F(RequestReaderTest, ConcurrentReadersKeepTheOrderOfRequests) {
  constexpr int kBurstSize = 50;
  const auto run_helper = [this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (!reader_->read_ahead()) std::this_thread::yield();
    }
  };
  const std::jthread first_helper{run_helper};
  const std::jthread second_helper{run_helper};
  for (int expected = 0; expected < 400 * kBurstSize;) {
    for (int index = 0; index < kBurstSize; ++index) send_request(expected + index);
    reader_->start_read_ahead();
    for (const int end_value = expected + kBurstSize; expected < end_value;) {
      if (const std::optional<int> value = take_request()) {
        ASSERT_EQ(*value, expected++);
      } else {
        std::this_thread::yield();
      }
    }
  }
}

TEST(OffloadQueueTest, TaskIsPendingUntilTheLoopHasRunItsContinuation) {
  OffloadQueue queue;
  std::thread::id task_thread_id;
  std::thread::id continuation_thread_id;
  queue.submit_task([&]() -> OffloadQueue::Continuation {
    task_thread_id = std::this_thread::get_id();
    return [&] { continuation_thread_id = std::this_thread::get_id(); };
  });
  EXPECT_FALSE(queue.run_continuations());
  std::thread{[&] { EXPECT_TRUE(queue.run_next_task()); }}.join();
  EXPECT_FALSE(queue.run_next_task());
  EXPECT_TRUE(queue.has_pending_task());
  EXPECT_TRUE(queue.run_continuations());
  EXPECT_FALSE(queue.has_pending_task());
  EXPECT_NE(task_thread_id, continuation_thread_id);
  EXPECT_EQ(continuation_thread_id, std::this_thread::get_id());
}

class ColocatedWriterTest : public ReplyWriterTest {
 protected:
  void SetUp() override {
    if (count_usable_cpus() < 2) GTEST_SKIP() << "this test needs two CPUs";
    ReplyWriterTest::SetUp();
    writer_.emplace(output_.get());
    for (uint32_t count = 1; count < ColocatedWriter::kMinRequestCount; ++count) {
      ASSERT_FALSE(try_answer_request(gettid()));
    }
    ASSERT_TRUE(wait_until([&] { return try_answer_request(gettid()); }));
  }

  /// The reply is the request's ID.
  bool try_answer_request(pid_t thread_id) {
    writer_->record_request(++unique_id_, thread_id, now_);
    const iovec part{&unique_id_, sizeof unique_id_};
    return writer_->try_submit_reply(unique_id_, {&part, 1}, now_);
  }

  /// Skips the copies of earlier replies.
  bool receive_reply(int flags) {
    uint64_t reply = 0;
    while (reply != unique_id_ && recv(input_.get(), &reply, sizeof reply, flags) > 0) {
    }
    return reply == unique_id_;
  }

  TimePoint now_ = BootClock::now() + 1h;  // The writer polls until then.
  uint64_t unique_id_ = 0;
  std::optional<ColocatedWriter> writer_;
};

TEST_F(ColocatedWriterTest, ServesOneThreadUntilItKeepsPausing) {
  EXPECT_TRUE(receive_reply(0));
  EXPECT_FALSE(try_answer_request(getppid()));
  EXPECT_TRUE(try_answer_request(gettid()));
  EXPECT_TRUE(receive_reply(0));
  for (int count = 0; count < 3; ++count)
    writer_->record_request(++unique_id_, gettid(), now_ += 2ms);
  EXPECT_FALSE(try_answer_request(gettid()));
}

TEST_F(ColocatedWriterTest, ReplyDoesNotWaitForABusyCpu) {
  // This thread has not slept since the reply, and so keeps the writer from running.
  writer_->write_late_replies(now_ + 1ms);
  EXPECT_TRUE(receive_reply(MSG_DONTWAIT));
}

TEST_F(ColocatedWriterTest, ContinuesAfterOneLateReply) {
  for (int count = 0; count < 100; ++count) writer_->record_request(++unique_id_, gettid(), now_);
  writer_->write_late_replies(now_ + 1ms);
  EXPECT_TRUE(try_answer_request(gettid()));
}

}  // namespace
}  // namespace rangefs::mount
