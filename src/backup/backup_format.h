#pragma once

// The formats of a backup file, described in docs/backup.md. All are written and read
// sequentially, so a backup can go through a pipe.

#include "storage/format.h"

namespace rangefs {

inline constexpr std::string_view kBackupSignature = "rangefs backup 4\n";
inline constexpr std::string_view kVersion3BackupSignature = "rangefs backup 3\n";
inline constexpr std::string_view kVersion2BackupSignature = "rangefs backup 2\n";
inline constexpr std::string_view kVersion1BackupSignature = "rangefs backup 1\n";
inline constexpr size_t kTargetFrameSize = size_t{1} << 20;
inline constexpr size_t kMaxFrameSize = size_t{8} << 20;

/// The frames of a backup follow each other in this order.
enum class FrameKind : uint32_t {
  kHeader = 1,  ///< One BackupHeader and, from version 3 on, one BackupLineage.
  kRows = 2,    ///< BackupRows in key order: all files and directories, also in an increment.
  kData = 6,    ///< BackupRanges, ordered by file and offset, and then parity.
  kDataWithoutParity = 3,  ///< Instead of kData, before version 4.
  kEnd = 4,
  kEndWithLosses = 5,  ///< Instead of kEnd, if a range is lost.
};

constexpr bool is_data_frame(FrameKind kind) {
  return kind == FrameKind::kData || kind == FrameKind::kDataWithoutParity;
}
constexpr bool is_end_frame(FrameKind kind) {
  return kind == FrameKind::kEnd || kind == FrameKind::kEndWithLosses;
}

/// From version 4 on, the header's frame has `kPrefixCopyMark` as its `last_file_id`. Each prefix
/// from frame `kFirstPrefixCopyIndex` on is then followed by `kPrefixGapSize` zeros and a copy, so
/// that one bad sector spares either.
inline constexpr FileId kPrefixCopyMark = 1;
inline constexpr uint64_t kFirstPrefixCopyIndex = 2;
inline constexpr size_t kPrefixGapSize = 4096;
inline constexpr int kBackupFormatVersion = 4;

/// Precedes each payload, and is followed by its own checksum. The seed of that is the backup's ID
/// plus the frame's index, or 0 for the header. A reader can therefore skip a payload.
struct FramePrefix {
  static constexpr size_t kEncodedSize = 32;  ///< With the checksum.

  FrameKind kind = FrameKind::kEnd;
  uint32_t payload_size = 0;
  /// In a kRows frame, the number from 1 on that its copies share, or 0 if it has no copy.
  FileId last_file_id = 0;
  uint64_t payload_checksum = 0;
};

struct BackupHeader {
  uint64_t backup_id = 0;       ///< Random.
  uint64_t base_backup_id = 0;  ///< 0 in a full backup.
  std::array<uint8_t, 16> store_id{};
  LogCursor cursor;
  Timestamp create_time;
};

/// Where an increment's chain continues. All zero in a full backup, and where it is unknown.
struct BackupLineage {
  std::string base_path;          ///< Absolute. Empty if the base was read from a pipe.
  LogPosition full_position = 0;  ///< No backup of the chain has an earlier position.
};

/// The row of the first position of the epoch of `BackupHeader::cursor`. That is random, so it
/// distinguishes two histories that reach one position after a rollback. It is in a table that the
/// restore of every version ignores.
inline constexpr MetadataKey kEpochStartKey{MetadataTable::kSnapshots, 0};

/// The only row of the second frame: `kHeaderCopyGapSize` zeros, so that one bad sector spares a
/// copy, and then the header's frame. Absent in a backup of 0.3.0 or earlier.
inline constexpr MetadataKey kHeaderCopyKey{MetadataTable::kSnapshots, 1};
inline constexpr size_t kHeaderCopyGapSize = 4096;
/// Each later kRows frame is written this many times in a row. Earlier versions apply every copy.
inline constexpr uint64_t kRowCopyCount = 2;

struct BackupRow {
  MetadataKey key;
  std::string_view value;
};

/// In an increment, a byte in no range is as in the base, or zero if it is past the end there.
struct BackupRange {
  FileId file_id = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  std::string_view data;  ///< Empty for a hole, which only an increment lists, and if `is_lost`.
  bool is_lost = false;   ///< The store could not read the range. From version 3 on.
};

/// A version 1 backup is a sequence of these, each after its length and before its checksum. It is
/// also the form in which a SnapshotInstaller takes a restored store.
struct OperationChunk {
  static constexpr uint32_t kMagic = 0x52465301;

  uint32_t magic = kMagic;
  uint64_t index = 0;
  bool is_last = false;
  LogCursor cursor;  ///< In the last chunk, the state that the backup holds.
  std::string_view operations;
};

/// The metadata in a row, if the row is that of a file.
inline std::optional<FileMetadata> decode_file_row(const MetadataKey& key, std::string_view value) {
  FileMetadata file;
  if (key != make_file_key(key.id) || !decode_value(value, file)) return std::nullopt;
  return file;
}

}  // namespace rangefs
