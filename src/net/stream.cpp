#include "net/stream.h"

#include <arpa/inet.h>
#include <poll.h>

#include <array>
#include <mutex>

#include "net/socket.h"

namespace rangefs {

constexpr size_t kTlsChunkSize = 64 * 1024;

struct Stream::TlsState {
  TlsState(const TlsContext& context, const std::string& server_name)
      : session(context, server_name) {}

  std::mutex send_mutex;  // Taken before `session_mutex`.
  std::string unsent_ciphertext;

  // Not held during a system call, which would make the other direction's thread sleep.
  std::mutex session_mutex;
  TlsSession session;
  std::string ciphertext_output;  // Follows `unsent_ciphertext`.

  // Used by the reader.
  std::string_view ciphertext_input;  // In `receive_buffer`.
  std::array<char, kTlsChunkSize> receive_buffer;
};

namespace {

NetResult<size_t> receive_bytes(int socket, std::span<char> output) {
  const ssize_t byte_count = recv(socket, output.data(), output.size(), MSG_DONTWAIT);
  if (byte_count > 0) return byte_count;
  if (byte_count == 0) return make_net_error(ECONNRESET, "connection closed by the peer");
  if (errno == EAGAIN || errno == EINTR) return 0;
  return make_system_error(errno, "recv");
}

NetResult<size_t> send_bytes(int socket, std::string_view data) {
  const ssize_t byte_count = send(socket, data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (byte_count >= 0) return byte_count;
  if (errno == EAGAIN || errno == EINTR) return 0;
  return make_system_error(errno, "send");
}

std::string encode_words(std::initializer_list<uint32_t> words) {
  std::string bytes;
  for (const uint32_t word : words) {
    const uint32_t big_endian = htonl(word);
    bytes.append(reinterpret_cast<const char*>(&big_endian), sizeof(big_endian));
  }
  return bytes;
}

}  // namespace

Stream::Stream(UniqueFd socket) : socket_(std::move(socket)) {}
Stream::Stream(Stream&&) noexcept = default;
Stream& Stream::operator=(Stream&&) noexcept = default;
Stream::~Stream() = default;

NetResult<void> Stream::start_tls(const TlsContext& context, const std::string& server_name,
                                  TimePoint deadline) {
  tls_ = std::make_unique<TlsState>(context, server_name);
  while (true) {
    auto result = tls_->session.advance_handshake(tls_->ciphertext_input, tls_->ciphertext_output);
    if (!result) static_cast<void>(write_some({}));  // The alert tells the peer the cause.
    if (result) result = write_all({}, deadline);
    if (!result || tls_->session.is_established()) return result;
    const auto received = wait_for_events(socket_.get(), POLLIN, deadline).and_then([this] {
      return receive_ciphertext();
    });
    if (!received) return tl::make_unexpected(received.error());
  }
}

NetResult<void> Stream::start_rpc_tls(const TlsContext& context, const std::string& server_name,
                                      TimePoint deadline) {
  constexpr uint32_t kLastFragment = 0x80000000;
  constexpr uint32_t kXid = 1;
  constexpr uint32_t kAuthTls = 7;
  // A NULL call to NFS version 4, and an accepted reply whose verifier is "STARTTLS".
  const std::string probe =
      encode_words({kLastFragment | 40, kXid, 0, 2, 100003, 4, 0, kAuthTls, 0, 0, 0});
  const std::string expected_reply =
      encode_words({kLastFragment | 32, kXid, 1, 0, 0, 8}) + "STARTTLS" + encode_words({0});
  if (auto written = write_all(probe, deadline); !written) return written;
  std::string reply(expected_reply.size(), '\0');
  for (size_t size = 0; size < reply.size();) {
    const auto byte_count = read_some(std::span(reply).subspan(size), deadline);
    if (!byte_count) return tl::make_unexpected(byte_count.error());
    size += *byte_count;
    if (reply.compare(0, size, expected_reply, 0, size) != 0) {
      return make_net_error(EPROTO, "the server does not offer RPC-with-TLS");
    }
  }
  return start_tls(context, server_name, deadline);
}

std::string Stream::get_peer_subject() const {
  if (!tls_) return {};
  const std::lock_guard lock(tls_->session_mutex);
  return tls_->session.get_peer_certificate().get_identity();
}

NetResult<size_t> Stream::receive_ciphertext() {
  auto byte_count = receive_bytes(socket_.get(), tls_->receive_buffer);
  tls_->ciphertext_input = {tls_->receive_buffer.data(), byte_count.value_or(0)};
  return byte_count;
}

NetResult<size_t> Stream::read_plaintext(std::span<char> output) {
  NetResult<size_t> result;
  size_t size = 0;
  for (bool is_drained = false; result && size < output.size();) {
    std::unique_lock lock(tls_->session_mutex);
    result = tls_->session.read_plaintext(tls_->ciphertext_input, output.subspan(size),
                                          tls_->ciphertext_output);
    lock.unlock();
    if (!result) static_cast<void>(write_some({}));  // The alert tells the peer the cause.
    size += result.value_or(0);
    if (result != 0U) continue;
    if (is_drained) break;
    result = receive_ciphertext();
    is_drained = result != kTlsChunkSize;
  }
  return result || size > 0 ? size : result;  // After an error, the next call fails again.
}

NetResult<void> Stream::send_ciphertext(std::string_view plaintext) {
  std::string& unsent = tls_->unsent_ciphertext;
  std::unique_lock lock(tls_->session_mutex);
  unsent += tls_->ciphertext_output;
  tls_->ciphertext_output.clear();
  auto result = plaintext.empty() ? NetResult<void>{} : tls_->session.encrypt(plaintext, unsent);
  lock.unlock();
  if (!result || unsent.empty()) return result;
  return send_bytes(socket_.get(), unsent).map([&](size_t byte_count) {
    unsent.erase(0, byte_count);
  });
}

NetResult<size_t> Stream::read_some(std::span<char> output) {
  return tls_ ? read_plaintext(output) : receive_bytes(socket_.get(), output);
}

NetResult<size_t> Stream::write_some(std::string_view data) {
  if (!tls_) return send_bytes(socket_.get(), data);
  const std::lock_guard lock(tls_->send_mutex);
  size_t accepted_size = 0;
  auto result = send_ciphertext({});
  while (result && tls_->unsent_ciphertext.empty() && accepted_size < data.size()) {
    const std::string_view chunk = data.substr(accepted_size, kTlsChunkSize);
    accepted_size += chunk.size();
    result = send_ciphertext(chunk);
  }
  return result.map([&] { return accepted_size; });
}

bool Stream::has_buffered_output() const {
  if (!tls_) return false;
  const std::lock_guard send_lock(tls_->send_mutex);
  const std::lock_guard session_lock(tls_->session_mutex);
  return !tls_->unsent_ciphertext.empty() || !tls_->ciphertext_output.empty();
}

NetResult<size_t> Stream::read_some(std::span<char> output, TimePoint deadline) {
  while (true) {
    auto byte_count = read_some(output);
    if (!byte_count || *byte_count > 0) return byte_count;
    const auto ready = wait_for_events(socket_.get(), POLLIN, deadline);
    if (!ready) return tl::make_unexpected(ready.error());
  }
}

NetResult<void> Stream::read_exactly(std::span<char> output, TimePoint deadline) {
  while (!output.empty()) {
    const auto byte_count = read_some(output, deadline);
    if (!byte_count) return tl::make_unexpected(byte_count.error());
    output = output.subspan(*byte_count);
  }
  return {};
}

NetResult<void> Stream::write_all(std::string_view data, TimePoint deadline) {
  while (true) {
    const auto byte_count = write_some(data);
    if (!byte_count) return tl::make_unexpected(byte_count.error());
    data.remove_prefix(*byte_count);
    if (data.empty() && !has_buffered_output()) return {};
    if (auto ready = wait_for_events(socket_.get(), POLLOUT, deadline); !ready) return ready;
  }
}

void Stream::shut_down() { shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace rangefs
