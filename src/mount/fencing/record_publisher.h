#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "mount/fencing/mount_record.h"
#include "mount/process/posix_names.h"
#include "posix/fencing/fence_publisher.h"

namespace rangefs::mount {

/// The FencePublisher over the MountRecords of one mountpoint. Thread-safe.
class RecordPublisher final : public FencePublisher {
 public:
  /// Call before any other method.
  void set_records(MountStateWriter state, std::vector<MountRecord> predecessors) {
    state_ = std::move(state);
    predecessors_ = std::move(predecessors);
  }

  /// Adds each path at which the mount table has this mount, which `mount` can move or bind, to its
  /// record and to those of its predecessors. Can wait for the file systems above those paths.
  void record_mountpoints();

  [[nodiscard]] bool has_predecessor_with_locker() override;
  bool write_has_locker(bool has_locker) override;
  void report_fence(bool is_fenced, const std::set<ino_t>& inode_numbers) override;

 private:
  std::optional<MountStateWriter> state_;
  std::mutex mutex_;
  std::vector<MountRecord> predecessors_;
};

}  // namespace rangefs::mount
