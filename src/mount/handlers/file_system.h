#pragma once

#include <fuse_lowlevel.h>

#include "mount/coherence/discard_notice_table.h"
#include "mount/coherence/page_invalidator.h"
#include "mount/coherence/revalidator.h"
#include "mount/coherence/wal_index_registry.h"
#include "mount/coherence/write_back_batcher.h"
#include "mount/fencing/fence_filter.h"
#include "mount/fuse/completion_group.h"
#include "mount/fuse/handle_table.h"
#include "mount/fuse/interrupt_monitor.h"
#include "mount/fuse/restarted_call_table.h"
#include "mount/inodes/inode_table.h"
#include "mount/inodes/open_handle.h"
#include "mount/locks/description_lock_table.h"
#include "mount/names/directory_cache.h"
#include "mount/names/open_predictor.h"
#include "mount/process/credential_cache.h"
#include "mount/process/thread_status.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// Of every write. The kernel tells a FUSE mount nothing of a `syncfs`, and waits for no request,
/// so an unstable write would outlast it. See journal/bugs/mount/mount-syncfs.md.
inline constexpr client::Stability kWriteStability = client::Stability::kStable;

/// One open directory. The kernel serializes its requests.
struct DirectoryStream {
  client::Credentials opener;
  std::array<ino_t, 2> dot_inode_numbers{};  ///< Of "." and "..".
  client::DirectoryPage page;
  uint64_t max_cookie = UINT64_MAX;  ///< Of the entries that existed when the listing began.
  size_t next_index = 0;             ///< In `page.entries`.
  off_t next_offset = -1;            ///< The offset at which a request continues from `next_index`.
};

/// Translates FUSE requests into client calls made with each caller's credentials. The kernel and
/// the server both check permissions. The kernel caches file data only for mappings.
///
/// Each handler runs on the RequestLoop's thread, never blocks, and causes exactly one reply.
class FileSystem {
 public:
  /// `mountpoint` is a canonical path.
  FileSystem(client::Client& client, const client::Node& root, PageInvalidator& invalidator,
             const std::string& mountpoint, bool allows_shared_mappings)
      : client_(client),
        invalidator_(invalidator),
        allows_shared_mappings_(allows_shared_mappings),
        inodes_(root),
        directory_cache_(client),
        size_refresher_(client, inodes_, mountpoint),
        interrupts_(client) {}

  /// The session's user data must be a FileSystem.
  static fuse_lowlevel_ops get_operations();
  FenceFilter& get_fence() { return fence_; }
  DirectoryCache& get_directory_cache() { return directory_cache_; }
  SizeRefresher& get_size_refresher() { return size_refresher_; }
  Revalidator& get_revalidator() { return revalidator_; }
  InterruptMonitor& get_interrupt_monitor() { return interrupts_; }
  std::shared_ptr<DescriptionLockTable> get_description_locks() { return description_locks_; }
  /// For a kLocksLost event of the client.
  void handle_lost_file(const client::Event& event);
  /// Call once the request loop runs. No path is resolved before it returns.
  void finish_startup(const client::Attributes& root_attributes);

 private:
  // lookup_operations.cpp
  void look_up_name(fuse_req_t request, fuse_ino_t parent, const char* name);
  void forget_inode(fuse_req_t request, fuse_ino_t node_id, uint64_t reference_count);
  void get_attributes(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);
  void read_link(fuse_req_t request, fuse_ino_t node_id);

  /// After the kernel has evicted it. Waits until a file is open, because the lookup would make a
  /// concurrent `umount` fail with EBUSY.
  void restore_private_directory();

