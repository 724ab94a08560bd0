#pragma once

#include "storage/engine/file_index.h"
#include "storage/integrity/repairer.h"

namespace rangefs {

/// Reads the current data of files: from the writes that are still buffered, and otherwise from the
/// block pool. Thread-safe. Methods that share a name with one of LogStore have its contract.
///
/// A write is published in the pool before it leaves the buffer, so the buffer is read first.
class DataReader {
 public:
  /// The references must outlive the reader.
  DataReader(const FileIndex& files, AppliedState& applied, Repairer& repairer)
      : files_(files), applied_(applied), repairer_(repairer) {}

  StoreResult<ReadOutcome> read_file(FileId file_id, uint64_t offset, std::span<char> output);
  IoResult<> read_file_blocking(FileId file_id, uint64_t offset, std::span<char> output);
  /// Blocks until the next `read_file` of the range can succeed. Returns false if it is unreadable.
  bool load_range(FileId file_id, uint64_t offset, size_t length);
  /// Takes the file to end at `end_offset` at the latest.
  StoreResult<DataExtent> find_data_range(FileId file_id, uint64_t offset, ReadMode mode,
                                          uint64_t end_offset = UINT64_MAX);
  /// Whether every block of the range may hold data. Does not wait for the disk.
  [[nodiscard]] bool has_data(FileId file_id, DataExtent range);
  uint64_t get_lost_length(FileId file_id, uint64_t offset);
  /// Precondition: the store has passed through `since_change`.
  std::vector<DataExtent> list_changed_ranges(const FileMetadata& file, uint64_t since_change,
                                              size_t max_count);

 private:
  IoResult<> read_stored_extents(FileId file_id, uint64_t offset, const ReadPlan& plan,
                                 std::span<char> output);

  const FileIndex& files_;
  AppliedState& applied_;
  Repairer& repairer_;
};

}  // namespace rangefs
