#include "replication/transport/peer_network.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/thread_start.h"
#include "net/socket.h"

namespace rangefs {
namespace {

/// A further connection displaces the oldest one that has not authenticated itself.
constexpr ptrdiff_t kMaxHandshakeCount = 32;

NetResult<std::shared_ptr<Channel>> start_channel(UniqueFd socket, const TlsContext& context,
                                                  const Hello& hello, Duration timeout) {
  auto channel = std::make_shared<Channel>(std::move(socket));
  return channel->start_tls(context, timeout)
      .and_then([&] { return channel->send_value(PeerMessageType::kHello, hello, timeout); })
      .map([&] { return channel; });
}

}  // namespace

NetResult<std::shared_ptr<Channel>> open_peer_channel(const Endpoint& address,
                                                      const TlsContext& context, const Hello& hello,
                                                      Duration timeout) {
  auto socket = connect_to(address, timeout);
  RANGEFS_RETURN_IF_ERROR(socket);
  return start_channel(std::move(*socket), context, hello, timeout);
}

PeerNetwork::PeerNetwork(const GroupConfig& config, std::string name, UniqueFd listener,
                         Handlers handlers)
    : config_(config),
      name_(std::move(name)),
      listener_(std::move(listener)),
      handlers_(std::move(handlers)),
      client_context_(TlsContext::create_with_shared_secret(TlsRole::kClient, config.secret)),
      server_context_(TlsContext::create_with_shared_secret(TlsRole::kServer, config.secret)) {
  for (const MemberConfig& member : config.members) {
    if (member.name != name_) add_outbox(member.name, member.address);
  }
  accept_thread_ =
      std::jthread([this](const std::stop_token& token) { accept_connections(token); });
}

PeerNetwork::~PeerNetwork() {
  accept_thread_.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  for (auto& [name, outbox] : outboxes_) outbox.thread.request_stop();
  for (auto& [name, outbox] : outboxes_) {
    if (outbox.thread.joinable()) outbox.thread.join();
  }
}

void PeerNetwork::add_outbox(const std::string& name, const Endpoint& address) {
  const std::lock_guard lock(mutex_);
  outboxes_[name].address = address;
}

// 0.5.0 does not send its address. It is probably the source of its connection, or a host that a
// primary lists for clients. Any other member there refuses the Hello, which names the recipient.
void PeerNetwork::record_sender_address(const Heartbeat& heartbeat, const std::string& peer_host) {
  if (const auto address = parse_endpoint(heartbeat.sender_address, 0);
      address && !heartbeat.sender_address.empty()) {
    add_outbox(heartbeat.sender, *address);
    const std::lock_guard lock(mutex_);
    outboxes_[heartbeat.sender].candidate_addresses.clear();
    return;
  }
  const uint16_t port = config_.find_member(name_)->address.port;
  const std::lock_guard lock(mutex_);
  std::vector<Endpoint>& candidates = outboxes_[heartbeat.sender].candidate_addresses;
  candidates = {{peer_host, port}};
  for (const std::string& host : unconfigured_hosts_) candidates.push_back({host, port});
}

void PeerNetwork::record_unconfigured_hosts(const std::vector<std::string>& nfs_addresses) {
  std::vector<std::string> hosts;
  for (const std::string& text : nfs_addresses) {
    if (std::ranges::count(config_.members, text, &MemberConfig::nfs_address) > 0) continue;
    if (const auto address = parse_endpoint(text, 0)) hosts.push_back(address->host);
  }
  if (hosts.empty()) return;
  const std::lock_guard lock(mutex_);
  unconfigured_hosts_ = std::move(hosts);
}

void PeerNetwork::post_heartbeat(Heartbeat heartbeat) {
  heartbeat.sender_address = format_endpoint(config_.find_member(name_)->address);
  const std::lock_guard lock(mutex_);
  const auto outbox = outboxes_.find(heartbeat.recipient);
  if (outbox == outboxes_.end()) return;
  // If it cannot start, the next heartbeat tries again.
  if (std::jthread& thread = outbox->second.thread; !thread.joinable()) {
    thread = try_start_thread([this, name = outbox->first](const std::stop_token& token) {
      send_heartbeats(token, name);
    });
  }
  outbox->second.heartbeat = std::move(heartbeat);
  outbox->second.condition.notify_one();
}

NetResult<std::shared_ptr<Channel>> PeerNetwork::open_channel(Hello hello) const {
  hello.group = config_.name;
  hello.sender.name = name_;
  std::unique_lock lock(mutex_);
  const auto entry = outboxes_.find(hello.recipient);
  if (entry == outboxes_.end()) {
    return make_net_error(EINVAL, fmt::format("the group configuration lacks {}", hello.recipient));
  }
  const Endpoint address = entry->second.address;
  NetResult<std::vector<SocketAddress>> addresses = entry->second.resolved_addresses;
  lock.unlock();
  const Duration timeout = config_.timing.standby_timeout;
  const auto open_addresses = [&] {
    return PendingConnection{address, addresses}
        .wait_for_socket(BootClock::now() + timeout)
        .and_then([&](UniqueFd socket) {
          return start_channel(std::move(socket), client_context_, hello, timeout);
        });
  };
  // A failover must not wait for the name service. The thread for heartbeats notices a new address.
  if (!addresses->empty() && hello.epoch != 0) return open_addresses();
  if (auto current = resolve_endpoint(address); current || addresses->empty()) {
    addresses = std::move(current);
    lock.lock();
    if (addresses) entry->second.resolved_addresses = *addresses;
    lock.unlock();
  }
  return open_addresses();
}

void PeerNetwork::send_heartbeats(const std::stop_token& stop_token, const std::string& recipient) {
  std::unique_lock lock(mutex_);
  Outbox& outbox = outboxes_.at(recipient);
  NetResult<std::shared_ptr<Channel>> channel = tl::make_unexpected(NetError{});
  const Duration timeout = config_.timing.get_stall_timeout();
  int logged_error_number = 0;
  size_t attempt_count = 0;
  while (outbox.condition.wait(lock, stop_token, [&] { return outbox.heartbeat.has_value(); })) {
    if (!channel) {
      if (const auto& candidates = outbox.candidate_addresses; !candidates.empty()) {
        outbox.address = candidates[attempt_count++ % candidates.size()];
      }
      lock.unlock();
      channel = open_channel({.recipient = recipient});
      // After a partition, a new connection is much faster than TCP's retransmission backoff.
      if (channel) (*channel)->set_delivery_timeout(timeout);
      lock.lock();
    }
    const Heartbeat heartbeat = *std::exchange(outbox.heartbeat, std::nullopt);
    lock.unlock();
    if (channel) {
      logged_error_number = 0;
      const auto sent = (*channel)->send_message(PeerMessageType::kHeartbeat,
                                                 encode_heartbeat(heartbeat), timeout);
      if (!sent) channel = tl::make_unexpected(sent.error());
    } else if (const NetError& error = channel.error(); error.error_number != logged_error_number) {
      logged_error_number = error.error_number;
      spdlog::warn("member {} is unreachable: {}{}", recipient, error.message,
                   error.error_number == EPROTO ? "; check that secret_file is identical" : "");
    }
    lock.lock();
  }
}

void PeerNetwork::accept_connections(const std::stop_token& stop_token) {
  std::list<Connection> connections;
  const auto is_handshaking = [](const Connection& entry) { return !entry.is_authenticated; };
  while (!stop_token.stop_requested()) {
    static_cast<void>(wait_for_events(listener_.get(), POLLIN,
                                      BootClock::now() + config_.timing.get_stall_timeout()));
    connections.remove_if([](const Connection& entry) { return entry.is_finished.load(); });
    auto accepted = accept_connection(listener_.get());
    if (!accepted) {
      if (accepted.error().error_number == EMFILE) {
        std::this_thread::sleep_for(config_.timing.get_heartbeat_interval());
      }
      continue;
    }
    if (std::count_if(connections.begin(), connections.end(), is_handshaking) >=
        kMaxHandshakeCount) {
      const auto oldest = std::find_if(connections.begin(), connections.end(), is_handshaking);
      if (oldest != connections.end()) oldest->channel->shut_down();
    }
    Connection& connection = connections.emplace_back();
    connection.channel = std::make_shared<Channel>(std::move(accepted->socket));
    connection.peer_host = convert_to_endpoint(accepted->peer_address).host;
    connection.thread = try_start_thread([this, &connection, address = accepted->peer_address] {
      const NetResult<void> result = serve_connection(connection);
      if (!result && result.error().error_number == EPROTO) {
        rejection_warning_.log_warning(fmt::format("rejected a replication connection from {}: {}",
                                                   format_endpoint(convert_to_endpoint(address)),
                                                   result.error().message));
      }
      connection.channel->shut_down();
      connection.is_finished = true;
    });
    if (!connection.thread.joinable()) connections.pop_back();
  }
  for (Connection& connection : connections) connection.channel->shut_down();
}

NetResult<void> PeerNetwork::serve_connection(Connection& connection) {
  Channel& channel = *connection.channel;
  const Duration timeout = config_.timing.get_stall_timeout();
  const auto greeting = channel.start_tls(server_context_, timeout).and_then([&] {
    return channel.receive_message(timeout);
  });
  RANGEFS_RETURN_IF_ERROR(greeting);
  const std::optional<Hello> hello = decode_hello(greeting->payload);
  if (greeting->type != PeerMessageType::kHello || !hello) return Channel::reject(*greeting);
  const bool is_configured = config_.find_member(hello->sender.name) != nullptr;
  if (hello->format_version != kReplicationFormatVersion || hello->group != config_.name ||
      hello->recipient != name_ || hello->sender.name == name_ ||
      (!is_configured && !handlers_.is_member(hello->sender.name))) {
    return make_net_error(
        EPROTO, fmt::format("format version {}, group {}, from {} to {} does not match the group "
                            "configuration of {}",
                            hello->format_version, hello->group, hello->sender.name,
                            hello->recipient, name_));
  }
  if (hello->protocol_version < kMinPeerProtocolVersion) {
    handlers_.record_unsupported_member(hello->sender.name);
    return make_net_error(EPROTO, describe_unsupported_member(hello->sender.name));
  }
  connection.is_authenticated = true;
  if (hello->epoch == kRepairEpoch) {
    handlers_.serve_repairs(channel);
    return {};
  }
  if (hello->epoch != 0) {
    handlers_.serve_standby(connection.channel, *hello);
    return {};
  }
  while (true) {
    const auto message = channel.receive_message(3 * timeout);
    if (!message) return tl::make_unexpected(message.error());
    if (message->type == PeerMessageType::kExitNotice) {
      ExitNotice notice;
      if (!XdrReader{message->payload}(notice)) return Channel::reject(*message);
      handlers_.receive_exit_notice(hello->sender.name, notice);
      return {};
    }
    const std::optional<Heartbeat> heartbeat = decode_heartbeat(message->payload);
    if (!heartbeat) return Channel::reject(*message);
    record_unconfigured_hosts(heartbeat->nfs_addresses);
    if (!is_configured && heartbeat->sender == hello->sender.name) {
      record_sender_address(*heartbeat, connection.peer_host);
    }
    handlers_.receive_heartbeat(*heartbeat);
  }
}

}  // namespace rangefs