  struct Lookup {
    InterruptMonitor::Ticket ticket;
    std::shared_ptr<Inode> directory;
    std::string name;
    client::Caller caller;
    OpenPredictor::Thread thread;
  };
  /// Returns the directories on the path of `call` from the name of `lookup` on, as a hint.
  std::vector<std::string> inspect_call(const Lookup& lookup, const std::optional<OpenCall>& call);
  void start_lookup(const std::shared_ptr<Lookup>& lookup, const std::optional<OpenCall>& call);
  /// The kernel keeps a directory locked during the first LOOKUP of a name. If `lookup` waits for
  /// another replica group, this restarts its system call. See RestartedCallTable.
  void restart_volume_lookup(const std::shared_ptr<Lookup>& lookup);
  /// Falls back to `send_lookup`.
  void send_lookup_as_open(const std::shared_ptr<Lookup>& lookup, client::Access access);
  void send_lookup(const std::shared_ptr<Lookup>& lookup);
  /// `link_target` is empty unless `found` is a symbolic link whose target has just been read.
  void finish_lookup(const Lookup& lookup, const client::Result<DirectoryCache::Entry>& found,
                     std::string link_target = {});
  /// `may_restart` is false if ESTALE would reach the program.
  void reply_entry(fuse_req_t request, fuse_ino_t parent, std::string_view name,
                   const DirectoryCache::Entry& found, std::string link_target = {},
                   bool may_restart = true);
  /// Gives the directory a new node ID, unless the kernel cannot be repeating this LOOKUP.
  void reply_last_move_attempt(fuse_req_t request, const RestartedCallTable::Call& call,
                               const DirectoryCache::Entry& found);
  /// For a LOOKUP that may have overtaken a FORGET. See `InodeTable::replace_directory`.
  void defer_entry(fuse_req_t request, fuse_ino_t parent, const std::string& name,
                   const DirectoryCache::Entry& found);
  /// For a LOOKUP that has found `node_id`. Whether the kernel may next lock that file behind a
  /// pending change, while it keeps a directory locked.
  bool needs_restart(const RestartedCallTable::Call& call, fuse_ino_t node_id);
  /// Fails that LOOKUP with ESTALE, unless it is of a link's new name.
  void restart_call(fuse_req_t request, const RestartedCallTable::Call& call, fuse_ino_t node_id,
                    const DirectoryCache::Entry& found);
  /// Replies to a LOOKUP once the kernel's link count of the file is right, if a link can need it.
  void reply_after_link_count_refresh(fuse_req_t request, const RestartedCallTable::Call& call,
                                      const fuse_entry_param& entry);
  /// Adds a kernel reference to `node`.
  fuse_entry_param make_entry(fuse_ino_t parent, std::string_view name, const client::Node& node);
  static void reply_attributes(fuse_req_t request, Inode& inode,
                               const client::Attributes& attributes, Duration timeout = {});
  /// For a GETATTR. If the file is open, first makes sure that the kernel's copy is no older.
  void reply_file_attributes(InterruptMonitor::Ticket ticket, OpenPredictor::Thread thread,
                             const std::shared_ptr<Inode>& inode,
                             const client::Attributes& attributes);
  void get_directory_attributes(fuse_req_t request, const std::shared_ptr<Inode>& inode);
  /// For a request that names an entry. A directory that the server no longer has is empty.
  static void reply_entry_error(fuse_req_t request, const client::Error& error) {
    fuse_reply_err(request, is_stale(error) ? ENOENT : client::get_errno(error));
  }

  // attribute_operations.cpp
  void set_attributes(fuse_req_t request, fuse_ino_t node_id, struct stat* values, int mask,
                      fuse_file_info* info);
  /// Always fails. See `SizeRefresher::wait_for_inode_lock`.
  void handle_inode_lock_barrier(fuse_req_t request, fuse_ino_t node_id, const char* name);
  /// Call for a request that is sent under the inode's lock. It extends `file` without data up to
  /// `gap_end_offset`, if that is past its end.
  void record_locked_request(Inode& inode, const client::File& file, uint64_t gap_end_offset);

