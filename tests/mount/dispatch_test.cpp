#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <numeric>

#include "base/scheduling.h"
#include "base/unique_fd.h"
#include "mount/reply_writer.h"
#include "support/wait.h"

namespace rangefs::mount {
namespace {

using namespace std::chrono_literals;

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

TEST_F(ColocatedWriterTest, ServesOneThreadUntilItPauses) {
  EXPECT_TRUE(receive_reply(0));
  EXPECT_FALSE(try_answer_request(getppid()));
  EXPECT_TRUE(try_answer_request(gettid()));
  EXPECT_TRUE(receive_reply(0));
  now_ += 1ms;
  EXPECT_FALSE(try_answer_request(gettid()));
}

TEST_F(ColocatedWriterTest, ReplyDoesNotWaitForABusyCpu) {
  // This thread has not slept since the reply, and so keeps the writer from running.
  writer_->write_late_replies(now_ + 1ms);
  EXPECT_TRUE(receive_reply(MSG_DONTWAIT));
}

}  // namespace
}  // namespace rangefs::mount
