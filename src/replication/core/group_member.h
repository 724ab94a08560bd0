#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "replication/core/group_types.h"
#include "replication/core/slow_member_detector.h"

namespace rangefs {

struct GroupTiming {
  /// No version accepts a longer `lease`.
  static constexpr std::chrono::milliseconds kMaxLease{60000};

  /// How long a standby refrains from becoming primary after a heartbeat from the primary.
  Duration lease = std::chrono::milliseconds{1000};
  /// A standby that is silent or lags for this long leaves the in-sync set. Below `lease`.
  Duration standby_timeout = std::chrono::milliseconds{400};
  /// A primary whose own disk makes no progress for this long hands over. It does so after one
  /// `lease` if two standbys are ahead of that disk.
  Duration disk_timeout = std::chrono::seconds{10};
  /// A member that trails the others by less than this is never slow.
  Duration lag_tolerance = std::chrono::milliseconds{10};

  [[nodiscard]] Duration get_heartbeat_interval() const { return standby_timeout / 8; }
};

struct GroupMemberOptions {
  std::string name;
  std::vector<std::string> members;  ///< At least two, including `name`.
  uint64_t process_id = 0;           ///< Random and not 0.
  /// A member can follow a primary of its own or of a lower version. See `may_serve`.
  uint32_t protocol_version = 1;
  GroupTiming timing;
  Duration previous_lease{};  ///< The longest that an earlier process may still have outstanding.
};

/// What the driver must do with its store.
///
/// kPrimary: stop appending received entries, log an epoch record, call `set_epoch_start`, and
/// stream the log to the standbys that connect for `epoch`. Start the NFS server when
/// `may_serve`. On leaving this role, destroy the NFS server and reopen the store.
///
/// kStandby: if the log of `primary` does not continue this one, discard the end of this one
/// (`rewind_store`), or else install a snapshot (once the
/// primary `may_overwrite` it) under a new disk ID. Then append its stream and acknowledge durable
/// positions.
struct Role {
  enum class Kind : uint8_t { kIdle, kStandby, kPrimary };
  Kind kind = Kind::kIdle;
  Epoch epoch = 0;
  std::string primary;
  bool operator==(const Role&) const = default;
};

struct GroupEffects {
  std::vector<Heartbeat> heartbeats;
  /// Answer with exactly one `receive_etcd_reply`. No further request is made until then.
  std::optional<EtcdRequest> etcd_request;
};

/// One process's part in primary-backup replication: who is primary, which entries are committed,
/// and until when the primary may reply. Performs no I/O. Not thread-safe.
///
/// An entry is committed when it is durable on every in-sync replica, of which there are at least
/// two (but see `GroupState::is_single_copy`). Any in-sync replica may therefore claim the next
/// epoch in etcd, but only after the lease that it granted has expired, and the primary needs a
/// lease from all of them. Clock rates may differ by up to 10%.
///
/// A standby that delays commits leaves the in-sync set. A member that has restarted may have an
/// older image of its disk, so it counts in an election only as `is_log_confirmed` says.
class GroupMember {
 public:
  GroupMember(GroupMemberOptions options, TimePoint now);

  /// Runs the timers. Call it after the other mutators, except `record_acknowledgement`, and at
  /// least once per heartbeat interval. `disk` must be current: its tail covers every entry that
  /// was sent or acknowledged.
  [[nodiscard]] GroupEffects run_timers(const DiskState& disk, TimePoint now);

  void receive_heartbeat(const Heartbeat& heartbeat, TimePoint now);
  void receive_etcd_reply(const EtcdReply& reply, TimePoint now);
  /// Takes the result of a read of etcd that began when `get_state` was `known`.
  void check_etcd_state(const std::optional<GroupState>& known,
                        const std::optional<GroupState>& stored);
  /// Why etcd answers reads but refuses writes, or empty once it accepts them.
  void set_etcd_write_refusal(std::string reason) { etcd_write_refusal_ = std::move(reason); }
  /// The driver records each interval of its timer here.
  [[nodiscard]] ProcessLoad& get_process_load() { return load_; }
  /// Likewise for the log stream to or from member `name`.
  [[nodiscard]] PacketLoss& get_packet_loss(const std::string& name) { return links_[name].loss; }

