#include "replication/transport/channel.h"

#include <linux/tcp.h>
#include <netinet/in.h>

namespace rangefs {
namespace {

constexpr size_t kMinInputSize = size_t{64} << 10;
/// A manifest takes 20 bytes per file.
constexpr uint32_t kMaxPayloadSize = uint32_t{1} << 30;

}  // namespace

NetResult<void> Channel::start_tls(const TlsContext& context, Duration timeout) {
  return stream_.start_tls(context, {}, BootClock::now() + timeout);
}

NetResult<void> Channel::send_message(PeerMessageType type, std::string_view payload,
                                      Duration timeout) {
  const std::lock_guard lock(send_mutex_);
  output_(type, payload);
  return flush_output(timeout);
}

NetResult<void> Channel::flush_output(Duration timeout) {
  auto result = stream_.write_all(output_.get_bytes(), BootClock::now() + timeout);
  output_.truncate(0);
  if (!result) shut_down();
  return result;
}

NetResult<void> Channel::fill_input(size_t size, Duration timeout) {
  if (input_end_ - input_start_ >= size) return {};
  std::memmove(input_.data(), input_.data() + input_start_, input_end_ - input_start_);
  input_end_ -= std::exchange(input_start_, 0);
  if (input_.size() < std::max(size, kMinInputSize)) input_.resize(std::max(size, kMinInputSize));
  while (input_end_ < size) {
    const auto byte_count =
        stream_.read_some(std::span(input_).subspan(input_end_), BootClock::now() + timeout);
    if (!byte_count) return tl::make_unexpected(byte_count.error());
    input_end_ += *byte_count;
  }
  return {};
}

NetResult<Message> Channel::receive_message(Duration timeout) {
  return fill_input(kHeaderSize, timeout).and_then([&]() -> NetResult<Message> {
    Message message;
    uint32_t payload_size = 0;
    XdrReader({input_.data() + input_start_, kHeaderSize})(message.type, payload_size);
    if (payload_size > kMaxPayloadSize) return reject(message);
    const size_t size = kHeaderSize + get_padded_size(payload_size);
    return fill_input(size, timeout).map([&] {
      message.payload = {input_.data() + input_start_ + kHeaderSize, payload_size};
      input_start_ += size;
      return message;
    });
  });
}

SegmentCounts Channel::get_segment_counts() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(stream_.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans};
}

void Channel::limit_backlog_size(int size) {
  const int buffer_size = size / 2;  // The kernel doubles it.
  setsockopt(stream_.get_descriptor(), SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
}

void Channel::set_delivery_timeout(Duration timeout) {
  const unsigned milliseconds = timeout / std::chrono::milliseconds{1};
  setsockopt(stream_.get_descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds,
             sizeof(milliseconds));
}

tl::unexpected<NetError> Channel::reject(const Message& message) {
  return make_net_error(EPROTO, fmt::format("unexpected or malformed message of type {}",
                                            static_cast<uint32_t>(message.type)));
}

}  // namespace rangefs
