#include "load/roofline.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include <deque>
#include <thread>

#include "load/child.h"
#include "load/shared_state.h"
#include "load/workload.h"
#include "net/socket.h"

namespace rangefs::load {
namespace {

/// About the size of a LOCK call.
using Message = std::array<char, 200>;

template <typename T>
T take_value(NetResult<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

double measure_rate(Duration duration, const std::function<void()>& operate) {
  uint64_t count = 0;
  for (const TimePoint end = BootClock::now() + duration; BootClock::now() < end; ++count)
    operate();
  return static_cast<double>(count) / convert_to_seconds(duration);
}

[[noreturn]] void serve_echo(std::span<const UniqueFd> sockets, size_t first, size_t stride) {
  const UniqueFd epoll(epoll_create1(0));
  for (size_t index = first; index < sockets.size(); index += stride) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = sockets[index].get()}};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, event.data.fd, &event);
  }
  std::array<epoll_event, 256> events{};
  Message message{};
  while (true) {
    const int count = epoll_wait(epoll.get(), events.data(), events.size(), -1);
    for (int index = 0; index < count; ++index) {
      const int socket = events[index].data.fd;
      const ssize_t size = recv(socket, message.data(), message.size(), 0);
      if (size > 0) send(socket, message.data(), size, MSG_NOSIGNAL);
    }
  }
}

/// One process for each connection, as in a workload; one epoll loop for each server CPU.
double measure_echo_rate(const RooflineOptions& options, uint32_t connection_count, bool polls) {
  const UniqueFd listener = take_value(listen_on({.host = "127.0.0.1"}));
  std::vector<UniqueFd> client_sockets;
  std::vector<UniqueFd> server_sockets;
  while (client_sockets.size() < connection_count) {
    client_sockets.push_back(
        take_value(connect_to(get_local_endpoint(listener.get()), std::chrono::seconds{5})));
    fcntl(client_sockets.back().get(), F_SETFL, 0);
    (void)wait_for_events(listener.get(), EPOLLIN, BootClock::now() + std::chrono::seconds{5});
    server_sockets.push_back(take_value(accept_connection(listener.get())).socket);
  }
  std::deque<Child> servers;
  const size_t loop_count = options.server_cpus.empty() ? std::thread::hardware_concurrency()
                                                        : options.server_cpus.size();
  for (size_t index = 0; index < loop_count; ++index) {
    servers.emplace_back(options.server_cpus,
                         [&] { serve_echo(server_sockets, index, loop_count); });
  }

  const SharedState shared(options.duration, 0);
  Gate gate;
  std::deque<Child> clients;
  for (const UniqueFd& socket : client_sockets) {
    clients.emplace_back(options.client_cpus, [&] {
      gate.enter_child();

      gate.wait_until_open();
      const TimePoint start_time = shared.get_totals().start_time;
      sleep_until(start_time);
      uint64_t count = 0;
      for (Message message{}; BootClock::now() < start_time + options.duration; ++count) {
        if (send(socket.get(), message.data(), message.size(), MSG_NOSIGNAL) < 0 ||
            receive_bytes(socket.get(), message, polls) != std::ssize(message)) {
          throw std::runtime_error("the echo connection failed");
        }
      }
      shared.add_count(Counter::kMessages, count);
      ++shared.get_totals().finished_count;
    });
  }

  shared.get_totals().start_time = BootClock::now() + std::chrono::milliseconds{300};
  gate.open();
  if (!wait_until([&] { return shared.get_totals().finished_count == connection_count; },
                  options.duration + std::chrono::seconds{60})) {
    throw std::runtime_error("timed out waiting for the echo clients");
  }
  return static_cast<double>(shared.add_count(Counter::kMessages, 0)) /
         convert_to_seconds(options.duration);
}

/// One writer overwrites a log of 64 MiB in order, with direct, synced writes.
double measure_sync_rate(const RooflineOptions& options, size_t write_size) {
  constexpr size_t kLogSize = 64 << 20;
  const UniqueFd log(
      open(options.directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600));
  const std::unique_ptr<char, decltype(&std::free)> buffer(
      static_cast<char*>(std::aligned_alloc(kRecordSize, kLogSize)), std::free);
  std::fill_n(buffer.get(), kLogSize, 1);
  const auto write_log = [&](size_t offset, size_t size) {
    if (!log || pwrite(log.get(), buffer.get() + offset, size, offset) < 0) {
      throw std::system_error(errno, std::generic_category(), options.directory.string());
    }
  };
  write_log(0, kLogSize);
  size_t offset = 0;
  return measure_rate(options.duration, [&] {
    write_log(offset, write_size);
    offset = (offset + write_size) % kLogSize;
  });
}

}  // namespace

nlohmann::ordered_json measure_roofline(const RooflineOptions& options) {
  return {
      {"clock_read_ns", 1e9 / measure_rate(options.duration / 10, [] {})},
      {"echo_round_trip_us", 1e6 / measure_echo_rate(options, 1, false)},
      {"echo_round_trips_per_second", measure_echo_rate(options, options.connection_count, false)},
      {"echo_round_trips_per_second_polling",
       measure_echo_rate(options, options.connection_count, true)},
      {"log_sync_4_kib_us", 1e6 / measure_sync_rate(options, 4096)},
      {"log_mib_per_second_in_1_mib_syncs", measure_sync_rate(options, 1 << 20)},
  };
}

}  // namespace rangefs::load
