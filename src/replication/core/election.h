#pragma once

#include "replication/core/vote_count.h"

namespace rangefs {

/// How a member that is not primary becomes one. etcd's compare-and-swap decides between
/// candidates. A temporary: it has no state of its own.
class Election {
 public:
  Election(const GroupView& view, const LeasePromise& promise, TimePoint now)
      : view_(view), promise_(promise), now_(now) {}

  /// The first state of a group, if this member is to propose it.
  [[nodiscard]] std::optional<GroupState> plan_bootstrap() const;
  /// The state of the next epoch, likewise. Precondition: the view has a state.
  [[nodiscard]] std::optional<GroupState> plan_claim() const;
  /// Whether this member is elected, and may log its epoch record.
  [[nodiscard]] bool may_promote() const;
  /// The member for which this one, although it is elected, must release its epoch. Otherwise null.
  [[nodiscard]] const Heartbeat* find_better_candidate() const;
  /// Whether enough voters have reported, but no log reaches a position that is known to be
  /// committed.
  [[nodiscard]] bool lacks_recorded_commits() const;

 private:
  /// The in-sync standby with the longest log, if that is longer than this one. Otherwise null.
  [[nodiscard]] const Heartbeat* find_longer_log() const;
  /// Whether enough voters have reported that the longest log has every committed entry.
  [[nodiscard]] bool is_log_confirmed(VoteCount::Purpose purpose) const;
  /// Whether the primary of `epoch` has stepped down, and this log reaches its last commit.
  [[nodiscard]] bool reaches_final_commit(Epoch epoch) const;
  [[nodiscard]] bool has_complete_witness(VoteCount::Purpose purpose) const;
  /// How long this member leaves the claim to a better candidate.
  [[nodiscard]] Duration get_claim_delay(const Heartbeat* longest) const;
  [[nodiscard]] bool is_elected() const;

  const GroupView& view_;
  const LeasePromise& promise_;
  TimePoint now_;
};

}  // namespace rangefs
