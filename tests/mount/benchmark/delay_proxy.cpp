// delay_proxy LISTEN_PORT SERVER_PORT ROUND_TRIP_US: forwards loopback connections, and delays each
// direction by half of ROUND_TRIP_US. It polls while it has data, for a resolution of microseconds.

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <thread>

#include "net/socket.h"

namespace rangefs {
namespace {

struct Chunk {
  TimePoint send_time;
  std::string data;
};

/// Returns false at the end of the stream.
bool forward_data(int source, int destination, Duration delay, std::deque<Chunk>& chunks) {
  thread_local std::array<char, 256 << 10> buffer;
  const ssize_t size = recv(source, buffer.data(), buffer.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return false;
  if (size > 0) chunks.push_back({BootClock::now() + delay, {buffer.data(), buffer.data() + size}});
  while (!chunks.empty() && chunks.front().send_time <= BootClock::now()) {
    std::string& data = chunks.front().data;
    const ssize_t sent_size = send(destination, data.data(), data.size(), MSG_NOSIGNAL);
    if (sent_size < 0) return errno == EAGAIN;
    if (data.erase(0, sent_size).empty()) chunks.pop_front();
  }
  return true;
}

void forward_connection(const UniqueFd& client, const UniqueFd& server, Duration delay) {
  std::deque<Chunk> calls;
  std::deque<Chunk> replies;
  std::array entries{pollfd{client.get(), POLLIN, 0}, pollfd{server.get(), POLLIN, 0}};
  while (forward_data(client.get(), server.get(), delay, calls) &&
         forward_data(server.get(), client.get(), delay, replies)) {
    if (calls.empty() && replies.empty()) {
      poll(entries.data(), entries.size(), -1);
    } else {
      std::this_thread::yield();
    }
  }
}

Endpoint parse_loopback_port(const char* port) {
  return parse_endpoint(fmt::format("127.0.0.1:{}", port)).value();
}

}  // namespace
}  // namespace rangefs

int main(int argument_count, char** arguments) {
  using namespace rangefs;
  if (argument_count != 4) {
    fmt::print(stderr, "usage: {} LISTEN_PORT SERVER_PORT ROUND_TRIP_US\n", arguments[0]);
    return 2;
  }
  const UniqueFd listener = listen_on(parse_loopback_port(arguments[1])).value();
  const Duration delay = Duration{std::chrono::microseconds{std::stoi(arguments[3])}} / 2;
  while (wait_for_events(listener.get(), POLLIN, BootClock::now() + std::chrono::hours{24})) {
    auto client = accept_connection(listener.get());
    auto server = connect_to(parse_loopback_port(arguments[2]), std::chrono::seconds{5});
    if (!client || !server) continue;
    std::thread(forward_connection, std::move(client->socket), std::move(*server), delay).detach();
  }
}