  /// The primary's inputs. Each does nothing unless this is the primary of `epoch`.
  void set_epoch_start(Epoch epoch, uint64_t position);
  /// The log of `replica` is a prefix of this one, and durable up to `position`.
  void record_acknowledgement(Epoch epoch, const Replica& replica, uint64_t position,
                              TimePoint now);
  /// The log reaches `position`, durable or not. Commits it at once if the state `is_single_copy`.
  void record_local_position(Epoch epoch, uint64_t position, TimePoint now);
  /// The stream to `name` broke: remove it from the in-sync set without waiting for the timeout.
  void record_stream_failure(Epoch epoch, const std::string& name);

  /// Whether this primary may overwrite `replica` with a snapshot now. An in-sync replica can be
  /// the only other copy of committed entries, so it must first leave the set.
  [[nodiscard]] bool may_overwrite(const Replica& replica) const;

  /// Whether this standby's store must survive an interrupted snapshot, because it may be the only
  /// copy beside the primary's.
  [[nodiscard]] bool must_keep_store(TimePoint now) const;

  /// Whether a member of `protocol_version` is certain to understand this primary's log. Streams
  /// for which this has become false must end before the NFS server starts.
  [[nodiscard]] bool may_stream_to(uint32_t protocol_version) const;

  /// The healthy in-sync standby called `name`, or the reason why a switchover is impossible. An
  /// empty `name` selects by lowest protocol version, then free space, then longest log.
  [[nodiscard]] tl::expected<std::string, std::string> find_successor(const std::string& name,
                                                                      TimePoint now) const;
  /// Stops serving and lets `successor` claim the next epoch at once. Does nothing on a standby.
  /// The driver must publish the new `get_lease_deadline` before it sends the next heartbeats.
  void step_down(const std::string& successor, TimePoint now);

  /// The driver has ended its replies, and calls `step_down` once its log has stopped. If that
  /// takes a lease, the member steps down itself.
  void begin_handover(const std::string& successor, TimePoint now);

  /// If not empty, this primary is slow. The driver should stop its log, let the standbys catch up
  /// and call `step_down`, so that the logs are equal. After a timeout, the member does the last
  /// itself.
  [[nodiscard]] std::string get_planned_successor() const {
    return primary_ ? primary_->planned_successor : std::string{};
  }

  /// Whether this primary has started the group anew, and some member has no copy to compare with.
  /// The log may then lack entries that an earlier group committed.
  [[nodiscard]] bool is_rebuilt_without_all_copies() const;

  [[nodiscard]] Role get_role() const;
  /// Whether this primary's epoch record is committed.
  [[nodiscard]] bool is_established() const;
  /// Whether this primary is established and no in-sync standby has a lower protocol version. Until
  /// then it must log nothing but its epoch record; it hands over to such a standby.
  [[nodiscard]] bool may_serve() const { return primary_ && primary_->may_serve; }
  /// Entries up to here are committed once they are durable on the local disk too. 0 unless
  /// `is_established`.
  [[nodiscard]] uint64_t get_commit_position() const;
  /// The NFS server may reply only before this time. In the past unless `is_established`.
  [[nodiscard]] TimePoint get_lease_deadline() const;

  [[nodiscard]] const std::optional<GroupState>& get_state() const { return state_; }
  [[nodiscard]] bool is_etcd_available() const { return is_etcd_available_; }
  /// Why etcd, although it answers, allows no change of the state. Empty if it does.
  [[nodiscard]] std::string describe_etcd_fault() const;
  /// Whether a peer has received a heartbeat that this process has not sent yet, as after the
  /// restoration of a virtual machine with its memory. The member is then inactive for good, and
  /// the process must exit.
  [[nodiscard]] bool is_process_rolled_back() const { return is_process_rolled_back_; }
  /// Whether a primary may still rely on `GroupMemberOptions::previous_lease`.
  [[nodiscard]] bool has_previous_lease() const { return previous_lease_expiry_.has_value(); }
  /// The latest heartbeat of `name`, or null unless messages currently pass in both directions.
  [[nodiscard]] const Heartbeat* find_reachable_peer(const std::string& name, TimePoint now) const;
  /// A position that covers every entry that was acknowledged before `time`. Absent until the
  /// primary has reported since then, while it held its lease.
  [[nodiscard]] std::optional<uint64_t> find_primary_position(TimePoint time, TimePoint now) const;
  /// Whether the primary of the current epoch, this member or a reachable one, may reply.
  [[nodiscard]] bool is_primary_serving(TimePoint now) const;
  /// Why the group cannot serve, as far as this member knows. Empty if it knows no reason.
  [[nodiscard]] std::string describe_unavailability(TimePoint now) const;
  /// The members, this one included, whose disks or leases the next commit waits for. Empty if
  /// everything is committed, or on a standby.
  [[nodiscard]] std::vector<std::string> list_commit_blockers(TimePoint now) const;
  /// The standbys that the primary finds persistently slower than the others.
  [[nodiscard]] std::vector<std::string> list_slow_standbys(TimePoint now) const;