  // namespace_operations.cpp
  void get_usage(fuse_req_t request, fuse_ino_t node_id);
  void make_node(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                 dev_t device);
  void make_directory(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode);
  void make_symlink(fuse_req_t request, const char* target, fuse_ino_t parent, const char* name);
  void make_link(fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent, const char* name);
  void remove_file(fuse_req_t request, fuse_ino_t parent, const char* name);
  void remove_directory(fuse_req_t request, fuse_ino_t parent, const char* name);
  void rename_entry(fuse_req_t request, fuse_ino_t source_parent, const char* source_name,
                    fuse_ino_t target_parent, const char* target_name, unsigned flags);

  void create_node(fuse_req_t request, fuse_ino_t parent, const char* name,
                   const client::NodeSpecification& specification);
  /// Runs `start(options, callback)`, which changes an entry of `parent`. If that must wait for a
  /// file, restarts the system call instead. `existing_name` is as in RestartedCallTable::Call.
  template <typename Value>
  void change_name(fuse_req_t request, fuse_ino_t parent, const char* existing_name,
                   client::NameOptions options, auto start, client::Callback<Value> callback);
  /// The completion of a call that adds `name` to `parent`.
  client::Callback<client::Node> make_creation_callback(fuse_req_t request, fuse_ino_t parent,
                                                        const char* name);
  /// Call after a change of an entry or attribute of `inode`, before the reply, whatever its
  /// result. A fatal signal does not end such a request: the call must not take effect after the
  /// caller's locks are released.
  void record_change(Inode& inode);
  void record_change(fuse_ino_t node_id) { record_change(inodes_.get_inode(node_id)); }
  /// The same for a change that can add `name` to `parent`.
  void record_new_name(fuse_ino_t parent, std::string_view name);
  /// The same for an RMDIR of `directory`, or a RENAME over it.
  void record_directory_removal(Inode& directory, bool has_succeeded);

  // listing_operations.cpp
  void open_directory(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);
  void read_directory(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                      fuse_file_info* info);
  void release_directory(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);

  void reply_directory(fuse_req_t request, DirectoryStream& stream, size_t size, off_t offset);

