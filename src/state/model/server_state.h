#pragma once

// Mutex order: namespace, file, client; and registry, client. Only a holder of the namespace mutex
// locks two files. The volume, timer, file table and connection mutexes come last. Work that would
// break the order goes through EventContext.

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered_map.hpp>
#include <map>
#include <shared_mutex>

#include "base/spinning_lock.h"
#include "locks/wait_graph.h"
#include "state/authorization/authorizer.h"
#include "state/model/activity_sampler.h"
#include "state/model/directory_cache_table.h"
#include "state/model/directory_holdoff_table.h"
#include "state/model/entry_lease_table.h"
#include "state/model/file_table.h"
#include "state/model/kernel_client_records.h"
#include "state/model/lease_recall_table.h"
#include "state/model/lock_pace_table.h"
#include "state/model/parent_restriction_table.h"
#include "state/model/pause_history.h"
#include "state/model/server_options.h"
#include "state/model/statistics.h"
#include "state/model/write_retry_queue.h"

namespace rangefs {

class Mutation;
struct ServerState;

/// A returning client is fenced at the end of the grace period if it is in contact but has stopped
/// reclaiming, and after this many periods in any case. A silent one has its whole lease.
inline constexpr int kMaxGracePeriodCount = 2;

/// Lets a store callback outlive the server. `server` is null once destruction has begun.
struct ServerLifetime {
  std::shared_mutex mutex;
  ServerState* server = nullptr;
};

struct OwnerRecord {
  std::shared_ptr<Client> confirmed;
  std::shared_ptr<Client> unconfirmed;
  /// An earlier client ID of the same client instance, which may be granting local locks until its
  /// successor's RECLAIM_COMPLETE shows that it knows of the loss.
  std::shared_ptr<Client> fenced;
};

using OwnerAndPrincipal = std::pair<std::string, Principal>;

/// Hashes only the owner of a key, so that all principals of an owner are in one bucket.
struct OwnerHash {
  using is_transparent = void;
  size_t operator()(std::string_view owner) const;
  size_t operator()(const OwnerAndPrincipal& key) const { return (*this)(key.first); }

  uint64_t seed = 0;  ///< Random, because clients choose their owners.
};

/// See state/recovery/wildcard_records.h. Constant from the start until the count reaches 0.
struct CoveredFiles {
  std::atomic<size_t> unresolved_client_count = 0;  ///< Of those with wildcard records.
  std::vector<FileId> file_ids;
};

/// The work that a timer or a store callback starts, which is implemented above this directory.
struct EventHandlers {
  /// Runs the work that `context` has collected and all that follows from it. No mutex may be held.
  void (*run_deferred_work)(EventContext& context);
  /// Handles the deadlines of `schedule_file_check`. The file's mutex is held.
  void (*check_file)(EventContext& context, FileState& file);
  /// Returns whether an expired client may be revoked yet. Its mutex is held.
  bool (*prepare_revocation)(ServerState& server, const Client& client);
};

/// Everything that one server instance knows.
struct ServerState {
  ServerState(Store& store, NfsServerOptions options, EventHandlers handlers, TimePoint now);

  template <typename T>
  T generate_random() const {
    T value{};
    options.fill_random({reinterpret_cast<uint8_t*>(&value), sizeof value});
    return value;
  }
  [[nodiscard]] LeaseTime get_lease_time() const { return lease_time.load(); }
  [[nodiscard]] bool may_reply() const { return !options.may_reply || options.may_reply(); }
  /// The former clients of a restored store cannot reclaim or resend, so a reader need not wait.
  [[nodiscard]] bool must_wait_for_server_wide_grace(bool is_read) const {
    return is_in_server_wide_grace && (options.has_server_wide_grace || !is_read);
  }
  /// Makes every later reply wait until `position` is durable.
  void raise_barrier(LogPosition position);
  /// For a change that a delegation's holder has made in its cache. Also advances `change`.
  void advance_modify_time(FileId file_id);
  /// Wraps `action` for the store: it runs as an event, unless the server is gone by then.
  std::function<void()> make_store_callback(std::function<void(EventContext&)> action);

  /// Changes no file: only `apply_mutation` gets the whole Store.
  RecoveryStore& store;
  const NfsServerOptions options;
  const EventHandlers handlers;
  ServerObserver default_observer;
  ServerObserver& observer;
  const std::array<uint8_t, 16> store_id;
  const nfs::Verifier write_verifier;
  const std::shared_ptr<ServerLifetime> lifetime;
  /// The time of a call record at lease time 0. Constant once the server serves.
  int64_t call_record_start_seconds = 0;

  alignas(64) std::atomic<LeaseTime> lease_time{};
  /// A revocation is durable before any conflicting grant is reported (RFC 8881 section 8.4.3).
  std::atomic<LogPosition> barrier_position = 0;
  /// With `options.has_server_wide_grace`, and in a restored store. Never becomes true after the
  /// start.
  std::atomic<bool> is_in_server_wide_grace = false;
  PauseHistory pauses;
  /// The part of `lease_time` in which new connections have waited for the server.
  std::atomic<Duration> handshake_delay{};
  bool has_handshake_backlog = false;  ///< Since the last tick.
  mutable std::mutex refusal_mutex;    ///< No other mutex is taken with it.
  /// By host: when the transport last refused a connection that may have been a known client's.
  std::map<std::string, LeaseTime, std::less<>> refusal_times;

