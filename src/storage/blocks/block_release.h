#pragma once

// Versions of a file share a block only at one location of their trees. Comparing them there tells
// which blocks are free, so no reference counts are needed.

#include <absl/container/flat_hash_map.h>

#include "storage/blocks/block_source.h"

namespace rangefs {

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
  /// The same, for the subtree of `root` instead of the versions.
  bool may_tree_contain(const LocatedBlock& root, const LocatedBlock& block);
  [[nodiscard]] bool has_read_all_nodes() const { return has_read_all_nodes_; }

 private:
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
/// The same, for `block` and everything below it.
bool visit_subtree(const BlockSource& source, const LocatedBlock& block, SharingTest is_shared,
                   absl::FunctionRef<void(const BlockPointer&)> visitor);

inline bool is_never_shared(const LocatedBlock& /*block*/) { return false; }

}  // namespace rangefs
