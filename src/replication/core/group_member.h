#pragma once

#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "replication/core/commit_history.h"
#include "replication/core/handover_claim.h"
#include "replication/core/in_sync_set.h"
#include "replication/core/lease_promise.h"
#include "replication/core/switchover_policy.h"

namespace rangefs {

/// What the driver must do with its store.
///
/// kPrimary: stop appending received entries, log an epoch record, call `set_epoch_start`, and
/// stream the log to the standbys that connect for `epoch`. Start the NFS server when
/// `may_serve`. On leaving this role, destroy the NFS server and reopen the store.
///
/// kStandby: follow `primary` with a LogStreamReceiver.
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
/// etcd lists the voters, of which there are at least two (but see `GroupState::is_single_copy`).
/// An entry is committed when it is durable on a quorum of them, and the primary needs a lease from
/// such a quorum: a majority, or all. A voter takes over once one member of every quorum has ended
/// its lease and reported its log. Clock rates may differ by up to 10%.
///
/// A standby that is silent or lags stops being a voter. A member that has restarted may have an
/// older image of its disk, so it counts in an election only as `Election` says.
class GroupMember {
 public:
  GroupMember(GroupMemberOptions options, TimePoint now);

  /// Runs the timers. Call it after the other mutators, except `record_acknowledgement`, and at
  /// least once per `get_timer_interval`. `disk` must be current: its tail covers every entry that
  /// was sent or acknowledged.
  [[nodiscard]] GroupEffects run_timers(const DiskState& disk, TimePoint now);
  [[nodiscard]] Duration get_timer_interval() const;

  void receive_heartbeat(const Heartbeat& heartbeat, TimePoint now);
  void receive_exit_notice(const ExitNotice& notice, TimePoint now);
  void receive_etcd_reply(const EtcdReply& reply, TimePoint now);
  /// Takes the result of a read of etcd that began when `get_state` was `known`.
  void check_etcd_state(const std::optional<GroupState>& known,
                        const std::optional<GroupState>& stored) {
    view_.etcd.check_state(known, stored);
  }
  /// Why etcd answers reads but refuses writes, or empty once it accepts them.
  void set_etcd_write_refusal(std::string reason) {
    view_.etcd.set_write_refusal(std::move(reason));
  }
  /// etcd shows that this process was restored with its memory. See `is_process_rolled_back`.
  void record_process_rollback();
  /// etcd shows that another process has run on this disk since this one started.
  void record_later_process(TimePoint now);
  /// This process has not run for a while, although its clock does not show that. See
  /// `GroupView::suspension_time`.
  void record_suspension(TimePoint now);
  /// The clock has jumped forward by `step`, which may or may not have passed. Call it before any
  /// other mutator gets a later time.
  void record_clock_step(Duration step) { promise_.record_clock_step(step); }
  /// Following the primary would discard entries that may be committed. Lasts until a restart.
  void record_conflicting_log() { view_.has_conflicting_log = true; }
  /// The driver records each interval of its timer here.
  [[nodiscard]] ProcessLoad& get_process_load() { return load_; }
  /// Likewise for the log stream to or from member `name`.
  [[nodiscard]] PacketLoss& get_packet_loss(const std::string& name) {
    return view_.links[name].loss;
  }

  /// The primary's inputs. Each does nothing unless this is the primary of `epoch`.
  void set_epoch_start(Epoch epoch, uint64_t position);
  /// The log of `replica` is a prefix of this one, and durable up to `position`.
  void record_acknowledgement(Epoch epoch, const Replica& replica, uint64_t position,
                              TimePoint now);
  /// The log reaches `position`, durable or not. Commits it at once if the state `is_single_copy`.
  void record_local_position(Epoch epoch, uint64_t position, TimePoint now);
  /// The stream to `name` broke: remove it from the in-sync set without waiting for the timeout.
  void record_stream_failure(Epoch epoch, const std::string& name);

  /// Whether this primary may overwrite `replica` with a snapshot now. A voter can be the only
  /// other copy of committed entries.
  [[nodiscard]] bool may_overwrite(const Replica& replica) const;

