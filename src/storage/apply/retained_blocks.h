#pragma once

#include <absl/container/btree_map.h>

#include "storage/apply/version_table.h"
#include "storage/blocks/block_map.h"

namespace rangefs {

/// Defines the contents of blocks that had to be copied while they were unreadable.
struct RetainedRecord {
  /// The index node or data block that could not be read. It may itself be lost.
  LocatedBlock base;
  /// The other fields describe partial writes to one block, and are empty for a replaced node.
  LogPosition change = 0;
  std::string bytes;
  std::string mask;  ///< One bit for each of `bytes` that overrides the base.

  [[nodiscard]] bool is_patch() const { return !bytes.empty(); }
  /// The `change` of the lost pointers that refer to it.
  [[nodiscard]] LogPosition get_pointer_change() const {
    return is_patch() ? change : base.pointer.change;
  }
  /// Whether no byte of the base remains. Precondition: `is_patch()`.
  [[nodiscard]] bool is_complete() const;
  /// `extent` is relative to the block. Null `data` means zeros.
  void put_bytes(DataExtent extent, const char* data);
  /// Turns the contents of the base into those of the block.
  void apply_patch(std::span<char> block) const;
};

inline uint64_t estimate_encoded_size(const RetainedRecord& record) {
  if (!record.is_patch() && record.base.level == 0) return 0;
  return sizeof(record) + record.bytes.size() + record.mask.size();
}

/// Keeps what is needed to restore lost blocks once the device can read them again. The `checksum`
/// of a lost pointer is the ID of its record, or 0. Like a version of the file, a record keeps its
/// base and all blocks below it allocated. Not thread-safe.
class RetainedBlocks {
 public:
  /// Beyond this many records, partial writes to damaged files are refused.
  static constexpr size_t kMaxRecordCount = 16384;

  using RecordFilter = absl::FunctionRef<bool(uint64_t record_id, const RetainedRecord&)>;

  /// Returns its ID.
  uint64_t add_record(FileId file_id, RetainedRecord record);
  /// The base must stay the same.
  void replace_record(FileId file_id, uint64_t record_id, RetainedRecord record);
  /// Null unless `pointer` is lost and has a record.
  [[nodiscard]] const RetainedRecord* find_record(FileId file_id,
                                                  const BlockPointer& pointer) const;
  /// Erases the records of the file that `is_unused` selects. `release_base` gets each stored base
  /// once `list_bases` no longer has it.
  void erase_records(FileId file_id, RecordFilter is_unused,
                     absl::FunctionRef<void(const LocatedBlock&)> release_base);

  /// 0 if the file has no record.
  [[nodiscard]] uint64_t get_last_record_id(FileId file_id) const;
  [[nodiscard]] bool has_records(FileId file_id) const { return get_last_record_id(file_id) != 0; }
  [[nodiscard]] const VersionTable<RetainedRecord>& get_records() const { return records_; }
  /// The stored bases of the file.
  [[nodiscard]] std::vector<LocatedBlock> list_bases(FileId file_id) const;
  /// Those at or above the location of `block`.
  [[nodiscard]] std::vector<LocatedBlock> list_bases(FileId file_id,
                                                     const LocatedBlock& block) const;

  /// Encodes nothing if there is no record and no erasure to encode.
  void encode_checkpoint(XdrWriter& writer, CheckpointScope& scope);
  void decode_checkpoint(XdrReader& reader);

 private:
  /// The file ID, level, first index and address.
  using BaseKey = std::tuple<FileId, uint32_t, uint64_t, uint64_t>;

  void index_base(FileId file_id, const LocatedBlock& base);
  void append_bases(const BaseKey& first, const BaseKey& end,
                    std::vector<LocatedBlock>& bases) const;

  VersionTable<RetainedRecord> records_;  ///< The child ID of a key is the record ID.
  absl::btree_map<BaseKey, LocatedBlock> bases_;
  uint64_t last_record_id_ = 0;
};

}  // namespace rangefs
