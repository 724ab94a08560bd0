#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <numeric>

#include "base/unique_fd.h"
#include "mount/poll_policy.h"
#include "mount/reply_writer.h"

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

TEST(ReplyWriterTest, WritesEachReplyOnceWhateverTheBatchSize) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), 0);
  const UniqueFd input{sockets[0]};
  const UniqueFd output{sockets[1]};
  const timeval timeout{.tv_sec = 30};
  ASSERT_EQ(setsockopt(input.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), 0);
  ReplyWriter writer{output.get()};
  for (size_t round = 0; round < 2000; ++round) {
    std::vector<int> expected(round * 7 % 40);
    std::iota(expected.begin(), expected.end(), 0);
    writer.begin_batch();
    for (int& value : expected) {
      const iovec part{&value, sizeof value};
      ASSERT_EQ(writer.write_reply({&part, 1}), sizeof value);
    }
    writer.end_batch(BootClock::now());
    std::vector<int> received(expected.size());
    for (int& value : received) ASSERT_EQ(read(input.get(), &value, sizeof value), sizeof value);
    std::ranges::sort(received);
    ASSERT_EQ(received, expected);
  }
}

}  // namespace
}  // namespace rangefs::mount
