#pragma once

#include "storage/format.h"

namespace rangefs {

/// Encoded in XDR and followed by a checksum of the encoding.
struct SnapshotChunk {
  /// "RFS" and the version. Version 1 has the Operations that turn an empty store into the copy.
  static constexpr uint32_t kMagic = 0x52465301;
  /// Version 2 has ReplicaOperations, for a receiver that has sent a manifest.
  static constexpr uint32_t kReplicaMagic = 0x52465302;

  uint32_t magic = kMagic;
  uint64_t index = 0;
  bool is_last = false;
  LogCursor cursor;  ///< In the last chunk, the state that the copy equals.
  std::string_view operations;
};

inline constexpr size_t kMaxSnapshotChunkSize = size_t{8} << 20;

/// The result refers to `bytes`. Fails with kCorrupt.
inline IoResult<SnapshotChunk> decode_snapshot_chunk(std::string_view bytes,
                                                     uint64_t expected_index) {
  XdrReader reader{bytes};
  const auto chunk = reader.read_value<SnapshotChunk>();
  const std::string_view encoding = bytes.substr(0, bytes.size() - reader.get_remaining().size());
  if (reader.read_value<uint64_t>() != compute_checksum(encoding) ||
      (chunk.magic != SnapshotChunk::kMagic && chunk.magic != SnapshotChunk::kReplicaMagic) ||
      chunk.index != expected_index) {
    return make_io_error(
        IoErrorKind::kCorrupt,
        "snapshot chunk {} is damaged, out of order or not of format version 1 or 2",
        expected_index);
  }
  return chunk;
}

}  // namespace rangefs
