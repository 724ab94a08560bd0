#pragma once

// The copy of a store for a replica, which may hold an earlier state of it or part of an earlier
// copy. docs/storage.md describes it.

#include "storage/apply/applied_state.h"
#include "storage/snapshot_format.h"

namespace rangefs {

/// What the receiver has. It is followed by one ManifestEntry for each file with data.
struct ManifestHeader {
  static constexpr uint32_t kMagic = 0x52464d02;  // "RFM" and the version.
  /// A vector of the receiver's EpochIds precedes the entries. Only a receiver that has some uses
  /// it.
  static constexpr uint32_t kMagicWithEpochIds = 0x52464d03;

  uint32_t magic = kMagic;
  std::array<uint8_t, 16> store_id{};
  /// Every file is exact at this position. Nothing after an interrupted installation.
  std::optional<LogPosition> position;
  std::vector<LogPosition> snapshot_positions;
  std::vector<PartialCopy> partial_copies;
};

struct ManifestEntry {
  /// The entries with this ID are the receiver's `EpochHistory::boundaries` and last position.
  static constexpr FileId kEpochBoundaryId = 0;

  FileId file_id = 0;
  /// The start of its current version or, if it `is_deleted`, the end of its last one.
  LogPosition position = 0;
  bool is_deleted = false;
};

/// In a chunk, each follows its ReplicaOperationKind. They come in this order, the last five once
/// for each version of a file, oldest first.
enum class ReplicaOperationKind : uint32_t {
  kDiscardFile = 1,  ///< FileId: all versions of its data.
  kResetRows,        ///< EpochHistory. The IDs and the snapshots follow in the same chunk.
  kPutRow,           ///< VersionKey, start position, value.
  kBeginVersion,     ///< FileId, start position, and the position of the data that it changes.
  kWriteBlocks,      ///< Offset, bytes.
  kFillBlocks,       ///< BlockRange, whether the blocks are lost rather than holes.
  kCompleteVersion,
  kEraseFile,  ///< FileId, position.
};

}  // namespace rangefs
