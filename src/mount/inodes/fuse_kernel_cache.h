#pragma once

#include <fuse_lowlevel.h>

#include <mutex>
#include <string>

#include "mount/inodes/inode_table.h"
#include "mount/inodes/link_removal_table.h"
#include "posix/coherence/kernel_cache.h"

namespace rangefs::mount {

/// The KernelCache of a FUSE mount. Notifications drop pages, but none lowers a size:
/// the kernel takes one only from the reply to its own request. So the mount looks the file up in
/// itself, under a private directory with a random name. That needs neither a name of the file nor
/// access to the processes that have it open. Thread-safe.
class FuseKernelCache final : public KernelCache {
 public:
  /// Of the attribute that `wait_for_inode_lock` removes.
  static constexpr std::string_view kBarrierName = "system.rangefs";

  /// `mountpoint` is a canonical path.
  FuseKernelCache(client::Client& client, InodeTable& inodes, LinkRemovalTable& link_removals,
                  std::string mountpoint);

  /// Of the mount. Call it before the first request.
  void set_device(dev_t device) { device_ = device; }

  /// The kernel's first lookup of the private directory needs the root directory's lock, which a
  /// caller that waits for a refresh can hold. This causes that lookup in advance, and waits for
  /// it. `root_status` must be given until the kernel has the root's attributes.
  void cache_directory(const std::optional<struct stat>& root_status = std::nullopt);
  [[nodiscard]] bool is_private_directory(fuse_ino_t node_id) const {
    return node_id == directory_->node_id;
  }

  bool invalidate_range(NodeId node_id, off_t offset, off_t size) override;
  [[nodiscard]] bool write_back_pages(const Inode& inode) override;
  [[nodiscard]] bool refresh_size(Inode& inode, pid_t opener_id, bool* is_deferred) override;
  [[nodiscard]] std::optional<uint64_t> read_cached_size(const Inode& inode) override;
  bool report_size(const Inode& inode) override;
  bool raise_size(NodeId node_id, uint64_t size, std::byte last_byte) override;
  /// Causes a REMOVEXATTR request, which the kernel sends under the inode's lock.
  bool wait_for_inode_lock(const Inode& inode, const LockedAction& locked_action) override;

  /// Gives the kernel the current mode and owner of a regular file. Must be a task in a queue from
  /// `get_size_queue_id`.
  bool refresh_permissions(Inode& inode);

  /// Submits `task` for a request whose caller can hold a kernel lock. After an eviction, a task of
  /// the file waits for the root directory's lock, whose holder can be that caller or wait for it.
  /// Calls `callback` with the result, or else `on_blocked` once that may have happened.
  void submit_locked_task(Scheduler& scheduler, QueueId queue_id, const Inode& inode,
                          std::function<bool()> task, std::function<void(bool)> callback,
                          const std::function<void()>& on_blocked);

  /// Fails the request, after the `locked_action` of a `wait_for_inode_lock` that has caused it.
  void answer_removexattr(fuse_req_t request);

  /// If this class has caused the request, these answer it and return true.
  [[nodiscard]] bool try_answer_lookup(fuse_req_t request, fuse_ino_t parent);
  [[nodiscard]] bool try_answer_getattr(fuse_req_t request, fuse_ino_t node_id);
  [[nodiscard]] bool try_answer_open(fuse_req_t request);
  /// For FLUSH and RELEASE.
  [[nodiscard]] static bool try_answer_close(fuse_req_t request, const fuse_file_info& info);

 private:
  /// The state of a running `call_with_path`.
  struct Attempt {
    client::Handle handle;
    struct stat root_status {};  ///< The kernel's own copy.
    bool sets_size = true;
    client::Attributes reported{};
    bool is_file_gone = false;
    bool sets_root_status = false;
    const Inode* opened_inode = nullptr;  ///< If its attributes need not be current.
    LockedAction locked_action{};         ///< In `wait_for_inode_lock`.
    /// Reset by the LOOKUP in the private directory.
    std::optional<TimePoint> start_time = BootClock::now();
  };

  /// Returns `action(path)` for a private path of `inode`, or false if the mount has no path.
  bool call_with_path(const Inode& inode, bool sets_size,
                      const std::function<bool(const std::string&)>& action);
  /// Calls `on_blocked` if an attempt for `file` is slow to reach the private directory, unless
  /// `has_ended` is set first. Sets it then.
  void watch_attempts(const client::Handle& file,
                      const std::shared_ptr<std::atomic<bool>>& has_ended,
                      const std::function<void()>& on_blocked);
  bool look_up_file(Inode& inode, const std::string& path, bool* is_deferred);
  /// No value unless the thread is in `call_with_path`.
  [[nodiscard]] std::optional<Attempt> find_attempt(pid_t thread_id);
  /// For a mount that `umount -l` has detached, when the file's latest opener has closed it.
  [[nodiscard]] bool refresh_through_any_process(ino_t inode_number) const;

  dev_t device_ = 0;
  client::Client& client_;
  InodeTable& inodes_;
  LinkRemovalTable& link_removals_;
  const std::string mountpoint_;
  const std::string directory_name_;
  const std::shared_ptr<Inode> directory_ = std::make_shared<Inode>();
  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Attempt> attempt_by_thread_id_;
};

}  // namespace rangefs::mount
