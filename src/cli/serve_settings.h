#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "server/transport_options.h"
#include "state/model/server_options.h"
#include "storage/log_store.h"

namespace rangefs {

struct SettingInfo {
  std::string_view key;
  std::string_view value_name;
  std::string_view help;
  int64_t minimum = 1;  ///< For integers.
  int64_t maximum = INT32_MAX;
};

/// The settings of `rangefs serve` as users write them, with their defaults.
struct ServeSettings {
  std::filesystem::path data_dir;
  std::filesystem::path store_id_file;
  std::vector<std::string> listen = {"127.0.0.1:2049"};
  std::vector<std::string> allow_network;
  /// Admits other hosts without TLS, where every user can claim any user ID. Turn it on only for a
  /// network on which everyone may read and change everything. See
  /// journal/bugs/access/networks-were-trusted-silently.md.
  bool trust_allowed_networks = false;
  int64_t lease_seconds = NfsServerOptions{}.lease.count();
  bool server_wide_grace = NfsServerOptions{}.has_server_wide_grace;
  int64_t threads = 0;
  bool root_squash = true;
  bool delegations = true;
  bool range_delegations = true;
  bool delegate_to_all_clients = false;  ///< See `NfsServerOptions::delegates_to_all_clients`.
  std::filesystem::path mount;
  bool mount_shared_mappings = false;  ///< See `MountOptions::allows_shared_mappings`.
  std::string monitor;
  std::string log_level = "info";
  std::filesystem::path tls_certificate;
  std::filesystem::path tls_key;
  std::filesystem::path tls_ca;
  std::filesystem::path tls_crl;
  /// Admits only TCP clients that have a certificate. It is off because those must be issued first.
  /// Other hosts need it or `trust_allowed_networks`. See journal/design/access/tls-cost.md.
  bool require_tls = false;
  std::vector<std::string> trusted_users;
  std::vector<std::string> monitor_users;
  std::filesystem::path group_config;
  std::string node;
  int64_t log_size_mib = StoreOptions{}.log_bytes >> 20;
  int64_t max_log_size_mib = 4096;
  int64_t scrub_mib_per_second = StoreOptions{}.scrub_bytes_per_second >> 20;
  int64_t max_connections = TransportLimits{}.max_connections;
  int64_t max_connections_per_host = TransportLimits{}.max_connections_per_host;
  int64_t max_buffered_mib = TransportLimits{}.max_buffered_bytes >> 20;
  int64_t max_clients = StateLimits{}.max_clients;
  int64_t max_sessions_per_client = StateLimits{}.max_sessions_per_client;
  int64_t max_stateids_per_client = StateLimits{}.max_stateids_per_client;
  int64_t max_locks_per_client = StateLimits{}.max_locks_per_client;
  int64_t park_timeout_ms = NfsServerOptions{}.park_timeout / std::chrono::milliseconds{1};
  int64_t min_delegation_holdoff_ms =
      NfsServerOptions{}.min_delegation_holdoff / std::chrono::milliseconds{1};
  int64_t max_delegation_holdoff_ms =
      NfsServerOptions{}.max_delegation_holdoff / std::chrono::milliseconds{1};

  /// Calls `visit(SettingInfo, field)` for each setting.
  void visit_fields(auto visit) {
    using Info = SettingInfo;
    visit(Info{"data_dir", "DIR", "Data directory; initialized if empty (required)"}, data_dir);
    visit(Info{"store_id_file", "FILE", "Record the store here, and refuse any other later"},
          store_id_file);
    visit(Info{"listen", "ADDRESS", "HOST:PORT, [IPV6]:PORT or unix:PATH; repeatable"}, listen);
    visit(Info{"allow_network", "CIDR", "Accept clients of this network too; repeatable"},
          allow_network);
    visit(Info{"trust_allowed_networks", "", "Believe the user IDs of other hosts without TLS"},
          trust_allowed_networks);
    visit(Info{"lease_seconds", "N", "Lease and grace period", 1, 3600}, lease_seconds);
    visit(
        Info{"server_wide_grace", "", "After a restart, serve no file until all clients are back"},
        server_wide_grace);
    visit(Info{"threads", "N", "Event loops; 0 chooses by the available cores", 0, 1024}, threads);
    visit(Info{"root_squash", "", "Treat user 0 as nobody"}, root_squash);
    visit(Info{"delegations", "", "Grant delegations"}, delegations);
    visit(Info{"range_delegations", "", "Delegate the unshared ranges of shared files"},
          range_delegations);
    visit(Info{"delegate_to_all_clients", "",
               "Also delegate to Linux and other NFS clients (unsafe)"},
          delegate_to_all_clients);
    visit(Info{"mount", "DIR", "Keep the export mounted here for programs on this host"}, mount);
    visit(Info{"mount_shared_mappings", "", "Give that mount the option shared_mappings"},
          mount_shared_mappings);
    visit(Info{"monitor", "HOST:PORT", "Serve metrics, health and the live page"}, monitor);
    visit(Info{"log_level", "LEVEL", "debug, info, warning or error"}, log_level);
    visit(Info{"tls_certificate", "FILE", "Offer RPC-with-TLS with this PEM certificate"},
          tls_certificate);
    visit(Info{"tls_key", "FILE", "Private key of the certificate"}, tls_key);
    visit(Info{"tls_ca", "FILE", "Authorities that sign client certificates"}, tls_ca);
    visit(Info{"tls_crl", "FILE", "Revocation lists of those authorities"}, tls_crl);
    visit(Info{"trusted_users", "USER", "Let this user of the host claim any user ID; repeatable"},
          trusted_users);
    visit(Info{"monitor_users", "USER", "Show names on the monitor to this user; repeatable"},
          monitor_users);
    visit(Info{"require_tls", "", "Reject TCP clients that do not use TLS"}, require_tls);
    visit(Info{"group_config", "FILE", "Run as a member of this replica group"}, group_config);
    visit(Info{"node", "NAME", "This member's name in the replica group"}, node);
    visit(Info{"log_size_mib", "N", "Write-ahead log of a new data directory, in MiB", 16, 4096},
          log_size_mib);
    visit(Info{"max_log_size_mib", "N", "Limit for the log's growth with the file count, in MiB",
               16, 65'536},
          max_log_size_mib);
    visit(Info{"scrub_mib_per_second", "N", "Pace of the background verification; 0 for none", 0,
               65'536},
          scrub_mib_per_second);
    visit(Info{"max_connections", "N", "Connections in total"}, max_connections);
    visit(Info{"max_connections_per_host", "N", "Connections from one remote address"},
          max_connections_per_host);
    visit(Info{"max_buffered_mib", "N", "Incomplete requests and unsent replies, in MiB", 8},
          max_buffered_mib);
    visit(Info{"max_clients", "N", "Client IDs in total"}, max_clients);
    visit(Info{"max_sessions_per_client", "N", "Sessions of one client"}, max_sessions_per_client);
    visit(Info{"max_stateids_per_client", "N", "Stateids of one client"}, max_stateids_per_client);
    visit(Info{"max_locks_per_client", "N", "Locks of one client"}, max_locks_per_client);
    visit(Info{"park_timeout_ms", "N", "Wait of a conflicting request before a retry reply", 0,
               10'000},
          park_timeout_ms);
    visit(Info{"min_delegation_holdoff_ms", "N", "Shortest time from contention to delegation", 0},
          min_delegation_holdoff_ms);
    visit(Info{"max_delegation_holdoff_ms", "N", "Longest time from contention to delegation", 0},
          max_delegation_holdoff_ms);
  }
};

}  // namespace rangefs
