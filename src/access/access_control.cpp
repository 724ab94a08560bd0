#include "access/access_control.h"

#include <unistd.h>

#include "net/socket.h"

namespace rangefs {
namespace {

ClientAccess make_refusal(std::string reason) { return {.refusal = std::move(reason)}; }

}  // namespace

bool AccessPolicy::allows_network(const SocketAddress& address) const {
  return is_local_address(address) ||
         std::ranges::any_of(allowed_networks,
                             [&](const IpNetwork& network) { return network.contains(address); });
}

bool AccessPolicy::is_trusted_user(const LocalPeer& peer) const {
  return peer.uid &&
         (peer.uid == 0U || peer.uid == geteuid() || trusted_users.uids.contains(*peer.uid));
}

AccessControl::AccessControl(AccessPolicy policy, RefusalHandler on_refusal)
    : on_refusal_(std::move(on_refusal)),
      policy_(std::make_shared<const AccessPolicy>(std::move(policy))) {}

std::shared_ptr<const AccessPolicy> AccessControl::get_policy() const {
  const std::lock_guard lock{mutex_};
  return policy_;
}

void AccessControl::set_mount_hosts(MountHosts hosts) {
  const std::lock_guard lock{mutex_};
  mount_hosts_ = std::move(hosts);
}

bool AccessControl::is_mount_key(std::string_view public_key) const {
  const std::lock_guard lock{mutex_};
  return std::ranges::count(mount_hosts_.public_keys, public_key) > 0;
}

bool AccessControl::is_group_key(std::string_view public_key) const {
  const std::lock_guard lock{mutex_};
  return std::ranges::count(mount_hosts_.group_keys, public_key) > 0;
}

bool AccessControl::is_mount_host(const SocketAddress& address) const {
  const std::lock_guard lock{mutex_};
  return std::ranges::any_of(mount_hosts_.addresses,
                             [&](const IpNetwork& host) { return host.contains(address); });
}

AccessControl::Decision AccessControl::decide_access(const AccessPolicy& policy, const Peer& peer) {
  const PeerIdentity& identity = peer.identity;
  if (!identity.unix_path.empty() && identity.unix_path == policy.administrator_socket_path &&
      peer.local_peer && policy.is_trusted_user(*peer.local_peer)) {
    return {.access = {.squash_root = false}};
  }
  Decision decision;
  if (peer.has_mount_key) {
    // The rule that it has on its own member. Without one, it has full access there too.
    const ClientRule* rule = policy.rules.find_rule({.unix_path = policy.mount_socket_path});
    if (rule != nullptr) decision.access = rule->access;
    if (!decision.access.squash_root) decision.access.squash_root = policy.squash_root;
    return decision;
  }
  if (!policy.allows_network(identity.address)) {
    return {make_refusal(kUnlistedNetworkReason)};
  }
  if (peer.certificate) {
    const auto refuse_certificate = [](std::string reason) {
      return Decision{.access = make_refusal(std::move(reason)), .is_certificate_refused = true};
    };
    if (!policy.tls) return refuse_certificate("the server no longer offers TLS");
    const auto expiry = policy.tls->get_trust_store().verify_client(*peer.certificate);
    if (!expiry) return refuse_certificate("TLS: " + expiry.error().message);
    decision.client_expiry = *expiry;
  } else if (policy.require_tls && identity.unix_path.empty()) {
    return {make_refusal("require_tls is set")};
  }
  if (policy.rules.get_rule_count() > 0) {
    const ClientRule* rule = policy.rules.find_rule(identity);
    if (rule == nullptr) return {make_refusal("no client rule matches")};
    decision.access = rule->access;
  }
  if (!decision.access.squash_root) decision.access.squash_root = policy.squash_root;
  if (peer.local_peer && !policy.is_trusted_user(*peer.local_peer)) {
    if (!peer.local_peer->uid) return {make_refusal("the kernel cannot name the socket's user")};
    decision.access.local_user =
        UserIdentity{*peer.local_peer->uid, peer.local_peer->groups.value_or(GroupCache::Groups{})};
    decision.needs_groups = !peer.local_peer->groups;
  }
  return decision;
}

bool AccessControl::admit_connection(Connection& connection, int socket,
                                     const SocketAddress& address, const TlsSession* tls,
                                     const std::function<void()>& on_ready) {
  const auto peer = std::make_shared<Peer>(
      Peer{.identity = {.address = address}, .local_peer = find_local_peer(socket, address)});
  if (address.storage.ss_family == AF_UNIX) {
    peer->identity.unix_path = get_local_endpoint(socket).unix_path;
  }
  peer->has_mount_key = tls != nullptr && tls->get_context().has_shared_secret();
  if (tls != nullptr && !peer->has_mount_key) {
    peer->certificate = tls->get_peer_certificate();
    peer->identity.certificate_subject = peer->certificate->get_identity();
    peer->server_expiry = tls->get_context().get_own_expiry().time;
  }
  connection.peer_identity = peer->identity.certificate_subject;
  while (true) {
    const auto policy = get_policy();
    Decision decision = decide_access(*policy, *peer);
    if (decision.needs_groups) {
      auto groups =
          group_cache_.find_groups(decision.access.local_user->uid, &connection, on_ready);
      if (!groups) return false;
      decision.access.local_user->groups = std::move(*groups);
    }
    const std::lock_guard lock{mutex_};
    if (policy != policy_) continue;
    connection.access = std::move(decision.access);
    entries_[&connection] = {peer, decision.client_expiry};
    // The handshake can be old, as on a standby. Only a new one brings a renewed certificate.
    if (decision.is_certificate_refused) connection.close_connection();
    return true;
  }
}

void AccessControl::release_connection(Connection& connection) {
  group_cache_.cancel_wait(&connection);
  const std::lock_guard lock{mutex_};
  entries_.erase(&connection);
}

size_t AccessControl::replace_policy(AccessPolicy policy) {
  const std::lock_guard replace_lock{replace_mutex_};
  const auto replacement = std::make_shared<const AccessPolicy>(std::move(policy));
  std::unique_lock lock{mutex_};
  std::set<uint32_t> connected_uids;
  for (const auto& [connection, entry] : entries_) {
    if (connection->access.local_user) connected_uids.insert(connection->access.local_user->uid);
  }
  group_cache_.expire_entries(connected_uids);
  // Destroyed without the mutex.
  const auto previous_policy = std::exchange(policy_, replacement);
  const auto entries = entries_;
  lock.unlock();

  size_t closed_count = 0;
  for (const auto& [connection, copied_entry] : entries) {
    Decision decision = decide_access(*replacement, *copied_entry.peer);
    if (auto& user = decision.access.local_user; decision.needs_groups) {
      user->groups = group_cache_.get_groups(user->uid);
    }
    const std::lock_guard entry_lock{mutex_};
    const auto entry = entries_.find(connection);
    if (entry == entries_.end() || entry->second.peer != copied_entry.peer) continue;
    entry->second.client_expiry = decision.client_expiry;
    if (decision.access == connection->access) continue;
    if (!decision.access.refusal.empty()) report_refusal(*connection, decision.access.refusal);
    connection->is_access_outdated = true;
    connection->close_connection();
    entries_.erase(entry);
    ++closed_count;
  }
  return closed_count;
}

void AccessControl::close_expired_connections(CalendarTime now) {
  const std::lock_guard lock{mutex_};
  absl::erase_if(entries_, [&](const auto& item) {
    const auto& [connection, entry] = item;
    if (now < std::min(entry.client_expiry, entry.peer->server_expiry)) return false;
    // After the server's certificate has been renewed, the client only has to reconnect.
    if (now >= entry.client_expiry) {
      report_refusal(*connection, "TLS: certificate has expired");
      connection->is_access_outdated = true;
    }
    connection->close_connection();
    return true;
  });
}

std::map<std::string, CalendarTime> AccessControl::list_client_expiries() const {
  std::vector<Entry> entries;
  std::unique_lock lock{mutex_};
  for (const auto& [connection, entry] : entries_) {
    if (entry.client_expiry != CalendarTime::max()) entries.push_back(entry);
  }
  lock.unlock();
  std::map<std::string, CalendarTime> expiries;
  for (const auto& [peer, client_expiry] : entries) {
    CalendarTime& expiry =
        expiries.try_emplace(peer->identity.certificate_subject, client_expiry).first->second;
    expiry = std::min(expiry, client_expiry);
  }
  return expiries;
}

void AccessControl::report_refusal(const ConnectionRefusal& refusal) const {
  if (on_refusal_) on_refusal_(refusal);
}

void AccessControl::report_refusal(const Connection& connection, const std::string& reason) const {
  report_refusal({connection.peer_address, connection.peer_identity, reason});
}

}  // namespace rangefs
