#include "storage/engine/block_set.h"

#include <bit>
#include <boost/endian/conversion.hpp>

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr uint64_t kChunkBlockCount = AllocationChunkRow::kBlockCount;
constexpr uint64_t kWordBitCount = 64;
constexpr size_t kBitmapSize = kChunkBlockCount / 8;
/// Bounds the time to decode a row.
constexpr size_t kMaxBoundaryCount = 128;

constexpr uint64_t get_first_block(uint64_t child_id) { return (child_id - 1) * kChunkBlockCount; }

/// Calls `visit(word_index, mask)` for the bits from `first` to `end`.
void visit_masks(uint64_t first, uint64_t end, const auto& visit) {
  while (first < end) {
    const uint64_t count = std::min(end - first, kWordBitCount - first % kWordBitCount);
    visit(first / kWordBitCount, UINT64_MAX >> (kWordBitCount - count) << first % kWordBitCount);
    first += count;
  }
}

/// A decoded AllocationChunkRow. Block indexes are relative to the chunk.
struct Chunk {
  /// A chunk that needs no row after one with this `is_rest_allocated`.
  static Chunk make_uniform(bool is_member) {
    Chunk chunk{.is_rest_member = is_member};
    chunk.words.fill(is_member ? UINT64_MAX : 0);
    return chunk;
  }

  static Chunk decode_row(std::string_view value) {
    const auto row = XdrReader{value}.read_value<AllocationChunkRow>();
    const auto* bytes = reinterpret_cast<const unsigned char*>(row.blocks.data());
    Chunk chunk{.is_rest_member = row.is_rest_allocated};
    if (row.blocks.size() == kBitmapSize) {
      for (size_t index = 0; index < chunk.words.size(); ++index) {
        chunk.words[index] = boost::endian::load_little_u64(bytes + index * sizeof(uint64_t));
      }
      return chunk;
    }
    for (size_t offset = 0; offset + 4 <= row.blocks.size(); offset += 4) {
      chunk.fill_range(
          boost::endian::load_big_u16(bytes + offset),
          std::min<uint64_t>(boost::endian::load_big_u16(bytes + offset + 2), kChunkBlockCount),
          true);
    }
    return chunk;
  }

  [[nodiscard]] std::string encode_row() const {
    std::array<unsigned char, kBitmapSize> bytes;
    size_t count = 0;
    uint64_t previous_bit = 0;
    for (size_t index = 0; index < words.size() && count <= kMaxBoundaryCount; ++index) {
      for (uint64_t changes = words[index] ^ (words[index] << 1 | previous_bit); changes != 0;
           changes &= changes - 1) {
        boost::endian::store_big_u16(&bytes[2 * count++],
                                     index * kWordBitCount + std::countr_zero(changes));
      }
      previous_bit = words[index] >> (kWordBitCount - 1);
    }
    if (previous_bit != 0) boost::endian::store_big_u16(&bytes[2 * count++], kChunkBlockCount);
    const bool is_bitmap = count > kMaxBoundaryCount;
    for (size_t index = 0; is_bitmap && index < words.size(); ++index) {
      boost::endian::store_little_u64(&bytes[index * sizeof(uint64_t)], words[index]);
    }
    return encode_value(AllocationChunkRow{
        is_rest_member,
        {reinterpret_cast<const char*>(bytes.data()), is_bitmap ? kBitmapSize : 2 * count}});
  }

  void fill_range(uint64_t first, uint64_t end, bool is_member) {
    visit_masks(first, end, [&](size_t index, uint64_t mask) {
      words[index] = is_member ? words[index] | mask : words[index] & ~mask;
    });
  }

  [[nodiscard]] uint64_t count_members(uint64_t first, uint64_t end) const {
    uint64_t count = 0;
    visit_masks(first, end,
                [&](size_t index, uint64_t mask) { count += std::popcount(words[index] & mask); });
    return count;
  }

  bool operator==(const Chunk&) const = default;

  std::array<uint64_t, kChunkBlockCount / kWordBitCount> words{};
  bool is_rest_member = false;
};

/// Whether the chunks without a row that precede `row` are in the set.
bool is_gap_member(const BlockSet& blocks, BlockSet::const_iterator row) {
  return row != blocks.begin() &&
         XdrReader{std::prev(row)->second}.read_value<AllocationChunkRow>().is_rest_allocated;
}

Chunk load_chunk(const BlockSet& blocks, uint64_t child_id) {
  const auto row = blocks.lower_bound(child_id);
  return row != blocks.end() && row->first == child_id
             ? Chunk::decode_row(row->second)
             : Chunk::make_uniform(is_gap_member(blocks, row));
}

}  // namespace

uint64_t get_child_id(uint64_t block_index) { return block_index / kChunkBlockCount + 1; }

uint64_t count_members(const BlockSet& blocks, BlockRange range) {
  uint64_t count = 0;
  for (auto row = blocks.lower_bound(get_child_id(range.first)); range.first < range.end;) {
    const uint64_t row_first = row == blocks.end() ? UINT64_MAX : get_first_block(row->first);
    uint64_t end = std::min(range.end, row_first);
    if (range.first < row_first) {
      if (is_gap_member(blocks, row)) count += end - range.first;
    } else {
      end = std::min(range.end, row_first + kChunkBlockCount);
      count +=
          Chunk::decode_row(row->second).count_members(range.first - row_first, end - row_first);
      ++row;
    }
    range.first = end;
  }
  return count;
}

BlockSetEdit plan_fill(const BlockSet& blocks, BlockRange range, bool is_member) {
  if (range.first >= range.end) return {};
  const uint64_t first_id = get_child_id(range.first);
  const uint64_t last_id = get_child_id(range.end - 1);
  BlockSetEdit edit{.first_erased_id = first_id + 1,
                    .end_erased_id = std::max(last_id, first_id + 1)};
  const auto edit_chunk = [&](uint64_t child_id, bool follows_members) {
    const uint64_t first = get_first_block(child_id);
    Chunk chunk = load_chunk(blocks, child_id);
    chunk.fill_range(std::max(range.first, first) - first,
                     std::min(range.end - first, kChunkBlockCount), is_member);
    if (child_id < last_id) chunk.is_rest_member = is_member;
    if (chunk != Chunk::make_uniform(follows_members)) {
      edit.rows.emplace_back(child_id, chunk.encode_row());
    } else if (blocks.contains(child_id)) {
      edit.rows.emplace_back(child_id, "");
    }
  };
  edit_chunk(first_id, is_gap_member(blocks, blocks.lower_bound(first_id)));
  if (last_id != first_id) edit_chunk(last_id, is_member);
  return edit;
}

void fill_block_set(BlockSet& blocks, BlockRange range, bool is_member) {
  BlockSetEdit edit = plan_fill(blocks, range, is_member);
  blocks.erase(blocks.lower_bound(edit.first_erased_id), blocks.lower_bound(edit.end_erased_id));
  for (auto& [child_id, value] : edit.rows) {
    if (value.empty()) {
      blocks.erase(child_id);
    } else {
      blocks[child_id] = std::move(value);
    }
  }
}

}  // namespace rangefs
