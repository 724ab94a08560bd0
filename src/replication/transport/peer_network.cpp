#include "replication/transport/peer_network.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "net/socket.h"

namespace rangefs {
namespace {

/// A further connection displaces the oldest one that has not authenticated itself.
constexpr ptrdiff_t kMaxHandshakeCount = 32;

}  // namespace

NetResult<std::shared_ptr<Channel>> open_peer_channel(const Endpoint& address,
                                                      const TlsContext& context, const Hello& hello,
                                                      Duration timeout) {
  auto socket = connect_to(address, timeout);
  if (!socket) return tl::make_unexpected(socket.error());
  auto channel = std::make_shared<Channel>(std::move(*socket));
  return channel->start_tls(context, timeout)
      .and_then([&] { return channel->send_value(PeerMessageType::kHello, hello, timeout); })
      .map([&] { return channel; });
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
    if (member.name != name_) outboxes_.try_emplace(member.name);
  }
  for (const auto& entry : outboxes_) {
    threads_.emplace_back([this, &recipient = entry.first](const std::stop_token& stop_token) {
      send_heartbeats(stop_token, recipient);
    });
  }
  threads_.emplace_back([this](const std::stop_token& token) { accept_connections(token); });
}

PeerNetwork::~PeerNetwork() {
  for (std::jthread& thread : threads_) thread.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);
}

void PeerNetwork::post_heartbeat(Heartbeat heartbeat) {
  const std::lock_guard lock(mutex_);
  Outbox& outbox = outboxes_.at(heartbeat.recipient);
  outbox.heartbeat = std::move(heartbeat);
  outbox.condition.notify_one();
}

NetResult<std::shared_ptr<Channel>> PeerNetwork::open_channel(Hello hello) const {
  hello.group = config_.name;
  hello.sender.name = name_;
  const MemberConfig* member = config_.find_member(hello.recipient);
  if (member == nullptr) {
    return make_net_error(EINVAL, fmt::format("the group configuration lacks {}", hello.recipient));
  }
  return open_peer_channel(member->address, client_context_, hello, config_.timing.standby_timeout);
}

void PeerNetwork::send_heartbeats(const std::stop_token& stop_token, const std::string& recipient) {
  Outbox& outbox = outboxes_.at(recipient);
  NetResult<std::shared_ptr<Channel>> channel = tl::make_unexpected(NetError{});
  const Duration timeout = config_.timing.get_stall_timeout();
  int logged_error_number = 0;
  std::unique_lock lock(mutex_);
  while (outbox.condition.wait(lock, stop_token, [&] { return outbox.heartbeat.has_value(); })) {
    if (!channel) {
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
    connection.thread = std::jthread([this, &connection, address = accepted->peer_address] {
      const NetResult<void> result = serve_connection(connection);
      if (!result && result.error().error_number == EPROTO) {
        rejection_warning_.log_warning(fmt::format("rejected a replication connection from {}: {}",
                                                   format_endpoint(convert_to_endpoint(address)),
                                                   result.error().message));
      }
      connection.channel->shut_down();
      connection.is_finished = true;
    });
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
  if (hello->format_version != kReplicationFormatVersion || hello->group != config_.name ||
      hello->recipient != name_ || !outboxes_.contains(hello->sender.name)) {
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
    handlers_.receive_heartbeat(*heartbeat);
  }
}

}  // namespace rangefs