  /// Whether this standby's store must survive an interrupted snapshot, because it may be the only
  /// copy beside the primary's.
  [[nodiscard]] bool must_keep_store(TimePoint now) const;

  /// Whether the state names this member as a voter, with whichever disk.
  [[nodiscard]] bool is_listed_as_voter() const;
  /// Whether this standby is a voter, and commits would not continue if it left: each other
  /// standby among the voters is unreachable, or its block pool has stalled.
  [[nodiscard]] bool is_indispensable(TimePoint now) const;
  /// See `DiskState::pool_used_bytes`. UINT64_MAX unless the primary is a reachable peer.
  [[nodiscard]] uint64_t get_primary_used_bytes(TimePoint now) const;

  /// Whether a member of `protocol_version` is certain to understand this primary's log. Streams
  /// for which this has become false must end before the NFS server starts.
  [[nodiscard]] bool may_stream_to(uint32_t protocol_version) const;

  /// The healthy in-sync standby called `name`, or the reason why a switchover is impossible. An
  /// empty `name` selects by lowest protocol version, then free space, speed and longest log.
  [[nodiscard]] tl::expected<std::string, std::string> find_successor(const std::string& name,
                                                                      TimePoint now) const;
  /// Makes a primary that may serve claim the next epoch for `successor`; see HandoverClaim. An
  /// empty name ends the attempts.
  void claim_for_successor(const std::string& successor) {
    if (primary_) primary_->claim.set_successor(successor);
  }
  /// If not empty, etcd has accepted such a claim. The driver should act as for
  /// `get_planned_successor`.
  [[nodiscard]] std::string get_claimed_successor() const {
    const bool is_accepted = primary_ && primary_->claim.get_accepted_state();
    return is_accepted ? primary_->claim.get_accepted_state()->primary : std::string{};
  }
  /// Stops serving and lets `successor` claim the next epoch at once. Does nothing on a standby.
  /// The driver must publish the new `get_lease_deadline` before it sends the next heartbeats.
  void step_down(const std::string& successor, TimePoint now);

  /// The driver has ended its replies, and calls `step_down` once its log has stopped. If that
  /// takes the stall timeout, the member steps down itself.
  void begin_handover(const std::string& successor, TimePoint now);

  /// If not empty, this primary is slow. The driver should stop its log, let the standbys catch up
  /// and call `step_down`, so that the logs are equal. After a timeout, the member does the last
  /// itself.
  [[nodiscard]] std::string get_planned_successor() const {
    return primary_ ? primary_->switchover.get_planned_successor() : std::string{};
  }
  /// The decision by which this member has stepped down by itself since the previous call.
  std::optional<SwitchoverPolicy::Decision> take_handover() {
    return std::exchange(handover_, std::nullopt);
  }

  /// Whether this primary has started the group anew, and some member has no copy to compare with.
  /// The log may then lack entries that an earlier group committed.
  [[nodiscard]] bool is_rebuilt_without_all_copies() const;

  [[nodiscard]] Role get_role() const;
  /// Whether this primary's epoch record is committed.
  [[nodiscard]] bool is_established() const {
    return primary_ && primary_->commits.is_established();
  }
  /// Whether this primary is established and no in-sync standby has a lower protocol version. Until
  /// then it must log nothing but its epoch record; it hands over to such a standby.
  [[nodiscard]] bool may_serve() const { return primary_ && primary_->commits.may_serve(); }
  /// Both are 0 unless `is_established`.
  [[nodiscard]] CommitPositions get_commit_positions() const;
  /// The NFS server may reply only before this time. In the past unless `is_established`.
  [[nodiscard]] TimePoint get_lease_deadline() const;

