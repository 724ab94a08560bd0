#include "client/driver/connector.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "client/driver/mount_key_store.h"
#include "net/socket.h"
#include "wire/rpc.h"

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
  explicit PendingHandshakes(HostResolver& resolver) : resolver_(resolver) {}

  /// Starts or continues the handshake with `endpoint`. Fails with EINPROGRESS at `wait_end_time`,
  /// and with ETIMEDOUT at the `deadline` of the call that started it.
  NetResult<UniqueFd> wait_for_socket(const Endpoint& endpoint, TimePoint wait_end_time,
                                      TimePoint deadline) {
    const std::string key = format_endpoint(endpoint);
    auto entry = entries_.find(key);
    if (entry == entries_.end()) {
      PendingConnection started{endpoint, resolver_.resolve_addresses(endpoint, deadline)};
      entry = entries_.try_emplace(key, std::move(started), deadline).first;
    }
    auto& [connection, first_deadline] = entry->second;
    auto socket = connection.wait_for_socket(std::min(wait_end_time, first_deadline));
    if (!socket && socket.error().error_number == ETIMEDOUT && wait_end_time < first_deadline) {
      socket.error().error_number = EINPROGRESS;
    } else {
      entries_.erase(entry);
    }
    return socket;
  }

 private:
  HostResolver& resolver_;
  std::map<std::string, std::pair<PendingConnection, TimePoint>> entries_;
};

std::optional<MountKeyStore> mount_key_store;

/// Returns nothing if the server rejects the procedure. That still shows that it runs, whereas the
/// kernel of a paused server accepts connections too. With `keys`, starts TLS, and fails unless the
/// server has one of the trusted keys.
NetResult<std::optional<MemberList>> request_member_list(Stream& stream, const MountKeys* keys,
                                                         TimePoint deadline) {
  XdrWriter writer;
  begin_record(writer, 0, MessageType::kCall);
  writer(CallHeader{.procedure = kListMembersProcedure});
  if (keys != nullptr) writer(keys->own_key.get_public_key());
  if (auto sent = stream.write_all(finish_record(writer), deadline); !sent) {
    return tl::make_unexpected(sent.error());
  }
  RecordAssembler assembler;
  std::array<char, 512> buffer{};
  while (true) {
    const NetResult<size_t> size = stream.read_some(buffer, deadline);
    if (!size) return tl::make_unexpected(size.error());
    std::string_view input{buffer.data(), *size};
    std::string_view record;
    const auto outcome = assembler.take_record(input, record);
    if (outcome == RecordAssembler::Outcome::kRecord) {
      MessagePrefix prefix;
      ReplyHeader header;
      MemberList list;
      if (keys != nullptr) {
        std::string_view server_key;
        // A group learns of a new mount's key, and the mount of a new group's, with a delay.
        if (!XdrReader{record}(prefix, header, server_key) ||
            header.verifier.body != kStartTlsVerifier || !keys->trusts_server(server_key)) {
          return make_net_error(EACCES,
                                "the server has no mount key of this cluster, or "
                                "does not know this mount's");
        }
        return keys->own_key.create_context(TlsRole::kClient, server_key)
            .and_then(
                [&](const TlsContext& context) { return stream.start_tls(context, {}, deadline); })
            .and_then([&] { return request_member_list(stream, nullptr, deadline); });
      }
      const bool has_list = XdrReader{record}(prefix, header, list) && header.is_success();
      return has_list ? std::optional{std::move(list)} : std::nullopt;
    }
    if (outcome == RecordAssembler::Outcome::kTooLarge) {
      return make_net_error(EPROTO, "the peer is not an NFS server");
    }
  }
}

}  // namespace

void set_mount_key_path(std::string path) {
  if (!path.empty()) mount_key_store.emplace(std::move(path));
}

Connector::Connector(std::vector<Endpoint> endpoints, std::optional<TlsSettings> tls)
    : tls_(std::move(tls)), addresses_(std::move(endpoints)) {}

