#include "client/driver/connector.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "net/socket.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// The timeout of one attempt doubles from the minimum each time that it elapses.
constexpr Duration kMinAttemptTimeout = 400ms;
constexpr Duration kMaxAttemptTimeout = 3200ms;
/// The pause after a round is a tenth of the outage so far, so that a restarted server is found
/// at once and a long outage costs little.
constexpr int kOutageDivisor = 10;
constexpr Duration kMinPause = 10ms;
constexpr Duration kMaxPause = 250ms;
/// After this long without a TCP handshake, the next endpoint is tried while that one continues.
/// A slow or lost machine then hardly delays the connection to another.
constexpr Duration kHandshakeWait = 20ms;
/// Without state: the attempt outlasts one SYN retransmission, and the pause after a round in which
/// a server was silent or closed the connection doubles between these bounds.
constexpr Duration kMinStatelessAttemptTimeout = 1200ms;
constexpr Duration kMinOverloadPause = 200ms;
constexpr Duration kMaxOverloadPause = 3s;
/// Limits the rate of connections to a server that closes each one at once.
constexpr Duration kMinConnectInterval = 20ms;
constexpr Duration kLongOutage = 4s;
constexpr Duration kMaxStatelessRefreshInterval = 32s;

/// The TCP handshakes of one `Connector::connect` that have not finished.
class PendingHandshakes {
 public:
  PendingHandshakes(HostResolver& resolver, const std::atomic<bool>& is_cancelled)
      : resolver_(resolver), is_cancelled_(is_cancelled) {}

  /// Starts or continues the handshake with `endpoint`. Fails with EINPROGRESS at `wait_end_time`,
  /// and with ETIMEDOUT at the `deadline` of the call that started it.
  NetResult<UniqueFd> wait_for_socket(const Endpoint& endpoint, TimePoint wait_end_time,
                                      TimePoint deadline) {
    const std::string key = format_endpoint(endpoint);
    auto entry = entries_.find(key);
    if (entry == entries_.end()) {
      PendingConnection started{endpoint,
                                resolver_.resolve_addresses(endpoint, deadline, &is_cancelled_)};
      entry = entries_.try_emplace(key, std::move(started), deadline).first;
    }
    auto& [connection, first_deadline] = entry->second;
    const TimePoint end_time = std::min(wait_end_time, first_deadline);
    NetResult<UniqueFd> socket;
    do {
      socket = connection.wait_for_socket(
          std::min(end_time, BootClock::now() + kCancellationCheckInterval));
    } while (!socket && socket.error().error_number == ETIMEDOUT && !is_cancelled_ &&
             BootClock::now() < end_time);
    if (!socket && socket.error().error_number == ETIMEDOUT && wait_end_time < first_deadline) {
      socket.error().error_number = EINPROGRESS;
    } else {
      entries_.erase(entry);
    }
    return socket;
  }

 private:
  HostResolver& resolver_;
  const std::atomic<bool>& is_cancelled_;
  std::map<std::string, std::pair<PendingConnection, TimePoint>> entries_;
};

}  // namespace

Connector::Connector(std::vector<Endpoint> endpoints, std::optional<TlsSettings> tls)
    : tls_(std::move(tls)), addresses_(std::move(endpoints)) {}

