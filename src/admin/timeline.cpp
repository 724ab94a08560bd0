#include "admin/timeline.h"

#include <absl/time/time.h>

#include <map>

#include "admin/report_json.h"

namespace rangefs {
namespace {

std::string format_unix_seconds(int64_t seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(seconds),
                          absl::UTCTimeZone());
}

}  // namespace

void Timeline::record_wait(WaitKind kind, Duration wait) {
  auto& totals = current_waits_.at(static_cast<size_t>(kind));
  raise_maximum(totals.max_nanoseconds, wait.count());
  ++totals.count;
}

void Timeline::finish_sample(CalendarTime time, const ServerStatistics& statistics,
                             Duration longest_wait) {
  const std::lock_guard lock{mutex_};
  const int64_t previous_count =
      std::exchange(previous_lock_request_count_, statistics.lock_requests);
  Sample& sample = samples_.emplace_back(
      Sample{.time = time,
             .longest_wait = longest_wait,
             .lock_request_count = std::max<int64_t>(statistics.lock_requests - previous_count, 0),
             .delegation_count = statistics.delegations});
  for (size_t index = 0; index < current_waits_.size(); ++index) {
    sample.waits[index] = {current_waits_[index].count.exchange(0),
                           current_waits_[index].max_nanoseconds.exchange(0)};
  }
  if (samples_.size() > static_cast<size_t>(kRetention.count())) samples_.pop_front();
}

AdminJson Timeline::describe_window(CalendarTime now, std::chrono::seconds window) const {
  window = std::clamp(window, std::chrono::seconds{1}, kRetention);
  const int64_t interval_seconds = (window.count() + kMaxRowCount - 1) / kMaxRowCount;
  // Aligned to the clock, so that an interval keeps its figures from one call to the next.
  std::map<int64_t, Sample> intervals;
  std::unique_lock lock{mutex_};
  for (auto sample = samples_.rbegin(); sample != samples_.rend() && sample->time > now - window;
       ++sample) {
    if (sample->time > now) continue;  // The clock was set back.
    Sample& sum = intervals[sample->time.time_since_epoch().count() / interval_seconds];
    for (size_t index = 0; index < sum.waits.size(); ++index) {
      auto& [count, max_nanoseconds] = sum.waits[index];
      count += sample->waits[index].count;
      max_nanoseconds = std::max(max_nanoseconds, sample->waits[index].max_nanoseconds);
    }
    sum.longest_wait = std::max(sum.longest_wait, sample->longest_wait);
    sum.lock_request_count += sample->lock_request_count;
    sum.delegation_count = std::max(sum.delegation_count, sample->delegation_count);
  }
  lock.unlock();

  auto rows = AdminJson::array();
  for (const auto& [index, sum] : intervals) {
    const auto& handoffs = sum.waits[static_cast<size_t>(WaitKind::kHandoff)];
    const auto& lock_waits = sum.waits[static_cast<size_t>(WaitKind::kLock)];
    const auto& range_waits = sum.waits[static_cast<size_t>(WaitKind::kRange)];
    rows.push_back({{"time", format_unix_seconds(index * interval_seconds)},
                    {"handoff_waits", handoffs.count},
                    {"max_handoff_wait_seconds", to_seconds(Duration{handoffs.max_nanoseconds})},
                    {"range_waits", range_waits.count},
                    {"max_range_wait_seconds", to_seconds(Duration{range_waits.max_nanoseconds})},
                    {"lock_waits", lock_waits.count},
                    {"max_lock_wait_seconds", to_seconds(Duration{lock_waits.max_nanoseconds})},
                    {"max_unfinished_wait_seconds", to_seconds(sum.longest_wait)},
                    {"recalls", sum.waits[static_cast<size_t>(WaitKind::kRecall)].count},
                    {"lock_requests", sum.lock_request_count},
                    {"delegations", sum.delegation_count}});
  }
  return {{"end_time", format_unix_seconds(now.time_since_epoch().count())},
          {"interval_seconds", interval_seconds},
          {"intervals", std::move(rows)}};
}

}  // namespace rangefs