NetResult<Stream> Connector::open_stream(const Endpoint& endpoint, NetResult<UniqueFd> socket,
                                         TimePoint deadline) {
  if (!socket) return tl::make_unexpected(socket.error());
  Stream stream{std::move(*socket)};
  NetResult<void> result;
  if (tls_ && !endpoint.is_unix()) {
    // A renewal replaces several files, so they may not fit together at this moment.
    if (auto renewed = tls_->context.reload_files()) tls_->context = std::move(*renewed);
    result = stream.start_rpc_tls(
        tls_->context, tls_->server_name.empty() ? endpoint.host : tls_->server_name, deadline);
  }
  if (result) result = check_server(endpoint, stream, deadline);
  if (result) return stream;
  // A reset leaves no TIME_WAIT state, in which a host's polling clients could use up its ports.
  constexpr linger kResetOnClose{.l_onoff = 1};
  setsockopt(stream.get_descriptor(), SOL_SOCKET, SO_LINGER, &kResetOnClose, sizeof(kResetOnClose));
  return make_net_error(result.error().error_number,
                        fmt::format("{}: {}", format_endpoint(endpoint), result.error().message));
}

NetResult<void> Connector::check_server(const Endpoint& endpoint, Stream& stream,
                                        TimePoint deadline) {
  const auto keys = mount_key_store ? mount_key_store->load_keys() : std::nullopt;
  // Otherwise the permissions of the socket, or a certificate, identify the server.
  const bool needs_keys = mount_key_store && !endpoint.is_unix() && !tls_;
  if (needs_keys && !keys) return make_net_error(EACCES, "the file of mount_key has no key");
  const auto answer = request_member_list(stream, needs_keys ? &*keys : nullptr, deadline);
  if (!answer) return tl::make_unexpected(answer.error());
  const MemberList* list = *answer ? &**answer : nullptr;
  const std::lock_guard lock{mutex_};
  if (!addresses_.record_answer(endpoint, list, keys.has_value())) {
    return make_net_error(ECONNREFUSED, "the server is not a member of this replica group");
  }
  if (list != nullptr && !list->is_serving) {
    return make_net_error(ECONNREFUSED, "the server is not the primary of its replica group");
  }
  is_server_group_member_ = list != nullptr;
  return {};
}

// The mount on a member's host also learns that member's TCP address. Only the Unix socket gives it
// a local user's identity and an event loop of its own.
Stream Connector::prefer_unix_socket(const Endpoint& endpoint, Stream stream) {
  const std::vector<Endpoint> configured = get_endpoints();
  const auto local = std::ranges::find_if(configured, &Endpoint::is_unix);
  if (local == configured.end() || std::ranges::count(configured, endpoint) > 0) return stream;
  NetResult<Stream> local_stream = open_stream(*local, connect_to(*local, kMinAttemptTimeout),
                                               BootClock::now() + kMinAttemptTimeout);
  return std::move(local_stream ? *local_stream : stream);
}

Result<Stream> Connector::connect(TimePoint deadline, bool has_state,
                                  const std::function<void(const std::string&)>& on_protocol_error,
                                  const std::function<void()>& on_long_outage) {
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
  PendingHandshakes handshakes{resolver_};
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
    NetResult<Stream> stream =
        open_stream(endpoint, handshakes.wait_for_socket(endpoint, wait_end_time, attempt_deadline),
                    attempt_deadline);
    const TimePoint now = BootClock::now();
    if (stream) {
      last_connect_time_ = now;
      last_index_ = index;
      return prefer_unix_socket(endpoint, std::move(*stream));
    }
    const int error_number = stream.error().error_number;
    if (error.detail.empty() || now < deadline) error.detail = stream.error().message;
    if (now >= deadline || (error_number == EPROTO && deadline != TimePoint::max())) break;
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

bool Connector::sleep_for(Duration duration) {
  std::unique_lock lock{mutex_};
  if (duration > Duration::zero()) {
    cancellation_.wait_for(lock, duration, [this] { return is_cancelled_; });
  }
  return !is_cancelled_;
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
  cancellation_.notify_all();
}

}  // namespace rangefs::client
