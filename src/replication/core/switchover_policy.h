#pragma once

#include <tl/expected.hpp>

#include "replication/core/commit_tracker.h"

namespace rangefs {

/// Decides when a primary hands over, and to whom. It only proposes: safety does not depend on it.
class SwitchoverPolicy {
 public:
  struct Decision {
    std::string successor;
    std::string_view reason;  ///< For the log. A string literal.
    /// The primary cannot feed its standbys, so its longer log must not be elected again.
    bool is_primary_slow = false;
  };

  explicit SwitchoverPolicy(TimePoint now);

  /// The primary's durable position has advanced.
  void record_disk_progress(TimePoint now) { disk_progress_time_ = disk_parity_time_ = now; }
  /// See `GroupMember::begin_handover`.
  void request_switchover(const std::string& successor, TimePoint deadline);
  /// Runs the timers. A result means that the primary must step down now.
  [[nodiscard]] std::optional<Decision> plan_switchover(const GroupView& view,
                                                        const StandbyTable& standbys,
                                                        const CommitTracker& commits,
                                                        TimePoint now);
  /// See `GroupMember::get_planned_successor`.
  [[nodiscard]] const std::string& get_planned_successor() const { return planned_successor_; }

 private:
  /// Empty unless a switchover is due.
  [[nodiscard]] std::string_view find_switchover_reason(const GroupView& view,
                                                        const StandbyTable& standbys,
                                                        const CommitTracker& commits,
                                                        TimePoint now) const;

  TimePoint disk_progress_time_;
  TimePoint disk_parity_time_;  ///< When this disk last progressed, or kept up with the standbys.
  TimePoint serving_time_;      ///< When this primary last held the lease.
  TimePoint free_space_time_;   ///< When this disk last had free space.
  TimePoint
      join_wait_time_;  ///< Since when a standby has waited to join, which a successor allows.
  std::string planned_successor_;
  std::string requested_successor_;
  TimePoint switchover_deadline_ = TimePoint::max();
};

/// See `GroupMember::find_successor`.
[[nodiscard]] tl::expected<std::string, std::string> select_successor(const GroupView& view,
                                                                      const StandbyTable& standbys,
                                                                      const std::string& name,
                                                                      TimePoint now);

}  // namespace rangefs
