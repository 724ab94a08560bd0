#pragma once

#include "storage/blocks/block_source.h"

namespace rangefs {

/// Consecutive blocks of a file that one pointer describes. A stored data block is a run by itself.
struct BlockRun {
  enum class Kind : uint8_t {
    kStored,
    kHole,
    kLegacy,  ///< In the data file of format version 1.
    kLost,
    kUnreadable,  ///< `pointer` refers to an index node that could not be read.
  };

  Kind kind = Kind::kHole;
  BlockRange range;
  BlockPointer pointer;
};

/// Enumerates the blocks of a BlockMap. Not thread-safe. Its arguments must outlive it.
class TreeWalker {
 public:
  /// Returns whether to continue.
  using RunVisitor = absl::FunctionRef<bool(const BlockRun&)>;

  TreeWalker(const BlockSource& source, const BlockMap& map) : source_(source), map_(map) {}

  /// Visits ascending runs that cover `range`. With `since_position`, leaves out the blocks that
  /// have not changed after it, and does not read their nodes.
  void visit_runs(BlockRange range, std::optional<LogPosition> since_position, RunVisitor visitor);
  [[nodiscard]] BlockRun find_run(uint64_t index);
  /// Why the latest kUnreadable run could not be read.
  [[nodiscard]] const IoError& get_node_error() const { return node_error_; }
  [[nodiscard]] const LocatedBlock& get_unreadable_node() const { return unreadable_node_; }

 private:
  struct Walk {
    BlockRange range;
    std::optional<LogPosition> since_position;
    RunVisitor visitor;
  };

  bool visit_subtree(const Walk& walk, const BlockPointer& pointer, uint32_t level, uint64_t first);
  /// Precondition: `pointer` does not refer to a node.
  [[nodiscard]] bool visit_run(const Walk& walk, const BlockPointer& pointer,
                               BlockRange range) const;

  const BlockSource& source_;
  const BlockMap& map_;
  /// The node of each level that was read last.
  std::array<IndexNode, kMaxTreeLevel> nodes_;
  std::array<uint64_t, kMaxTreeLevel> node_addresses_{};
  IoError node_error_;
  LocatedBlock unreadable_node_;
};

}  // namespace rangefs
