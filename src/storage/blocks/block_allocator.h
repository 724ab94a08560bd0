#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "storage/format.h"

namespace rangefs {

/// Which blocks of the pool are free. Performs no I/O. Not thread-safe.
///
/// Blocks are never moved to make room. New ones come from the region with the most free blocks,
/// or from the end of the pool while its free share is small, so that writes stay sequential.
class BlockAllocator {
 public:
  static constexpr uint64_t kRegionBlockCount = 1024;

  /// The pool grows in preference to filling fragmented regions while its free blocks are fewer
  /// than `min_slack_count`, or than a quarter of the used ones.
  explicit BlockAllocator(uint64_t min_slack_count) : min_slack_count_(min_slack_count) {}

  /// If false, the pool grows only when it has no free block.
  void set_may_grow(bool may_grow) { may_grow_ = may_grow; }
  /// Returns the index of a block.
  uint64_t allocate_block();
  /// The block becomes free once a checkpoint that was encoded after this call is committed.
  void release_block(uint64_t index);

  /// Encodes the regions that have changed since the previous call, or all. Released blocks count
  /// as free in the encoding. `complete_checkpoint` must precede the next call.
  void encode_checkpoint(XdrWriter& writer, bool is_full);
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
  [[nodiscard]] uint64_t get_used_count() const;
  /// Free blocks for which the file system has space allocated.
  [[nodiscard]] uint64_t get_free_count() const { return free_count_; }
  /// Released since the last `encode_checkpoint`.
  [[nodiscard]] uint64_t get_released_count() const { return released_count_; }
  /// Free, or free once the checkpoints have caught up.
  [[nodiscard]] uint64_t get_unused_count() const {
    return free_count_ + released_count_ + checkpoint_count_;
  }

 private:
  using Bitmap = std::array<uint64_t, kRegionBlockCount / 64>;
  using Bitmaps = absl::btree_map<uint32_t, Bitmap>;

  struct Region {
    Bitmap free_bits{};
    uint16_t free_count = 0;
    bool is_dirty = false;
  };

  /// Removes the region from the candidates and the counts, or adds it.
  void unlist_region(uint32_t region_index);
  void list_region(uint32_t region_index);
  void mark_dirty(uint32_t region_index);
  [[nodiscard]] uint64_t get_slack_count() const;
  void select_region();
  uint64_t allocate_discarded_block();
  std::vector<DataExtent> discard_free_blocks(uint32_t region_index);

  const uint64_t min_slack_count_;
  bool may_grow_ = true;
  std::deque<Region> regions_;
  uint64_t end_index_ = 0;  ///< No block from here on was ever allocated.
  uint64_t free_count_ = 0;
  /// The regions with free blocks, by used count and index; without the current one.
  absl::btree_set<std::pair<uint16_t, uint32_t>> candidates_;
  /// The unused blocks that are holes in the pool's file. They are not in `Region::free_bits`.
  Bitmaps discarded_bits_;
  uint64_t discarded_count_ = 0;
  /// A checkpoint records only that a region has holes. After a start, all its unused blocks count
  /// as discarded, although some may still take space.
  absl::btree_set<uint32_t> decoded_sparse_regions_;
  /// Whether the file system may have space allocated after `end_index_`.
  bool may_have_tail_ = true;
  std::vector<uint32_t> dirty_regions_;

  std::optional<uint32_t> current_region_;
  uint64_t append_count_ = 0;  ///< Allocations that still come from the end of the pool.

  Bitmaps released_bits_;
  uint64_t released_count_ = 0;
  Bitmaps checkpoint_bits_;  ///< Released before the checkpoint that is being committed.
  uint64_t checkpoint_count_ = 0;
};

}  // namespace rangefs
