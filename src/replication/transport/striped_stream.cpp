#include "replication/transport/striped_stream.h"

namespace rangefs {
namespace {

/// Channel 0 is preferred until its backlog exceeds another's by this much, because the standby's
/// messages on it carry the TCP acknowledgements.
constexpr size_t kMinBacklogDifference = size_t{64} << 10;
/// The channels share the link, so a large message on one would take kChannelCount times as long as
/// on a single connection, and the standby would seem to stall.
constexpr size_t kMaxMessageSize = size_t{112} << 10;
/// All channels together queue no more in front of the heartbeats than one connection would.
constexpr int kMaxChannelBacklogSize = 400 << 10;

}  // namespace

bool StripedStream::add_channel(uint32_t index, std::shared_ptr<Channel> channel) {
  const std::lock_guard lock(mutex_);
  if (is_shut_down_ || index >= kChannelCount || channels_[index]) return false;
  channel->limit_backlog_size(kMaxChannelBacklogSize);
  channels_[index] = std::move(channel);
  condition_.notify_one();
  return true;
}

void StripedStream::shut_down() {
  const std::lock_guard lock(mutex_);
  is_shut_down_ = true;
  for (const auto& channel : channels_) {
    if (channel) channel->shut_down();
  }
  condition_.notify_one();
}

uint32_t StripedStream::choose_next_index(size_t message_size, TimePoint now) const {
  const auto get_backlog_size = [&](uint32_t index) {
    return channels_[index]->get_backlog_size() + (index == next_index_ ? message_size : 0);
  };
  uint32_t best_index = 0;
  size_t best_cost = get_backlog_size(0);
  for (uint32_t index = 1; index < kChannelCount; ++index) {
    if (!channels_[index]) continue;
    if (now - send_times_[index] >= kMaxIdleTime) return index;
    if (best_cost <= kMinBacklogDifference) continue;
    if (const size_t cost = kMinBacklogDifference + get_backlog_size(index); cost < best_cost) {
      best_index = index;
      best_cost = cost;
    }
  }
  return best_index;
}

NetResult<void> StripedStream::send_batch(StreamBatch batch, TimePoint now) {
  std::string_view rest = batch.bytes;
  do {
    std::unique_lock lock(mutex_);
    batch.bytes = rest.substr(0, kMaxMessageSize);
    rest.remove_prefix(batch.bytes.size());
    batch.is_incomplete = !rest.empty();
    send_times_[next_index_] = now;
    batch.next_channel_index = choose_next_index(batch.bytes.size(), now);
    Channel& channel = *channels_[std::exchange(next_index_, batch.next_channel_index)];
    lock.unlock();
    RANGEFS_RETURN_IF_ERROR(channel.send_value(PeerMessageType::kBatch, batch, kTransferTimeout));
  } while (batch.is_incomplete);
  return {};
}

NetResult<Message> StripedStream::receive_message(Duration timeout) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Channel>& channel = channels_[next_index_];
  // The sender can add a channel before the receiver does.
  condition_.wait_for(lock, timeout, [&] { return is_shut_down_ || channel; });
  if (!channel) {
    return make_net_error(ENOTCONN,
                          fmt::format("channel {} of the stream is not connected", next_index_));
  }
  lock.unlock();
  return channel->receive_message(timeout);
}

NetResult<StreamBatch> StripedStream::complete_batch(Message message, Duration timeout) {
  assembled_bytes_.clear();
  while (true) {
    StreamBatch batch;
    if (message.type != PeerMessageType::kBatch || !XdrReader{message.payload}(batch) ||
        batch.next_channel_index >= kChannelCount || assembled_bytes_.size() > kMaxBatchBytes) {
      return Channel::reject(message);
    }
    next_index_ = batch.next_channel_index;
    if (batch.is_incomplete || !assembled_bytes_.empty()) {
      batch.bytes = assembled_bytes_.append(batch.bytes);
    }
    if (!batch.is_incomplete) return batch;
    const auto next_message = receive_message(timeout);
    RANGEFS_RETURN_IF_ERROR(next_message);
    message = *next_message;
  }
}

}  // namespace rangefs
