#include "failures/record_proxy.h"

#include <poll.h>

#include "failures/record_socket.h"
#include "net/socket.h"
#include "support/wait.h"

namespace rangefs {
namespace {

constexpr std::chrono::milliseconds kPollInterval{2};

}  // namespace

RecordProxy::RecordProxy(const std::string& server_address)
    : server_(parse_endpoint(server_address).value()),
      listener_(listen_on({.host = "127.0.0.1"}).value()),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

std::string RecordProxy::get_address() const {
  return format_endpoint(get_local_endpoint(listener_.get()));
}

void RecordProxy::set_filter(Filter filter) {
  const std::scoped_lock lock{mutex_};
  filter_ = std::move(filter);
}

void RecordProxy::release_records() {
  const std::scoped_lock lock{mutex_};
  should_release_ = true;
}

void RecordProxy::run_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    if (!wait_for_events(listener_.get(), POLLIN, BootClock::now() + kPollInterval)) continue;
    auto client = accept_connection(listener_.get());
    auto server = connect_to(server_, kTestTimeout);
    if (!client || !server) continue;
    forward_records({std::move(client->socket), std::move(*server)}, stop_token);
  }
}

void RecordProxy::forward_records(const std::array<UniqueFd, 2>& sockets,
                                  const std::stop_token& stop_token) {
  std::array<RecordAssembler, 2> assemblers;
  std::vector<std::pair<int, std::string>> held_records;
  while (!stop_token.stop_requested()) {
    std::array<pollfd, 2> events{{{sockets[0].get(), POLLIN}, {sockets[1].get(), POLLIN}}};
    poll(events.data(), events.size(), kPollInterval.count());
    const std::scoped_lock lock{mutex_};
    if (std::exchange(should_release_, false)) {
      for (const auto& [socket, record] : std::exchange(held_records, {})) {
        write_record(socket, record);
      }
    }
    for (size_t index = 0; index < sockets.size(); ++index) {
      auto records = read_records(sockets[index].get(), assemblers[index]);
      if (!records) return;
      const Direction direction = index == 0 ? Direction::kToServer : Direction::kToClient;
      const int destination = sockets[1 - index].get();
      for (std::string& record : *records) {
        const Verdict verdict = filter_ ? filter_(direction, record) : Verdict::kForward;
        if (verdict == Verdict::kHold) held_records.emplace_back(destination, record);
        if (verdict == Verdict::kForward && !write_record(destination, record)) return;
      }
    }
  }
}

}  // namespace rangefs