 private:
  struct Standby {
    uint64_t disk_id = 0;
    uint64_t acknowledged_position = 0;
    TimePoint lease_expiry = TimePoint::min();
    TimePoint lease_renewal_time;
    /// Lag is the time that the standby takes to reach what, at `target_time`, was durable here
    /// and on the fastest other in-sync standby.
    uint64_t target_position = 0;
    TimePoint target_time;
    TimePoint bulk_write_time;  ///< Lag up to this time came from bulk writes, and does not count.
    Duration last_lag = Duration::max();
    bool has_stream_failed = false;
  };

  struct Link {
    TimePoint receive_time;  ///< Of the latest heartbeat.
    Duration round_trip{};
    PacketLoss loss;
  };

  struct Primary {
    SlowMemberDetector detector;
    std::optional<uint64_t> epoch_start;
    uint64_t commit_position = 0;
    TimePoint disk_progress_time;
    TimePoint disk_parity_time;  ///< When this disk last progressed, or kept up with the standbys.
    TimePoint serving_time;      ///< When this primary last held the lease.
    std::map<std::string, Standby> standbys;
    /// Commits and the lease must satisfy these states as well as the current one. The first is to
    /// be proposed once the standbys have caught up. etcd may already hold one of the others.
    std::optional<GroupState> planned_state;
    std::vector<GroupState> proposed_states;
    bool may_serve = false;
    uint64_t local_position = 0;
    TimePoint free_space_time;  ///< When this disk last had free space.
    std::string planned_successor;
    std::string requested_successor;  ///< See `begin_handover`.
    TimePoint handover_deadline = TimePoint::max();
    TimePoint commit_time;  ///< When `commit_position` last advanced, or covered the durable log.
    /// When `GroupState::min_commit_position` may next be raised, and the interval before that.
    TimePoint position_record_time;
    Duration position_record_interval{};
  };

  void adopt_state(const GroupState& state, TimePoint now);
  void postpone_election(TimePoint time);
  void expire_previous_lease(TimePoint now);
  void grant_lease(const Heartbeat& heartbeat, TimePoint now);
  [[nodiscard]] std::vector<Heartbeat> make_heartbeats(TimePoint now);
  [[nodiscard]] bool is_in_sync(const std::string& name, const DiskState& disk) const;
  [[nodiscard]] bool is_configured(const std::string& name) const;
  [[nodiscard]] bool is_state_usable() const;
  /// Duration::max() if `name` is unreachable.
  [[nodiscard]] Duration get_round_trip(const std::string& name, TimePoint now) const;

  // group_member_election.cpp
  [[nodiscard]] std::optional<GroupState> plan_bootstrap(TimePoint now) const;
  /// The in-sync standby with the longest log, if that is longer than this one. Otherwise null.
  [[nodiscard]] const Heartbeat* find_longer_log(TimePoint now) const;
  void yield_to_longer_log(TimePoint now);
  [[nodiscard]] std::optional<GroupState> plan_claim(TimePoint now) const;
  [[nodiscard]] bool is_log_confirmed(TimePoint now) const;
  [[nodiscard]] bool has_peer_of_later_epoch(TimePoint now) const;
  [[nodiscard]] bool is_elected() const;
  [[nodiscard]] bool may_promote(TimePoint now) const;

