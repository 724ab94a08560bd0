#include "storage/blocks/block_allocator.h"

#include <bit>
#include <numeric>

#include "base/check.h"

namespace rangefs {
namespace {

/// A region with at most this many used blocks is as good as a new one.
constexpr uint64_t kMaxSparseRegionUsedCount = BlockAllocator::kRegionBlockCount / 8;
constexpr uint64_t kMaxEndIndex = uint64_t{1} << 35;

constexpr uint64_t get_bit(uint64_t index) { return uint64_t{1} << index % 64; }
constexpr size_t get_word_index(uint64_t index) {
  return index % BlockAllocator::kRegionBlockCount / 64;
}

uint16_t count_bits(std::span<const uint64_t> words) {
  uint16_t count = 0;
  for (const uint64_t word : words) count += word == 0 ? 0 : std::popcount(word);
  return count;
}

/// Clears the first bit that is set, and returns its index. Precondition: there is one.
uint64_t take_first_bit(std::span<uint64_t> words) {
  const auto word = std::ranges::find_if(words, [](uint64_t bits) { return bits != 0; });
  const uint64_t index = (word - words.begin()) * 64 + std::countr_zero(*word);
  *word &= *word - 1;
  return index;
}

}  // namespace

void BlockAllocator::unlist_region(uint32_t region_index) {
  const Region& region = regions_[region_index];
  free_count_ -= region.free_count;
  candidates_.erase({kRegionBlockCount - region.free_count, region_index});
}

void BlockAllocator::list_region(uint32_t region_index) {
  Region& region = regions_[region_index];
  region.free_count = count_bits(region.free_bits);
  if (region.free_count > 0) {
    free_count_ += region.free_count;
    if (region_index == current_region_) return;
    candidates_.insert({kRegionBlockCount - region.free_count, region_index});
  }
}

void BlockAllocator::mark_dirty(uint32_t region_index) {
  if (!std::exchange(regions_[region_index].is_dirty, true)) dirty_regions_.push_back(region_index);
}

uint64_t BlockAllocator::get_used_count() const {
  return end_index_ - get_unused_count() - discarded_count_;
}

uint64_t BlockAllocator::get_slack_count() const {
  return std::max(min_slack_count_, get_used_count() / 4);
}

void BlockAllocator::select_region() {
  current_region_.reset();
  const bool reuses_space =
      !candidates_.empty() && (candidates_.begin()->first <= kMaxSparseRegionUsedCount ||
                               !may_grow_ || free_count_ >= get_slack_count());
  if (!reuses_space) {
    append_count_ = discarded_bits_.empty() ? kRegionBlockCount - end_index_ % kRegionBlockCount
                                            : count_bits(discarded_bits_.begin()->second);
    return;
  }
  const uint32_t index = candidates_.begin()->second;
  unlist_region(index);
  current_region_ = index;
  list_region(index);
}

uint64_t BlockAllocator::allocate_discarded_block() {
  const auto region = discarded_bits_.begin();
  const uint64_t index = region->first * kRegionBlockCount + take_first_bit(region->second);
  --discarded_count_;
  mark_dirty(region->first);
  if (region->second == Bitmap{}) discarded_bits_.erase(region);
  return index;
}

uint64_t BlockAllocator::allocate_block() {
  const bool has_block = current_region_ ? regions_[*current_region_].free_count > 0
                                         : append_count_ > 0 && (may_grow_ || candidates_.empty());
  if (!has_block) select_region();
  if (!current_region_) {
    --append_count_;
    if (!discarded_bits_.empty()) return allocate_discarded_block();
    may_have_tail_ = true;
    regions_.resize(end_index_ / kRegionBlockCount + 1);
    return end_index_++;
  }
  Region& region = regions_[*current_region_];
  const uint64_t index = *current_region_ * kRegionBlockCount + take_first_bit(region.free_bits);
  --region.free_count;
  --free_count_;
  mark_dirty(*current_region_);
  return index;
}

bool BlockAllocator::is_used(uint64_t index) const {
  if (index >= end_index_) return false;
  uint64_t word = regions_[index / kRegionBlockCount].free_bits[get_word_index(index)];
  for (const Bitmaps* bitmaps : {&released_bits_, &checkpoint_bits_, &discarded_bits_}) {
    const auto bitmap = bitmaps->find(index / kRegionBlockCount);
    if (bitmap != bitmaps->end()) word |= bitmap->second[get_word_index(index)];
  }
  return (word & get_bit(index)) == 0;
}

void BlockAllocator::release_block(uint64_t index) {
  RANGEFS_CHECK(is_used(index));
  released_bits_[index / kRegionBlockCount][get_word_index(index)] |= get_bit(index);
  ++released_count_;
  mark_dirty(index / kRegionBlockCount);
}

void BlockAllocator::encode_checkpoint(XdrWriter& writer, bool is_full) {
  RANGEFS_CHECK(checkpoint_bits_.empty());
  checkpoint_bits_ = std::exchange(released_bits_, {});
  checkpoint_count_ = std::exchange(released_count_, 0);
  std::vector<uint32_t> region_indexes = std::exchange(dirty_regions_, {});
  if (is_full) {
    region_indexes.resize(regions_.size());
    std::iota(region_indexes.begin(), region_indexes.end(), 0);
  }
  writer(end_index_);
  for (const uint32_t region_index : region_indexes) {
    Region& region = regions_[region_index];
    region.is_dirty = false;
    Bitmap bits = region.free_bits;
    for (const Bitmaps* bitmaps : {&checkpoint_bits_, &discarded_bits_}) {
      const auto other = bitmaps->find(region_index);
      if (other == bitmaps->end()) continue;
      std::ranges::transform(bits, other->second, bits.begin(), std::bit_or{});
    }
    if (is_full && bits == Bitmap{}) continue;
    writer(true, region_index, discarded_bits_.contains(region_index));
    auto* output = reinterpret_cast<unsigned char*>(writer.extend(sizeof(bits)));
    for (size_t index = 0; index < bits.size(); ++index) {
      boost::endian::store_big_u64(output + index * sizeof(uint64_t), bits[index]);
    }
  }
  writer(false);
}

void BlockAllocator::decode_checkpoint(XdrReader& reader) {
  if (!reader(end_index_) || end_index_ > kMaxEndIndex) return reader.fail();
  regions_.resize(
      std::max<size_t>(regions_.size(), (end_index_ + kRegionBlockCount - 1) / kRegionBlockCount));
  while (reader.read_value<bool>()) {
    const auto region_index = reader.read_value<uint32_t>();
    if (region_index >= regions_.size()) return reader.fail();
    Region& region = regions_[region_index];
    decoded_sparse_regions_.erase(region_index);
    if (reader.read_value<bool>()) decoded_sparse_regions_.insert(region_index);
    const std::string_view bytes = reader.take_bytes(sizeof(Bitmap));
    for (size_t index = 0; index < bytes.size() / sizeof(uint64_t); ++index) {
      region.free_bits[index] = boost::endian::load_big_u64(
          reinterpret_cast<const unsigned char*>(bytes.data()) + index * sizeof(uint64_t));
    }
  }
}

void BlockAllocator::list_decoded_regions() {
  for (const uint32_t index : decoded_sparse_regions_) {
    const Bitmap bits = std::exchange(regions_[index].free_bits, {});
    if (bits != Bitmap{}) discarded_bits_[index] = bits;
    discarded_count_ += count_bits(bits);
  }
  for (uint32_t index = 0; index < regions_.size(); ++index) list_region(index);
}

void BlockAllocator::complete_checkpoint() {
  for (const auto& [region_index, released] : std::exchange(checkpoint_bits_, {})) {
    unlist_region(region_index);
    Bitmap& bits = regions_[region_index].free_bits;
    std::transform(bits.begin(), bits.end(), released.begin(), bits.begin(), std::bit_or{});
    list_region(region_index);
  }
  checkpoint_count_ = 0;
}

std::vector<DataExtent> BlockAllocator::discard_free_blocks(uint32_t region_index) {
  Region& region = regions_[region_index];
  Bitmap& bits = discarded_bits_[region_index];
  unlist_region(region_index);
  std::ranges::transform(bits, region.free_bits, bits.begin(), std::bit_or{});
  discarded_count_ += std::exchange(region.free_count, 0);
  region.free_bits = {};
  mark_dirty(region_index);
  std::vector<DataExtent> extents;
  for (uint64_t index = 0; index < kRegionBlockCount; ++index) {
    if ((bits[get_word_index(index)] & get_bit(index)) == 0) continue;
    const uint64_t offset = (region_index * kRegionBlockCount + index) * kBlockSize;
    if (extents.empty() || extents.back().offset + extents.back().length != offset) {
      extents.push_back({offset, 0});
    }
    extents.back().length += kBlockSize;
  }
  return extents;
}

std::vector<DataExtent> BlockAllocator::take_excess_region(bool is_space_low) {
  if (!is_space_low) {
    // Twice the slack, so that a steady load does not discard and refill the same regions.
    if (candidates_.empty() || candidates_.begin()->first > 0 ||
        free_count_ <= 2 * get_slack_count())
      return {};
    return discard_free_blocks(candidates_.begin()->second);
  }
  if (std::exchange(may_have_tail_, false)) {
    return {{end_index_ * kBlockSize, (kMaxEndIndex - end_index_) * kBlockSize}};
  }
  while (!decoded_sparse_regions_.empty()) {
    const uint32_t index = *decoded_sparse_regions_.begin();
    decoded_sparse_regions_.erase(index);
    if (discarded_bits_.contains(index)) return discard_free_blocks(index);
  }
  if (!candidates_.empty()) return discard_free_blocks(candidates_.begin()->second);
  if (current_region_ && free_count_ > 0) return discard_free_blocks(*current_region_);
  return {};
}

}  // namespace rangefs
