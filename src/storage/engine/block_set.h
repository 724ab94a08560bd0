#pragma once

// A set of a file's blocks, as AllocationChunkRows. It takes space only where the set has a
// boundary, and a change of any range replaces at most two rows.

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "storage/blocks/block_map.h"

namespace rangefs {

/// The encoded rows by child ID.
using BlockSet = absl::btree_map<uint64_t, std::string>;

struct BlockSetEdit {
  /// The rows of the first and the last chunk of the range. An empty value erases the row.
  absl::InlinedVector<std::pair<uint64_t, std::string>, 2> rows;
  /// The child IDs between those, whose rows are erased.
  uint64_t first_erased_id = 0;
  uint64_t end_erased_id = 0;
};

/// Of the row for the chunk with this block.
[[nodiscard]] uint64_t get_child_id(uint64_t block_index);

/// The number of blocks of `range` that are in the set.
[[nodiscard]] uint64_t count_members(const BlockSet& blocks, BlockRange range);

/// How to add the blocks of `range` to the set, or to remove them.
[[nodiscard]] BlockSetEdit plan_fill(const BlockSet& blocks, BlockRange range, bool is_member);

/// Applies `plan_fill`.
void fill_block_set(BlockSet& blocks, BlockRange range, bool is_member);

}  // namespace rangefs
