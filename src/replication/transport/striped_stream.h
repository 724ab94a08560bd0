#pragma once

#include <array>
#include <condition_variable>

#include "replication/transport/channel.h"

namespace rangefs {

/// Either end of a log stream over several connections. Bonded links and virtual networks limit
/// each connection to a part of their bandwidth.
///
/// Each message names the channel of the next one, so the receiver reads them in order. The sender
/// uses channel 0 unless that has a backlog. Any thread may add a channel or shut down; one thread
/// sends or receives.
class StripedStream {
 public:
  /// A hash puts all of them on the same one of two paths with a probability of 1/128.
  static constexpr uint32_t kChannelCount = 8;
  /// A channel that has been idle for this long gets a message, so that no firewall expires it.
  static constexpr std::chrono::seconds kMaxIdleTime{10};

  explicit StripedStream(std::shared_ptr<Channel> first_channel)
      : channels_{std::move(first_channel)} {}

  /// Returns false if `index` is out of range or in use, or if the stream is shut down.
  bool add_channel(uint32_t index, std::shared_ptr<Channel> channel);
  /// Makes current and later calls fail.
  void shut_down();

  /// Sends a large batch as several messages. Ignores the last two members of `batch`.
  NetResult<void> send_batch(StreamBatch batch, TimePoint now);
  NetResult<Message> receive_message(Duration timeout);
  /// Decodes `message`, the last one received, and receives the rest of its batch. The result is
  /// valid until the next call of either function.
  NetResult<StreamBatch> complete_batch(Message message, Duration timeout);

 private:
  /// Precondition: `mutex_` is held.
  [[nodiscard]] uint32_t choose_next_index(size_t message_size, TimePoint now) const;

  std::mutex mutex_;
  std::condition_variable condition_;
  /// An element never changes once it is set.
  std::array<std::shared_ptr<Channel>, kChannelCount> channels_;
  bool is_shut_down_ = false;
  uint32_t next_index_ = 0;
  std::string assembled_bytes_;
  std::array<TimePoint, kChannelCount> send_times_{};
};

}  // namespace rangefs
