#include "mount/mount_table_monitor.h"

#include <fcntl.h>

namespace rangefs::mount {

MountTableMonitor::MountTableMonitor(Scheduler& scheduler, RecordPublisher& publisher)
    : scheduler_(scheduler),
      publisher_(publisher),
      table_(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)) {
  handle_change();
}

void MountTableMonitor::handle_change() {
  if (has_queued_task_.exchange(true)) return;
  scheduler_.submit_task(
      reinterpret_cast<QueueId>(this),
      [this] {
        has_queued_task_ = false;
        publisher_.record_mountpoints();
        return true;
      },
      [](bool /*has_run*/) {});
}

}  // namespace rangefs::mount
