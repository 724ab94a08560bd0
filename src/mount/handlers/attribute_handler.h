#pragma once

#include "mount/handlers/mount_services.h"

namespace rangefs::mount {

/// Reads and changes attributes.
class AttributeHandler {
 public:
  explicit AttributeHandler(MountServices& services) : services_(services) {}

  /// Call once the request loop runs. No path is resolved before it returns, or for 1 s.
  void finish_startup(const client::Attributes& root_attributes);
  void get_attributes(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);
  void set_attributes(fuse_req_t request, fuse_ino_t node_id, struct stat* values, int mask,
                      fuse_file_info* info);
  /// Always fails. See `FuseKernelCache::wait_for_inode_lock`.
  void handle_inode_lock_barrier(fuse_req_t request, fuse_ino_t node_id, const char* name);

 private:
  /// From the open that the thread's latest LOOKUP has prepared. Null unless that is of `inode`,
  /// and the kernel has their size and permissions.
  [[nodiscard]] const client::Attributes* find_prepared_attributes(Thread thread,
                                                                   const Inode& inode) const;
  void query_file_attributes(fuse_req_t request, Thread thread,
                             const std::shared_ptr<Inode>& inode);
  void release_startup_requests();
  /// For the reply `status` to a GETATTR. See LinkRemovalTable.
  void hide_link_count(fuse_req_t request, const Inode& inode, const client::Attributes& attributes,
                       struct stat& status);
  void reply_attributes(fuse_req_t request, Inode& inode, const client::Attributes& attributes,
                        Duration timeout = {});
  /// For a GETATTR. If the file is open, first makes sure that the kernel's copy is no older.
  void reply_file_attributes(InterruptMonitor::Ticket ticket, Thread thread,
                             const std::shared_ptr<Inode>& inode,
                             const client::Attributes& attributes);
  /// Does not expire while a truncation or fallocate waits for the server.
  void start_refresh_timer(const std::shared_ptr<Inode>& inode,
                           const std::function<void()>& on_timeout);
  /// For a truncation that must change no data. Fails with EINTR unless the file has `size`.
  void confirm_size(Inode& inode, const client::File& file, uint64_t size,
                    const client::Callback<client::Attributes>& callback);
  /// Fails only if the server denies `caller` the search of `directory`.
  void check_search(const std::shared_ptr<Inode>& directory, const client::Credentials& caller,
                    const client::Callback<void>& callback);
  /// For a GETATTR of the mount's root, which is stale. `add-volume` replaces an empty directory.
  void resolve_root(InterruptMonitor::Ticket ticket, const std::shared_ptr<Inode>& stale_root);
  void get_directory_attributes(fuse_req_t request, const std::shared_ptr<Inode>& inode);

  MountServices& services_;
  client::Client& client_ = services_.client;
  Scheduler& scheduler_ = services_.scheduler;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  DirectoryCache& directory_cache_ = services_.directory_cache;
  RestartedCallTable& restarted_calls_ = services_.restarted_calls;
  OpenPredictor& open_predictor_ = services_.open_predictor;
  FuseKernelCache& kernel_cache_ = services_.kernel_cache;
  CacheCoherence& coherence_ = services_.coherence;
  ProcessFence& fence_ = services_.fence;
  InterruptMonitor& interrupts_ = services_.interrupts;

  std::mutex startup_mutex_;
  /// The GETATTR requests that wait for `finish_startup`. No value after it.
  std::optional<std::vector<fuse_req_t>> startup_requests_{std::in_place};
};

}  // namespace rangefs::mount
