#pragma once

#include "replication/core/group_view.h"
#include "replication/core/response_timeout.h"

namespace rangefs {

/// What a primary knows about its standbys: their positions and leases, and which of them keep up.
class StandbyTable {
 public:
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
    /// Of the first heartbeat to it since its last acknowledgement or renewal of the lease.
    std::optional<TimePoint> probe_time;
    bool has_stream_failed = false;
  };

  StandbyTable(const GroupView& view, TimePoint now);

  void record_acknowledgement(const Replica& replica, uint64_t position, TimePoint now);
  /// Returns whether that extends the lease from `replica`.
  bool record_lease(const Replica& replica, TimePoint lease_expiry, TimePoint now);
  /// `name` has a new process, whose disk may be an image that does not remember the promise.
  void drop_lease(const std::string& name);
  void record_stream_failure(const std::string& name);
  void record_sent_heartbeats(TimePoint now);
  /// The timers of this process have run `delay` late.
  void record_timer_delay(Duration delay, TimePoint now) {
    response_timeout_.record_delay(delay, now);
  }
  /// Measures the lag of each standby that has reached its target, and sets the next target.
  void update_targets(const GroupView& view, uint64_t epoch_start, TimePoint now);
  void detect_slow_members(const GroupView& view, const ProcessLoad& load, TimePoint now);

  /// Null unless the standby has the disk of `replica`.
  [[nodiscard]] const Standby* find_standby(const Replica& replica) const;
  [[nodiscard]] const std::map<std::string, Standby>& get_standbys() const { return standbys_; }
  /// Whether the standby renews the lease and follows the log within the standby timeout.
  [[nodiscard]] bool is_healthy(const GroupView& view, const Replica& replica, TimePoint now) const;
  /// Whether a voter trails, so that heartbeats must show which standbys run.
  [[nodiscard]] bool needs_probe(const GroupView& view, TimePoint now) const;
  /// Whether the standby trails, and has answered nothing for the ResponseTimeout while another
  /// has. One that only waits for its disk answers heartbeats.
  [[nodiscard]] bool is_unresponsive(const GroupView& view, const Replica& replica,
                                     TimePoint now) const;
  [[nodiscard]] SlowMemberDetector& get_detector() { return detector_; }
  [[nodiscard]] const SlowMemberDetector& get_detector() const { return detector_; }

 private:
  Standby& find_or_reset_standby(const Replica& replica, TimePoint now);
  void record_response(Standby& standby, TimePoint now);
  [[nodiscard]] uint64_t select_target_position(const GroupView& view, const std::string& name,
                                                TimePoint now) const;

  std::map<std::string, Standby> standbys_;
  SlowMemberDetector detector_;
  ResponseTimeout response_timeout_;
  Duration standby_timeout_;
  TimePoint response_time_;  ///< The latest of any standby.
};

}  // namespace rangefs
