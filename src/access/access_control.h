#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <set>

#include "access/client_rules.h"
#include "access/group_cache.h"
#include "base/spinning_lock.h"
#include "base/time.h"
#include "net/local_peer.h"
#include "net/tls.h"
#include "state/model/connection.h"

namespace rangefs {

struct UserList {
  std::vector<std::string> names;  ///< As in the settings: names or decimal IDs.
  std::set<uint32_t> uids;         ///< Set by `resolve_accounts`.
};

/// The settings that decide who may do what. All of them can change while the server runs.
struct AccessPolicy {
  /// Loopback and Unix socket peers are always allowed.
  std::vector<IpNetwork> allowed_networks;
  /// If set, the server offers RPC-with-TLS.
  std::optional<TlsContext> tls;
  /// Rejects every call but NULL on TCP connections without TLS.
  bool require_tls = false;
  /// The monitoring listener shows names to other hosts.
  bool trusts_networks = false;
  /// Users of this host who may claim any user, besides root and the server's own.
  UserList trusted_users;
  /// Further users of this host to whom the monitoring listener shows names.
  UserList monitor_users;
  /// For rules that do not set it.
  std::optional<bool> squash_root;
  /// If there are none, every peer has full access.
  ClientRules rules;
  /// A trusted user on this Unix socket has full access, as root too.
  std::string administrator_socket_path;
  /// The rules treat a peer with a mount key as a client of this Unix socket.
  std::string mount_socket_path;

  [[nodiscard]] bool allows_network(const SocketAddress& address) const;
  [[nodiscard]] bool is_trusted_user(const LocalPeer& peer) const;
};

inline constexpr const char* kUnlistedNetworkReason = "its network is not listed in allow_network";

/// The servers of the cluster. See MountKey.
struct MountHosts {
  std::vector<std::string> public_keys;  ///< Of the groups that have a mount.
  std::vector<std::string> group_keys;   ///< Of all groups.
  std::vector<IpNetwork> addresses;
};

/// A connection that was refused, or closed because it is no longer allowed.
struct ConnectionRefusal {
  std::string address;
  std::string certificate_subject;
  std::string reason;
};

/// Applies the current policy to new and to open connections. A connection's access is constant:
/// if it would change, the connection is closed, and its client reconnects with its locks intact.
/// Requests therefore never consult the policy. Thread-safe.
class AccessControl {
 public:
  /// Must not block or call this object.
  using RefusalHandler = std::function<void(const ConnectionRefusal&)>;

  explicit AccessControl(AccessPolicy policy = {}, RefusalHandler on_refusal = {});

  [[nodiscard]] std::shared_ptr<const AccessPolicy> get_policy() const;
  /// Verifies the certificates of all connections on the calling thread. Returns the number of
  /// connections that it closed.
  size_t replace_policy(AccessPolicy policy);
  void close_expired_connections(CalendarTime now);
  /// Call several times a second. See `GroupCache::wake_overdue_waits`.
  void resume_overdue_admissions() { group_cache_.wake_overdue_waits(); }
  /// If true, `replace_policy` must run again. See `GroupCache::take_outdated_flag`.
  bool take_outdated_groups_flag() { return group_cache_.take_outdated_flag(); }

  void set_mount_hosts(MountHosts hosts);
  [[nodiscard]] bool is_mount_key(std::string_view public_key) const;
  [[nodiscard]] bool is_group_key(std::string_view public_key) const;
  /// Such a peer may connect from any network, but then gets nothing without a mount key.
  [[nodiscard]] bool is_mount_host(const SocketAddress& address) const;

  /// The expiry of each connected client's certificate, by subject.
  [[nodiscard]] std::map<std::string, CalendarTime> list_client_expiries() const;

  /// Sets the identity and access of `connection`, before its first request. `tls` is null, or
  /// established. The connection must stay valid until `release_connection`.
  /// Returns false if that needs the user database: call it again after `on_ready`, which runs on
  /// another thread and must not block or call this object.
  bool admit_connection(Connection& connection, int socket, const SocketAddress& address,
                        const TlsSession* tls, const std::function<void()>& on_ready);
  /// Also for a connection that was not admitted.
  void release_connection(Connection& connection);
  void report_refusal(const ConnectionRefusal& refusal) const;

 private:
  struct Peer {
    PeerIdentity identity;
    std::optional<LocalPeer> local_peer;
    std::optional<Certificate> certificate;
    bool has_mount_key = false;
    CalendarTime server_expiry = CalendarTime::max();  ///< Of the certificate that the peer saw.
  };
  struct Decision {
    ClientAccess access;
    CalendarTime client_expiry = CalendarTime::max();
    bool needs_groups = false;  ///< Those of `access.local_user` are in the user database.
    bool is_certificate_refused = false;
  };
  struct Entry {
    std::shared_ptr<const Peer> peer;
    CalendarTime client_expiry;
  };

  static Decision decide_access(const AccessPolicy& policy, const Peer& peer);
  void report_refusal(const Connection& connection, const std::string& reason) const;

  const RefusalHandler on_refusal_;
  GroupCache group_cache_;
  std::mutex replace_mutex_;
  mutable SpinningMutex mutex_;  ///< Guards the members below. Taken before a connection's mutex.
  std::shared_ptr<const AccessPolicy> policy_;
  absl::flat_hash_map<Connection*, Entry> entries_;
  MountHosts mount_hosts_;
};

}  // namespace rangefs
