#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cluster/host_registry.h"
#include "cluster/primary_link.h"
#include "state/nfs_server.h"

namespace rangefs {

/// Has the other groups drain a Linux client before its lock passes on
/// (state/linux_compat/peer_drains.h), and serves their requests for that. It asks the root group,
/// and those that the root group's HostRegistry names. Each has a thread and a PrimaryLink here.
/// spec/host_registry.pml is the model. The same calls carry the former hosts of a restored group
/// and the notices of change leases. Thread-safe.
class DrainExchange {
 public:
  /// `has_lease` tells whether this member may act as primary.
  DrainExchange(std::string group, std::string root_group, MountKey key,
                std::function<bool()> has_lease);
  ~DrainExchange();

  /// `server` and `store` must stay valid until `detach_server` returns. No call waits for a peer.
  void attach_server(NfsServer& server, Store& store);
  void detach_server();
  /// The other groups that take part in drains. Nothing is confirmed before the first call after
  /// `attach_server`. A group stays one until `detach_server`.
  void add_peer_groups(const std::set<std::string>& groups);
  /// For a restored group: asks `groups` for the argument of `NfsServer::set_former_hosts`. Call it
  /// before `add_peer_groups`.
  void request_former_hosts(std::set<std::string> groups);
  /// Sends each new one of the server's `notices` to `groups`, and confirms it once all of them
  /// have applied it. Forgets the other notices.
  void send_notices(const std::vector<LeaseNotice>& notices, const std::set<std::string>& groups);
  /// Each by group.
  void set_addresses(std::map<std::string, std::vector<std::string>> addresses);
  void set_keys(std::map<std::string, std::string> public_keys);

  /// For kExchangeDrainsProcedure. No value while no server is attached.
  std::optional<ExchangeResult> serve_exchange(const ExchangeArgs& args);

 private:
  /// One of this group's DrainRequests.
  struct Request {
    uint64_t fence_id = 0;
    uint64_t boot_id = 0;
    TimePoint start_time = BootClock::now();
    std::set<std::string> awaited_groups;
    bool has_all_groups = false;  ///< The root group has named them.
    bool is_reported = false;
  };
  struct Notice {
    std::vector<uint64_t> mount_ids;
    std::set<std::string> awaited_groups;
    bool is_ignored = false;  ///< By a group of release 0.5.0.
  };
  /// Of the attached server.
  struct Instance {
    NfsServer& server;
    Store& store;
    std::optional<std::set<std::string>> peer_groups;
    std::map<uint64_t, Request> requests;
    HostRegistry registry;
    uint64_t list_count = 0;
    bool has_new_host = true;
    TimePoint next_list_time;
    std::optional<HostList> undurable_list;    ///< The root group has it, but not on its disk.
    std::set<std::string> former_host_groups;  ///< Those that have yet to name the former hosts.
    std::vector<uint64_t> former_host_ids;
    TimePoint former_host_warning_time;
    TimePoint registration_warning_time;
    std::map<uint64_t, Notice> notices;
  };
  /// Used by the thread for one peer group.
  struct Peer {
    std::string name;
    PrimaryLink link;
    /// By request ID, on the current connection: those for its fence ID and its boot ID.
    std::map<uint64_t, std::array<uint64_t, 2>> serials;
    TimePoint next_call_time;
    std::string error;  ///< Of the latest attempt.
  };
  using Lock = std::unique_lock<std::mutex>;

  void run_updates(const std::stop_token& stop_token);
  void run_peer(const std::stop_token& stop_token, const std::string& name);

  // These require `mutex_` and an instance with `peer_groups`.
  /// Takes the server's new requests, confirms the finished ones, and wakes the peers' threads.
  void update_requests();
  /// When the thread for `peer` has something to send, or the maximum.
  [[nodiscard]] TimePoint get_call_time(const Peer& peer) const;
  [[nodiscard]] TimePoint get_list_time(const Peer& peer) const;
  [[nodiscard]] ExchangeArgs::Extension make_extension(const Peer& peer) const;
  void apply_extension(const Peer& peer, const ExchangeArgs::Extension& sent,
                       const std::optional<ExchangeResult::Extension>& result);
  void report_waits(const Peer& peer);
  /// These two release `lock` meanwhile.
  NetResult<void> connect_peer(Lock& lock, Peer& peer);
  NetResult<void> call_peer(Lock& lock, Peer& peer);

  const std::string group_;
  const std::string root_group_;
  const MountKey key_;
  const std::function<bool()> has_lease_;

  /// The server sets this under its own mutexes, which come after `mutex_`.
  std::mutex wakeup_mutex_;
  std::condition_variable_any wakeup_condition_;
  bool has_server_work_ = false;

  std::mutex mutex_;
  std::condition_variable_any work_condition_;
  uint64_t update_count_ = 0;
  std::shared_ptr<Instance> instance_;
  std::map<std::string, std::vector<std::string>> addresses_;
  std::map<std::string, std::string> keys_;
  std::map<std::string, std::jthread> peer_threads_;
  std::jthread update_thread_;
};

}  // namespace rangefs
