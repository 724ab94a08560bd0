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
/// A busy scheduler delays any timer by a time slice or two.
constexpr Duration kMinStallDuration = 5ms;
constexpr double kMinSurgeCoreCount = 0.5;
constexpr double kMinSurgeFactor = 1.25;

constexpr Duration kHistoryResolution = 1ms;
constexpr Duration kHistoryDuration = 2s;

/// A standby that is always late reaches this fraction after 0.2 s, and a primary after 0.7 s.
constexpr double kSlowStandbyFraction = 0.1;
constexpr double kSlowPrimaryFraction = 0.3;
/// The fraction must also be this many times another member's.
constexpr double kMinFractionRatio = 3;

/// A probation ends after a period in which the standby was late for at most this fraction.
constexpr double kMaxProbationFraction = 0.02;
/// The period grows with each removal that comes soon after the end of a probation.
constexpr std::array<Duration, 5> kProbationDurations = {1s, 2s, 4s, 60s, 600s};
constexpr Duration kRelapseInterval = 30s;

/// If a successor is slow from its start too, the load is the cause and a handover gains nothing.
constexpr Duration kTrialDuration = 5s;

}  // namespace

void ProcessLoad::add_interval(Duration elapsed, Duration cpu_time, Duration timer_delay) {
  const double core_count = Seconds{cpu_time} / elapsed;
  const double stall_fraction =
      timer_delay < kMinStallDuration ? 0 : Seconds{timer_delay} / elapsed;
  const Duration weight = std::min(elapsed, kMaxSampleDuration);
  stall_fraction_.add_sample(stall_fraction, weight);
  recent_core_count_.add_sample(core_count, weight);
  usual_core_count_.add_sample(core_count, weight);
}

bool ProcessLoad::has_surged() const {
  return recent_core_count_.value >
         std::max(kMinSurgeCoreCount, kMinSurgeFactor * usual_core_count_.value);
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
                                       uint64_t tail_position, uint64_t durable_position,
                                       const ProcessLoad& load, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(judgment_time_, now), kMaxSampleDuration);
  Progress& progress = open_history_entry(now);
  progress.logged = std::max(progress.logged, tail_position);
  const Duration latency = get_lag(&Progress::logged, progress.on_half_of_standbys, now);
  latency_nanoseconds_.add_sample(static_cast<double>(latency.count()), elapsed);
  for (const StandbySample& standby : standbys) judge_standby(standby, standbys, elapsed, now);
  judge_primary(standbys, durable_position, load, elapsed, now);
}

void SlowMemberDetector::judge_standby(const StandbySample& standby,
                                       std::span<const StandbySample> standbys, Duration elapsed,
                                       TimePoint now) {
  StandbyRecord& record = standbys_[standby.name];
  // A standby that has stopped is late too, but may return as soon as it has caught up.
  if (standby.round_trip == Duration::max()) record.probation.reset();
  const bool is_behind =
      is_late(&Progress::on_half_of_standbys, standby.acknowledged_position, now);
  record.late_fraction.add_sample(is_behind ? 1 : 0, elapsed);
  // Its catch-up delayed no commit.
  if (!std::exchange(record.was_in_sync, standby.is_in_sync) && standby.is_in_sync) {
    record.late_fraction.value = 0;
  }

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

  if (!record.probation) {
    const double limit = std::max(kSlowStandbyFraction, kMinFractionRatio * other_fraction);
    if (!standby.is_in_sync || record.late_fraction.value <= limit) return;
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
             return standby.is_in_sync && !is_standby_slow(standby.name) && predicate(standby);
           }) >= 2;
  };
  const bool is_disk_late = is_late(&Progress::on_two_standbys, durable_position, now);
  const bool is_network_late = holds_for_two_standbys([&](const StandbySample& standby) {
    return is_much_longer(standby.round_trip, standby.peer_round_trip);
  });
  primary_late_fraction_.add_sample(is_disk_late || is_network_late ? 1 : 0, elapsed);
  const double stall_fraction = load.get_stall_fraction();
  if (std::max(primary_late_fraction_.value, stall_fraction) < kSlowStandbyFraction) {
    remaining_trial_duration_ -= std::min(remaining_trial_duration_, elapsed);
  }
  is_primary_slow_ = remaining_trial_duration_ == Duration{} && !load.has_surged() &&
                     holds_for_two_standbys([&](const StandbySample& standby) {
                       return primary_late_fraction_.value > kSlowPrimaryFraction ||
                              stall_fraction > std::max(kSlowPrimaryFraction,
                                                        kMinFractionRatio * standby.stall_fraction);
                     });
}

void SlowMemberDetector::record_slow_predecessor(const std::string& name, TimePoint now) {
  begin_probation(standbys_[name], now);
  remaining_trial_duration_ = kTrialDuration;
}

bool SlowMemberDetector::is_standby_slow(const std::string& name) const {
  const auto entry = standbys_.find(name);
  return entry != standbys_.end() && entry->second.probation;
}

}  // namespace rangefs
