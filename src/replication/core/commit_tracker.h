#pragma once

#include "replication/core/standby_table.h"

namespace rangefs {

/// A primary's commit position and lease. Both satisfy the current state, the state that the
/// primary plans to propose, and each one that etcd may already hold.
class CommitTracker {
 public:
  explicit CommitTracker(TimePoint now) : commit_time_(now) {}

  void set_epoch_start(uint64_t position) { epoch_start_ = position; }
  /// Counts only while the state `is_single_copy`.
  void record_local_position(uint64_t position);
  void set_planned_state(std::optional<GroupState> state) { planned_state_ = std::move(state); }
  void record_proposal(const GroupState& state);
  /// The request of the last `record_proposal` cannot take effect. An earlier one still can.
  void withdraw_last_proposal();
  /// Call it for a newer state. Each proposal compared with an older version, so it has either
  /// succeeded or never will.
  void settle_proposals() { proposed_states_.clear(); }
  /// Call it after each change of its inputs.
  void advance_position(const GroupView& view, const StandbyTable& standbys, TimePoint now);

  /// Whether the replicas of `state` hold the committed entries that it promises.
  [[nodiscard]] bool may_propose(const GroupView& view, const StandbyTable& standbys,
                                 const GroupState& state) const;
  /// The voters of the current, the planned and the proposed states.
  [[nodiscard]] std::vector<Replica> list_participants(const GroupView& view) const;

  [[nodiscard]] const std::optional<uint64_t>& get_epoch_start() const { return epoch_start_; }
  [[nodiscard]] const std::optional<GroupState>& get_planned_state() const {
    return planned_state_;
  }
  /// As far as the disk in `view` is durable.
  [[nodiscard]] uint64_t get_committed_position(const GroupView& view) const {
    return positions_.get_committed(view.disk.durable_position);
  }
  [[nodiscard]] bool has_proposals() const { return !proposed_states_.empty(); }
  /// When the position last advanced, or covered the durable log.
  [[nodiscard]] TimePoint get_commit_time() const { return commit_time_; }

  // See the methods of GroupMember.

  [[nodiscard]] const CommitPositions& get_positions() const { return positions_; }
  [[nodiscard]] bool is_established() const { return positions_.with_local_disk != 0; }
  [[nodiscard]] bool may_serve() const { return may_serve_; }
  [[nodiscard]] TimePoint get_lease_deadline(const GroupView& view,
                                             const StandbyTable& standbys) const;
  [[nodiscard]] std::vector<std::string> list_blockers(const GroupView& view,
                                                       const StandbyTable& standbys,
                                                       TimePoint now) const;

 private:
  /// What the standbys have granted under one state.
  struct Quorum {
    CommitPositions positions;
    TimePoint lease_expiry = TimePoint::min();
  };

  [[nodiscard]] Quorum compute_quorum(const GroupView& view, const StandbyTable& standbys,
                                      const GroupState& state, TimePoint now) const;
  /// Calls `visit` with the current, the planned and the proposed states.
  void visit_states(const GroupView& view, const auto& visit) const {
    visit(*view.state);
    if (planned_state_) visit(*planned_state_);
    std::ranges::for_each(proposed_states_, visit);
  }

  std::optional<uint64_t> epoch_start_;
  CommitPositions positions_;
  uint64_t local_position_ = 0;
  bool may_serve_ = false;
  TimePoint commit_time_;
  std::optional<GroupState> planned_state_;
  std::vector<GroupState> proposed_states_;
  bool is_last_proposal_new_ = false;
};

}  // namespace rangefs
