#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "base/time.h"
#include "mount/process/posix_names.h"
#include "posix/files/inode.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// Maps the kernel's node IDs to filehandles, and counts the kernel's references. Thread-safe.
class InodeTable {
 public:
  explicit InodeTable(const client::Node& root);

  [[nodiscard]] Inode& get_inode(fuse_ino_t node_id) {
    return node_id == FUSE_ROOT_ID ? *root_.load() : *reinterpret_cast<Inode*>(node_id);
  }
  [[nodiscard]] const client::Handle& get_handle(fuse_ino_t node_id) {
    return get_inode(node_id).handle;
  }

  /// Makes `directory` the mount's root if it is in another volume than the current one.
  void replace_root(const client::Node& directory);

  /// The node ID of the result stays valid until its references are removed.
  Inode& add_reference(const client::Node& node);
  /// The same with a new node ID, which no other reference gets. `directory` keeps its usual one.
  Inode& add_disposable_reference(const client::Node& directory);
  /// The same for a file whose inode must stay current: one that is open, a FIFO or a socket. A
  /// request that needs the current inode must fail with ESTALE, after `record_refusal`.
  Inode& add_substitute_reference(const client::Node& file);
  void record_refusal(const Inode& substitute);
  /// Whether a substitute of `file` from after `since_time` has been refused. The kernel creates an
  /// entry under its directory's lock, so each earlier rename into that directory had ended.
  [[nodiscard]] bool has_refusal(const Inode& file, TimePoint since_time);
  void remove_references(fuse_ino_t node_id, uint64_t reference_count);

  /// Null if the kernel does not know the file.
  [[nodiscard]] std::shared_ptr<Inode> find_inode(const client::Handle& handle);
  /// The handles of the inodes that satisfy `predicate`, which must not call this table.
  [[nodiscard]] std::vector<client::Handle> find_handles(
      const std::function<bool(const Inode&)>& predicate);
  /// Makes the next `add_reference` of that file use a new node ID, which has other cached pages.
  void detach_file(Inode& file, bool may_reattach = false);
  /// Makes the detached `file` current again, unless it may not be or the current inode is open.
  /// Records a refusal in the second case.
  [[nodiscard]] bool try_reattach_file(Inode& file);

  /// Call before a reply that gives the kernel an entry.
  void record_entry(fuse_ino_t parent, std::string_view name);
  /// If false, a LOOKUP of `name` is no revalidation, and its caller has the directory's lock.
  [[nodiscard]] bool may_have_entry(fuse_ino_t parent, std::string_view name);

  /// These track where the kernel has each directory, of which it allows only one entry.
  void set_location(Inode& directory, fuse_ino_t parent, std::string_view name);
  /// For a LOOKUP that has found no directory.
  void clear_location(fuse_ino_t parent, const std::string& name);
  /// Records that a LOOKUP in `parent` that has found `file` restarts its call. Returns false
  /// instead if that of `parent` or an ancestor has since `since_time`: the kernel restarts a call
  /// only once.
  [[nodiscard]] bool try_record_restart(Inode& file, fuse_ino_t parent, TimePoint since_time);
  /// Empty for the root.
  [[nodiscard]] std::string get_name(const Inode& directory);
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
  /// For a RENAME between two directories. Keep the result until the reply.
  [[nodiscard]] std::shared_ptr<void> begin_rename();
  /// Whether the kernel has `directory` in another parent, and a rename is likely to prevent its
  /// move.
  [[nodiscard]] bool is_move_blocked(const client::Handle& directory, fuse_ino_t parent);
  /// Whether `confirm_move` has yet to be called.
  [[nodiscard]] bool is_moving(const Inode& directory);
  /// For a GETATTR, which shows that the thread's path has reached `directory`.
  void confirm_move(Inode& directory, pid_t thread_id);
  /// Makes the next `add_reference` of `directory` use a new node ID.
  void detach_directory(const client::Handle& directory);
  /// The same, until the kernel forgets the new node ID. It does that at once if its move had
  /// succeeded after all, and then repeats the LOOKUP, which must find the earlier inode.
  void replace_directory(const client::Handle& directory);
  [[nodiscard]] bool has_unconfirmed_replacement(const client::Handle& directory);
  void confirm_replacement(const client::Handle& directory);

  /// A file that is neither open nor a directory is reachable only by a LOOKUP, so the kernel may
  /// keep that reply's attributes for the rest of the system call. Returns the timeout for such a
  /// reply, which is 0 if `thread_id` is.
  [[nodiscard]] double grant_attribute_timeout(Inode& inode, const client::Attributes& attributes,
                                               pid_t thread_id);
  /// Call before the reply to an open.
  void revoke_attribute_timeout(Inode& inode);

  /// Empty if unknown.
  [[nodiscard]] std::string get_link_target(const client::Handle& handle);
  void set_link_target(Inode& inode, std::string target);

  /// An `st_ino` that is unique across the volumes of this mount.
  [[nodiscard]] ino_t get_inode_number(const client::Attributes& attributes);

 private:
  /// A system call that the kernel has repeated because it could not move `directory`.
  struct RepeatedCall {
    pid_t thread_id = 0;
    size_t call_hash = 0;
    client::Handle directory;
  };
  struct RenameActivity {
    std::atomic<size_t> pending_count = 0;
    std::atomic<TimePoint> last_end_time = TimePoint::min();
  };

  /// Requires `mutex_`.
  std::shared_ptr<Inode> make_inode(const client::Node& node);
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
  std::deque<RepeatedCall> repeated_calls_;  ///< The latest ones.
  const std::shared_ptr<RenameActivity> renames_ = std::make_shared<RenameActivity>();

  absl::flat_hash_map<uint64_t, uint64_t> index_by_volume_id_;
  std::atomic<Inode*> root_ = nullptr;  ///< Its predecessors stay in `inodes_`.
  uint64_t root_volume_id_ = 0;
};

/// Updates `Inode::acls` and `is_searchable_by_all`, unless they are from newer attributes.
void record_acls(Inode& inode, const client::Attributes& attributes);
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
