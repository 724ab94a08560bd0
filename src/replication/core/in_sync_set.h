#pragma once

#include "replication/core/commit_tracker.h"

namespace rangefs {

/// Whether a standby that is no voter has caught up, so that only etcd can keep it from joining.
[[nodiscard]] bool has_waiting_standby(const GroupView& view, const StandbyTable& standbys,
                                       TimePoint now);

/// How a primary changes the in-sync set and the other fields of its state.
class InSyncSetPlanner {
 public:
  explicit InSyncSetPlanner(TimePoint now) : start_time_(now) {}

  /// The state that should follow the current one, or nothing. Precondition: the epoch has a start.
  [[nodiscard]] std::optional<GroupState> plan_state(const GroupView& view,
                                                     const StandbyTable& standbys,
                                                     const CommitTracker& commits, TimePoint now);

 private:
  TimePoint start_time_;
  /// When `GroupState::min_commit_position` may next be raised, and the interval before that.
  TimePoint position_record_time_;
  Duration position_record_interval_{};
};

}  // namespace rangefs
