#pragma once

#include <absl/container/btree_set.h>

#include <cstdio>
#include <filesystem>

#include "backup/backup_omissions.h"

namespace rangefs {

using StdioFile = std::unique_ptr<FILE, int (*)(FILE*)>;
using StoreId = decltype(BackupHeader::store_id);
using FileIdSet = absl::btree_set<FileId>;

/// Reads one backup from its start, and verifies each part before passing it on. A damaged
/// data frame is repaired by its parity, or else whatever it may have held becomes lost ranges. A
/// damaged header, row frame or prefix is read from its copy. Other damage, or a missing end, gives
/// kCorrupt. A second backup in the same input gives kInvalid. Not thread-safe.
class BackupFile {
 public:
  /// Gets every byte that is read.
  using Observer = std::function<IoResult<>(std::string_view bytes)>;
  using RangeVisitor = absl::FunctionRef<IoResult<>(const BackupRange&)>;
  using ChunkVisitor =
      absl::FunctionRef<IoResult<>(const OperationChunk&, std::string_view encoding)>;

  /// Both read the header. A `path` of "-" is standard input. `name` names the input in messages.
  static IoResult<BackupFile> open(const std::filesystem::path& path, Observer observer = {});
  static IoResult<BackupFile> open(StdioFile input, std::string name, Observer observer = {});

  [[nodiscard]] const std::string& get_name() const { return name_; }
  /// Absent in format version 1.
  [[nodiscard]] const std::optional<BackupHeader>& get_header() const { return header_; }

  [[nodiscard]] const BackupLineage& get_lineage() const { return lineage_; }
  /// Whether the input is a regular file, rather than a pipe or a device.
  [[nodiscard]] bool is_regular_file() const;
  /// Whether the backup was written to its end, without a lost range. Reads only its last bytes.
  /// Precondition: `is_regular_file()`.
  [[nodiscard]] bool has_complete_end() const;

  /// 0 in format version 1.
  [[nodiscard]] Timestamp get_create_time() const {
    return header_.value_or(BackupHeader{}).create_time;
  }
  /// The error for the first damaged frame that has been read.
  [[nodiscard]] const IoResult<>& get_data_status() const { return data_status_; }
  /// Known once the rows are read. Absent in a backup of 0.3.0 or earlier. See kEpochStartKey.
  [[nodiscard]] std::optional<LogPosition> get_epoch_start() const { return epoch_start_; }
  /// Known likewise. Ascending, and empty in a backup of 0.4.0 or earlier.
  [[nodiscard]] const std::vector<EpochId>& get_epoch_ids() const { return epoch_ids_; }

  /// Each of these three consumes a backup of any version.
  /// Fails at any damage.
  IoResult<> verify_contents(BackupOmissions& omissions);
  /// Fails only if a second backup follows in the input.
  IoResult<> skip_contents();
  /// Absent if damage hides it.
  std::optional<StoreId> read_store_id();

  /// From format version 2 on: call each once, in this order. If `file_ids` is not null, the data
  /// of other files is neither visited nor, where possible, read.
  IoResult<> visit_rows(StoreView::RowVisitor visitor);
  IoResult<> visit_ranges(const FileIdSet* file_ids, RangeVisitor visitor);

  /// Format version 1. Can be called again unless the input is a pipe.
  IoResult<> visit_chunks(ChunkVisitor visitor);

 private:
  using DataPosition = std::pair<FileId, uint64_t>;  ///< With an offset.

  BackupFile(StdioFile input, std::string name, Observer observer)
      : input_(std::move(input)), name_(std::move(name)), observer_(std::move(observer)) {}

  IoResult<> read_header();
  IoResult<> read_header_payload();
  bool read_header_copy();
  IoResult<> read_bytes(size_t size);
  IoResult<> read_prefix();
  /// Reads the next prefix with its copy, and returns whether either is intact.
  IoResult<bool> try_read_prefix();
  /// Consumes the copy, if the format has one, of the prefix that has just been read.
  IoResult<bool> read_prefix_copy(bool is_original_intact);
  bool decode_prefix(std::string_view bytes, uint64_t frame_index);
  /// Reads up to `max_size` bytes past the prefix-sized `buffer_`, until that frame's prefix ends.
  bool find_prefix(uint64_t frame_index, size_t max_size);
  /// Returns false if it has skipped a frame whose prefix is damaged.
  IoResult<bool> read_next_intact_prefix();
  [[nodiscard]] std::string read_last_prefix() const;
  IoResult<> check_no_backup_follows();
  /// Leaves the ranges in `buffer_`. Returns false if they are damaged beyond repair.
  IoResult<bool> read_data_payload();
  IoResult<> visit_payload_rows(StoreView::RowVisitor visitor);
  IoResult<> visit_payload_ranges(RangeVisitor visitor);
  IoResult<> visit_lost_ranges(DataPosition start, DataPosition end, RangeVisitor visitor);
  IoResult<> read_payload();
  IoResult<> skip_payload();
  [[nodiscard]] tl::unexpected<IoError> make_damage_error() const;

  StdioFile input_;
  std::string name_;
  Observer observer_;
  std::optional<BackupHeader> header_;
  BackupLineage lineage_;
  bool is_version2_ = false;
  bool has_prefix_copies_ = false;
  std::string buffer_;
  FramePrefix prefix_;  ///< Of the frame whose payload is next.
  uint64_t frame_count_ = 0;
  uint64_t read_size_ = 0;
  bool has_skipped_data_frame_ = false;           ///< By `visit_rows`.
  absl::btree_map<FileId, uint64_t> file_sizes_;  ///< Of the regular files.
  std::optional<LogPosition> epoch_start_;
  std::vector<EpochId> epoch_ids_;
  IoResult<> data_status_;
};

}  // namespace rangefs
