#pragma once

#include "storage/extension_row.h"
#include "storage/integrity/repairer.h"

namespace rangefs {

/// The implementation of StoreView: reads the AppliedState at a position that it keeps pinned.
class PinnedView final : public StoreView {
 public:
  /// At a named snapshot or, without one, at the applied position. Hold the state's mutex. The
  /// references must outlive the view.
  PinnedView(AppliedState& state, Repairer& repairer, std::optional<LogPosition> snapshot_position);
  ~PinnedView() override;

  [[nodiscard]] LogCursor get_cursor() const override { return cursor_; }
  [[nodiscard]] std::array<uint8_t, 16> get_store_id() const override { return store_id_; }
  [[nodiscard]] bool has_ancestor(LogPosition position) const override {
    return epochs_.is_ancestor(position, cursor_.position);
  }
  IoResult<> visit_rows(RowVisitor visitor) const override;
  [[nodiscard]] StoreResult<FileMetadata> get_metadata(FileId file_id) const override;
  [[nodiscard]] StoreResult<std::vector<StoredEntry>> list_directory(
      FileId directory_id, uint64_t cookie, size_t max_count) const override;
  [[nodiscard]] StoreResult<std::string> read_symlink(FileId file_id) const override;
  [[nodiscard]] StoreResult<ExtendedAttributes> get_extended_attributes(
      FileId file_id) const override;
  IoResult<> read_file_blocking(FileId file_id, uint64_t offset,
                                std::span<char> output) const override;
  [[nodiscard]] IoResult<DataExtent> find_data_extent(FileId file_id,
                                                      uint64_t offset) const override;
  [[nodiscard]] uint64_t get_lost_length(FileId file_id, uint64_t offset) const override;
  [[nodiscard]] IoResult<std::vector<DataExtent>> list_changed_ranges(
      FileId file_id, LogPosition since_position) const override;

  [[nodiscard]] const EpochHistory& get_epochs() const { return epochs_; }
  [[nodiscard]] IoResult<std::optional<std::string>> find_row(const MetadataKey& key) const;
  /// All versions of the next few rows after `key`, pinned here or not, in key order. May leave out
  /// those that end by `min_position`. Empty if there are none. Advances `key`; with `is_one_id`,
  /// not beyond its ID.
  IoResult<std::vector<RowVersion>> list_row_versions(MetadataKey& key, LogPosition min_position,
                                                      bool is_one_id = false) const;

 private:
  [[nodiscard]] StoreResult<ExtensionRow> read_extension_row(FileId file_id) const;
  /// The owner of the first rows after `key`, in memory or in a history. Hold the state's mutex.
  [[nodiscard]] std::optional<MetadataKey> find_next_owner(const MetadataKey& key) const;
  [[nodiscard]] IoResult<uint64_t> get_file_size(FileId file_id) const;

  AppliedState& state_;
  Repairer& repairer_;
  const bool is_snapshot_;
  const LogCursor cursor_;
  const EpochHistory epochs_;
  std::array<uint8_t, 16> store_id_{};
};

}  // namespace rangefs
