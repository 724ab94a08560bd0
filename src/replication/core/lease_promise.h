#pragma once

#include <set>

#include "replication/core/group_view.h"

namespace rangefs {

/// The standby's side of the primary's lease: until when this member must not become primary, and
/// which epochs were released before their leases ended.
class LeasePromise {
 public:
  LeasePromise(const GroupMemberOptions& options, TimePoint now);

  /// Takes each new heartbeat after `view` has. Returns whether it has granted a lease.
  bool receive_heartbeat(const GroupView& view, const Heartbeat& heartbeat, TimePoint now);
  /// Returns whether `notice` has released the current epoch.
  bool receive_exit_notice(const GroupView& view, const ExitNotice& notice, TimePoint now);
  /// Call it before `view` gets `state`, which begins an epoch.
  void begin_epoch(const GroupView& view, const GroupState& state, TimePoint now);
  /// Gives up the current epoch. Precondition: no primary up to that epoch can reply or commit.
  void release_epoch(const GroupView& view, const std::string& successor, TimePoint now);
  /// Keeps the promises for their remaining time, although the clock has jumped forward by `step`.
  void record_clock_step(Duration step);
  /// Notices the end of the promise. Call it after the other mutators.
  void run_timers(const GroupView& view, TimePoint now);
  /// Sets the fields about leases and releases.
  void fill_heartbeat(Heartbeat& heartbeat) const;

  /// See `Heartbeat::is_promising`.
  [[nodiscard]] bool is_promising() const { return promise_expiry_.has_value(); }
  /// When this member learned of the current epoch.
  [[nodiscard]] TimePoint get_epoch_time() const { return epoch_time_; }

  /// This member may not become primary before this time.
  [[nodiscard]] TimePoint get_election_time() const { return election_not_before_; }
  /// Nor claim an epoch before this one. An elected member may have to wait a lease before its
  /// promotion, and two rivals that each waited exactly as long would depose each other repeatedly.
  [[nodiscard]] TimePoint get_claim_time() const { return claim_not_before_; }
  /// The latest epoch that any member has released, and the successor that it proposed.
  [[nodiscard]] Epoch get_released_epoch() const { return released_epoch_; }
  [[nodiscard]] const std::string& get_successor() const { return successor_; }
  /// When the epoch began, or its primary last held its lease.
  [[nodiscard]] TimePoint get_primary_lease_time() const { return primary_lease_time_; }
  [[nodiscard]] bool has_previous_lease() const { return previous_lease_expiry_.has_value(); }

 private:
  void accept_release(const GroupView& view, Epoch epoch, const std::string& successor,
                      TimePoint now);
  void expire_previous_lease(const GroupView& view, TimePoint now);
  void postpone_election(TimePoint time);

  TimePoint election_not_before_;
  TimePoint claim_not_before_;
  TimePoint epoch_time_;
  std::optional<TimePoint> promise_expiry_;
  /// The latest epoch whose primary may hold the promise. Unknown until the state is confirmed.
  std::optional<Epoch> promised_epoch_;
  std::optional<TimePoint> previous_lease_expiry_;
  /// The members that were not primary at some time since this process started. They hold no lease
  /// of an earlier process.
  std::set<std::string> non_primary_members_;
  Epoch lease_epoch_ = 0;
  TimePoint lease_expiry_;  ///< On the clock of the primary of `lease_epoch_`.
  TimePoint primary_lease_time_;
  Epoch released_epoch_ = 0;
  std::string successor_;
};

}  // namespace rangefs