  // open_operations.cpp
  void open_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);
  void create_file(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                   fuse_file_info* info);

  struct Open;
  Open make_open(fuse_req_t request, fuse_ino_t node_id, int flags);
  void send_open(const std::shared_ptr<Open>& open);
  /// A lost description can still be mapped, so later ones must not share its pages.
  void detach_if_revoked(const client::Handle& file);
  /// `open_token` is from `Revalidator::begin_open`.
  void finish_open(const Open& open, client::File file, uint64_t open_token);
  /// Replies to the OPEN that has created the description `info`, or closes that and fails with EIO
  /// if the fence refuses the reply. For any thread.
  void reply_open(fuse_req_t request, Inode& inode, const fuse_file_info& info,
                  client::Access access, bool is_cached);

  // file_operations.cpp
  void read_file(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                 fuse_file_info* info);
  void sync_file(fuse_req_t request, fuse_ino_t node_id, int is_data_only, fuse_file_info* info);
  void release_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);

  void close_description(Inode& inode, const fuse_file_info* info);
  /// Replies to an FSYNC or FLUSH. Their calls use no inode or handle, and can complete after the
  /// exit of a caller that is killed while the server is unreachable.
  std::shared_ptr<CompletionGroup> make_commit_reply(fuse_req_t request, const client::File& file);
  /// Replies to a direct read, whose buffer can be in a mapping of this mount.
  void reply_read(fuse_req_t request, const Inode& inode, uint64_t offset,
                  const std::shared_ptr<char[]>& data, size_t size);

  // write_operations.cpp
  void write_file(fuse_req_t request, fuse_ino_t node_id, const char* data, size_t size,
                  off_t offset, fuse_file_info* info);

  struct Write;
  using WritePointer = std::shared_ptr<const Write>;
  void write_at_offset(const WritePointer& write, uint64_t offset, bool may_be_append);
  /// `call_size` is the size of all parts, or 0 if that is unknown.
  void append_part(const WritePointer& write, uint64_t call_size);
  void start_write(const WritePointer& write, const std::optional<WriteCall>& call,
                   bool is_append_mode);
  /// Ends the split append of `inode`, whose size is unknown, when its system call has returned.
  void await_append_end(Inode& inode);
  /// Lets other clients append again, and then calls `next`.
  static void end_split_append(const std::optional<SplitAppend::Progress>& progress,
                               const std::function<void()>& next);
  /// For a write at the kernel's size, which may or may not be an append.
  void write_with_unknown_flags(const WritePointer& write);
  /// `offset` is where the data was written. `may_be_append` is about the system call.
  void finish_write(const WritePointer& write, const client::Result<uint64_t>& offset,
                    bool may_be_append);

  // sparse_operations.cpp
  void allocate_range(fuse_req_t request, fuse_ino_t node_id, int mode, off_t offset, off_t length,
                      fuse_file_info* info);
  void seek_file(fuse_req_t request, fuse_ino_t node_id, off_t offset, int whence,
                 fuse_file_info* info);

  // page_read_operations.cpp
  void read_pages(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                  fuse_file_info* info);

  struct PageRead;
  /// First makes sure that the server reports changes of the file.
  static void send_page_read(const std::shared_ptr<PageRead>& read, const client::File& file,
                             const client::Callback<size_t>& callback);
  void read_reopened_pages(const std::shared_ptr<PageRead>& read);
  /// Passes `MappedFile::reopened_file` to `callback`, after opening it if necessary.
  void reopen_file(const std::shared_ptr<Inode>& inode,
                   const client::Callback<client::File>& callback);
  void reply_pages(fuse_req_t request, const PageRead& read, size_t read_size);

  // mapping_operations.cpp
  void write_pages(fuse_req_t request, fuse_ino_t node_id, std::string_view data, off_t offset,
                   fuse_file_info* info);
  /// Calls `next` once the cached pages that a change of `range` has made stale are gone.
  void drop_changed_pages(Inode& inode, client::Range range, std::function<void()> next);
  void resend_failed_changes(Inode& inode, const std::shared_ptr<CompletionGroup>& group);

  // wal_index_operations.cpp
  /// From here on, the file's pages are those of its WalIndexMemory.
  void activate_wal_index(Inode& inode);
  void write_wal_index(fuse_req_t request, Inode& inode, std::string_view data, off_t offset,
                       const fuse_file_info& info);

  // write_back_operations.cpp
  /// A call that must not succeed before its process's stores have reached the server.
  struct WriteBackCall {
    OpenPredictor::Thread thread;
    uint64_t file_handle = 0;
    pid_t opener_id = 0;
    /// When the descriptor was opened, or `TimePoint::max()` if it cannot be mapped for writing.
    TimePoint mappable_time;
    bool has_exclusive_lock = false;
    bool has_mappings = true;  ///< False during exit and execve.
    /// An unlock can fail with ETIMEDOUT and keep its lock. A close cannot, so it waits.
    bool may_time_out = false;
  };
  WriteBackCall make_write_back_call(fuse_req_t request, const Inode& inode,
                                     const OpenHandle& handle, uint64_t owner_id = 0);
  /// Sends the server all stores into `inode` and into the other files that its locks may guard.
  void write_back_pages(const WriteBackCall& call, Inode& inode, StatusCallback callback);
  /// Sends the failed changes of the call's own file again, and reports a loss of stores.
  void resend_own_changes(const WriteBackCall& call, Inode& inode, StatusCallback callback);
  /// Call before an exclusive lock ends without a successful write-back. Sent later, the stores
  /// could replace the next holder's data. `reporter`, if not null, is about to fail.
  void discard_failed_changes(const WriteBackCall* reporter, const std::function<void()>& next);

  // lock_operations.cpp
  void test_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, struct flock* lock);
  void set_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, struct flock* lock,
                int should_wait);
  void set_flock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, int operation);
  void flush_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);

  using PendingLock = std::shared_ptr<LockOwnerTable::Request>;
  PendingLock add_pending_lock(fuse_req_t request, Inode& inode, const OpenHandle& handle,
                               const client::LockRequest& lock);
  /// The grant revalidates `inode`, unless that is null.
  void acquire_lock(fuse_req_t request, Inode* inode, OpenHandle& handle, const client::File& file,
                    const client::LockRequest& lock, const PendingLock& pending);
  /// With a `caller`, it first opens the file again for reading and writing.
  void acquire_flock(fuse_req_t request, Inode& inode, OpenHandle& handle,
                     const client::LockRequest& lock, const client::Caller& caller);
  /// Calls `next` after `write_back_pages`, or replies with its error.
  void call_when_written_back(fuse_req_t request, WriteBackCall call, Inode& inode,
                              std::function<void()> next);
  void release_description_locks(Inode& inode, const OpenHandle& handle);

  OpenPredictor::Thread get_thread(fuse_req_t request) {
    return {credentials_.get_process_id(request), fuse_req_ctx(request)->pid};
  }
  const client::Handle& get_handle(fuse_ino_t node_id) { return inodes_.get_inode(node_id).handle; }

  static void reply_error(fuse_req_t request, const client::Error& error) {
    fuse_reply_err(request, client::get_errno(error));
  }
  static void reply_status(fuse_req_t request, const client::Result<void>& result) {
    fuse_reply_err(request, result ? 0 : client::get_errno(result.error()));
  }
  static client::Callback<void> make_status_callback(fuse_req_t request) {
    return [request](const client::Result<void>& result) { reply_status(request, result); };
  }
  /// Passes the value of `result`, if it has one, to `reply`; otherwise replies with the error.
  template <typename Value>
  static void reply_result(fuse_req_t request, client::Result<Value> result, const auto& reply) {
    if (!result) {
      reply_error(request, result.error());
    } else if constexpr (std::is_void_v<Value>) {
      reply();
    } else {
      reply(std::move(*result));
    }
  }

  /// The completion of a call that has no side effect. From here on a fatal signal abandons the
  /// request, so the call must use copies of inode and handle data.
  template <typename Value>
  auto make_query_callback(fuse_req_t request, auto reply) {
    return make_query_callback<Value>(
        interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill), std::move(reply));
  }
  template <typename Value>
  auto make_query_callback(InterruptMonitor::Ticket ticket, auto reply) {
    return [this, ticket, reply = std::move(reply)](client::Result<Value> result) {
      if (interrupts_.finish_request(ticket))
        reply_result(ticket.request, std::move(result), reply);
    };
  }

  client::Client& client_;
  PageInvalidator& invalidator_;
  const bool allows_shared_mappings_;
  CredentialCache credentials_;
  // Request loop only.
  OpenPredictor open_predictor_{client_};
  WalIndexRegistry wal_indexes_;
  uint64_t flock_owner_count_ = 0;
  /// The threads that have had a direct read answered since the latest write-back request.
  absl::flat_hash_set<pid_t> readers_since_write_back_;

  std::mutex startup_mutex_;
  /// The GETATTR requests that wait for `finish_startup`. No value after it.
  std::optional<std::vector<fuse_req_t>> startup_requests_{std::in_place};

  InodeTable inodes_;
  DirectoryCache directory_cache_;
  RestartedCallTable restarted_calls_;
  HandleTable<OpenHandle> files_;
  const std::shared_ptr<DescriptionLockTable> description_locks_ =
      std::make_shared<DescriptionLockTable>();
  SizeRefresher size_refresher_;
  StoreFence store_fence_{inodes_, invalidator_, allows_shared_mappings_};
  Revalidator revalidator_{client_, invalidator_, size_refresher_, store_fence_};
  DiscardNoticeTable discard_notices_;
  WriteBackBatcher write_back_batcher_{client_, invalidator_, size_refresher_};
  HandleTable<DirectoryStream> directories_;
  FenceFilter fence_{inodes_, invalidator_, store_fence_};
  InterruptMonitor interrupts_;
};

}  // namespace rangefs::mount
