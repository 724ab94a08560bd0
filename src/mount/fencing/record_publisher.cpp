#include "mount/fencing/record_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "mount/fencing/fence_report.h"
#include "mount/process/mount_table.h"

namespace rangefs::mount {

void RecordPublisher::record_mountpoints() {
  std::unique_lock lock{mutex_};
  std::vector<MountRecord> records = predecessors_;
  lock.unlock();
  if (!state_) return;
  records.push_back(state_->get_record());
  for (const MountEntry& entry : read_mount_table()) {
    if (entry.device != records.back().get_device()) continue;
    for (const MountRecord& record : records) {
      const auto added = record.add_mountpoint(entry.mountpoint);
      if (!added) spdlog::error("{}", added.error());
    }
  }
}

bool RecordPublisher::has_predecessor_with_locker() {
  const std::lock_guard lock{mutex_};
  std::erase_if(predecessors_, [](const MountRecord& record) {
    // In this order, because a running mount can get a locker at any time.
    return !record.is_active() || (!record.is_running() && !record.may_have_locker());
  });
  return std::ranges::any_of(predecessors_, &MountRecord::fences_successor);
}

bool RecordPublisher::write_has_locker(bool has_locker) {
  return state_ && state_->write_has_locker(has_locker);
}

void RecordPublisher::report_fence(bool is_fenced, const std::set<ino_t>& inode_numbers) {
  std::unique_lock lock{mutex_};
  const std::vector<MountRecord> predecessors = predecessors_;
  lock.unlock();
  if (!state_) return;
  state_->write_lost_files(inode_numbers);
  if (!is_fenced && inode_numbers.empty()) return spdlog::info("the mount is no longer fenced");
  for (const std::string& cause : list_fence_causes(state_->get_record(), predecessors)) {
    spdlog::error("every {} fails with EIO, because {}",
                  is_fenced ? "change and open for writing" : "lock and store into a mapping",
                  cause);
  }
}

}  // namespace rangefs::mount
