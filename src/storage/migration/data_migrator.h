#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Moves the data files of format version 1 into the block pool while the store serves. Each file
/// is copied from its end, and shortened once a checkpoint has the copy, so the migration needs
/// little space and survives a crash at any point. Not thread-safe, except where noted.
class DataMigrator {
 public:
  /// `state` must outlive the migrator. `request_checkpoint` must not block.
  DataMigrator(AppliedState& state, std::function<void()> request_checkpoint);

  /// Does one step, within `spare_bytes` of new space. Returns the bytes that it copied, or nothing
  /// if it has to wait or has finished.
  std::optional<uint64_t> migrate_data(uint64_t spare_bytes);
  /// The size of the data files that remain, holes included. Thread-safe.
  [[nodiscard]] uint64_t get_remaining_bytes() const { return remaining_bytes_; }

 private:
  struct DataFile {
    FileId file_id = 0;
    uint64_t size = 0;  ///< No checkpoint refers to the bytes from here on.
  };

  /// The most that a version of the file needs of its data file. Hold the state's mutex.
  [[nodiscard]] uint64_t get_needed_size(FileId file_id) const;
  IoResult<std::optional<uint64_t>> run_step(uint64_t spare_bytes);
  IoResult<> list_files();
  IoResult<> list_extents(FileId file_id, uint64_t size);
  /// Fails if a version of the file may still need the data file for `range` after a copy, because
  /// its index is unreadable, or because of `read_error`, and then requests a repair. Hold the
  /// state's mutex.
  [[nodiscard]] IoResult<> verify_index(FileId file_id, BlockRange range,
                                        const IoError* read_error = nullptr) const;
  /// Moves the current file behind the others.
  void postpone_file();
  /// Returns the bytes copied.
  IoResult<uint64_t> copy_last_extent(FileId file_id, uint64_t needed_size);
  /// Returns whether any of the first `file_count` files can be shortened.
  bool plan_truncations(size_t file_count);
  IoResult<> truncate_files();

  AppliedState& state_;
  LegacyFiles* legacy_;  ///< Null once nothing remains.
  const std::function<void()> request_checkpoint_;
  std::atomic<uint64_t> remaining_bytes_ = 0;
  bool has_listed_files_ = false;
  bool has_warned_ = false;
  std::deque<DataFile> files_;
  size_t copied_file_count_ = 0;  ///< At the front of `files_`.
  /// What remains to copy of the next file, ascending.
  std::optional<std::vector<BlockRange>> extents_;
  uint64_t unreclaimed_bytes_ = 0;
  /// Indexes into `files_`, with the sizes that suffice once this many checkpoints are committed.
  std::vector<std::pair<size_t, uint64_t>> truncations_;
  uint64_t truncation_checkpoint_count_ = 0;
};

}  // namespace rangefs
