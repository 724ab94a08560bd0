#include "replication/driver/striped_stream.h"

namespace rangefs {
namespace {

/// Channel 0 is preferred until its backlog exceeds another's by this much, because the standby's
/// messages on it carry the TCP acknowledgements.
constexpr size_t kMinBacklogDifference = size_t{64} << 10;

}  // namespace

bool StripedStream::add_channel(uint32_t index, std::shared_ptr<Channel> channel) {
  const std::lock_guard lock(mutex_);
  if (is_shut_down_ || index >= kChannelCount || channels_[index]) return false;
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

uint32_t StripedStream::choose_next_index(size_t batch_size, TimePoint now) const {
  const auto get_backlog_size = [&](uint32_t index) {
    return channels_[index]->get_backlog_size() + (index == send_index_ ? batch_size : 0);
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
  std::unique_lock lock(mutex_);
  send_times_[send_index_] = now;
  batch.next_channel_index = choose_next_index(batch.bytes.size(), now);
  Channel& channel = *channels_[std::exchange(send_index_, batch.next_channel_index)];
  lock.unlock();
  return channel.send_value(PeerMessageType::kBatch, batch, kTransferTimeout);
}

NetResult<Message> StripedStream::receive_message(uint32_t index, Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto has_channel = [&] { return index < kChannelCount && channels_[index]; };
  condition_.wait_for(lock, timeout, [&] { return is_shut_down_ || has_channel(); });
  if (!has_channel()) {
    return make_net_error(ENOTCONN,
                          fmt::format("channel {} of the stream is not connected", index));
  }
  lock.unlock();
  return channels_[index]->receive_message(timeout);
}

}  // namespace rangefs
