#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <boost/container/deque.hpp>

#include "storage/blocks/checkpoint_scope.h"
#include "storage/format.h"

namespace rangefs {

enum class BlockKind : uint8_t { kData, kNode };

/// Which blocks of the pool are free. Performs no I/O. Not thread-safe.
///
/// Blocks are never moved to make room. New ones come from the region with the most free blocks,
/// or from the end of the pool while its free share is small, so that writes stay sequential.
/// Index nodes are replaced far sooner than data. In a fragmented pool they get regions of their
/// own, which become wholly free again.
class BlockAllocator {
 public:
  static constexpr uint64_t kRegionBlockCount = 1024;

  /// The pool grows in preference to filling fragmented regions while its free blocks are fewer
  /// than `min_slack_count`, or than a quarter of the used ones.
  explicit BlockAllocator(uint64_t min_slack_count) : min_slack_count_(min_slack_count) {}

  /// If false, the pool grows only when it has no free block.
  void set_may_grow(bool may_grow) { may_grow_ = may_grow; }
  /// Returns the index of a block.
  uint64_t allocate_block(BlockKind kind);
  /// The block becomes free once a checkpoint that was encoded after this call is committed.
  void release_block(uint64_t index);

  /// Released blocks count as free in the encoding. Unless it is a slice, `complete_checkpoint`
  /// must precede the next call.
  void encode_checkpoint(XdrWriter& writer, CheckpointScope& scope);
  void complete_checkpoint();
  void decode_checkpoint(XdrReader& reader);
  /// Call once, after the last `decode_checkpoint`.
  void list_decoded_regions();

  /// Free ranges whose space the caller must return to the file system before the next allocation:
  /// a whole region if the pool has more free blocks than its slack, or any if `is_space_low`.
  std::vector<DataExtent> take_excess_region(bool is_space_low);
  /// At least the size of a full checkpoint.
  [[nodiscard]] uint64_t estimate_checkpoint_size() const {
    return (regions_.size() + 1) * (sizeof(Bitmap) + 3 * sizeof(uint32_t));
  }

  [[nodiscard]] uint64_t get_end_index() const { return end_index_; }
  /// Neither free nor released.
  [[nodiscard]] bool is_used(uint64_t index) const;
  [[nodiscard]] bool is_node_region(uint64_t block_index) const {
    return regions_[block_index / kRegionBlockCount].kind == BlockKind::kNode;
  }
  [[nodiscard]] uint64_t get_used_count() const;
  /// Free blocks for which the file system has space allocated.
  [[nodiscard]] uint64_t get_free_count() const {
    return data_regions_.free_count + node_regions_.free_count;
  }
  /// Released since the last `encode_checkpoint`.
  [[nodiscard]] uint64_t get_released_count() const { return released_count_; }
  /// Free, or free once the checkpoints have caught up.
  [[nodiscard]] uint64_t get_unused_count() const {
    return get_free_count() + released_count_ + checkpoint_count_;
  }

 private:
  using Bitmap = std::array<uint64_t, kRegionBlockCount / 64>;
  using Bitmaps = absl::btree_map<uint32_t, Bitmap>;

  /// 64 blocks, by the index of the first one divided by 64.
  using Words = absl::flat_hash_map<uint32_t, uint64_t>;
  /// The used count in coarse steps, which is 0 only without a used block, and the region's index.
  using Candidate = std::pair<uint16_t, uint32_t>;

  struct Region {
    uint16_t free_count = 0;
    bool is_dirty = false;  ///< Whether it has changed by more than releases.
    BlockKind kind = BlockKind::kData;
    Bitmap free_bits{};
  };

  /// The regions of one kind.
  struct RegionGroup {
    std::optional<uint32_t> current_index;
    absl::btree_set<Candidate> candidates;  ///< With free blocks, without the current one.
    uint64_t free_count = 0;
  };

  RegionGroup& get_group(const Region& region) {
    return region.kind == BlockKind::kData ? data_regions_ : node_regions_;
  }
  /// Also updates the candidates and the counts.
  void set_free_count(uint32_t region_index, uint16_t free_count);
  void mark_dirty(uint32_t region_index);
  [[nodiscard]] uint64_t get_slack_count() const;
  /// The free blocks that the regions of nodes should have.
  [[nodiscard]] uint64_t get_node_slack_count() const;
  [[nodiscard]] bool has_current_block(const RegionGroup& group) const;
  /// The candidate of either kind with the most free blocks.
  [[nodiscard]] std::optional<Candidate> find_best_candidate() const;
  /// Whether to fill the region, instead of growing the pool.
  [[nodiscard]] bool is_reused(const Candidate& candidate) const;
  void leave_region(RegionGroup& group);
  void enter_region(BlockKind kind, uint32_t region_index);
  void select_data_region();
  /// Returns false if the nodes should go with the data.
  bool select_node_region();
  uint64_t take_current_block(RegionGroup& group);
  uint64_t allocate_discarded_block();
  std::vector<DataExtent> discard_free_blocks(uint32_t region_index);
  /// Unless `includes_full` is false and the region has neither an unused block nor a flag.
  void encode_region(XdrWriter& writer, uint32_t region_index, bool includes_full) const;
  void encode_released_words(XdrWriter& writer) const;
  void decode_region(XdrReader& reader);
  void decode_released_words(XdrReader& reader);

  const uint64_t min_slack_count_;
  bool may_grow_ = true;
  boost::container::deque<Region, void,
                          boost::container::deque_options_t<boost::container::block_size<256>>>
      regions_;
  uint64_t end_index_ = 0;  ///< No block from here on was ever allocated.
  RegionGroup data_regions_;
  RegionGroup node_regions_;
  /// The unused blocks that are holes in the pool's file. They are not in `Region::free_bits`.
  Bitmaps discarded_bits_;
  uint64_t discarded_count_ = 0;
  /// A checkpoint records only that a region has holes. After a start, all its unused blocks count
  /// as discarded, although some may still take space.
  absl::btree_set<uint32_t> decoded_sparse_regions_;
  /// Whether the file system may have space allocated after `end_index_`.
  bool may_have_tail_ = true;
  std::vector<uint32_t> dirty_regions_;
  uint32_t next_slice_region_ = 0;

  uint64_t append_count_ = 0;  ///< Allocations that still come from the end of the pool.

  Words released_words_;
  uint64_t released_count_ = 0;
  Words checkpoint_words_;  ///< Released before the checkpoint that is being committed.
  uint64_t checkpoint_count_ = 0;
};

}  // namespace rangefs
