#include "replication/core/slow_member_detector.h"

#include <algorithm>
#include <utility>

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

/// One pause of this process counts for at most this long.
constexpr Duration kMaxSampleDuration = 100ms;
constexpr double kMinSurgeCoreCount = 1;
constexpr double kMinSurgeBytesPerSecond = 8 << 20;
constexpr double kMinSurgeFactor = 1.25;

/// Keeps a few retransmissions on a quiet connection from counting as heavy loss.
constexpr double kMinSegmentsPerSecond = 200;
/// Loss stalls a stream for 200 ms at a time, too rarely for the lag to show it promptly.
constexpr double kSlowLossFraction = 0.02;

constexpr Duration kHistoryResolution = 1ms;
constexpr Duration kHistoryDuration = 2s;

/// A standby that is always late reaches this fraction after 0.2 s, and a primary after 0.7 s.
constexpr double kSlowStandbyFraction = 0.1;
constexpr double kSlowPrimaryFraction = 0.3;
/// The fraction must also be this many times another member's.
constexpr double kMinFractionRatio = 3;
/// Longer than the effect of one stall below the standby timeout.
constexpr Duration kMinOutlierDuration = 1500ms;
/// A standby whose timers are late more often has no spare CPU time, and would serve no faster.
constexpr double kMaxSuccessorStallFraction = 0.05;

/// Record updates are smaller than this, and a standby below this rate is slow under any load.
constexpr double kMinBulkEntrySize = 16 << 10;
constexpr double kMinBulkBytesPerSecond = 16 << 20;

/// If a successor is slow from its start too, the load is the cause and a handover gains nothing.
constexpr Duration kTrialDuration = 5s;
/// If the role has come back through handovers, bursts of load are passing it around.
constexpr Duration kRepeatedTrialDuration = 600s;

bool is_outlier(double fraction, double minimum, double other_fraction) {
  return fraction > std::max(minimum, kMinFractionRatio * other_fraction);
}

}  // namespace

void ProcessLoad::add_interval(Duration elapsed, Duration cpu_time, Duration timer_delay) {
  const double core_count = Seconds{cpu_time} / elapsed;
  const double stall_fraction =
      timer_delay < min_stall_duration_ ? 0 : Seconds{timer_delay} / elapsed;
  const Duration weight = std::min(elapsed, kMaxSampleDuration);
  stall_fraction_.add_sample(stall_fraction, weight);
  recent_core_count_.add_sample(core_count, weight);
  usual_core_count_.add_sample(core_count, weight);
}

bool ProcessLoad::exceeds_baseline() const {
  return recent_core_count_.value >
         std::max(kMinSurgeCoreCount, kMinSurgeFactor * usual_core_count_.value);
}

void PacketLoss::add_counts(const SegmentCounts& counts, Duration elapsed) {
  sent_rate_.add_count(counts.sent, elapsed);
  retransmitted_rate_.add_count(counts.retransmitted, elapsed);
}

double PacketLoss::get_fraction() const {
  return retransmitted_rate_.average.value /
         std::max(sent_rate_.average.value, kMinSegmentsPerSecond);
}

SlowMemberDetector::SlowMemberDetector(Duration tolerance, TimePoint now)
    : tolerance_(tolerance), judgment_time_(now), history_{{now}} {}

SlowMemberDetector::Progress& SlowMemberDetector::open_history_entry(TimePoint now) {
  if (now - history_.back().time >= kHistoryResolution) {
    history_.push_back(history_.back());
    history_.back().time = now;
  }
  while (now - history_.front().time > kHistoryDuration) history_.pop_front();
  return history_.back();
}

void SlowMemberDetector::record_positions(std::span<uint64_t> acknowledged_positions,
                                          TimePoint now) {
  if (acknowledged_positions.size() < 2) return;
  std::ranges::sort(acknowledged_positions, std::greater{});
  Progress& progress = open_history_entry(now);
  progress.on_half_of_standbys =
      std::max(progress.on_half_of_standbys,
               acknowledged_positions[(acknowledged_positions.size() - 1) / 2]);
  progress.on_two_standbys = std::max(progress.on_two_standbys, acknowledged_positions[1]);
}

