#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "posix/files/kernel_file_size.h"
#include "posix/files/kernel_permissions.h"
#include "posix/files/last_attributes.h"
#include "posix/files/mapped_file.h"
#include "posix/files/reported_acls.h"
#include "posix/files/search_check_table.h"
#include "posix/files/split_append.h"
#include "posix/files/wal_index_memory.h"
#include "posix/locks/pending_release_counter.h"
#include "posix/locks/posix_lock_table.h"
#include "posix/platform/scheduler.h"
#include "rangefs/client.h"

namespace rangefs::posix {

/// Identifies a file at the server, which can have several inodes.
using FileKey = std::pair<uint32_t, std::string>;
inline FileKey make_file_key(const client::Handle& file) { return {file.group_index, file.bytes}; }

/// Some of the opens of one file. Thread-safe.
class OpenFileList {
 public:
  /// `file` must stay valid until it is removed.
  void add_file(const client::File& file);
  /// Does nothing if `file` was not added.
  void remove_file(const client::File& file);
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool has_lost_file() const;
  /// A closed File if there is none.
  [[nodiscard]] client::File get_any_file() const;

 private:
  mutable std::mutex mutex_;
  std::vector<const client::File*> files_;
};

/// A file that the kernel knows. Valid while a request that names it is unanswered.
struct Inode : std::enable_shared_from_this<Inode> {
  client::Handle handle;
  NodeId node_id = 0;
  ino_t inode_number = 0;
  std::atomic<ino_t> parent_inode_number = 0;  ///< Of a directory other than the root.
  std::optional<uint64_t> directory_id;        ///< The file ID, if it is a directory.
  /// The kernel has had two inodes for this directory, and would keep only one of them current.
  std::atomic<bool> has_alias = false;
  /// Only one system call has this node ID, so the kernel may mark it as dead although it exists.
  /// Of a substitute: its next GETATTR must fail, because the kernel keeps pipes, sockets and
  /// inotify watches by inode.
  bool is_disposable = false;
  /// By the newest mode and ACL that the kernel was given.
  std::atomic<bool> is_searchable_by_all = false;
  /// Of a directory: the kernel can have an entry in it, which a denied LOOKUP would drop.
  std::atomic<bool> has_reported_entry = false;
  SearchCheckTable search_checks;
  /// The number of entries that have reported several links, and its value from before the latest
  /// refresh under which the file had one. If they differ, the kernel's link count can be 0.
  std::atomic<uint64_t> multiple_link_report_count = 0;
  std::atomic<uint64_t> refreshed_link_report_count = 0;
  LastAttributes last_attributes;
  KernelFileSize kernel_size;
  /// While the size is being set: since when that call can have been waiting for other mounts to
  /// take its change. `TimePoint::max()` if it changes nothing that they cache.
  std::atomic<TimePoint> resize_start_time = TimePoint::max();
  /// Another client's resize can have returned during such a call. The KernelCache has been given
  /// that size if it is larger.
  std::atomic<bool> has_raised_size = false;
  /// Held by the KernelCache during a refresh, and while it opens the file for a write-back. That
  /// open makes the kernel discard the attributes in flight.
  mutable std::timed_mutex refresh_mutex;
  KernelPermissions kernel_permissions;
  ReportedAcls acls;
  SplitAppend split_append;
  PosixLockTable locks;
  PendingReleaseCounter pending_releases;
  std::atomic<size_t> open_count = 0;
  OpenFileList writable_files;
  /// The opens whose stores into a mapping go to the server. Empty without `shared_mappings`.
  OpenFileList read_write_files;
  /// True from the first read into the kernel's page cache until the last close.
  std::atomic<bool> is_mapped = false;
  std::unique_ptr<MappedFile> mapped_file;  ///< Set once, by the request loop, before `is_mapped`.
  /// The change attribute from before the cached pages were last dropped.
  std::atomic<uint64_t> page_cache_change = 0;
  /// Increases when a watch of the data ends. Pages are read only while `watched_generation`, its
  /// value from before the latest watch was requested, is the same.
  std::atomic<uint64_t> watch_generation = 1;
  std::atomic<uint64_t> watched_generation = 0;
  /// A file that has another node ID now. All descriptions of this one are lost.
  std::atomic<bool> is_detached = false;
  /// It was not open when it was detached, so it can become the file's inode again.
  std::atomic<bool> may_reattach = false;
  /// A fallocate waits for a drop of pages, which can be queued behind one that waits for a READ.
  std::atomic<bool> is_allocation_awaiting_pages = false;
  std::atomic<bool> is_wal_index = false;  ///< SQLite has requested a lock on it.
  WalIndexMemory wal_index_memory;

  /// Of a directory: the RENAME, UNLINK and LINK requests for which the kernel has locked it.
  std::atomic<uint64_t> name_change_count = 0;

  struct AnonymousLookup {
    std::weak_ptr<Inode> directory;
    std::string name;
    uint64_t name_change_count = 0;  ///< Of `directory`.
    TimePoint reply_time;
    TimePoint expiry_time;  ///< Of the next LOOKUP's arrival.
  };
  /// The latest by a thread without an ID. Guarded by the LastLookupTable's mutex.
  std::unique_ptr<AnonymousLookup> anonymous_lookup;

  // Guarded by the WalIndexRegistry's mutex.
  absl::flat_hash_set<size_t> name_keys;  ///< Hashes of the names that the kernel has used.
  absl::flat_hash_set<size_t> database_name_keys;  ///< The same without the suffix "-shm".

  // Guarded by the InodeTable's mutex.
  uint64_t lookup_count = 0;
  std::pair<NodeId, std::string> location;  ///< Of a directory: its parent and name.
  /// Of a directory: the hashes of all names for which the kernel has had an entry. No value if
  /// there were too many.
  std::optional<absl::flat_hash_set<size_t>> entry_name_hashes{std::in_place};
  std::weak_ptr<Inode> parent;  ///< Of `location`.
  /// The time of the latest LOOKUP of its new name that has restarted a call of unknown type. Of a
  /// substitute: that of its own LOOKUP.
  TimePoint restart_time;
  /// Set while the kernel may still have the directory in its previous parent: the threads whose
  /// LOOKUP has reported the new one, each with the hash of its system call.
  std::optional<absl::flat_hash_map<pid_t, size_t>> moving_calls;
  std::string link_target;     ///< Of a symbolic link, once known. It never changes.
  pid_t lookup_thread_id = 0;  ///< Whose LOOKUP last let the kernel cache the attributes, or 0.
  TimePoint lookup_time;
  FileSecurity lookup_permissions;  ///< Of that LOOKUP, without the ACL.
};

/// The inodes of which the kernel may have cached pages. Thread-safe.
class MappedInodeList {
 public:
  /// Sets `Inode::is_mapped`.
  void set_mapped(Inode& inode, bool is_mapped);
  [[nodiscard]] std::vector<std::shared_ptr<Inode>> list_inodes();
  [[nodiscard]] std::vector<std::shared_ptr<Inode>> find_inodes(const client::Handle& file);

 private:
  std::mutex mutex_;
  std::multimap<FileKey, std::shared_ptr<Inode>> inodes_;
};

}  // namespace rangefs::posix
