#include "replication/core/slow_member_detector.h"

#include <algorithm>
#include <array>
#include <utility>

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

/// One pause of this process counts for at most this long.
constexpr Duration kMaxSampleDuration = 100ms;
constexpr double kMinSurgeCoreCount = 1;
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

/// Record updates are smaller than this, and a member below this rate is slow under any load.
constexpr double kMinBulkEntrySize = 16 << 10;
constexpr double kMinBulkBytesPerSecond = 16 << 20;

/// A probation ends after a period in which the standby was late for at most this fraction.
constexpr double kMaxProbationFraction = 0.02;
/// The period grows with each removal that comes soon after the end of a probation.
constexpr std::array<Duration, 5> kProbationDurations = {1s, 2s, 4s, 60s, 600s};
constexpr Duration kRelapseInterval = 30s;

/// If a successor is slow from its start too, the load is the cause and a handover gains nothing.
constexpr Duration kTrialDuration = 5s;
/// If the role has come back through handovers, bursts of load are passing it around.
constexpr Duration kRepeatedTrialDuration = 600s;

bool stands_out(double fraction, double minimum, double other_fraction) {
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

bool ProcessLoad::has_surged() const {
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

void SlowMemberDetector::judge_members(std::span<const StandbySample> standbys,
                                       const DiskState& disk, const ProcessLoad& load,
                                       TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(judgment_time_, now), kMaxSampleDuration);
  Progress& progress = open_history_entry(now);
  progress.sent = std::max(progress.sent, disk.sent_position.value_or(disk.tail.position));
  sent_entry_rate_.add_count(progress.sent, elapsed);
  sent_byte_rate_.add_count(disk.sent_byte_count, elapsed);
  const Duration latency = get_lag(&Progress::sent, progress.on_half_of_standbys, now);
  latency_nanoseconds_.add_sample(static_cast<double>(latency.count()), elapsed);
  judge_primary(standbys, disk.durable_position, load, elapsed, now);
  for (const StandbySample& standby : standbys) judge_standby(standby, standbys, elapsed, now);
}

bool SlowMemberDetector::is_standby_behind(const StandbySample& standby,
                                           std::span<const StandbySample> standbys,
                                           TimePoint now) const {
  // A slow primary feeds its standbys unevenly.
  if (is_primary_suspect_ || is_absorbing_bulk_writes(standby.name)) return false;
  const double least_loss_fraction =
      std::ranges::min(standbys, {}, &StandbySample::loss_fraction).loss_fraction;
  return stands_out(standby.loss_fraction, kSlowLossFraction, least_loss_fraction) ||
         is_late(&Progress::on_half_of_standbys, standby.acknowledged_position, now);
}

void SlowMemberDetector::judge_standby(const StandbySample& standby,
                                       std::span<const StandbySample> standbys, Duration elapsed,
                                       TimePoint now) {
  StandbyRecord& record = standbys_[standby.name];
  // A standby that has stopped is late too, but may return as soon as it has caught up.
  if (standby.round_trip == Duration::max()) record.probation.reset();
  // Only within one epoch does the difference of two positions count entries.
  record.entry_rate.add_count(standby.is_in_sync ? standby.acknowledged_position : 0, elapsed);
  const bool is_behind = is_standby_behind(standby, standbys, now);
  record.late_fraction.add_sample(is_behind ? 1 : 0, elapsed);

  StandbyRecord* best_other = nullptr;
  Duration best_round_trip = Duration::max();
  for (const StandbySample& other : standbys) {
    if (&other == &standby) continue;
    StandbyRecord& other_record = standbys_[other.name];
    if (best_other == nullptr ||
        other_record.late_fraction.value < best_other->late_fraction.value) {
      best_other = &other_record;
    }
    best_round_trip = std::min(best_round_trip, other.round_trip);
  }
  if (best_other == nullptr) return;
  const double other_fraction = best_other->late_fraction.value;
  // Its catch-up delayed no commit.
  if (!std::exchange(record.was_in_sync, standby.is_in_sync) && standby.is_in_sync) {
    record.late_fraction.value = 0;
  }

  if (!record.probation) {
    if (!standby.is_in_sync || !standby.is_healthy ||
        !stands_out(record.late_fraction.value, kSlowStandbyFraction, other_fraction)) {
      return;
    }
    begin_probation(record, now);
    best_other->probation.reset();  // It has just proved to be the faster one.
    return;
  }
  Probation& probation = *record.probation;
  if (is_behind) probation.late_duration += elapsed;
  // Without writes, only the round trip shows that the network is still slow.
  probation.had_short_round_trip |= !is_much_longer(standby.round_trip, best_round_trip);
  const Duration duration = kProbationDurations[record.probation_level];
  const double max_fraction = std::max(kMaxProbationFraction, 2 * other_fraction);
  if (probation.late_duration > max_fraction * duration || !probation.had_short_round_trip) {
    probation = {now};
  } else if (now - probation.start_time >= duration) {
    record.probation.reset();
    record.relapse_deadline = now + kRelapseInterval + duration;
  }
}

void SlowMemberDetector::begin_probation(StandbyRecord& record, TimePoint now) {
  const size_t next_level = std::min(record.probation_level + 1, kProbationDurations.size() - 1);
  record.probation_level = now < record.relapse_deadline ? next_level : 0;
  record.probation = {now};
}

void SlowMemberDetector::judge_primary(std::span<const StandbySample> standbys,
                                       uint64_t durable_position, const ProcessLoad& load,
                                       Duration elapsed, TimePoint now) {
  const auto holds_for_two_standbys = [&](const auto& predicate) {
    return std::ranges::count_if(standbys, [&](const StandbySample& standby) {
             return standby.is_healthy && predicate(standby);
           }) >= 2;
  };
  const auto is_stalled_beyond = [&](double fraction) {
    return holds_for_two_standbys([&](const StandbySample& standby) {
      return stands_out(load.get_stall_fraction(), fraction, standby.stall_fraction);
    });
  };
  const bool is_behind = is_late(&Progress::on_two_standbys, durable_position, now) ||
                         holds_for_two_standbys([&](const StandbySample& standby) {
                           return is_much_longer(standby.round_trip, standby.peer_round_trip) ||
                                  standby.loss_fraction > kSlowLossFraction;
                         });
  const bool is_loaded = has_bulk_writes() || load.has_surged();
  primary_late_fraction_.add_sample(is_behind && !is_loaded ? 1 : 0, elapsed);
  is_primary_suspect_ = is_behind || primary_late_fraction_.value > kSlowStandbyFraction ||
                        is_stalled_beyond(kSlowStandbyFraction);
  if (!is_primary_suspect_) {
    remaining_trial_duration_ -= std::min(remaining_trial_duration_, elapsed);
  }
  is_primary_slow_ = remaining_trial_duration_ == Duration{} && !is_loaded &&
                     (primary_late_fraction_.value > kSlowPrimaryFraction ||
                      is_stalled_beyond(kSlowPrimaryFraction)) &&
                     holds_for_two_standbys([&](const StandbySample& standby) {
                       return standby.is_in_sync && !is_standby_slow(standby.name);
                     });
}

void SlowMemberDetector::record_slow_predecessor(const std::string& name,
                                                 TimePoint own_handover_time, TimePoint now) {
  begin_probation(standbys_[name], now);
  remaining_trial_duration_ =
      now < own_handover_time + kRepeatedTrialDuration ? kRepeatedTrialDuration : kTrialDuration;
}

bool SlowMemberDetector::has_bulk_writes() const {
  return sent_byte_rate_.average.value >
         std::max(kMinBulkBytesPerSecond, kMinBulkEntrySize * sent_entry_rate_.average.value);
}

bool SlowMemberDetector::is_absorbing_bulk_writes(const std::string& name) const {
  const auto entry = standbys_.find(name);
  return has_bulk_writes() && entry != standbys_.end() &&
         2 * entry->second.entry_rate.average.value > sent_entry_rate_.average.value;
}

bool SlowMemberDetector::is_standby_slow(const std::string& name) const {
  const auto entry = standbys_.find(name);
  return entry != standbys_.end() && entry->second.probation;
}

}  // namespace rangefs
