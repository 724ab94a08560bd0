#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "replication/core/moving_average.h"

namespace rangefs {

/// How much CPU time a process uses, and how much it is denied. Not thread-safe.
class ProcessLoad {
 public:
  /// During `elapsed`, the process used `cpu_time`, and a timer ran `timer_delay` late.
  void add_interval(Duration elapsed, Duration cpu_time, Duration timer_delay);

  /// The fraction of recent time in which a thread that was due did not run.
  [[nodiscard]] double get_stall_fraction() const { return stall_fraction_.value; }
  /// Whether the process has recently become much busier, which explains any slowness.
  [[nodiscard]] bool has_surged() const;

 private:
  MovingAverage stall_fraction_{std::chrono::seconds{1}};
  MovingAverage recent_core_count_{std::chrono::milliseconds{250}};
  MovingAverage usual_core_count_{std::chrono::seconds{10}};
};

/// A primary's judgment of which members are much slower than the others. It compares members with
/// each other, so a load that slows them all makes none slow. Performs no I/O. Not thread-safe.
class SlowMemberDetector {
 public:
  struct StandbySample {
    std::string name;
    bool is_in_sync = false;
    uint64_t acknowledged_position = 0;
    Duration round_trip{};       ///< To the primary. Duration::max() if it is unreachable.
    Duration peer_round_trip{};  ///< Between it and the nearest other standby.
    double stall_fraction = 0;
  };

  /// Differences below `tolerance` never count.
  SlowMemberDetector(Duration tolerance, TimePoint now);

  /// Records how far the standbys are. Call it for each acknowledgement.
  void record_positions(std::span<uint64_t> acknowledged_positions, TimePoint now);
  /// Judges the time since the previous call. Positions are those of the primary.
  void judge_members(std::span<const StandbySample> standbys, uint64_t tail_position,
                     uint64_t durable_position, const ProcessLoad& load, TimePoint now);
  /// `name` was the previous primary, and handed over because it was slow.
  void record_slow_predecessor(const std::string& name, TimePoint now);

  /// True from the time that a standby has delayed commits until it has passed a probation.
  [[nodiscard]] bool is_standby_slow(const std::string& name) const;
  /// Whether this primary's disk, network or CPU is much slower than those of two standbys.
  [[nodiscard]] bool is_primary_slow() const { return is_primary_slow_; }

 private:
  /// The positions that had been reached at `time`. Each field ascends through `history_`.
  struct Progress {
    TimePoint time;
    uint64_t logged = 0;
    uint64_t on_half_of_standbys = 0;
    uint64_t on_two_standbys = 0;
  };

  struct Probation {
    TimePoint start_time;
    Duration late_duration{};
    bool had_short_round_trip = false;
  };

  struct StandbyRecord {
    MovingAverage late_fraction{std::chrono::seconds{2}};
    bool was_in_sync = false;
    std::optional<Probation> probation;  ///< Present while the standby counts as slow.
    size_t probation_level = 0;
    TimePoint relapse_deadline = TimePoint::min();
  };

  /// How long ago `field` first exceeded `position`, or 0 if it has not.
  [[nodiscard]] Duration get_lag(uint64_t Progress::*field, uint64_t position, TimePoint now) const;
  [[nodiscard]] bool is_much_longer(Duration duration, Duration reference) const;
  [[nodiscard]] bool is_late(uint64_t Progress::*field, uint64_t position, TimePoint now) const;
  Progress& open_history_entry(TimePoint now);
  void judge_standby(const StandbySample& standby, std::span<const StandbySample> standbys,
                     Duration elapsed, TimePoint now);
  void judge_primary(std::span<const StandbySample> standbys, uint64_t durable_position,
                     const ProcessLoad& load, Duration elapsed, TimePoint now);
  static void begin_probation(StandbyRecord& record, TimePoint now);

  Duration tolerance_;
  TimePoint judgment_time_;
  std::deque<Progress> history_;
  /// How long the faster standbys take to acknowledge an entry.
  MovingAverage latency_nanoseconds_{std::chrono::milliseconds{500}};
  std::map<std::string, StandbyRecord> standbys_;
  MovingAverage primary_late_fraction_{std::chrono::seconds{2}};
  /// How much longer this primary must keep up before it can count as slow.
  Duration remaining_trial_duration_{};
  bool is_primary_slow_ = false;
};

}  // namespace rangefs
