#pragma once

#include <absl/functional/function_ref.h>

#include "storage/io_error.h"
#include "storage/store.h"

namespace rangefs {

/// Identifies a log prefix. Two stores with equal cursors have equal contents.
struct LogCursor {
  LogPosition position = 0;
  uint64_t history_hash = 0;  ///< Chained over every mutation up to `position`.
  bool operator==(const LogCursor&) const = default;
};

/// The contents of a store at one log position. Immutable: the store keeps the blocks that it
/// refers to while it exists, so writers can neither delay nor fail it. All data is verified;
/// damage that cannot be repaired gives kCorrupt. Calls block. Thread-safe. Must not outlive the
/// store. Methods that share a name with one of Store have its contract.
class StoreView {
 public:
  using RowVisitor = absl::FunctionRef<IoResult<>(const MetadataKey&, std::string_view value)>;

  virtual ~StoreView() = default;

  /// For a named snapshot, `history_hash` is 0.
  [[nodiscard]] virtual LogCursor get_cursor() const = 0;
  [[nodiscard]] virtual std::array<uint8_t, 16> get_store_id() const = 0;
  /// Whether the store passed through `position` on its way to this view. May be false for a
  /// position from before the store had format version 2, or from 1,024 epochs ago.
  [[nodiscard]] virtual bool has_ancestor(LogPosition position) const = 0;
  /// Visits the rows in key order, with no mutex held, and stops at the first error. A named
  /// snapshot has only the tables kSettings and kFiles.
  virtual IoResult<> visit_rows(RowVisitor visitor) const = 0;

  [[nodiscard]] virtual StoreResult<FileMetadata> get_metadata(FileId file_id) const = 0;
  [[nodiscard]] virtual StoreResult<std::vector<StoredEntry>> list_directory(
      FileId directory_id, uint64_t cookie, size_t max_count) const = 0;
  [[nodiscard]] virtual StoreResult<std::string> read_symlink(FileId file_id) const = 0;
  [[nodiscard]] virtual StoreResult<ExtendedAttributes> get_extended_attributes(
      FileId file_id) const = 0;

  /// The range must be within the file.
  virtual IoResult<> read_file_blocking(FileId file_id, uint64_t offset,
                                        std::span<char> output) const = 0;
  /// The first range at or after `offset` that may hold data; its length is 0 if there is none.
  [[nodiscard]] virtual IoResult<DataExtent> find_data_extent(FileId file_id,
                                                              uint64_t offset) const = 0;
  /// The number of bytes from `offset` on that are known to be unreadable without reading their
  /// data blocks, after an attempt to repair them. An unreadable index node can cover terabytes.
  [[nodiscard]] virtual uint64_t get_lost_length(FileId file_id, uint64_t offset) const = 0;
  /// Ascending disjoint ranges within the file, holes included, that cover every byte that differs
  /// from the file at `since_position`, where bytes past its end count as zeros. The whole file
  /// unless `has_ancestor(since_position)`. Reads only the changed part of the block index.
  [[nodiscard]] virtual IoResult<std::vector<DataExtent>> list_changed_ranges(
      FileId file_id, LogPosition since_position) const = 0;
};

}  // namespace rangefs