  alignas(64) std::atomic<uint32_t> next_callback_xid = 1;
  std::atomic<uint64_t> next_record_id = 1;
  std::atomic<uint64_t> next_audit_id = 1;
  std::atomic<size_t> reserved_bytes = 0;
  std::atomic<size_t> guarded_extent_count = 0;
  /// Callbacks that offer whole files in exchange for ranges, since the last tick.
  std::atomic<size_t> upgrade_count = 0;
  TimerQueue timers;
  ShardedStatistics statistics;
  ActivitySampler activity_sampler;
  Authorizer authorizer;
  FileTable files;
  LockPaceTable lock_paces;
  EntryLeaseTable entry_leases{options.directory_cache_lease};
  LeaseRecallTable lease_recalls;
  uint64_t inherited_recall_id = 0;  ///< Of the previous instance's change leases. Constant.
  CoveredFiles covered_files;
  FileReservations file_reservations;
  const std::shared_ptr<WriteRetryQueue> write_retries = std::make_shared<WriteRetryQueue>();
  KernelClientRecords kernel_clients;
  std::atomic<uint64_t> snapshot_stateid_count = 0;
  /// Keeps a name bound to one file from its lookup to its removal or creation.
  std::mutex namespace_mutex;
  // Guarded by `namespace_mutex`.
  DirectoryHoldoffTable directory_holdoffs;
  DirectoryCacheTable directory_caches;
  ParentRestrictionTable parent_restrictions;
  std::vector<std::weak_ptr<Compound>> directory_waiters;  ///< For the answer to a recall.

  std::mutex restore_mutex;                    ///< Precedes a file's mutex.
  absl::btree_set<FileId> restore_marked_ids;  ///< See state/recovery/restore_marks.h.

  std::shared_mutex volume_mutex;
  std::map<uint32_t, RemoteVolume> remote_volumes;
  /// Of `remote_volumes`, and of the other groups' volumes that the volume map has lost.
  std::vector<std::vector<std::string>> remote_paths;
  absl::btree_set<FileId> referral_ancestor_ids;
  std::set<std::string> withheld_paths;  ///< See `NfsServer::set_withheld_paths`.
  std::atomic<bool> has_withheld_paths = false;
  AbandonedVolumes abandoned_volumes;
  std::atomic<bool> has_abandoned_volumes = false;

  std::mutex wait_graph_mutex;  ///< Taken with no other mutex held.
  WaitGraph wait_graph;

  /// After a failover all clients take it at once, six times each. So its tables are hashed, and
  /// its holders allocate beforehand. See journal/design/state/reclaim-latency.md.
  SpinningMutex registry_mutex;
  // Guarded by `registry_mutex`.
  uint64_t last_client_serial = 0;
  nfs::ClientId eviction_cursor = 0;  ///< Where the next search for a client to evict starts.
  absl::btree_map<nfs::ClientId, std::shared_ptr<Client>> clients;
  boost::unordered_map<std::string, OwnerRecord, OwnerHash, std::equal_to<>> owners;
  std::map<std::string, std::shared_ptr<HostUsage>> host_usages;
  boost::unordered_flat_map<nfs::SessionId, std::shared_ptr<Session>> sessions;
  /// By host name and serial: clients with an instance token whose backchannel has closed. Some
  /// have reconnected since.
  std::map<std::pair<std::string, uint64_t>, std::shared_ptr<Client>> disconnected_clients;
  /// Clients of the previous instance that have not returned, by owner and principal.
  boost::unordered_multimap<OwnerAndPrincipal, std::unique_ptr<Recovery>, OwnerHash> absent_clients;
  /// By record ID: clients that have sent RECLAIM_COMPLETE during a server-wide grace period. They
  /// keep their Recovery until it ends.
  std::map<uint64_t, std::shared_ptr<Client>> completed_clients;
  size_t recorded_client_count = 0;
  size_t unresolved_recovery_count = 0;
  LeaseTime grace_end{};

 private:
  friend Status apply_mutation(Mutation& mutation);

  Store& mutable_store_;
};

struct RevokedClient {
  std::shared_ptr<Client> client;
  std::optional<Revocation> revocation;  ///< Absent if the client lost no state.
};

/// One event in progress: a record, a tick or a store callback. Collects work that must run after
/// the current mutexes are released. Used by one thread.
struct EventContext {
  ServerState& server;
  TimePoint now;
  std::vector<std::shared_ptr<Compound>> woken_compounds;
  std::vector<RevokedClient> revoked_clients;
  bool is_running_deferred_work = false;

  /// No mutex may be held. Does nothing inside deferred work, whose loop continues with the rest.
  void run_deferred_work() { server.handlers.run_deferred_work(*this); }
};

}  // namespace rangefs
