#include "client/driver/standby_connections.h"

#include <random>

#include "client/driver/epoll_events.h"
#include "client/driver/library_thread.h"
#include "net/socket.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// The mean time before an attempt doubles between these. The first spares a short-lived client the
/// connections, and keeps them out of the backlog that follows a failover.
constexpr Duration kMinConnectInterval = 1s;
constexpr Duration kMaxConnectInterval = 8s;
/// Also bounds the wait for the thread at the client's shutdown.
constexpr Duration kConnectTimeout = 400ms;
/// Only a packet reveals that a standby's machine has restarted.
constexpr std::chrono::seconds kKeepaliveInterval{15};
constexpr int kKeepaliveProbeCount = 4;

}  // namespace

StandbyConnections::StandbyConnections(std::optional<TlsSettings> tls, int epoll,
                                       uint32_t event_data)
    : epoll_(epoll), event_data_(event_data), tls_(std::move(tls)) {}

StandbyConnections::~StandbyConnections() { join_thread(); }

void StandbyConnections::join_thread() {
  if (thread_.joinable()) thread_.join();
}

void StandbyConnections::set_primary(const ServerStream& server, TimePoint now) {
  if (server.member_name.empty()) return close_all();
  const std::lock_guard lock{mutex_};
  primary_name_ = server.member_name;
  primary_list_ = *server.members;
  member_names_ = {{format_endpoint(server.endpoint), primary_name_}};
  for (auto next = standbys_.begin(); next != standbys_.end();) {
    const auto entry = next++;
    const std::optional<TlsContext>& context = entry->second.server.tls_context;
    // After a renewal, a failover must not bring the previous certificate back.
    const bool is_outdated =
        context && server.tls_context && !context->has_same_files(*server.tls_context);
    if (entry->first == primary_name_ || is_outdated) remove_standby(entry);
  }
  update_completeness();
  schedule_connect(kMinConnectInterval, now);
}

void StandbyConnections::close_all() {
  if (std::exchange(connect_time_, TimePoint::max()) == TimePoint::max()) return;
  const std::lock_guard lock{mutex_};
  primary_name_.clear();
  while (!standbys_.empty()) remove_standby(standbys_.begin()).server.stream.shut_down();
  update_completeness();
}

void StandbyConnections::schedule_connect(Duration interval, TimePoint now) {
  std::minstd_rand random{static_cast<uint32_t>(now.time_since_epoch().count())};
  connect_interval_ = std::min(interval, kMaxConnectInterval);
  const int64_t mean = connect_interval_.count();
  connect_time_ = now + Duration{std::uniform_int_distribution{mean / 2, mean * 3 / 2}(random)};
}

void StandbyConnections::connect_missing(std::vector<Endpoint> endpoints, TimePoint now) {
  schedule_connect(2 * connect_interval_, now);
  std::erase_if(endpoints, std::mem_fn(&Endpoint::is_unix));
  if (endpoints.empty() || is_connecting_.exchange(true)) return;
  join_thread();
  Result<std::thread> thread = start_thread([this, endpoints = std::move(endpoints)] {
    for (const Endpoint& endpoint : endpoints) connect_standby(endpoint);
    is_connecting_ = false;
  });
  if (thread) {
    thread_ = std::move(*thread);
  } else {
    is_connecting_ = false;
  }
}

bool StandbyConnections::is_missing(const std::string& member_name) const {
  return !primary_name_.empty() && member_name != primary_name_ && !standbys_.contains(member_name);
}

void StandbyConnections::connect_standby(const Endpoint& endpoint) {
  const std::string key = format_endpoint(endpoint);
  std::unique_lock lock{mutex_};
  if (has_all_standbys_ || !is_missing(member_names_[key])) return;
  lock.unlock();
  const TimePoint deadline = BootClock::now() + kConnectTimeout;
  NetResult<ServerStream> server =
      PendingConnection{endpoint, resolver_.resolve_addresses(endpoint, deadline)}
          .wait_for_socket(deadline)
          .and_then([&](UniqueFd socket) {
            return greet_server(endpoint, std::move(socket), tls_, deadline);
          });
  if (!server || server->member_name.empty() || !request_primary_notice(*server, deadline)) return;
  const int socket = server->stream.get_descriptor();
  enable_keepalive(socket, kKeepaliveInterval, kKeepaliveInterval, kKeepaliveProbeCount);
  lock.lock();
  if (server->members->store_id != primary_list_.store_id) return;
  const std::string name = member_names_[key] = server->member_name;
  if (!is_missing(name) || !watch_descriptor(epoll_, socket, EPOLLIN, event_data_)) return;
  standbys_.emplace(name, Standby{std::move(*server)});
  update_completeness();
}

std::optional<ServerStream> StandbyConnections::take_new_primary(TimePoint now) {
  const std::lock_guard lock{mutex_};
  for (auto next = standbys_.begin(); next != standbys_.end();) {
    const auto entry = next++;
    auto& [server, assembler] = entry->second;
    std::array<char, 1024> buffer{};
    NetResult<size_t> size = buffer.size();
    std::string_view record;
    auto outcome = RecordAssembler::Outcome::kNeedsInput;
    while (size == buffer.size() && outcome == RecordAssembler::Outcome::kNeedsInput) {
      size = server.stream.read_some(buffer);
      std::string_view input{buffer.data(), size.value_or(0)};
      outcome = assembler.take_record(input, record);
    }
    if (size && outcome == RecordAssembler::Outcome::kNeedsInput) continue;
    if (outcome == RecordAssembler::Outcome::kRecord) decode_member_reply(record, server);
    const std::optional<MemberList>& list = server.members;
    const bool is_new_primary = outcome == RecordAssembler::Outcome::kRecord && list &&
                                list->is_serving && list->store_id == primary_list_.store_id &&
                                list->version > primary_list_.version;
    Standby removed = remove_standby(entry);
    update_completeness();
    schedule_connect(kMinConnectInterval, now);
    if (is_new_primary) return std::move(removed.server);
  }
  return std::nullopt;
}

StandbyConnections::Standby StandbyConnections::remove_standby(StandbyMap::iterator entry) {
  unwatch_descriptor(epoll_, entry->second.server.stream.get_descriptor());
  return std::move(standbys_.extract(entry).mapped());
}

void StandbyConnections::update_completeness() {
  has_all_standbys_ =
      !primary_name_.empty() && standbys_.size() + 1 >= primary_list_.addresses.size();
}

}  // namespace rangefs::client
