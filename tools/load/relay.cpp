#include "load/relay.h"

#include <poll.h>

#include "net/socket.h"

namespace rangefs::load {
namespace {

constexpr std::chrono::milliseconds kPollInterval{20};

/// Returns false when the connection has ended.
bool forward_bytes(int source, int target) {
  std::array<char, 16384> buffer{};
  const ssize_t size = recv(source, buffer.data(), buffer.size(), 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  for (ssize_t offset = 0; offset < size;) {
    const ssize_t sent = send(target, buffer.data() + offset, size - offset, MSG_NOSIGNAL);
    if (sent >= 0) {
      offset += sent;
    } else if (errno != EAGAIN ||
               !wait_for_events(target, POLLOUT, BootClock::now() + std::chrono::seconds{10})) {
      return false;
    }
  }
  return true;
}

}  // namespace

Relay::Relay(const std::string& server_address, std::function<bool()> is_reading)
    : is_reading_(std::move(is_reading)) {
  auto listener = parse_endpoint(server_address).and_then([this](const Endpoint& endpoint) {
    server_ = endpoint;
    return listen_on({.host = "127.0.0.1"});
  });
  if (!listener) throw std::runtime_error(listener.error().message);
  listener_ = std::move(*listener);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (!wait_for_events(listener_.get(), POLLIN, BootClock::now() + kPollInterval)) continue;
      if (const auto client = accept_connection(listener_.get())) {
        relay_connection(client->socket.get(), stop_token);
      }
    }
  });
}

std::string Relay::get_address() const {
  return format_endpoint(get_local_endpoint(listener_.get()));
}

void Relay::relay_connection(int client, const std::stop_token& stop_token) const {
  const auto server = connect_to(server_, std::chrono::seconds{5});
  while (server && !stop_token.stop_requested()) {
    std::array<pollfd, 2> sockets{{{client, POLLIN}, {server->get(), POLLIN}}};
    poll(sockets.data(), is_reading_() ? 2 : 1, kPollInterval.count());
    if (sockets[0].revents != 0 && !forward_bytes(client, server->get())) return;
    if (sockets[1].revents != 0 && !forward_bytes(server->get(), client)) return;
  }
}

}  // namespace rangefs::load