Duration SlowMemberDetector::get_lag(uint64_t Progress::*field, uint64_t position,
                                     TimePoint now) const {
  const auto entry = std::ranges::upper_bound(history_, position, {}, field);
  return entry == history_.end() ? Duration{} : now - entry->time;
}

bool SlowMemberDetector::is_much_longer(Duration duration, Duration reference) const {
  return (duration - tolerance_) / 2 > reference;
}

bool SlowMemberDetector::is_late(uint64_t Progress::*field, uint64_t position,
                                 TimePoint now) const {
  return is_much_longer(get_lag(field, position, now),
                        Duration{static_cast<int64_t>(latency_nanoseconds_.value)});
}

void SlowMemberDetector::classify_members(std::span<const StandbySample> standbys,
                                          const DiskState& disk, const ProcessLoad& load,
                                          TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(judgment_time_, now), kMaxSampleDuration);
  Progress& progress = open_history_entry(now);
  progress.sent = std::max(progress.sent, disk.sent_position.value_or(disk.tail.position));
  sent_entry_rate_.add_count(progress.sent, elapsed);
  sent_byte_rate_.add_count(disk.sent_byte_count, elapsed);
  reply_byte_rate_.add_count(disk.reply_byte_count, elapsed);
  small_reply_byte_rate_.add_count(disk.small_reply_byte_count, elapsed);
  usual_byte_rate_.add_count(disk.sent_byte_count, elapsed);
  const Duration latency = get_lag(&Progress::sent, progress.on_half_of_standbys, now);
  latency_nanoseconds_.add_sample(static_cast<double>(latency.count()), elapsed);
  classify_primary(standbys, disk.durable_position, load, elapsed, now);
  for (const StandbySample& standby : standbys) classify_standby(standby, standbys, elapsed, now);
}

void SlowMemberDetector::classify_standby(const StandbySample& standby,
                                          std::span<const StandbySample> standbys, Duration elapsed,
                                          TimePoint now) {
  StandbyRecord& record = standbys_[standby.name];
  // Only within one epoch does the difference of two positions count entries.
  record.entry_rate.add_count(standby.is_in_sync ? standby.acknowledged_position : 0, elapsed);
  // A standby that has stopped, or is catching up afterwards, is late without being slow.
  if (standby.round_trip == Duration::max() || (!standby.is_in_sync && !record.is_slow)) {
    record = {.entry_rate = record.entry_rate};
    return;
  }
  if (has_bulk_write_lag(standby.name)) return;

  bool is_behind = is_late(&Progress::on_half_of_standbys, standby.acknowledged_position, now);
  double other_fraction = 1;
  for (const StandbySample& other : standbys) {
    if (&other == &standby) continue;
    is_behind |= is_outlier(standby.loss_fraction, kSlowLossFraction, other.loss_fraction) ||
                 is_much_longer(standby.round_trip, other.round_trip);
    other_fraction = std::min(other_fraction, standbys_[other.name].late_fraction.value);
  }
  record.late_fraction.add_sample(is_behind ? 1 : 0, elapsed);
  const double hysteresis_factor = record.is_slow ? 2 : 1;
  const bool is_late_outlier = is_outlier(hysteresis_factor * record.late_fraction.value,
                                          kSlowStandbyFraction, other_fraction);
  // A slow primary feeds its standbys unevenly.
  record.outlier_duration =
      is_late_outlier && !is_primary_suspect_ ? record.outlier_duration + elapsed : Duration{};
  record.is_slow =
      is_late_outlier && (record.is_slow || record.outlier_duration >= kMinOutlierDuration);
}

