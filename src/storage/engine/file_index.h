#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <map>
#include <mutex>

#include "storage/engine/link_index.h"
#include "storage/extension_row.h"

namespace rangefs {

struct DirectoryLink {
  uint64_t cookie = 0;
  FileId file_id = 0;
};

/// What remains of a read after the buffered writes have been copied to its output.
struct ReadPlan {
  ReadOutcome outcome;
  std::vector<DataExtent> disk_extents;
};

struct BufferedChange {
  DataExtent extent;
  bool has_data = false;  ///< Otherwise the bytes are zeros.
  LogPosition position = 0;
};

/// The current metadata of every file, and the writes that have not reached the block pool.
///
/// Thread-safe, with one mutex per shard of file IDs. Calls of `apply_operation` must be in log
/// order.
class FileIndex {
 public:
  /// For an operation on MetadataTable::kFiles. The bytes of a write must stay valid until
  /// `retire_operation`. Returns false if the operation contradicts the index.
  [[nodiscard]] bool apply_operation(const Operation& operation, LogPosition position);
  /// Forgets an operation on data that has reached the block pool.
  void retire_operation(const Operation& operation, LogPosition position);
  /// Loads what a write at `offset` changes into the processor's cache.
  void prefetch_extents(FileId file_id, uint64_t offset) const;

  [[nodiscard]] StoreResult<FileMetadata> get_metadata(FileId file_id) const;
  [[nodiscard]] StoreResult<DirectoryLink> find_entry(FileId directory_id,
                                                      std::string_view name) const;
  [[nodiscard]] StoreResult<std::vector<StoredEntry>> list_directory(FileId directory_id,
                                                                     uint64_t cookie,
                                                                     size_t max_count) const;
  [[nodiscard]] StoreResult<std::string> read_symlink(FileId file_id) const;
  [[nodiscard]] StoreResult<ExtendedAttributes> get_extended_attributes(FileId file_id) const;
  /// The sum of `get_charged_size` over all files.
  [[nodiscard]] uint64_t get_extended_attributes_size() const { return extended_attributes_size_; }
  [[nodiscard]] const LinkIndex& get_links() const { return links_; }
  /// Fills `output` except for the returned extents, whose contents in the block pool are current.
  [[nodiscard]] StoreResult<ReadPlan> read_buffered_data(FileId file_id, uint64_t offset,
                                                         std::span<char> output) const;
  /// The buffered changes within `range`, ascending and disjoint.
  [[nodiscard]] std::vector<BufferedChange> list_buffered_changes(FileId file_id,
                                                                  DataExtent range) const;
  /// The IDs, in order, of the files that satisfy `predicate`, which runs under a shard's mutex.
  [[nodiscard]] std::vector<FileId> find_files(
      absl::FunctionRef<bool(const FileMetadata&)> predicate) const;
  [[nodiscard]] uint64_t get_file_count() const { return file_count_; }

 private:
  struct Directory {
    struct Entry {
      std::string name;
      FileId file_id = 0;
    };
    using Entries = std::map<uint64_t, Entry>;

    void erase_entry(const MetadataKey& key, LinkIndex& links);
    [[nodiscard]] bool put_entry(const MetadataKey& key, const EntryRow& row, LinkIndex& links);

    Entries entries_by_cookie;
    absl::flat_hash_map<std::string_view, Entries::const_iterator> entries_by_name;
  };

  struct BufferedExtent {
    uint64_t start_offset = 0;
    const char* data = nullptr;  ///< Null for the zeros of a truncation or a deallocation.
    LogPosition position = 0;
  };
  /// Disjoint extents by end offset.
  using BufferedExtents = absl::btree_map<uint64_t, BufferedExtent>;

  struct Inode {
    FileMetadata metadata;
    BufferedExtents buffered_extents;
    LogPosition size_position = 0;         ///< Of the last change of the size since the start.
    std::unique_ptr<Directory> directory;  ///< Present exactly for directories.
    std::unique_ptr<std::string> symlink_target;
    std::unique_ptr<ExtendedAttributes> extended_attributes;  ///< Null if there are none.
  };

  struct alignas(64) Shard {
    mutable std::mutex mutex;
    absl::node_hash_map<FileId, Inode> inodes;
    /// Of the last retired operation. In a group, it may still be on this member alone.
    LogPosition retired_position = 0;
  };
  static constexpr size_t kShardCount = 256;

  static void insert_extent(BufferedExtents& extents, uint64_t end_offset,
                            const BufferedExtent& extent);
  void set_extension(Inode& inode, ExtensionRow row);
  bool put_row(Shard& shard, const MetadataKey& key, std::string_view value, LogPosition position);
  void erase_row(Shard& shard, const MetadataKey& key);
  /// Calls `reader(shard, inode)` under the shard's mutex, or fails with kStale.
  template <typename T, typename Reader>
  StoreResult<T> read_inode(FileId file_id, const Reader& reader) const;

  std::array<Shard, kShardCount> shards_;
  LinkIndex links_;
  std::atomic<uint64_t> file_count_ = 0;
  std::atomic<uint64_t> extended_attributes_size_ = 0;
};

/// Why a file of this type, which is not regular, cannot be read, written or truncated.
inline StoreError get_data_access_error(FileType type) {
  return type == FileType::kDirectory ? StoreError::kIsDirectory : StoreError::kInvalid;
}

}  // namespace rangefs
