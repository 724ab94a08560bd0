#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "base/time.h"
#include "mount/process/posix_names.h"
#include "posix/files/inode.h"

namespace rangefs::mount {

/// The files with several links of which this mount is removing one. The kernel decrements its copy
/// of the link count when the caller runs again. If it has taken the new count from another reply
/// by then, that copy is too low, and at 0 `link` fails with ENOENT. Thread-safe.
class LinkRemovalTable {
 public:
  /// For an entry of a file with several links.
  void record_entry(fuse_ino_t parent, std::string_view name, fuse_ino_t node_id);
  /// For an UNLINK, or the target of a RENAME. Keep the result until the reply.
  [[nodiscard]] std::shared_ptr<void> begin_removal(fuse_ino_t parent, std::string_view name,
                                                    pid_t thread_id);
  /// Whether the kernel must not take the link count in `attributes` from a reply to `thread_id`.
  [[nodiscard]] bool must_hide_link_count(const Inode& inode, const client::Attributes& attributes,
                                          pid_t thread_id);

 private:
  struct Removal {
    pid_t thread_id = 0;
    std::atomic<TimePoint> expiry_time = TimePoint::max();
  };

  std::mutex mutex_;
  /// By the hash of parent and name. The removal's own LOOKUP precedes it, so recent ones suffice.
  absl::flat_hash_map<size_t, fuse_ino_t> entries_;
  absl::flat_hash_map<size_t, fuse_ino_t> previous_entries_;
  /// The kernel locks a file for each removal, so only the latest one can be unfinished.
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<Removal>> removals_;
};

}  // namespace rangefs::mount