  [[nodiscard]] const std::optional<GroupState>& get_state() const { return view_.state; }
  /// The driver stores it whenever its `epoch` or `version` changes.
  [[nodiscard]] const GroupProgress& get_progress() const { return view_.progress; }
  /// See `GroupView::members`.
  [[nodiscard]] const std::vector<std::string>& get_members() const { return view_.members; }
  [[nodiscard]] bool is_etcd_available() const { return view_.etcd.is_available(); }
  /// See Heartbeat.
  [[nodiscard]] bool is_disk_verified() const { return view_.is_disk_verified; }
  /// Why etcd, although it answers, allows no change of the state. Empty if it does.
  [[nodiscard]] std::string describe_etcd_fault() const { return view_.etcd.describe_fault(); }
  /// Whether a peer has a heartbeat or an entry that this process has not sent yet, as after the
  /// restoration of a virtual machine with its memory. The member is then inactive for good, and
  /// the process must exit.
  [[nodiscard]] bool is_process_rolled_back() const { return is_process_rolled_back_; }
  /// Whether a primary may still rely on `GroupMemberOptions::previous_lease`.
  [[nodiscard]] bool has_previous_lease() const { return promise_.has_previous_lease(); }
  /// The latest heartbeat of `name`, or null unless messages currently pass in both directions.
  [[nodiscard]] const Heartbeat* find_reachable_peer(const std::string& name, TimePoint now) const {
    return view_.find_reachable_peer(name, now);
  }
  /// A position that covers every entry that was acknowledged before `time`, stable or not. Absent
  /// until the primary has reported since then, while it held its lease and its service had
  /// started.
  [[nodiscard]] std::optional<uint64_t> find_primary_position(TimePoint time, TimePoint now) const;
  /// Whether the primary of the current epoch, this member or a reachable one, may reply.
  [[nodiscard]] bool is_primary_serving(TimePoint now) const;
  /// Why the group cannot serve, as far as this member knows. Empty if it knows no reason.
  [[nodiscard]] std::string describe_unavailability(TimePoint now) const;
  /// The members, this one included, whose disks or leases the next commit waits for. Empty if
  /// everything is committed, or on a standby.
  [[nodiscard]] std::vector<std::string> list_commit_blockers(TimePoint now) const;
  /// For how long each member has lacked a committed entry, as far as the primary knows. Lacks
  /// the members that do not renew its lease. Empty without a primary.
  [[nodiscard]] std::map<std::string, Duration> list_lags(TimePoint now) const;
  /// The standbys that the primary finds persistently slower than the others.
  [[nodiscard]] std::vector<std::string> list_slow_standbys(TimePoint now) const;

 private:
  struct Primary {
    StandbyTable standbys;
    CommitTracker commits;
    SwitchoverPolicy switchover;
    InSyncSetPlanner planner;
    CommitHistory history;
    HandoverClaim claim;
  };

  void update_disk(const DiskState& disk, TimePoint now);
  void update_progress();
  /// Call it before anything records a heartbeat that arrives at `now`.
  void detect_suspension(TimePoint now);
  void end_suspension();
  void adopt_state(const GroupState& state, TimePoint now);
  void confirm_state_by_peers(TimePoint now);
  /// Call it after each answer of etcd.
  void expire_unlisted_members();
  [[nodiscard]] std::vector<Heartbeat> make_heartbeats(TimePoint now);
  void promote(TimePoint now);
  void release_epoch(const std::string& successor, TimePoint now);
  [[nodiscard]] std::optional<GroupState> run_primary_timers(TimePoint now);
  [[nodiscard]] bool is_primary_of(Epoch epoch) const {
    return primary_ && view_.state->epoch == epoch;
  }
  /// Whether this is a primary whose commits would continue without an unresponsive standby.
  [[nodiscard]] bool may_remove_standby() const {
    return may_serve() && view_.options.commits_on_all && view_.state->in_sync.size() > 2;
  }
  void advance_commit_position(TimePoint now) {
    primary_->commits.advance_position(view_, primary_->standbys, now);
  }

  GroupView view_;
  LeasePromise promise_;
  ProcessLoad load_;
  std::optional<Primary> primary_;

  std::optional<LogTail> verification_target_;  ///< Reaching it verifies the disk.
  bool is_process_rolled_back_ = false;
  Epoch echoed_epoch_ = 0;  ///< The latest whose elected member has had a prompt answer.
  TimePoint slow_handover_time_ = TimePoint::min();
  std::optional<SwitchoverPolicy::Decision> handover_;
  uint64_t heartbeat_sequence_ = 0;
  TimePoint heartbeat_time_;
  TimePoint next_heartbeat_time_;
  TimePoint timer_run_time_;
};

}  // namespace rangefs
