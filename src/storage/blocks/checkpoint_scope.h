#pragma once

#include "wire/xdr.h"

namespace rangefs {

/// Which part of the applied state a checkpoint record has.
struct CheckpointScope {
  enum class Kind : uint8_t {
    kChanges,     ///< Since the previous record of changes or of everything.
    kEverything,  ///< In place of the changes.
    /// The part of everything that follows the previous slice. All slices, in one sequence with the
    /// records of changes that were encoded meanwhile and one more, equal a record of everything.
    kSlice,
  };

  /// Call before each further item of a slice. Once it has returned false, it keeps doing so.
  bool has_room(const XdrWriter& record) {
    is_last_slice = is_last_slice && record.get_size() < max_slice_bytes;
    return is_last_slice;
  }

  Kind kind = Kind::kChanges;
  bool is_first_slice = false;
  size_t max_slice_bytes = 0;  ///< One item may exceed it.
  bool is_last_slice = true;   ///< An output.
};

}  // namespace rangefs
