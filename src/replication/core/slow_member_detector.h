#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "replication/core/group_types.h"
#include "replication/core/moving_average.h"

namespace rangefs {

/// How much CPU time a process uses, and how much it is denied. Not thread-safe.
class ProcessLoad {
 public:
  /// Timer delays below `min_stall_duration` do not count: a busy scheduler causes them too.
  explicit ProcessLoad(Duration min_stall_duration) : min_stall_duration_(min_stall_duration) {}

  /// During `elapsed`, the process used `cpu_time`, and a timer ran `timer_delay` late.
  void add_interval(Duration elapsed, Duration cpu_time, Duration timer_delay);

  /// The fraction of recent time in which a thread that was due did not run.
  [[nodiscard]] double get_stall_fraction() const { return stall_fraction_.value; }
  /// Whether the process has recently become much busier, which explains any slowness.
  [[nodiscard]] bool exceeds_baseline() const;

 private:
  Duration min_stall_duration_;
  MovingAverage stall_fraction_{std::chrono::seconds{1}};
  MovingAverage recent_core_count_{std::chrono::milliseconds{250}};
  MovingAverage usual_core_count_{std::chrono::seconds{10}};
};

/// How much of what this process sends on one connection is lost. Not thread-safe.
class PacketLoss {
 public:
  void add_counts(const SegmentCounts& counts, Duration elapsed);
  [[nodiscard]] double get_fraction() const;

 private:
  MovingRate sent_rate_{{std::chrono::milliseconds{500}}};
  MovingRate retransmitted_rate_{{std::chrono::milliseconds{500}}};
};

/// A primary's judgment of which members are much slower than the others. It compares members with
/// each other, so a load that slows them all makes none slow. Performs no I/O. Not thread-safe.
class SlowMemberDetector {
 public:
  struct StandbySample {
    std::string name;
    bool is_in_sync = false;
    bool is_healthy = false;  ///< It follows the log within the standby timeout.
    uint64_t acknowledged_position = 0;
    Duration round_trip{};       ///< To the primary. Duration::max() if it is unreachable.
    Duration peer_round_trip{};  ///< Between it and the nearest other standby.
    double stall_fraction = 0;
    double loss_fraction = 0;  ///< Of its log stream, in the worse direction.
  };

  /// Differences below `tolerance` never count.
  SlowMemberDetector(Duration tolerance, TimePoint now);

  /// Records how far the standbys are. Call it for each acknowledgement.
  void record_positions(std::span<uint64_t> acknowledged_positions, TimePoint now);
  /// Judges the time since the previous call. `disk` and `load` are those of the primary.
  void classify_members(std::span<const StandbySample> standbys, const DiskState& disk,
                        const ProcessLoad& load, TimePoint now);
  /// `name` was the previous primary, and handed over because it was slow. This member last did so
  /// at `own_handover_time`.
  void record_slow_predecessor(const std::string& name, TimePoint own_handover_time, TimePoint now);

  /// Whether the standby is persistently late while another is not.
  [[nodiscard]] bool is_standby_slow(const std::string& name) const;
  /// Whether large writes are streaming, and the standby stores them at least half as fast as they
  /// are logged. The whole queue then forms at the slowest standby, however small the difference.
  [[nodiscard]] bool has_bulk_write_lag(const std::string& name) const;
  /// How long ago the faster standbys passed `position`, or 0 if they have not.
  [[nodiscard]] Duration get_lag_behind_standbys(uint64_t position, TimePoint now) const {
    return get_lag(&Progress::on_half_of_standbys, position, now);
  }
  /// Whether this primary's disk, network or CPU is much slower than those of two standbys.
  [[nodiscard]] bool is_primary_slow() const { return is_primary_slow_; }

 private:
  /// The positions that had been reached at `time`. Each field ascends through `history_`.
  struct Progress {
    TimePoint time;
    uint64_t sent = 0;
    uint64_t on_half_of_standbys = 0;
    uint64_t on_two_standbys = 0;
  };

  struct StandbyRecord {
    MovingAverage late_fraction{std::chrono::seconds{2}};
    MovingRate entry_rate{{std::chrono::milliseconds{250}}};
    Duration outlier_duration{};  ///< For how long `late_fraction` has exceeded the others'.
    bool is_slow = false;
  };

  /// How long ago `field` first exceeded `position`, or 0 if it has not.
  [[nodiscard]] Duration get_lag(uint64_t Progress::*field, uint64_t position, TimePoint now) const;
  [[nodiscard]] bool is_much_longer(Duration duration, Duration reference) const;
  [[nodiscard]] bool is_late(uint64_t Progress::*field, uint64_t position, TimePoint now) const;
  [[nodiscard]] bool has_large_entries() const;
  [[nodiscard]] bool has_write_surge() const;
  Progress& open_history_entry(TimePoint now);
  void classify_standby(const StandbySample& standby, std::span<const StandbySample> standbys,
                        Duration elapsed, TimePoint now);
  void classify_primary(std::span<const StandbySample> standbys, uint64_t durable_position,
                        const ProcessLoad& load, Duration elapsed, TimePoint now);

  Duration tolerance_;
  TimePoint judgment_time_;
  std::deque<Progress> history_;
  /// How long the faster standbys take to acknowledge an entry.
  MovingAverage latency_nanoseconds_{std::chrono::milliseconds{500}};
  MovingRate sent_entry_rate_{{std::chrono::seconds{1}}};
  MovingRate sent_byte_rate_{{std::chrono::seconds{1}}};
  MovingRate reply_byte_rate_{{std::chrono::milliseconds{500}}};
  MovingRate small_reply_byte_rate_{{std::chrono::milliseconds{500}}};
  /// The same, over the time in which the network was not late.
  MovingAverage baseline_reply_byte_rate_{std::chrono::seconds{10}};
  MovingRate usual_byte_rate_{{std::chrono::seconds{10}}};
  std::map<std::string, StandbyRecord> standbys_;
  MovingAverage primary_late_fraction_{std::chrono::seconds{2}};
  /// How much longer this primary must keep up before it can count as slow.
  Duration remaining_trial_duration_{};
  bool is_primary_suspect_ = false;
  bool is_primary_slow_ = false;
};

}  // namespace rangefs
