#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "state/authorization/authorizer.h"
#include "state/model/connection.h"
#include "state/model/inspection.h"
#include "state/model/parent_restriction_table.h"
#include "state/model/server_options.h"
#include "state/model/timer_queue.h"
#include "storage/store.h"

namespace rangefs {

class ActivitySample;
struct ServerState;

/// By the names of a path.
using VolumeParents = std::multimap<std::vector<std::string>, FileSecurity>;

/// The NFSv4.1 and 4.2 protocol: RPC records and timer ticks in; records, and calls of the store,
/// out. Owns no thread, socket or clock, and never blocks. Thread-safe.
///
/// One object is one server instance: constructing it starts the grace period for the clients in
/// the store's recovery records, and destroying it is a restart to them. `store` must outlive it.
/// The destructor waits for running store callbacks, and later ones do nothing.
class NfsServer {
 public:
  /// How often to call `advance_time`.
  static constexpr Duration kTickInterval = rangefs::kTickInterval;
  static constexpr Duration kMaxTickGap = rangefs::kMaxTickGap;

  NfsServer(Store& store, NfsServerOptions options, TimePoint now);
  NfsServer(const NfsServer&) = delete;
  NfsServer& operator=(const NfsServer&) = delete;
  ~NfsServer();

  /// Handles one RPC call or callback reply, without its record marker. `record` need not outlive
  /// the call. A reply may be sent later, from another thread. Calls for one connection, including
  /// `handle_disconnect`, must not overlap. `now` only measures waits, so it may be slightly stale.
  /// The caller answers the AUTH_TLS probe itself.
  void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                     TimePoint now);
  void handle_disconnect(const std::shared_ptr<Connection>& connection);
  /// Advances lease time and runs the timers. Calls must not overlap.
  void advance_time(TimePoint now);
  /// A request is arriving on `connection`, or the transport delays it for lack of memory. Its
  /// client is then not silent.
  void record_delayed_request(Connection& connection);
  /// New connections wait for the server. Call it before `advance_time`, whose interval then does
  /// not count as the silence of a client without a connection.
  void record_handshake_backlog();
  /// The host of `peer_address` has used up its connections. For a lease, those of its clients that
  /// have no connection are not silent.
  void record_refused_connection(std::string_view peer_address);

  /// Replaces the locations of the referrals. The directories on their paths, and on the
  /// `local_paths` of this server's volumes, cannot be renamed. `lost_paths` are those of other
  /// groups' volumes whose locations are unknown, and which clients may still use.
  void set_remote_volumes(std::vector<RemoteVolume> volumes,
                          const std::vector<std::vector<std::string>>& local_paths = {},
                          std::vector<std::vector<std::string>> lost_paths = {});
  /// Searching the directory at each path then also needs the permission of each FileSecurity.
  /// Without `parents` they are unknown, and a search outside the volumes gets NFS4ERR_DELAY.
  void set_volume_parents(const std::optional<VolumeParents>& parents);
  /// The same for the named snapshots.
  void set_parent_history(const std::vector<ParentPeriod>& periods);
  /// A lookup that would give the filehandle of one of these directories gets NFS4ERR_DELAY.
  void set_withheld_paths(std::set<std::string> paths);
  void set_abandoned_volumes(AbandonedVolumes volumes);
  /// The changes that wait until the groups below them enforce them. One leaves the list only when
  /// the store has it, or when it will not be made.
  [[nodiscard]] std::vector<ParentRestriction> list_parent_restrictions();
  void confirm_parent_restriction(uint64_t id);
  void refuse_parent_restriction(uint64_t id);
  /// False if another replica group holds the paths outside this server's volumes.
  void set_holds_namespace_root(bool holds_root) { holds_namespace_root_ = holds_root; }
  [[nodiscard]] bool holds_namespace_root() const { return holds_namespace_root_; }
  /// Call after changing a directory directly in the store. Returns the time from which every
  /// client sees the change.
  [[nodiscard]] TimePoint expire_directory_caches();
  /// Spares the next instance its wait for all others. Precondition: `may_reply` is false for good.
  void record_leased_directories();

  /// Call before a planned restart or switchover, so that the clients that miss it block as few
  /// bytes as possible. Visits all files, and is safe at any time. `on_durable` is a store
  /// callback.
  void trim_reclaim_bounds(std::function<void()> on_durable = [] {});

  /// Puts a line of the audit log into the store, so that no later change survives without it.
  std::optional<AuditRecord> put_audit_line(std::string line);

