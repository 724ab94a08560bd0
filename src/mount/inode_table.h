#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <mutex>

#include "base/time.h"
#include "mount/mapped_file.h"
#include "rangefs/client.h"

namespace rangefs::mount {

struct OpenHandle;

/// The opens of one file that can be mapped for writing. Thread-safe.
class ReadWriteFiles {
 public:
  /// `file` must stay valid until it is removed.
  void add_file(const client::File& file);
  /// Does nothing if `file` was not added.
  void remove_file(const client::File& file);
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool has_lost_file() const;

 private:
  mutable std::mutex mutex_;
  std::vector<const client::File*> files_;
};

/// A file that the kernel knows. Valid while a request that names it is unanswered.
struct Inode {
  client::Handle handle;
  /// True for a directory whose last seen mode lets every user search it.
  std::atomic<bool> is_searchable_by_all = false;
  std::atomic<TimePoint> mode_time;  ///< When the mode was last seen.
  /// The handle through which each lock owner last requested a lock. Leader only.
  absl::flat_hash_map<uint64_t, OpenHandle*> handle_by_lock_owner;
  std::atomic<size_t> open_count = 0;
  ReadWriteFiles read_write_files;
  /// True from the first read into the kernel's page cache until the last close.
  std::atomic<bool> is_mapped = false;
  std::shared_ptr<MappedFile> mapped_file;  ///< Set once, by the leader, before `is_mapped`.
  std::atomic<bool> is_wal_index = false;   ///< Has the name of SQLite's shared memory file.

  // Guarded by the table's mutex.
  uint64_t lookup_count = 0;
  client::Attributes lookup_attributes;
  pid_t lookup_thread_id = 0;  ///< 0 if `lookup_attributes` must not be used.
  TimePoint lookup_time;
};

/// Maps the kernel's node IDs to filehandles, and counts the kernel's references. Thread-safe.
class InodeTable {
 public:
  explicit InodeTable(const client::Node& root);

  [[nodiscard]] Inode& get_inode(fuse_ino_t node_id) {
    return node_id == FUSE_ROOT_ID ? *root_ : *reinterpret_cast<Inode*>(node_id);
  }
  /// Returns the node ID of `handle`, which stays valid until its references are removed.
  fuse_ino_t add_reference(const client::Handle& handle);
  void remove_references(fuse_ino_t node_id, uint64_t reference_count);

  /// stat(2) by name is a LOOKUP and then a GETATTR, and the first reply can answer both. That is
  /// exact for a file that is neither open nor a directory, because it is reachable only by a
  /// LOOKUP.
  void record_lookup(fuse_ino_t node_id, pid_t thread_id, const client::Attributes& attributes);
  std::optional<client::Attributes> take_lookup_attributes(fuse_ino_t node_id, pid_t thread_id);

  /// An `st_ino` that is unique across the volumes of this mount.
  [[nodiscard]] ino_t get_inode_number(const client::Attributes& attributes);
  /// Converts `attributes`, and records them as the last seen ones of `node_id`.
  [[nodiscard]] struct stat make_stat(fuse_ino_t node_id, const client::Attributes& attributes);

 private:
  std::mutex mutex_;
  absl::node_hash_map<std::pair<uint32_t, std::string>, Inode> inodes_;
  absl::flat_hash_map<uint64_t, uint64_t> index_by_volume_id_;
  Inode* root_ = nullptr;
};

/// The S_IFMT bits of `type`, and the reverse.
[[nodiscard]] mode_t get_type_bits(client::FileType type);
[[nodiscard]] client::FileType get_file_type(mode_t mode);

}  // namespace rangefs::mount
