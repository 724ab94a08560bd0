#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "net/socket.h"
#include "net/stream.h"
#include "replication/transport/messages.h"
#include "wire/xdr.h"

namespace rangefs {

struct Message {
  PeerMessageType type = PeerMessageType::kHello;
  std::string_view payload;  ///< Valid until the next `receive_message`.
};

/// Typed messages over a TLS connection. Calls block for at most their timeout, and every error is
/// final. Any thread may send or shut down; one thread at a time may receive.
class Channel {
 public:
  explicit Channel(UniqueFd socket) : stream_(std::move(socket)) {}

  NetResult<void> start_tls(const TlsContext& context, Duration timeout);
  NetResult<void> send_message(PeerMessageType type, std::string_view payload, Duration timeout);
  template <typename Value>
  NetResult<void> send_value(PeerMessageType type, const Value& value, Duration timeout) {
    const std::lock_guard lock(send_mutex_);
    output_(type);
    const size_t size_offset = output_.reserve_word();
    output_(value);
    output_.set_word(size_offset, output_.get_size() - kHeaderSize);
    return flush_output(timeout);
  }
  /// `timeout` limits each wait for more bytes, so a large message may take longer.
  NetResult<Message> receive_message(Duration timeout);

  /// Receives a message that must have `type` and hold an XDR-encoded `Value`.
  template <typename Value>
  NetResult<Value> receive_value(PeerMessageType type, Duration timeout) {
    return receive_message(timeout).and_then([&](const Message& message) -> NetResult<Value> {
      Value value{};
      if (message.type != type || !XdrReader(message.payload)(value)) return reject(message);
      return value;
    });
  }

  [[nodiscard]] static tl::unexpected<NetError> reject(const Message& message);
  [[nodiscard]] SegmentCounts get_segment_counts() const;
  [[nodiscard]] size_t get_backlog_size() const {
    return get_send_backlog_size(stream_.get_descriptor());
  }
  /// A send then blocks while the kernel holds about `size` bytes.
  void limit_backlog_size(int size);
  /// The connection fails if the peer's kernel does not acknowledge data within `timeout`.
  void set_delivery_timeout(Duration timeout);
  void shut_down() { stream_.shut_down(); }

 private:
  static constexpr size_t kHeaderSize = 8;

  NetResult<void> flush_output(Duration timeout);
  NetResult<void> fill_input(size_t size, Duration timeout);

  Stream stream_;
  std::mutex send_mutex_;
  XdrWriter output_;
  std::string input_;
  size_t input_start_ = 0;
  size_t input_end_ = 0;
};

}  // namespace rangefs
