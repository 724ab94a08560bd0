#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <mutex>

#include "base/time.h"
#include "mount/inodes/kernel_file_size.h"
#include "mount/inodes/kernel_permissions.h"
#include "mount/inodes/last_attributes.h"
#include "mount/inodes/mapped_file.h"
#include "mount/inodes/split_append.h"
#include "mount/inodes/wal_index_memory.h"
#include "mount/locks/exclusive_lock_table.h"
#include "mount/locks/lock_owner_table.h"
#include "mount/locks/pending_release_counter.h"
#include "rangefs/client.h"

namespace rangefs::mount {

struct Inode;
struct OpenHandle;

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
  fuse_ino_t node_id = 0;
  ino_t inode_number = 0;
  std::atomic<ino_t> parent_inode_number = 0;  ///< Of a directory other than the root.
  std::optional<uint64_t> directory_id;        ///< The file ID, if it is a directory.
  /// The kernel has had two inodes for this directory, and would keep only one of them current.
  std::atomic<bool> has_alias = false;
  /// By the mode that the kernel was last given. The kernel lets root search any directory, but
  /// only the server knows whether root is squashed.
  std::atomic<bool> is_searchable_by_all = false;
  /// The number of entries that have reported several links, and its value from before the latest
  /// refresh under which the file had one. If they differ, the kernel's link count can be 0.
  std::atomic<uint64_t> multiple_link_report_count = 0;
  std::atomic<uint64_t> refreshed_link_report_count = 0;
  LastAttributes last_attributes;
  KernelFileSize kernel_size;
  KernelPermissions kernel_permissions;
  ExclusiveLockTable exclusive_locks;
  SplitAppend split_append;
  LockOwnerTable lock_owners;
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
  /// A regular file that has another node ID now. All descriptions of this one are lost.
  std::atomic<bool> is_detached = false;
  std::atomic<bool> is_wal_index = false;  ///< SQLite has requested a lock on it.
  WalIndexMemory wal_index_memory;

  // Guarded by the WalIndexRegistry's mutex.
  absl::flat_hash_set<size_t> name_keys;  ///< Hashes of the names that the kernel has used.
  absl::flat_hash_set<size_t> database_name_keys;  ///< The same without the suffix "-shm".

  // Guarded by the table's mutex.
  uint64_t lookup_count = 0;
  std::pair<fuse_ino_t, std::string> location;  ///< Of a directory: its parent and name.
  std::weak_ptr<Inode> parent;                  ///< Of `location`.
  /// Set while the kernel may still have the directory in its previous parent: the threads whose
  /// LOOKUP has reported the new one, each with the hash of its system call.
  std::optional<absl::flat_hash_map<pid_t, size_t>> moving_calls;
  std::string link_target;     ///< Of a symbolic link, once known. It never changes.
  pid_t lookup_thread_id = 0;  ///< Whose LOOKUP last let the kernel cache the attributes, or 0.
  TimePoint lookup_time;
};

/// Maps the kernel's node IDs to filehandles, and counts the kernel's references. Thread-safe.
class InodeTable {
 public:
  explicit InodeTable(const client::Node& root);

  [[nodiscard]] Inode& get_inode(fuse_ino_t node_id) {
    return node_id == FUSE_ROOT_ID ? *root_ : *reinterpret_cast<Inode*>(node_id);
  }
  /// The node ID of the result stays valid until its references are removed.
  Inode& add_reference(const client::Node& node);
  void remove_references(fuse_ino_t node_id, uint64_t reference_count);

  /// Null if the kernel does not know the file.
  [[nodiscard]] std::shared_ptr<Inode> find_inode(const client::Handle& handle);
  /// Makes the next `add_reference` of that file use a new node ID, which has other cached pages.
  void detach_file(Inode& file);

