#include "admin/stall_monitor.h"

#include <fmt/format.h>

#include "admin/report_json.h"
#include "admin/server_slot.h"
#include "admin/wait_monitor.h"

namespace rangefs {

void StallMonitor::take_sample(const AttachedServer* attached) {
  if (attached != nullptr && !probe_.expired()) {
    ++stalled_sample_count_;
    return;
  }
  stalled_sample_count_ = 0;
  const auto probe = std::make_shared<bool>();
  probe_ = probe;
  if (attached == nullptr) return;
  attached->store.call_when_durable(attached->store.get_last_position(), [probe] {});
  attached->store.call_when_writable([probe] {});
}

void StallMonitor::check_health(Health& health) const {
  constexpr std::chrono::seconds kMinStallDuration{10};
  const Duration duration = stalled_sample_count_.load() * WaitMonitor::kSampleInterval;
  if (duration < kMinStallDuration) return;
  health.problems.push_back(fmt::format(
      "writes have been stalled for {:.0f} s; check the disk of the data directory and, "
      "in a group, the standbys",
      to_seconds(duration)));
}

}  // namespace rangefs