  /// Starts a recall if the file is delegated, and delegates it to nobody for `holdoff`.
  /// Returns whether it was delegated.
  bool recall_file(FileId file_id, Duration holdoff, TimePoint now);
  /// Refuses the client's further requests at once. Releases its state when its lease expires or
  /// when it acknowledges the loss, because until then it may grant locks locally.
  /// Survives a restart once the store's last position is durable.
  /// Returns false if `client_id` is unknown.
  bool revoke_client(uint64_t client_id);
  /// Asks a mount to end the locks of one of its processes. If it has not after one lease, calls
  /// `revoke_client`. A restart before its answer revokes it too. Returns false if the client is
  /// unknown or cannot do that.
  bool revoke_process(uint64_t client_id, uint32_t process_id);
  /// Whether the mount has yet to answer `revoke_process`.
  [[nodiscard]] bool is_revocation_unconfirmed(uint64_t client_id, uint32_t process_id) const;
  /// Counts the process's lock owners that have locks at the server.
  [[nodiscard]] size_t count_process_owners(uint64_t client_id, uint32_t process_id) const;

  // The fences of Linux clients; see state/linux_compat/fences.h. A change is durable once the
  // store's last position is.
  [[nodiscard]] std::vector<FenceReport> list_fences() const;
  /// Returns false unless this replica group owns the fence.
  bool clear_fence(uint64_t fence_id);
  /// While true, a Linux client's lost lock passes on only after `confirm_fences`.
  void set_has_peer_groups(bool has_peer_groups);
  [[nodiscard]] FenceList get_own_fences() const;
  /// `applied_versions` has the version of this group's fences that each peer group has stored.
  void confirm_fences(std::span<const uint64_t> applied_versions);
  /// Adds the fences that `group` owns. `fence_ids` is sorted, and `applied_version` is the version
  /// of this group's fences that `group` had stored when it made that list. A fence that the list
  /// lacks ends only once `applied_version` proves that the list is newer than that fence.
  void import_fences(const std::string& group, std::span<const uint64_t> fence_ids,
                     uint64_t applied_version);

  // The Linux clients from before a restore; see state/linux_compat/former_hosts.h.
  /// While true, the grace period does not end in a cluster.
  [[nodiscard]] bool needs_former_hosts() const;
  /// `fence_ids` has every host that may have used this group.
  void set_former_hosts(std::span<const uint64_t> fence_ids);
  /// For the fences that this group owned before the restore.
  void restore_fences(std::span<const uint64_t> fence_ids);

  // The drains of Linux clients; see state/linux_compat/host_drains.h and peer_drains.h.
  /// Call before the first request. `on_work` runs, under a mutex of the server, for each new
  /// request and each new host. With `registers_hosts`, a new host waits for `confirm_hosts`.
  void set_peer_work_handler(std::function<void()> on_work, bool registers_hosts);
  [[nodiscard]] bool has_unregistered_hosts() const;
  /// The sorted fence IDs and boot IDs of all hosts that may have a session.
  [[nodiscard]] std::vector<uint64_t> list_hosts() const;
  /// Call once the root group has `fence_ids`, a result of `list_hosts`.
  void confirm_hosts(std::span<const uint64_t> fence_ids);
  /// This group's unconfirmed requests. Each stays the same until it is confirmed.
  [[nodiscard]] std::vector<DrainRequest> list_peer_drains();
  /// Call once every peer group has served `request`.
  void confirm_peer_drain(const DrainRequest& request);
  /// For another group's request. Returns the serial for `settle_drain`.
  uint64_t request_drain(uint64_t fence_id);
  /// Returns whether the drain has ended. Refuses the changes of a host that is silent for a lease.
  [[nodiscard]] bool settle_drain(uint64_t fence_id, uint64_t serial);

  // The recalls of mounts' change leases; see state/session/change_leases.h.
  /// This group's unconfirmed notices.
  [[nodiscard]] std::vector<LeaseNotice> list_lease_notices() const;
  /// Call once every group that was in the volume map after the listing has applied the notice.
  void confirm_lease_notice(uint64_t notice_id);
  /// For another group's notice.
  void apply_lease_notice(const LeaseNotice& notice);

  /// See state/recovery/restore_marks.h.
  bool set_restore_mark(FileId file_id, bool is_marked, std::string_view client_name = {});
  [[nodiscard]] std::vector<FileId> list_restore_marks();
  /// See state/arbitration/holders.h. The orphans are freed when it returns.
  bool revoke_orphan_holders(TimePoint now);

  [[nodiscard]] ServerStatistics get_statistics() const;
  /// See `ActivitySampler::start_sample`.
  [[nodiscard]] std::shared_ptr<ActivitySample> start_activity_sample();
  [[nodiscard]] GraceReport get_grace_report() const;
  [[nodiscard]] FileReport describe_file(FileId file_id) const;
  /// These visit all state, one mutex at a time: call them off the event loops.
  [[nodiscard]] std::vector<ClientReport> list_clients() const;
  [[nodiscard]] std::vector<DelegationReport> list_delegations(bool only_recalled) const;
  [[nodiscard]] std::vector<CurrentWait> list_waits(TimePoint now,
                                                    Duration min_duration = Duration::min()) const;
  /// Files with a lock request at the server, or with a parked request.
  [[nodiscard]] std::vector<FileActivity> list_file_activity() const;

 private:
  std::unique_ptr<ServerState> state_;
  std::atomic<bool> holds_namespace_root_ = true;
};

}  // namespace rangefs