  /// These track where the kernel has each directory, of which it allows only one entry.
  void set_location(Inode& directory, fuse_ino_t parent, std::string_view name);
  /// For a LOOKUP that has found no directory.
  void clear_location(fuse_ino_t parent, const std::string& name);
  /// Null if the kernel has no directory there.
  [[nodiscard]] std::shared_ptr<Inode> find_directory(fuse_ino_t parent, const std::string& name);
  /// The kernel moves its entry to another parent only if it can lock the previous one without
  /// waiting. Otherwise it repeats the path once, and then fails with ESTALE. A move below one of
  /// the entry's own descendants, `kCycle`, fails with ELOOP.
  enum class MoveAttempt : uint8_t { kNone, kFirst, kLast, kCycle };
  /// For a LOOKUP that has found `directory`. Call it before `set_location`. Only the repeated
  /// LOOKUP of one system call is the last attempt: a successful move need not cause a GETATTR.
  [[nodiscard]] MoveAttempt record_move_attempt(const client::Handle& directory, fuse_ino_t parent,
                                                const std::string& name, pid_t thread_id);
  /// For a GETATTR, which shows that the thread's path has reached `directory`.
  void confirm_move(Inode& directory, pid_t thread_id);
  /// Makes the next `add_reference` of `directory` use a new node ID.
  void detach_directory(const client::Handle& directory);
  /// The same, until the kernel forgets the new node ID. It does that at once if its move had
  /// succeeded after all, and then repeats the LOOKUP, which must find the earlier inode.
  void replace_directory(const client::Handle& directory);
  [[nodiscard]] bool has_unconfirmed_replacement(const client::Handle& directory);
  void confirm_replacement(const client::Handle& directory);

  /// Sets `is_mapped`.
  void set_mapped(Inode& inode, bool is_mapped);
  [[nodiscard]] std::vector<std::shared_ptr<Inode>> list_mapped_inodes();

  /// A file that is neither open nor a directory is reachable only by a LOOKUP, so the kernel may
  /// keep that reply's attributes for the rest of the system call. Returns the timeout for such a
  /// reply.
  [[nodiscard]] double grant_attribute_timeout(Inode& inode, pid_t thread_id);
  /// Call before the reply to an open.
  void revoke_attribute_timeout(Inode& inode);

  /// Empty if unknown.
  [[nodiscard]] std::string get_link_target(const client::Handle& handle);
  void set_link_target(Inode& inode, std::string target);

  /// An `st_ino` that is unique across the volumes of this mount.
  [[nodiscard]] ino_t get_inode_number(const client::Attributes& attributes);

 private:
  /// Requires `mutex_`. Returns null if the kernel does not know `directory`.
  std::shared_ptr<Inode> detach_inode(const client::Handle& directory);
  void move_directory(Inode& directory, std::pair<fuse_ino_t, std::string> location);
  ino_t make_inode_number(const client::Attributes& attributes);

  std::mutex mutex_;
  absl::flat_hash_map<std::pair<uint32_t, std::string>, std::shared_ptr<Inode>> inodes_;
  absl::flat_hash_set<std::shared_ptr<Inode>> detached_inodes_;
  /// Those of them that have an unconfirmed replacement.
  decltype(inodes_) replaced_directories_;
  absl::flat_hash_map<std::pair<fuse_ino_t, std::string>, Inode*> directory_by_location_;
  std::vector<std::shared_ptr<Inode>> mapped_inodes_;
  absl::flat_hash_map<uint64_t, uint64_t> index_by_volume_id_;
  Inode* root_ = nullptr;
};

/// Whether an owner that has locked through `handle` has an exclusive lock on `inode`.
[[nodiscard]] bool has_exclusive_lock(const Inode& inode, const OpenHandle& handle);
/// Converts `attributes` for a reply, and records the size that it reports.
[[nodiscard]] struct stat make_stat(Inode& inode, const client::Attributes& attributes);
/// The same, but an open file keeps the kernel's size: that of a late reply would discard stores.
/// Programs do not see it, since the kernel caches no attributes of an open file.
[[nodiscard]] struct stat make_stat_with_kernel_size(Inode& inode,
                                                     const client::Attributes& attributes);
/// See LastAttributes. The server keeps a file that is open, unless it has revoked that open.
[[nodiscard]] client::Result<client::Attributes> substitute_if_removed(
    Inode& inode, client::Result<client::Attributes> result,
    const client::AttributeChanges& changes = {});
/// Records nothing.
[[nodiscard]] struct stat convert_attributes(const Inode& inode,
                                             const client::Attributes& attributes);
/// The S_IFMT bits of `type`, and the reverse.
[[nodiscard]] mode_t get_type_bits(client::FileType type);
[[nodiscard]] client::FileType get_file_type(mode_t mode);

}  // namespace rangefs::mount