void SlowMemberDetector::classify_primary(std::span<const StandbySample> standbys,
                                          uint64_t durable_position, const ProcessLoad& load,
                                          Duration elapsed, TimePoint now) {
  const auto holds_for_two_standbys = [&](const auto& predicate) {
    return std::ranges::count_if(standbys, [&](const StandbySample& standby) {
             return standby.is_healthy && predicate(standby);
           }) >= 2;
  };
  const auto is_stalled_beyond = [&](double fraction) {
    return holds_for_two_standbys([&](const StandbySample& standby) {
      return is_outlier(load.get_stall_fraction(), fraction, standby.stall_fraction);
    });
  };
  // Readers would saturate the link of any successor too.
  const bool has_bulk_reads = reply_byte_rate_.average.value > kMinSurgeBytesPerSecond;
  const bool is_network_late = holds_for_two_standbys([&](const StandbySample& standby) {
    return is_much_longer(standby.round_trip, standby.peer_round_trip) ||
           standby.loss_fraction > kSlowLossFraction;
  });
  // Record reads are the normal load. They explain a delay only at a rate that the link has not
  // carried without one.
  const double small_reply_rate = small_reply_byte_rate_.average.value;
  if (!is_network_late) baseline_reply_byte_rate_.add_sample(small_reply_rate, elapsed);
  const bool has_read_surge =
      small_reply_rate >
      std::max(kMinSurgeBytesPerSecond, kMinSurgeFactor * baseline_reply_byte_rate_.value);
  const bool is_behind = is_late(&Progress::on_two_standbys, durable_position, now) ||
                         (is_network_late && !has_bulk_reads && !has_read_surge);
  const bool is_loaded = has_large_entries() || has_write_surge() || load.exceeds_baseline();
  primary_late_fraction_.add_sample(is_behind && !is_loaded ? 1 : 0, elapsed);
  // Under load the fraction says nothing. Otherwise it tells one late sync from a slow primary.
  is_primary_suspect_ = (is_behind && is_loaded) ||
                        primary_late_fraction_.value > kSlowStandbyFraction ||
                        is_stalled_beyond(kSlowStandbyFraction);
  if (!is_primary_suspect_) {
    remaining_trial_duration_ -= std::min(remaining_trial_duration_, elapsed);
  }
  is_primary_slow_ = remaining_trial_duration_ == Duration{} && !is_loaded &&
                     (primary_late_fraction_.value > kSlowPrimaryFraction ||
                      is_stalled_beyond(kSlowPrimaryFraction)) &&
                     holds_for_two_standbys([&](const StandbySample& standby) {
                       return standby.is_in_sync && !is_standby_slow(standby.name) &&
                              standby.stall_fraction < kMaxSuccessorStallFraction;
                     });
}

void SlowMemberDetector::record_slow_predecessor(const std::string& name,
                                                 TimePoint own_handover_time, TimePoint now) {
  standbys_[name].is_slow = true;
  standbys_[name].late_fraction.value = kSlowStandbyFraction;
  remaining_trial_duration_ =
      now < own_handover_time + kRepeatedTrialDuration ? kRepeatedTrialDuration : kTrialDuration;
}

bool SlowMemberDetector::has_large_entries() const {
  return sent_byte_rate_.average.value >
         kMinBulkEntrySize * std::max(sent_entry_rate_.average.value, 1.0);
}

// Writes can saturate a link while the process uses little CPU time.
bool SlowMemberDetector::has_write_surge() const {
  return sent_byte_rate_.average.value >
         std::max(kMinSurgeBytesPerSecond, kMinSurgeFactor * usual_byte_rate_.average.value);
}

bool SlowMemberDetector::has_bulk_write_lag(const std::string& name) const {
  const auto entry = standbys_.find(name);
  return has_large_entries() && sent_byte_rate_.average.value > kMinBulkBytesPerSecond &&
         entry != standbys_.end() &&
         2 * entry->second.entry_rate.average.value > sent_entry_rate_.average.value;
}

bool SlowMemberDetector::is_standby_slow(const std::string& name) const {
  const auto entry = standbys_.find(name);
  return entry != standbys_.end() && entry->second.is_slow;
}

}  // namespace rangefs
