#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/store_types.h"

namespace rangefs {

/// The files of a named snapshot. Calls block. Methods that share a name with one of StoreView have
/// its contract.
class SnapshotTree {
 public:
  virtual ~SnapshotTree() = default;

  virtual StoreResult<FileMetadata> get_metadata(FileId file_id) = 0;
  virtual StoreResult<std::vector<StoredEntry>> list_directory(FileId directory_id, uint64_t cookie,
                                                               size_t max_count) = 0;
  virtual StoreResult<std::string> read_symlink(FileId file_id) = 0;
  virtual StoreResult<ExtendedAttributes> get_extended_attributes(FileId file_id) = 0;
  virtual StoreResult<void> read_file_blocking(FileId file_id, uint64_t offset,
                                               std::span<char> output) = 0;
  virtual StoreResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) = 0;

  // These fail with kNotFound if the directory has no such entry.

  virtual StoreResult<StoredEntry> get_entry(FileId directory_id, uint64_t cookie) = 0;
  virtual StoreResult<StoredEntry> find_entry(FileId directory_id, std::string_view name) = 0;
  /// The entry of a directory other than the root, in its parent.
  virtual StoreResult<StoredEntry> find_own_entry(const FileMetadata& directory) = 0;
};

/// See `StoreReader::browse_snapshots`. Thread-safe.
class SnapshotBrowser {
 public:
  virtual ~SnapshotBrowser() = default;

  /// Oldest first.
  [[nodiscard]] virtual std::vector<NamedSnapshot> list_snapshots() const = 0;
  /// Fails with kStale unless a named snapshot has this position. Blocks.
  virtual StoreResult<std::unique_ptr<SnapshotTree>> open_snapshot(LogPosition position) = 0;
};

}  // namespace rangefs
