#include "load/network_echo.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "load/child.h"
#include "load/plan.h"
#include "net/socket.h"

namespace rangefs::load {
namespace {

/// The echo server answers this message with its time. Other messages hold zeros.
struct ClockMessage {
  char tag = 'T';
  std::array<char, 23> unix_nanoseconds{};  ///< Decimal.
};

/// A part has completed its set-up. The echo server fills in the last two members.
struct ReadyMessage {
  char tag = 'R';
  boost::endian::big_uint32_t run_id = 0;
  boost::endian::big_uint32_t part = 0;
  boost::endian::big_uint32_t ready_count = 0;
  boost::endian::big_int64_t last_unix_nanoseconds = 0;
};

Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

/// Thread-safe.
class ReadyParts {
 public:
  void answer_message(char* bytes) {
    ReadyMessage message;
    std::memcpy(&message, bytes, sizeof(message));
    const std::lock_guard lock(mutex_);
    auto& [parts, last_time] = runs_[message.run_id];
    if (parts.insert(message.part).second) last_time = get_unix_time();
    message.ready_count = parts.size();
    message.last_unix_nanoseconds = last_time.count();
    std::memcpy(bytes, &message, sizeof(message));
  }

 private:
  std::mutex mutex_;
  std::map<uint32_t, std::pair<std::set<uint32_t>, Duration>> runs_;
};

template <typename Value>
Value take_value(NetResult<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

/// Owns the sockets that are added to `epoll`.
[[noreturn]] void run_echo_loop(int epoll, ReadyParts& ready_parts) {
  std::array<epoll_event, 256> events{};
  std::vector<char> buffer(kMaxEchoSize);
  while (true) {
    const int count = epoll_wait(epoll, events.data(), events.size(), -1);
    for (int index = 0; index < count; ++index) {
      const int socket = events[index].data.fd;
      const ssize_t size = recv(socket, buffer.data(), buffer.size(), 0);
      if (size == sizeof(ClockMessage) && buffer[0] == ClockMessage{}.tag) {
        fmt::format_to(&buffer[1], "{}", get_unix_time().count());
      } else if (size == sizeof(ReadyMessage) && buffer[0] == ReadyMessage{}.tag) {
        ready_parts.answer_message(buffer.data());
      }
      if (size <= 0 || send(socket, buffer.data(), size, MSG_NOSIGNAL) != size) close(socket);
    }
  }
}

UniqueFd connect_blocking_socket(const Endpoint& endpoint) {
  UniqueFd socket = take_value(connect_to(endpoint, std::chrono::seconds{10}));
  fcntl(socket.get(), F_SETFL, 0);
  return socket;
}

/// Overwrites `message` with the reply.
void exchange_message(int socket, void* message, ssize_t size) {
  if (send(socket, message, size, MSG_NOSIGNAL) != size ||
      recv(socket, message, size, MSG_WAITALL) != size) {
    throw std::runtime_error("the echo connection failed");
  }
}

std::vector<Duration> measure_round_trips(int socket, const EchoOptions& options,
                                          TimePoint end_time) {
  std::vector<char> message(options.message_size);
  std::vector<Duration> round_trips;
  const double rate = static_cast<double>(options.messages_per_second) / options.connection_count;
  TimePoint scheduled_at = BootClock::now();
  Random random(scheduled_at.time_since_epoch().count(), socket);
  while (true) {
    scheduled_at = rate > 0 ? scheduled_at + random.draw_interval(rate) : BootClock::now();
    if (std::max(scheduled_at, BootClock::now()) >= end_time) return round_trips;
    if (scheduled_at > BootClock::now()) sleep_until(scheduled_at);
    exchange_message(socket, message.data(), std::ssize(message));
    round_trips.push_back(BootClock::now() - scheduled_at);
  }
}

}  // namespace

void serve_echo(const EchoOptions& options) {
  const UniqueFd listener = take_value(listen_on(options.endpoint));
  std::vector<UniqueFd> epolls;
  ReadyParts ready_parts;
  while (epolls.size() < std::max(std::thread::hardware_concurrency(), 1U)) {
    std::thread(run_echo_loop, epolls.emplace_back(epoll_create1(0)).get(), std::ref(ready_parts))
        .detach();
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
    sockets.push_back(connect_blocking_socket(options.endpoint));
  }
  const TimePoint end_time = BootClock::now() + convert_from_seconds(options.duration_seconds);
  std::vector<std::future<std::vector<Duration>>> results;
  results.reserve(sockets.size());
  for (const UniqueFd& socket : sockets) {
    results.push_back(std::async(std::launch::async, measure_round_trips, socket.get(),
                                 std::cref(options), end_time));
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

Duration measure_clock_offset(const std::string& address) {
  constexpr int kSampleCount = 50;
  const UniqueFd socket =
      connect_blocking_socket(take_value(parse_endpoint(address, kDefaultEchoPort)));
  std::map<Duration, Duration> offsets_by_round_trip;
  for (int index = 0; index < kSampleCount; ++index) {
    ClockMessage message;
    const TimePoint sent_at = BootClock::now();
    exchange_message(socket.get(), &message, sizeof(message));
    const Duration round_trip = BootClock::now() - sent_at;
    message.unix_nanoseconds.back() = '\0';
    if (int64_t time = 0; absl::SimpleAtoi(message.unix_nanoseconds.data(), &time)) {
      offsets_by_round_trip[round_trip] =
          Duration{time} - (sent_at + round_trip / 2).time_since_epoch();
    }
  }
  if (offsets_by_round_trip.empty()) throw std::runtime_error(address + " did not send its time");
  return offsets_by_round_trip.begin()->second;
}

Duration wait_for_parts(const std::string& address, uint32_t run_id, uint32_t part,
                        uint32_t part_count, Duration timeout) {
  const UniqueFd socket =
      connect_blocking_socket(take_value(parse_endpoint(address, kDefaultEchoPort)));
  ReadyMessage message{.run_id = run_id, .part = part};
  const auto are_all_ready = [&] {
    exchange_message(socket.get(), &message, sizeof(message));
    return message.ready_count >= part_count;
  };
  if (!wait_until(are_all_ready, timeout, std::chrono::milliseconds{100})) {
    throw std::runtime_error(fmt::format("timed out: {} of --parts={} completed their set-up",
                                         message.ready_count.value(), part_count));
  }
  return Duration{message.last_unix_nanoseconds.value()};
}

}  // namespace rangefs::load
