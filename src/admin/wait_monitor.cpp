#include "admin/wait_monitor.h"

#include <fmt/format.h>

#include "admin/report_json.h"

namespace rangefs {
namespace {

constexpr Duration kMinSampledWait = std::chrono::milliseconds{500};
constexpr std::chrono::seconds kMinWarningWait{2};

}  // namespace

void WaitMonitor::take_sample(const AttachedServer* attached) {
  const ServerStatistics statistics =
      attached != nullptr ? attached->server.get_statistics() : ServerStatistics{};
  // A wait that outlasts its parking changes one of these. Without one, no file need be visited.
  const int64_t sign_count =
      statistics.retry_replies + statistics.locks_denied + statistics.local_wait_reports;
  const bool has_new_sign = std::exchange(previous_sign_count_, sign_count) != sign_count;
  Duration longest_wait{};
  size_t long_wait_count = 0;
  if (attached != nullptr && (has_new_sign || get_longest_wait() > Duration{})) {
    for (const CurrentWait& wait : attached->server.list_waits(BootClock::now(), kMinSampledWait)) {
      longest_wait = std::max(longest_wait, wait.duration);
      if (wait.duration >= kMinWarningWait) ++long_wait_count;
    }
  }
  longest_wait_ = longest_wait;
  long_wait_count_ = long_wait_count;
  timeline_.finish_sample(get_calendar_time(), statistics, longest_wait);
}

void WaitMonitor::check_health(Health& health) const {
  if (const size_t count = long_wait_count_; count > 0) {
    health.warnings.push_back(
        fmt::format("requests that have waited for more than {} s: {}, the longest for {:.0f} s; "
                    "`rangefs admin waits` names the holders",
                    kMinWarningWait.count(), count, to_seconds(get_longest_wait())));
  }
}

}  // namespace rangefs
