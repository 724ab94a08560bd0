#include "replication/transport/striped_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

namespace rangefs {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr std::chrono::seconds kTimeout{30};

class StripedStreamTest : public testing::Test {
 protected:
  StripedStreamTest() {
    for (uint32_t index = 0; index < StripedStream::kChannelCount; ++index) {
      std::array<int, 2> sockets{};
      EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
      const auto sending = std::make_shared<Channel>(UniqueFd{sockets[0]});
      receiving_channels_.push_back(std::make_shared<Channel>(UniqueFd{sockets[1]}));
      if (index == 0) sender_.emplace(first_sending_channel_ = sending);
      EXPECT_EQ(sender_->add_channel(index, sending), index > 0);
    }
    receiver_.emplace(receiving_channels_[0]);
  }

  void add_receiving_channels() {
    for (uint32_t index = 1; index < StripedStream::kChannelCount; ++index) {
      EXPECT_TRUE(receiver_->add_channel(index, receiving_channels_[index]));
    }
  }

  NetResult<StreamBatch> receive_batch() {
    return receiver_->receive_message(kTimeout).and_then(
        [this](const Message& message) { return receiver_->complete_batch(message, kTimeout); });
  }

  /// Sends all batches before it receives any. Returns their channel indexes.
  std::vector<uint32_t> transfer_batches(LogPosition count, size_t size) {
    const std::string bytes(size, 'x');
    for (LogPosition position = 1; position <= count; ++position) {
      EXPECT_TRUE(sender_->send_batch({position, bytes}, now_));
    }
    std::vector<uint32_t> indexes;
    for (LogPosition position = 1; position <= count; ++position) {
      const StreamBatch batch = receive_batch().value();
      EXPECT_EQ(batch.commit_position, position);
      EXPECT_EQ(batch.bytes, bytes);
      indexes.push_back(std::exchange(index_, batch.next_channel_index));
    }
    return indexes;
  }

  std::shared_ptr<Channel> first_sending_channel_;
  std::vector<std::shared_ptr<Channel>> receiving_channels_;
  std::optional<StripedStream> sender_;
  std::optional<StripedStream> receiver_;
  TimePoint now_;
  uint32_t index_ = 0;
};

TEST_F(StripedStreamTest, SpreadsBatchesInOrderOnlyDuringABacklog) {
  add_receiving_channels();
  EXPECT_THAT(transfer_batches(4, 4096), Each(0));
  EXPECT_THAT(transfer_batches(10, 80'000), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 0, 1));
  transfer_batches(1, 4096);
  EXPECT_THAT(transfer_batches(4, 4096), Each(0));
}

TEST_F(StripedStreamTest, SendsABatchOnEachIdleChannel) {
  add_receiving_channels();
  now_ += StripedStream::kMaxIdleTime;
  EXPECT_THAT(transfer_batches(10, 0), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 0, 0));
}

TEST_F(StripedStreamTest, WaitsForAChannelThatOnlyTheSenderHasAdded) {
  auto indexes = std::async(std::launch::async, [this] { return transfer_batches(2, 80'000); });
  EXPECT_EQ(indexes.wait_for(std::chrono::milliseconds{50}), std::future_status::timeout);
  add_receiving_channels();
  EXPECT_THAT(indexes.get(), ElementsAre(0, 1));
}

TEST_F(StripedStreamTest, SplitsALargeBatchOverTheChannels) {
  std::string bytes;
  while (bytes.size() < 300'000) bytes += std::to_string(bytes.size());
  ASSERT_TRUE(sender_->send_batch({1, bytes}, now_));
  add_receiving_channels();
  const StreamBatch batch = receive_batch().value();
  EXPECT_EQ(batch.bytes, bytes);
  EXPECT_EQ(batch.next_channel_index, 3);
}

TEST_F(StripedStreamTest, ShutdownEndsAReceiveOnAnyChannel) {
  EXPECT_TRUE(receiver_->add_channel(1, receiving_channels_[1]));
  transfer_batches(1, 80'000);
  ASSERT_EQ(index_, 1);
  auto batch = std::async(std::launch::async, [this] { return receive_batch(); });
  receiver_->shut_down();
  EXPECT_EQ(batch.get().error().error_number, ECONNRESET);
  EXPECT_FALSE(receiver_->add_channel(2, receiving_channels_[2]));
}

TEST_F(StripedStreamTest, RejectsAnIndexThatIsOutOfRange) {
  EXPECT_FALSE(receiver_->add_channel(StripedStream::kChannelCount, receiving_channels_[1]));
  const StreamBatch batch{.next_channel_index = StripedStream::kChannelCount};
  ASSERT_TRUE(first_sending_channel_->send_value(PeerMessageType::kBatch, batch, kTimeout));
  EXPECT_EQ(receive_batch().error().error_number, EPROTO);
}

}  // namespace
}  // namespace rangefs
