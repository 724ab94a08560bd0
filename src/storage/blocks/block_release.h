#pragma once

// Versions of a file share a block only at one location of their trees. Comparing them there tells
// which blocks are free, so no reference counts are needed.

#include <absl/container/flat_hash_map.h>

#include "storage/blocks/block_source.h"

namespace rangefs {

/// A stored block or node of a BlockMap.
struct LocatedBlock {
  BlockPointer pointer;
  uint32_t level = 0;
  uint64_t first_index = 0;  ///< Of the blocks of the file that it covers.
};

using SharingTest = absl::FunctionRef<bool(const LocatedBlock&)>;

/// Tells whether any of several versions of a file refers to a block. Reads a node only if it is
/// recent enough to have the block below it. Not thread-safe.
class BlockReferences {
 public:
  /// It is fastest with the most similar version first. The arguments must outlive the object.
  BlockReferences(const BlockSource& source, std::vector<const BlockMap*> maps)
      : source_(source), maps_(std::move(maps)) {}

  /// Also true if an unreadable node may refer to it.
  bool may_contain(const LocatedBlock& block);
  [[nodiscard]] bool has_read_all_nodes() const { return has_read_all_nodes_; }

 private:
  bool may_tree_contain(const BlockMap& map, const LocatedBlock& block);
  /// Null if it is unreadable. Valid until the next call.
  const IndexNode* load_node(const BlockPointer& pointer);

  const BlockSource& source_;
  const std::vector<const BlockMap*> maps_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<IndexNode>> nodes_;  ///< By address.
  bool has_read_all_nodes_ = true;
};

/// Visits each block and node of `map`, except those that are shared and everything below them.
/// Returns false if a node is unreadable.
bool visit_unshared_blocks(const BlockSource& source, const BlockMap& map, SharingTest is_shared,
                           absl::FunctionRef<void(const BlockPointer&)> visitor);

inline bool is_never_shared(const LocatedBlock& /*block*/) { return false; }

}  // namespace rangefs
