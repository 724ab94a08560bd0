#pragma once

// The index of one version of a file's data: a copy-on-write radix tree in the block pool, and a
// short list of changes that override it. See journal/design/storage/block-store.md.

#include <boost/endian/buffers.hpp>

#include "storage/format.h"

namespace rangefs {

/// Refers to a data block or an index node, and holds its checksum. A stale or misplaced block
/// therefore fails verification like a damaged one.
struct BlockPointer {
  static constexpr uint64_t kHole = 0;
  /// The contents could not be read when they had to be copied. Reading them fails until they
  /// are repaired.
  static constexpr uint64_t kLost = UINT64_MAX;

  uint64_t address = kHole;  ///< Otherwise 1 + the index of the block in the pool.
  uint64_t checksum = 0;
  LogPosition change = 0;  ///< No earlier than the last change of any byte that it covers.

  bool operator==(const BlockPointer&) const = default;
  [[nodiscard]] bool is_stored() const { return address != kHole && address != kLost; }
  /// Whether it is lost, and `checksum` is the ID of a record of RetainedBlocks.
  [[nodiscard]] bool is_retained() const { return address == kLost && checksum != 0; }
  [[nodiscard]] bool is_unwritten() const { return address == kHole && change == 0; }
};

constexpr uint64_t get_pool_offset(uint64_t address) { return (address - 1) * kBlockSize; }

/// A range of block indexes in a file.
struct BlockRange {
  uint64_t first = 0;
  uint64_t end = 0;

  /// The blocks that hold any byte of `extent`.
  static BlockRange cover_extent(DataExtent extent) {
    return {extent.offset / kBlockSize, count_blocks(extent.offset + extent.length)};
  }
  [[nodiscard]] uint64_t get_count() const { return end - first; }
  [[nodiscard]] DataExtent get_extent() const {
    return {first * kBlockSize, get_count() * kBlockSize};
  }
  /// The bytes that are at or after `offset` and before `file_size`.
  [[nodiscard]] DataExtent clip_extent(uint64_t offset, uint64_t file_size) const {
    const uint64_t start_offset = std::max(offset, first * kBlockSize);
    const uint64_t end_offset = std::min(file_size, end * kBlockSize);
    return start_offset < end_offset ? DataExtent{start_offset, end_offset - start_offset}
                                     : DataExtent{};
  }
};

inline constexpr BlockRange kAllBlocks{0, count_blocks(Store::kMaxFileSize)};

/// The stored form of a node: one block.
class IndexNode {
 public:
  static constexpr size_t kChildCount = 170;

  [[nodiscard]] BlockPointer get_child(size_t index) const {
    const auto& [address, checksum, change] = children_[index];
    return {address.value(), checksum.value(), change.value()};
  }
  void set_child(size_t index, const BlockPointer& child) {
    children_[index] = {Word{child.address}, Word{child.checksum}, Word{child.change}};
  }
  /// Gives every child the value of a pointer that is not stored.
  void fill_children(const BlockPointer& pointer) {
    for (size_t index = 0; index < kChildCount; ++index) set_child(index, pointer);
    padding_ = {};
  }
  std::span<char> get_bytes() { return {reinterpret_cast<char*>(this), sizeof(*this)}; }

 private:
  using Word = boost::endian::big_uint64_buf_t;

  std::array<std::array<Word, 3>, kChildCount> children_;
  std::array<char, kBlockSize - sizeof(children_)> padding_;
};
static_assert(sizeof(IndexNode) == kBlockSize);

/// The number of data blocks that a pointer covers. One of level 0 refers to a data block.
constexpr uint64_t get_level_span(uint32_t level) {
  return level == 0 ? 1 : IndexNode::kChildCount * get_level_span(level - 1);
}
inline constexpr uint32_t kMaxTreeLevel = 5;
static_assert(get_level_span(kMaxTreeLevel) >= kAllBlocks.end);

/// A data block or node of a BlockMap.
struct LocatedBlock {
  BlockPointer pointer;
  uint32_t level = 0;
  uint64_t first_index = 0;  ///< Of the blocks of the file that it covers.

  [[nodiscard]] BlockRange get_range() const {
    return {first_index, std::min(first_index + get_level_span(level), kAllBlocks.end)};
  }
};

struct BlockEntry {
  uint32_t index = 0;
  BlockPointer pointer;

  bool operator==(const BlockEntry&) const = default;
};
static_assert(kAllBlocks.end <= UINT32_MAX);

struct BlockMap {
  /// Recent entries move into the tree together, which shares the cost of its nodes. These are
  /// the bounds of the limit on their number.
  static constexpr size_t kMinRecentLimit = 32;
  static constexpr size_t kMaxRecentLimit = 320;

  uint32_t root_level = 1;
  BlockPointer root;
  std::vector<BlockEntry> recent_entries;  ///< Ascending.
  /// Unwritten blocks below this offset are still in the data file of format version 1.
  uint64_t legacy_size = 0;
  /// The pointers describe only the changes after this position.
  LogPosition tracked_position = 0;

  [[nodiscard]] auto find_recent_entry(uint64_t first_index) const {
    return std::partition_point(recent_entries.begin(), recent_entries.end(),
                                [&](const BlockEntry& entry) { return entry.index < first_index; });
  }
  /// Whether `entry_count` recent entries are too many, or already share their leaves well enough.
  [[nodiscard]] bool is_merge_due(size_t entry_count, size_t max_count) const {
    constexpr size_t kEntriesPerLeaf = 4;
    const size_t leaf_count =
        recent_entries.empty()
            ? 0
            : (recent_entries.back().index - recent_entries.front().index) / IndexNode::kChildCount;
    const size_t limit = std::min(kEntriesPerLeaf * leaf_count, max_count);
    // Up to two fifths less, at random. Files that are updated alike would otherwise merge at once.
    return entry_count > std::max(limit - root.checksum % (limit * 2 / 5 + 1), kMinRecentLimit);
  }
  [[nodiscard]] bool is_valid() const {
    return root_level >= 1 && root_level <= kMaxTreeLevel && legacy_size <= Store::kMaxFileSize;
  }
};

using SharedBlockMap = std::shared_ptr<const BlockMap>;

inline uint64_t estimate_encoded_size(const SharedBlockMap& map) {
  return map ? sizeof(BlockMap) + map->recent_entries.size() * sizeof(BlockEntry) : 0;
}

}  // namespace rangefs