NetResult<ServerStream> Connector::greet_interruptibly(const Endpoint& endpoint, UniqueFd socket,
                                                       TimePoint deadline) {
  std::unique_lock lock{mutex_};
  if (is_cancelled_) return make_net_error(ECANCELED, "the client was shut down");
  // At the descriptor limit, `cancel` waits for `deadline` instead.
  greeting_socket_.reset(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  lock.unlock();
  NetResult<ServerStream> server = greet_server(endpoint, std::move(socket), tls_, deadline);
  lock.lock();
  greeting_socket_.reset();
  if (server && selection_) selection_->record_answer(*server);
  return server;
}

NetResult<ServerStream> Connector::open_stream(const Endpoint& endpoint, NetResult<UniqueFd> socket,
                                               TimePoint deadline) {
  if (!socket) return tl::make_unexpected(socket.error());
  NetResult<ServerStream> server = greet_interruptibly(endpoint, std::move(*socket), deadline);
  if (!server) return server;
  const MemberList* list = server->members ? &*server->members : nullptr;
  const std::lock_guard lock{mutex_};
  const bool is_member = addresses_.record_answer(endpoint, list, server->has_mount_key);
  if (is_member && (list == nullptr || list->is_serving)) return server;
  reset_at_close(server->stream);
  if (!is_member && has_selected_store_ && list != nullptr && list->is_serving) {
    return make_net_error(
        EACCES, fmt::format("{}: the server has another store; waiting for the previous one",
                            format_endpoint(endpoint)));
  }
  return make_net_error(ECONNREFUSED,
                        fmt::format("{}: the server is not {}", format_endpoint(endpoint),
                                    is_member ? "the primary of its replica group"
                                              : "a member of this replica group"));
}

// The mount on a member's host also learns that member's TCP address. Only the Unix socket gives it
// a local user's identity and an event loop of its own.
std::optional<size_t> Connector::find_preferred_socket(const Endpoint& endpoint) const {
  const std::vector<Endpoint>& configured = addresses_.get_configured();
  const auto local = std::ranges::find_if(configured, &Endpoint::is_unix);
  if (local == configured.end() || std::ranges::count(configured, endpoint) > 0) return {};
  return local - configured.begin();
}

ServerStream Connector::prefer_unix_socket(ServerStream server) {
  std::unique_lock lock{mutex_};
  const std::optional<size_t> index = find_preferred_socket(server.endpoint);
  if (!index) return server;
  const Endpoint local = addresses_.get_configured()[*index];
  lock.unlock();
  NetResult<ServerStream> local_server = open_stream(local, connect_to(local, kMinAttemptTimeout),
                                                     BootClock::now() + kMinAttemptTimeout);
  return std::move(local_server ? *local_server : server);
}

bool Connector::adopt_server(const ServerStream& server) {
  const std::lock_guard lock{mutex_};
  if (!addresses_.record_answer(server.endpoint, &*server.members, server.has_mount_key)) {
    return false;
  }
  if (const std::optional<size_t> index = find_preferred_socket(server.endpoint)) {
    next_index_ = *index;
    return false;
  }
  const std::vector<Endpoint> endpoints = addresses_.list_endpoints();
  last_index_ = std::ranges::find(endpoints, server.endpoint) - endpoints.begin();
  next_index_ = last_index_ + 1;
  is_suspended_ = true;
  cancellation_.notify_all();
  return true;
}

void Connector::resume() {
  const std::lock_guard lock{mutex_};
  is_suspended_ = false;
}

Result<ServerStream> Connector::connect(
    TimePoint deadline, bool has_state,
    const std::function<void(const std::string&)>& on_protocol_error,
    const std::function<void()>& on_long_outage, const std::function<void()>& on_withdrawal) {
  const TimePoint start_time = BootClock::now();
  std::minstd_rand random{static_cast<uint32_t>(start_time.time_since_epoch().count())};
  Duration attempt_timeout = has_state ? kMinAttemptTimeout : kMinStatelessAttemptTimeout;
  Duration long_outage = kLongOutage;
  if (list_candidates().size() == 1) attempt_timeout = kMaxAttemptTimeout;
  Duration overload_pause = kMinOverloadPause;
  bool is_overloaded = false;
  const auto draw_duration = [&](Duration low, Duration high) {
    return Duration{std::uniform_int_distribution{low.count(), high.count()}(random)};
  };
  Duration pause = last_connect_time_ + kMinConnectInterval - start_time;
  Error error{.code = ErrorCode::kConnectionFailed};
  std::set<std::string> reported_messages;
  std::map<std::string, std::string> tls_errors;  // By endpoint, if its last attempt had one.
  PendingHandshakes handshakes{resolver_, is_cancelled_};
  for (size_t attempt_count = 1; sleep_for(pause); ++attempt_count) {
    const std::vector<Endpoint> endpoints = list_candidates();
    if (next_index_ % endpoints.size() == last_index_ && BootClock::now() < skip_end_time_.load()) {
      ++next_index_;
    }
    const size_t index = next_index_++ % endpoints.size();
    const Endpoint& endpoint = endpoints[index];
    const TimePoint attempt_deadline = std::min(deadline, BootClock::now() + attempt_timeout);
    const TimePoint wait_end_time =
        endpoints.size() > 1 ? BootClock::now() + kHandshakeWait : attempt_deadline;
    NetResult<ServerStream> stream =
        open_stream(endpoint, handshakes.wait_for_socket(endpoint, wait_end_time, attempt_deadline),
                    attempt_deadline);
    const TimePoint now = BootClock::now();
    if (stream) {
      last_connect_time_ = now;
      last_index_ = index;
      return prefer_unix_socket(std::move(*stream));
    }
    if (const CertificateRefusal refusal = stream.error().certificate_refusal;
        on_withdrawal && refusal != CertificateRefusal::kNone &&
        (refusal == CertificateRefusal::kRevoked || index == last_index_)) {
      on_withdrawal();
    }
    const int error_number = stream.error().error_number;
    if (error.detail.empty() || now < deadline) error.detail = stream.error().message;
    if (error_number == EPROTO) {
      tls_errors[format_endpoint(endpoint)] = stream.error().message;
    } else if (now < deadline) {
      tls_errors.erase(format_endpoint(endpoint));
    }
    // One member's certificate says nothing about the others'.
    const bool have_all_failed = std::ranges::all_of(endpoints, [&](const Endpoint& other) {
      return tls_errors.contains(format_endpoint(other));
    });
    if (now >= deadline || (have_all_failed && deadline != TimePoint::max())) {
      if (!tls_errors.empty()) error.detail = tls_errors.begin()->second;
      break;
    }
    if ((error_number == EPROTO || error_number == EACCES) && on_protocol_error &&
        reported_messages.insert(error.detail).second) {
      on_protocol_error(error.detail);
    }
    if (error_number == ETIMEDOUT) {
      attempt_timeout = std::min(2 * attempt_timeout, kMaxAttemptTimeout);
    }
    is_overloaded = is_overloaded || error_number == ETIMEDOUT || error_number == ECONNRESET ||
                    error_number == EPIPE;
    pause = {};
    if (attempt_count % endpoints.size() != 0) continue;
    if (on_long_outage && now - start_time > long_outage) {
      // A client with state must find a group's new addresses within its grace period.
      long_outage = now - start_time +
                    std::min(long_outage, has_state ? kLongOutage : kMaxStatelessRefreshInterval);
      on_long_outage();
    }
    const Duration limit = std::clamp((now - start_time) / kOutageDivisor, kMinPause, kMaxPause);
    pause = draw_duration(limit / 2, limit);
    if (std::exchange(is_overloaded, false) && !has_state) {
      pause = draw_duration({}, overload_pause);
      overload_pause = std::min(2 * overload_pause, kMaxOverloadPause);
    }
    pause = std::min(pause, deadline - now);
  }
  return tl::make_unexpected(std::move(error));
}

void Connector::complete_selection(TimePoint deadline) {
  PendingHandshakes handshakes{resolver_, is_cancelled_};
  for (const Endpoint& endpoint : get_endpoints()) {
    if (selection_->has_answer(endpoint) || selection_->is_decided()) continue;
    const TimePoint end_time = std::min(
        deadline, BootClock::now() + (selection_->select_store() ? kMinAttemptTimeout
                                                                 : kMinStatelessAttemptTimeout));
    const NetResult<ServerStream> server =
        handshakes.wait_for_socket(endpoint, end_time, end_time).and_then([&](UniqueFd socket) {
          return greet_interruptibly(endpoint, std::move(socket), end_time);
        });
    if (server) reset_at_close(server->stream);
  }
}

Result<ServerStream> Connector::connect_and_select_store(TimePoint deadline) {
  do {
    selection_.emplace(get_endpoints());
    Result<ServerStream> server = connect(deadline, /*has_state=*/false);
    if (!server) return server;
    const std::string found_id = server->members ? server->members->store_id : "";
    std::optional<std::string> store_id = found_id;
    // No other machine can take over a Unix socket.
    if (!server->endpoint.is_unix()) {
      complete_selection(deadline);
      store_id = selection_->select_store();
    }
    if (!store_id) continue;
    selection_.reset();
    set_expected_store_id(*store_id);
    has_selected_store_ = !store_id->empty();
    // A server without a group may have that store too, which its session shows.
    if (found_id.empty() || found_id == *store_id) return server;
    return connect(deadline, /*has_state=*/false);
  } while (sleep_for(kMaxPause) && BootClock::now() < deadline);
  return tl::make_unexpected(
      Error{.code = ErrorCode::kConnectionFailed,
            .detail = "the addresses do not lead to one replica group; list its current members"});
}

bool Connector::sleep_for(Duration duration) {
  std::unique_lock lock{mutex_};
  const auto is_ended = [this] { return is_cancelled_ || is_suspended_; };
  if (duration > Duration::zero()) cancellation_.wait_for(lock, duration, is_ended);
  return !is_ended();
}

std::vector<Endpoint> Connector::get_endpoints() {
  const std::lock_guard lock{mutex_};
  return addresses_.get_configured();
}

std::vector<Endpoint> Connector::list_candidates() {
  const std::lock_guard lock{mutex_};
  return addresses_.list_endpoints();
}

void Connector::replace_endpoints(std::vector<Endpoint> endpoints) {
  const std::lock_guard lock{mutex_};
  addresses_.replace_configured(std::move(endpoints));
}

void Connector::expire_endpoints() {
  const std::lock_guard lock{mutex_};
  addresses_.expire_configured();
}

void Connector::set_expected_store_id(std::string store_id) {
  const std::lock_guard lock{mutex_};
  addresses_.set_expected_store_id(std::move(store_id));
}

std::string Connector::get_expected_store_id() {
  const std::lock_guard lock{mutex_};
  return addresses_.get_expected_store_id();
}

void Connector::cancel() {
  const std::lock_guard lock{mutex_};
  is_cancelled_ = true;
  if (greeting_socket_) shutdown(greeting_socket_.get(), SHUT_RDWR);
  cancellation_.notify_all();
}

}  // namespace rangefs::client
