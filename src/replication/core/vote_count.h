#pragma once

#include "replication/core/lease_promise.h"

namespace rangefs {

/// What a candidate knows about the voters of a state that `commits_on_majority`, itself included.
///
/// An acknowledgement counts only under its sender's promise. So a voter whose promise has ended
/// reports every entry that it has helped to commit, unless its disk is an older image.
struct VoteCount {
  enum class Purpose : uint8_t {
    kClaim,      ///< Only predicts the election, so that a futile claim deposes no primary.
    kRelease,    ///< Each voter must also have left the previous epoch.
    kPromotion,  ///< And its log must not be longer than the candidate's.
  };

  size_t reported_count = 0;
  size_t verified_count = 0;         ///< Of the reported ones.
  size_t replaced_count = 0;         ///< Voters that have another disk now.
  bool lacks_state_witness = false;  ///< See `GroupView::list_missing_state_witnesses`.

  /// Precondition: the candidate is a voter, and its own promise has ended.
  [[nodiscard]] static VoteCount count_votes(const GroupView& view, const LeasePromise& promise,
                                             Purpose purpose, TimePoint now);
  /// Whether no earlier primary holds a lease from `peer`, nor, except for kClaim, can get one.
  [[nodiscard]] static bool has_ended_promise(const GroupView& view, const LeasePromise& promise,
                                              Purpose purpose, const Heartbeat& peer);
  /// Whether no earlier primary can hold a lease.
  [[nodiscard]] bool ends_earlier_epochs(const GroupState& state) const;
  /// Whether, in addition, one of the reported logs has every committed entry.
  [[nodiscard]] bool covers_commits(const GroupState& state) const;
};

}  // namespace rangefs
