#pragma once

#include "storage/store_types.h"

namespace rangefs {

/// A `.snapshot` directory, or a file below one. It is the content of a filehandle, and grants
/// nothing: each operation checks the file's whole path.
struct SnapshotLocation {
  FileId anchor_id = 0;  ///< The current directory that has the `.snapshot`.
  uint64_t anchor_generation = 0;
  LogPosition position = 0;  ///< Of the snapshot. 0 for `.snapshot` itself.
  FileId top_id = 0;         ///< The snapshot's directory with the anchor's path.
  FileId directory_id = 0;   ///< The file itself if `cookie` is 0.
  uint64_t cookie = 0;       ///< Of the entry of a file that is no directory.
  uint64_t generation =
      0;  ///< Of the file. It hides the entries of a directory that is only searchable.
};

/// No file has this ID. It stands for those with a SnapshotLocation, also in their stateids.
inline constexpr FileId kSnapshotFileId = (uint64_t{1} << 48) - 2;

}  // namespace rangefs
