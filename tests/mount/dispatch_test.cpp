#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <numeric>

#include "base/scheduling.h"
#include "base/unique_fd.h"
#include "mount/fuse/poll_policy.h"
#include "mount/fuse/reply_writer.h"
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
