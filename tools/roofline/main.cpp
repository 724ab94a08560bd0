// Measures TCP round trips on loopback with no protocol work: the upper bound for the server.

#include <sched.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <future>
#include <thread>

#include "net/socket.h"
#include "net/stream.h"
#include "server/transport.h"
#include "wire/rpc.h"

namespace rangefs {
namespace {

constexpr std::chrono::seconds kSetupTimeout{30};
constexpr std::chrono::milliseconds kWarmupDuration{500};

struct Options {
  std::string server = "transport";
  int server_core_count = 8;
  int client_core_count = 16;
  int connection_count = 460;
  int depth = 1;
  size_t message_size = 160;
  double duration_seconds = 3;
  std::vector<std::string> tls_files;
};

template <typename Value>
Value unwrap(NetResult<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

void restrict_to_cores(int first_core, int core_count) {
  cpu_set_t cores{};
  for (int index = 0; index < core_count; ++index) CPU_SET(first_core + index, &cores);
  if (sched_setaffinity(0, sizeof(cores), &cores) != 0) {
    throw std::runtime_error("--server-cores plus --client-cores exceeds the available cores");
  }
}

std::optional<TlsContext> load_tls_context(const Options& options, TlsRole role) {
  const auto& files = options.tls_files;
  if (files.empty()) return std::nullopt;
  return unwrap(TlsContext::create(role, {files[0], files[1], files[2]}));
}

void watch_descriptor(int epoll, int descriptor, uint64_t key) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = key}};
  epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
}

class EchoHandler final : public RecordHandler {
  void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                     TimePoint) override {
    thread_local XdrWriter writer;
    writer.truncate(0);
    writer.reserve_word();
    writer.append_bytes(record);
    connection->send_record(finish_record(writer));
  }
  void handle_disconnect(const std::shared_ptr<Connection>&) override {}
  void advance_time(TimePoint) override {}
};

[[noreturn]] void run_transport_server(const Options& options, const Endpoint& endpoint) {
  EchoHandler handler;
  const auto transport =
      unwrap(Transport::start({.listen_endpoints = {endpoint},
                               .thread_count = static_cast<size_t>(options.server_core_count),
                               .tls = load_tls_context(options, TlsRole::kServer)},
                              handler));
  while (true) pause();
}

/// The least that an epoll server can do: one recv and one send for each event.
[[noreturn]] void run_bare_server(const Options& options, const Endpoint& endpoint) {
  const UniqueFd listener = unwrap(listen_on(endpoint));
  std::vector<int> epolls(options.server_core_count);
  for (int& epoll : epolls) {
    epoll = epoll_create1(0);
    std::thread([epoll] {
      std::array<epoll_event, 64> events{};
      std::array<char, 1 << 16> buffer{};
      while (true) {
        const int event_count = epoll_wait(epoll, events.data(), events.size(), -1);
        for (int index = 0; index < event_count; ++index) {
          const int socket = static_cast<int>(events[index].data.u64);
          const ssize_t size = recv(socket, buffer.data(), buffer.size(), 0);
          if (size > 0) send(socket, buffer.data(), size, MSG_NOSIGNAL);
        }
      }
    }).detach();
  }
  for (size_t index = 0;; ++index) {
    unwrap(wait_for_events(listener.get(), EPOLLIN, TimePoint::max()));
    const int socket = unwrap(accept_connection(listener.get())).socket.release();
    watch_descriptor(epolls[index % epolls.size()], socket, socket);
  }
}

Stream connect_client(const Endpoint& endpoint, const std::optional<TlsContext>& tls) {
  const TimePoint deadline = BootClock::now() + kSetupTimeout;
  auto socket = connect_to(endpoint, kSetupTimeout);
  while (!socket && BootClock::now() < deadline) socket = connect_to(endpoint, kSetupTimeout);
  Stream stream(unwrap(std::move(socket)));
  if (tls) unwrap(stream.start_rpc_tls(*tls, "", deadline));
  return stream;
}

