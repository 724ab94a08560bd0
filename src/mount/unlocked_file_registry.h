#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <memory>
#include <mutex>
#include <vector>

namespace rangefs::mount {

struct Inode;
struct OpenHandle;

/// The open file descriptions through which no lock has been requested, by the process that opened
/// them. A lock in another file can guard them. See journal/mount-review.md. Thread-safe.
class UnlockedFileRegistry {
 public:
  /// `handle` must stay valid until it is removed.
  void add_handle(const OpenHandle& handle, Inode& inode);
  /// Does nothing if `handle` was already removed.
  void remove_handle(const OpenHandle& handle);
  /// The files of `process_id` whose size another client can have changed since they were opened.
  [[nodiscard]] std::vector<std::shared_ptr<Inode>> list_shared_inodes(pid_t process_id);

 private:
  using InodeByHandle = absl::flat_hash_map<const OpenHandle*, std::shared_ptr<Inode>>;

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, InodeByHandle> files_by_process_;
};

}  // namespace rangefs::mount
