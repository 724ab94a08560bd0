#pragma once

#include <mutex>

#include "storage/file_io.h"

namespace rangefs {

/// The entries `metadata.mdb` and `data` of a data directory of format version 1.
class LegacyDirectory final : public LegacyFiles {
 public:
  static constexpr const char* kTableName = "metadata.mdb";
  static constexpr const char* kDataName = "data";
  /// In `data`, from the removal of the table to the end of the migration. Without either, the
  /// files there may be a user's, so `list_data_files` lists none.
  static constexpr const char* kMarkerName = "migrating";

  explicit LegacyDirectory(const std::filesystem::path& path)
      : table_path_(path / kTableName), data_path_(path / kDataName) {}

  /// While the table exists it is the store's checkpoint, whatever else the directory holds.
  [[nodiscard]] bool has_table() const;
  /// Fails if the data files are on another file system than the table, so that shortening them
  /// frees nothing there, and they do not fit `available_bytes`.
  IoResult<> check_migration_space(uint64_t available_bytes);
  /// Durable. From then on, a program for format version 1 refuses the directory.
  IoResult<> remove_table();

  IoResult<> scan_rows(StoreView::RowVisitor visitor) override;
  IoResult<std::vector<FileId>> list_data_files() override;
  IoResult<uint64_t> get_data_size(FileId file_id) override;
  IoResult<> read_data(FileId file_id, uint64_t offset, std::span<char> output,
                       ReadMode mode) override;
  IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) override;
  IoResult<> truncate_data(FileId file_id, uint64_t size) override;
  IoResult<> remove_directory() override;

 private:
  struct OpenFile {
    FileId file_id = 0;
    std::filesystem::path path;
    UniqueFd descriptor;
  };

  /// Fails with kCorrupt if the file is absent. With kCachedOnly, fails unless it is open already.
  IoResult<std::shared_ptr<OpenFile>> open_file(FileId file_id, ReadMode mode);

  const std::filesystem::path table_path_;
  const std::filesystem::path data_path_;
  std::mutex mutex_;
  std::array<std::shared_ptr<OpenFile>, 256> open_files_;  ///< Direct-mapped by file ID.
};

}  // namespace rangefs