  // group_member_primary.cpp
  void promote(TimePoint now);
  void release_epoch(const std::string& successor, TimePoint now);
  [[nodiscard]] uint32_t get_protocol_version(const std::string& name) const;
  [[nodiscard]] bool has_older_member(const std::vector<Replica>& replicas) const;
  [[nodiscard]] bool is_disk_behind_standbys(TimePoint now) const;
  [[nodiscard]] bool has_free_space(const std::string& name) const;
  [[nodiscard]] bool needs_handover_for_space(TimePoint now) const;
  /// An in-sync standby that could serve, and that the log stream has long failed to reach.
  [[nodiscard]] std::optional<std::string> find_starved_standby(TimePoint now) const;
  [[nodiscard]] std::optional<std::string> plan_handover(TimePoint now) const;
  [[nodiscard]] std::optional<GroupState> run_primary_timers(TimePoint now);
  [[nodiscard]] uint64_t select_target_position(const std::string& name, TimePoint now) const;
  void detect_slow_members(TimePoint now);
  Standby* find_or_reset_standby(const Replica& replica, TimePoint now);
  [[nodiscard]] const Standby* find_standby(const Replica& replica) const;
  [[nodiscard]] bool is_healthy(const Replica& replica, TimePoint now) const;
  /// The in-sync replicas of the current, the planned and the proposed states.
  [[nodiscard]] std::vector<Replica> list_participants() const;
  /// The position that is committed under `state`, and the earliest lease expiry of its standbys.
  [[nodiscard]] std::pair<uint64_t, TimePoint> get_standby_minimum(const GroupState& state) const;
  /// The least of those over the current, the planned and the proposed states.
  [[nodiscard]] std::pair<uint64_t, TimePoint> get_standby_minimum() const;
  void advance_commit_position(TimePoint now);

  // group_member_in_sync_set.cpp
  [[nodiscard]] bool may_join(const Replica& replica, TimePoint now) const;
  [[nodiscard]] std::vector<Replica> select_in_sync_set(TimePoint now) const;
  /// Whether the replicas of `state` hold the committed entries that it promises.
  [[nodiscard]] bool may_propose(const GroupState& state) const;
  [[nodiscard]] std::optional<GroupState> plan_in_sync_change(TimePoint now);

  GroupMemberOptions options_;
  DiskState disk_;
  std::optional<GroupState> state_;
  std::map<std::string, Heartbeat> peers_;
  std::map<std::string, Link> links_;
  ProcessLoad load_;
  std::optional<Primary> primary_;

  /// The state is known to be at least as recent as the start of this process.
  bool is_state_confirmed_ = false;
  /// The disk is known not to be an older image of itself.
  bool is_disk_verified_ = false;
  std::optional<LogTail> verification_target_;
  bool is_process_rolled_back_ = false;

  TimePoint election_not_before_;  ///< This member may not become primary before this time.
  /// Nor claim an epoch before this one. An elected member may have to wait a lease before its
  /// promotion, and two rivals that each waited exactly as long would depose each other repeatedly.
  TimePoint claim_not_before_;
  std::optional<TimePoint> previous_lease_expiry_;
  /// The members that were not primary at some time since this process started. They hold no lease
  /// of an earlier process.
  std::set<std::string> non_primary_members_;
  Epoch lease_epoch_ = 0;
  TimePoint lease_expiry_;
  TimePoint primary_lease_time_;  ///< When the epoch began, or its primary last held its lease.
  Epoch released_epoch_ = 0;      ///< Released by any member.
  Epoch own_released_epoch_ = 0;
  TimePoint slow_handover_time_ = TimePoint::min();
  std::string successor_;

  bool is_etcd_request_pending_ = false;
  bool is_etcd_available_ = false;
  std::optional<GroupState> state_at_etcd_request_;
  bool has_etcd_lost_state_ = false;  ///< The key is missing, or older than that state.
  std::string etcd_write_refusal_;
  TimePoint etcd_reply_time_ = TimePoint::min();

  uint64_t heartbeat_sequence_ = 0;
  TimePoint next_heartbeat_time_;
  TimePoint timer_run_time_;
  TimePoint resume_time_;  ///< When this process last resumed from a stall.
};

}  // namespace rangefs
