#pragma once

#include "storage/format.h"

namespace rangefs {

/// The version of a regular file that a receiver already has.
struct ManifestEntry {
  FileId file_id = 0;
  uint64_t row_checksum = 0;  ///< Of the metadata row, which includes the change attribute.
};

/// Encoded in XDR and followed by a checksum of the encoding.
struct SnapshotChunk {
  static constexpr uint32_t kMagic = 0x52465300 + kFormatVersion;  // "RFS" and the version.

  uint32_t magic = kMagic;
  uint64_t index = 0;
  bool is_last = false;
  LogCursor cursor;  ///< In the last chunk, the state that the copy equals.
  std::string_view operations;
};

}  // namespace rangefs
