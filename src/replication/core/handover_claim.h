#pragma once

#include "replication/core/standby_table.h"

namespace rangefs {

/// A primary's claim of the next epoch for its successor. The primary serves until etcd has it,
/// because a release cannot be undone, and the successor then needs no request to etcd.
class HandoverClaim {
 public:
  /// An empty `successor` ends the proposals. An earlier one can still take effect.
  void set_successor(std::string successor) { successor_ = std::move(successor); }
  /// The state to propose, or nothing. Precondition: the primary may serve.
  [[nodiscard]] std::optional<GroupState> plan_state(const GroupView& view,
                                                     const StandbyTable& standbys, TimePoint now);
  /// Takes each state that is later than the primary's. Returns whether it is such a claim.
  bool record_state(const GroupState& state);
  /// The claim that etcd has accepted.
  [[nodiscard]] const std::optional<GroupState>& get_accepted_state() const {
    return accepted_state_;
  }

 private:
  std::string successor_;
  std::vector<GroupState> proposed_states_;  ///< All compare with the primary's current state.
  std::optional<GroupState> accepted_state_;
};

}  // namespace rangefs
