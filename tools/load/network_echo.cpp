#include "load/network_echo.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <future>
#include <thread>

#include "load/workload.h"
#include "net/socket.h"

namespace rangefs::load {
namespace {

UniqueFd take_socket(NetResult<UniqueFd> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

/// Owns the sockets that are added to `epoll`.
[[noreturn]] void run_echo_loop(int epoll) {
  std::array<epoll_event, 256> events{};
  std::vector<char> buffer(kMaxEchoSize);
  while (true) {
    const int count = epoll_wait(epoll, events.data(), events.size(), -1);
    for (int index = 0; index < count; ++index) {
      const int socket = events[index].data.fd;
      const ssize_t size = recv(socket, buffer.data(), buffer.size(), 0);
      if (size <= 0 || send(socket, buffer.data(), size, MSG_NOSIGNAL) != size) close(socket);
    }
  }
}

std::vector<Duration> measure_round_trips(int socket, size_t message_size, TimePoint end_time) {
  std::vector<char> message(message_size);
  std::vector<Duration> round_trips;
  for (TimePoint sent_at = BootClock::now(); sent_at < end_time; sent_at += round_trips.back()) {
    if (send(socket, message.data(), message.size(), MSG_NOSIGNAL) != std::ssize(message) ||
        recv(socket, message.data(), message.size(), MSG_WAITALL) != std::ssize(message)) {
      throw std::runtime_error("the echo connection failed");
    }
    round_trips.push_back(BootClock::now() - sent_at);
  }
  return round_trips;
}

}  // namespace

void serve_echo(const EchoOptions& options) {
  const UniqueFd listener = take_socket(listen_on(options.endpoint));
  std::vector<UniqueFd> epolls;
  while (epolls.size() < std::max(std::thread::hardware_concurrency(), 1U)) {
    std::thread(run_echo_loop, epolls.emplace_back(epoll_create1(0)).get()).detach();
  }
  for (size_t index = 0;; ++index) {
    (void)wait_for_events(listener.get(), POLLIN, BootClock::now() + std::chrono::hours{1});
    auto accepted = accept_connection(listener.get());
    if (!accepted) continue;
    const int socket = accepted->socket.release();
    fcntl(socket, F_SETFL, 0);
    epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
    epoll_ctl(epolls[index % epolls.size()].get(), EPOLL_CTL_ADD, socket, &event);
  }
}

nlohmann::ordered_json measure_echo(const EchoOptions& options) {
  std::vector<UniqueFd> sockets;
  while (sockets.size() < options.connection_count) {
    sockets.push_back(take_socket(connect_to(options.endpoint, std::chrono::seconds{10})));
    fcntl(sockets.back().get(), F_SETFL, 0);
  }
  const TimePoint end_time = BootClock::now() + convert_from_seconds(options.duration_seconds);
  std::vector<std::future<std::vector<Duration>>> results;
  results.reserve(sockets.size());
  for (const UniqueFd& socket : sockets) {
    results.push_back(std::async(std::launch::async, measure_round_trips, socket.get(),
                                 options.message_size, end_time));
  }
  std::vector<Duration> round_trips;
  for (auto& result : results) std::ranges::copy(result.get(), std::back_inserter(round_trips));
  if (round_trips.empty()) throw std::runtime_error("no round trip started within --seconds");
  std::ranges::sort(round_trips);
  const auto get_milliseconds = [&](size_t percent) {
    return convert_to_seconds(round_trips[(round_trips.size() - 1) * percent / 100]) * 1000;
  };
  return {{"round_trips_per_second",
           static_cast<double>(round_trips.size()) / options.duration_seconds},
          {"p50_ms", get_milliseconds(50)},
          {"p99_ms", get_milliseconds(99)},
          {"max_ms", get_milliseconds(100)}};
}

}  // namespace rangefs::load