/// Keeps `depth` messages in flight on each stream. Returns the latency of each batch of `depth`
/// messages that completes between `start_time` and `end_time`.
std::vector<Duration> run_client(const Options& options, std::vector<Stream>& streams,
                                 TimePoint start_time, TimePoint end_time) {
  XdrWriter writer;
  writer.reserve_word();
  writer.append_bytes(std::string(options.message_size - kRecordMarkerSize, 'm'));
  std::string batch;
  for (int index = 0; index < options.depth; ++index) batch += finish_record(writer);

  const UniqueFd epoll(epoll_create1(0));
  std::vector<TimePoint> send_times(streams.size(), BootClock::now());
  std::vector<size_t> received_sizes(streams.size());
  for (size_t index = 0; index < streams.size(); ++index) {
    watch_descriptor(epoll.get(), streams[index].get_descriptor(), index);
    unwrap(streams[index].write_all(batch, end_time));
  }
  std::vector<Duration> latencies;
  std::array<epoll_event, 64> events{};
  std::string buffer(batch.size(), '\0');
  while (BootClock::now() < end_time) {
    const int event_count = epoll_wait(epoll.get(), events.data(), events.size(), 100);
    for (int event_index = 0; event_index < event_count; ++event_index) {
      const size_t index = events[event_index].data.u64;
      received_sizes[index] += unwrap(streams[index].read_some(buffer));
      if (received_sizes[index] < batch.size()) continue;
      received_sizes[index] = 0;
      const TimePoint now = BootClock::now();
      if (now >= start_time && now < end_time) latencies.push_back(now - send_times[index]);
      send_times[index] = now;
      unwrap(streams[index].write_all(batch, end_time + kSetupTimeout));
    }
  }
  return latencies;
}

double get_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

void measure_server(const Options& options, const Endpoint& endpoint, pid_t server_pid) {
  restrict_to_cores(options.server_core_count, options.client_core_count);
  const auto tls = load_tls_context(options, TlsRole::kClient);
  std::vector<std::vector<Stream>> streams(options.client_core_count);
  for (int index = 0; index < options.connection_count; ++index) {
    // In blocks, so that each client thread talks to every server thread.
    streams[index * streams.size() / options.connection_count].push_back(
        connect_client(endpoint, tls));
  }
  const TimePoint start_time = BootClock::now() + kWarmupDuration;
  const Duration duration{static_cast<int64_t>(options.duration_seconds * 1e9)};
  std::vector<std::future<std::vector<Duration>>> clients;
  clients.reserve(streams.size());
  for (auto& thread_streams : streams) {
    clients.push_back(std::async(std::launch::async, run_client, options, std::ref(thread_streams),
                                 start_time, start_time + duration));
  }
  std::this_thread::sleep_for(start_time - BootClock::now());
  double cpu_seconds = -get_cpu_seconds(server_pid);
  std::this_thread::sleep_for(duration);
  cpu_seconds += get_cpu_seconds(server_pid);

  std::vector<Duration> latencies;
  for (auto& client : clients) {
    const std::vector<Duration> samples = client.get();
    latencies.insert(latencies.end(), samples.begin(), samples.end());
  }
  kill(server_pid, SIGKILL);
  if (latencies.empty()) throw std::runtime_error("no round trip completed");
  std::sort(latencies.begin(), latencies.end());
  const double round_trip_count = static_cast<double>(latencies.size()) * options.depth;
  fmt::print("{:.0f} round trips/s, {:.2f} us of server CPU each, p50 {:.0f} us, p99 {:.0f} us\n",
             round_trip_count / options.duration_seconds, cpu_seconds * 1e6 / round_trip_count,
             latencies[latencies.size() / 2].count() / 1e3,
             latencies[latencies.size() * 99 / 100].count() / 1e3);
}

void run_benchmark(const Options& options) {
  raise_descriptor_limit();
  const Endpoint endpoint = get_local_endpoint(unwrap(listen_on({.host = "127.0.0.1"})).get());
  const pid_t server_pid = fork();
  if (server_pid < 0) throw std::runtime_error("fork failed");
  if (server_pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    restrict_to_cores(0, options.server_core_count);
    if (options.server == "bare") run_bare_server(options, endpoint);
    run_transport_server(options, endpoint);
  }
  measure_server(options, endpoint, server_pid);
  waitpid(server_pid, nullptr, 0);
}

}  // namespace
}  // namespace rangefs

int main(int argc, char** argv) try {
  rangefs::Options options;
  CLI::App app{"Measures TCP echo on loopback, with server and clients on separate cores"};
  app.option_defaults()->always_capture_default();
  app.add_option("--server", options.server, "bare: minimal epoll; transport: the server's own")
      ->check(CLI::IsMember({"bare", "transport"}));
  app.add_option("--server-cores", options.server_core_count)->check(CLI::Range(1, 512));
  app.add_option("--client-cores", options.client_core_count)->check(CLI::Range(1, 512));
  app.add_option("--connections", options.connection_count)->check(CLI::Range(1, 60'000));
  app.add_option("--depth", options.depth, "Messages per write")->check(CLI::Range(1, 64));
  app.add_option("--message-size", options.message_size, "In bytes")->check(CLI::Range(8, 1 << 20));
  app.add_option("--seconds", options.duration_seconds)->check(CLI::Range(0.1, 60.0));
  app.add_option("--tls", options.tls_files, "Certificate, key and CA files for both sides")
      ->expected(3);
  CLI11_PARSE(app, argc, argv);
  rangefs::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "rangefs-roofline: %s\n", error.what());
  return 1;
}
