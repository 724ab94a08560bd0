#include "storage/blocks/block_allocator.h"

#include <bit>

#include "base/check.h"

namespace rangefs {
namespace {

enum class EntryKind : uint32_t { kEnd, kRegion, kReleasedWords };
constexpr uint32_t kHasHolesFlag = 1;
constexpr uint32_t kHasNodesFlag = 2;
constexpr uint32_t kWordsPerRegion = BlockAllocator::kRegionBlockCount / 64;

/// In coarse steps, most releases leave the order of the candidates as it is.
constexpr uint16_t get_usage(uint64_t free_count) {
  return (BlockAllocator::kRegionBlockCount - free_count + 15) / 16;
}
/// A region with at most this usage is as good as a new one.
constexpr uint16_t kMaxSparseUsage = get_usage(BlockAllocator::kRegionBlockCount / 8 * 7);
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

void BlockAllocator::set_free_count(uint32_t region_index, uint16_t free_count) {
  Region& region = regions_[region_index];
  RegionGroup& group = get_group(region);
  const uint16_t old_count = std::exchange(region.free_count, free_count);
  group.free_count += free_count - old_count;
  if (region_index == group.current_index ||
      (old_count > 0 && free_count > 0 && get_usage(old_count) == get_usage(free_count))) {
    return;
  }
  if (old_count > 0) group.candidates.erase({get_usage(old_count), region_index});
  if (free_count > 0) group.candidates.insert({get_usage(free_count), region_index});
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

uint64_t BlockAllocator::get_node_slack_count() const {
  return std::max(min_slack_count_ / 16, get_used_count() / 256);
}

bool BlockAllocator::has_current_block(const RegionGroup& group) const {
  return group.current_index && regions_[*group.current_index].free_count > 0;
}

std::optional<BlockAllocator::Candidate> BlockAllocator::find_best_candidate() const {
  std::optional<Candidate> best;
  for (const RegionGroup* group : {&data_regions_, &node_regions_}) {
    if (group->candidates.empty()) continue;
    if (!best || *group->candidates.begin() < *best) best = *group->candidates.begin();
  }
  return best;
}

bool BlockAllocator::is_reused(const Candidate& candidate) const {
  return candidate.first <= kMaxSparseUsage || !may_grow_ || get_free_count() >= get_slack_count();
}

void BlockAllocator::leave_region(RegionGroup& group) {
  if (has_current_block(group)) {
    group.candidates.insert(
        {get_usage(regions_[*group.current_index].free_count), *group.current_index});
  }
  group.current_index.reset();
}

void BlockAllocator::enter_region(BlockKind kind, uint32_t region_index) {
  Region& region = regions_[region_index];
  const uint16_t free_count = region.free_count;
  set_free_count(region_index, 0);
  region.kind = kind;
  get_group(region).current_index = region_index;
  set_free_count(region_index, free_count);
}

void BlockAllocator::select_data_region() {
  leave_region(data_regions_);
  std::optional<Candidate> best;
  if (!may_grow_ || node_regions_.free_count > 2 * get_node_slack_count()) {
    best = find_best_candidate();
  } else if (!data_regions_.candidates.empty()) {
    best = *data_regions_.candidates.begin();
  }
  if (best && is_reused(*best)) return enter_region(BlockKind::kData, best->second);
  append_count_ = discarded_bits_.empty() ? kRegionBlockCount - end_index_ % kRegionBlockCount
                                          : count_bits(discarded_bits_.begin()->second);
}

// The data in a region that nodes take over is replaced in the course of time, and nothing but
// nodes follows it.
bool BlockAllocator::select_node_region() {
  leave_region(node_regions_);
  const auto& candidates = node_regions_.candidates;
  const bool has_enough_regions =
      !candidates.empty() && (candidates.begin()->first <= kMaxSparseUsage ||
                              node_regions_.free_count >= get_node_slack_count());
  const auto best = has_enough_regions ? *candidates.begin() : find_best_candidate();
  // A pool that grows is written sequentially anyway.
  if (!best || !(has_enough_regions || is_reused(*best))) return false;
  enter_region(BlockKind::kNode, best->second);
  return true;
}

uint64_t BlockAllocator::take_current_block(RegionGroup& group) {
  const uint32_t region_index = *group.current_index;
  Region& region = regions_[region_index];
  set_free_count(region_index, region.free_count - 1);
  mark_dirty(region_index);
  return region_index * kRegionBlockCount + take_first_bit(region.free_bits);
}

uint64_t BlockAllocator::allocate_discarded_block() {
  const auto region = discarded_bits_.begin();
  const uint64_t index = region->first * kRegionBlockCount + take_first_bit(region->second);
  --discarded_count_;
  mark_dirty(region->first);
  if (region->second == Bitmap{}) discarded_bits_.erase(region);
  return index;
}

uint64_t BlockAllocator::allocate_block(BlockKind kind) {
  if (!may_grow_) {
    leave_region(node_regions_);
  } else if (kind == BlockKind::kNode &&
             (has_current_block(node_regions_) || select_node_region())) {
    return take_current_block(node_regions_);
  }
  const bool has_block = data_regions_.current_index
                             ? has_current_block(data_regions_)
                             : append_count_ > 0 && (may_grow_ || !find_best_candidate());
  if (!has_block) select_data_region();
  if (data_regions_.current_index) return take_current_block(data_regions_);
  --append_count_;
  if (!discarded_bits_.empty()) return allocate_discarded_block();
  may_have_tail_ = true;
  regions_.resize(end_index_ / kRegionBlockCount + 1);
  return end_index_++;
}

bool BlockAllocator::is_used(uint64_t index) const {
  if (index >= end_index_) return false;
  uint64_t word = regions_[index / kRegionBlockCount].free_bits[get_word_index(index)];
  for (const Words* words : {&released_words_, &checkpoint_words_}) {
    if (const auto entry = words->find(index / 64); entry != words->end()) word |= entry->second;
  }
  const auto discarded = discarded_bits_.find(index / kRegionBlockCount);
  if (discarded != discarded_bits_.end()) word |= discarded->second[get_word_index(index)];
  return (word & get_bit(index)) == 0;
}

void BlockAllocator::release_block(uint64_t index) {
  RANGEFS_CHECK(is_used(index));
  released_words_[index / 64] |= get_bit(index);
  ++released_count_;
}

void BlockAllocator::encode_region(XdrWriter& writer, uint32_t region_index,
                                   bool includes_full) const {
  const Region& region = regions_[region_index];
  Bitmap bits = region.free_bits;
  uint32_t flags = region.kind == BlockKind::kNode ? kHasNodesFlag : 0;
  if (const auto discarded = discarded_bits_.find(region_index);
      discarded != discarded_bits_.end()) {
    std::ranges::transform(bits, discarded->second, bits.begin(), std::bit_or{});
    flags |= kHasHolesFlag;
  }
  if (!includes_full && flags == 0 && bits == Bitmap{}) return;
  writer(EntryKind::kRegion, region_index, flags);
  auto* output = reinterpret_cast<unsigned char*>(writer.extend(sizeof(bits)));
  for (size_t index = 0; index < bits.size(); ++index) {
    boost::endian::store_big_u64(output + index * sizeof(uint64_t), bits[index]);
  }
}

void BlockAllocator::encode_released_words(XdrWriter& writer) const {
  if (checkpoint_words_.empty()) return;
  writer(EntryKind::kReleasedWords, static_cast<uint32_t>(checkpoint_words_.size()));
  for (const auto& [word_index, bits] : checkpoint_words_) writer(word_index, bits);
}

void BlockAllocator::encode_checkpoint(XdrWriter& writer, CheckpointScope& scope) {
  RANGEFS_CHECK(checkpoint_words_.empty());
  writer(end_index_);
  if (scope.kind == CheckpointScope::Kind::kSlice) {
    if (scope.is_first_slice) next_slice_region_ = 0;
    for (; next_slice_region_ < regions_.size() && scope.has_room(writer); ++next_slice_region_) {
      encode_region(writer, next_slice_region_, false);
    }
    return writer(EntryKind::kEnd);
  }
  for (const uint32_t index : std::exchange(dirty_regions_, {})) {
    regions_[index].is_dirty = false;
    if (scope.kind == CheckpointScope::Kind::kChanges) encode_region(writer, index, true);
  }
  for (uint32_t index = 0;
       scope.kind == CheckpointScope::Kind::kEverything && index < regions_.size(); ++index) {
    encode_region(writer, index, false);
  }
  checkpoint_words_ = std::exchange(released_words_, {});
  released_words_.reserve(std::min<size_t>(checkpoint_words_.size(), 1 << 16));
  checkpoint_count_ = std::exchange(released_count_, 0);
  encode_released_words(writer);
  writer(EntryKind::kEnd);
}

void BlockAllocator::decode_region(XdrReader& reader) {
  uint32_t region_index = 0;
  uint32_t flags = 0;
  if (!reader(region_index, flags) || region_index >= regions_.size()) return reader.fail();
  Region& region = regions_[region_index];
  region.kind = (flags & kHasNodesFlag) != 0 ? BlockKind::kNode : BlockKind::kData;
  decoded_sparse_regions_.erase(region_index);
  if ((flags & kHasHolesFlag) != 0) decoded_sparse_regions_.insert(region_index);
  const std::string_view bytes = reader.take_bytes(sizeof(Bitmap));
  for (size_t index = 0; index < bytes.size() / sizeof(uint64_t); ++index) {
    region.free_bits[index] = boost::endian::load_big_u64(
        reinterpret_cast<const unsigned char*>(bytes.data()) + index * sizeof(uint64_t));
  }
}

void BlockAllocator::decode_released_words(XdrReader& reader) {
  for (auto count = reader.read_value<uint32_t>(); count > 0; --count) {
    uint32_t word_index = 0;
    uint64_t bits = 0;
    if (!reader(word_index, bits) || word_index / kWordsPerRegion >= regions_.size()) {
      return reader.fail();
    }
    regions_[word_index / kWordsPerRegion].free_bits[word_index % kWordsPerRegion] |= bits;
  }
}

void BlockAllocator::decode_checkpoint(XdrReader& reader) {
  if (!reader(end_index_) || end_index_ > kMaxEndIndex) return reader.fail();
  regions_.resize(
      std::max<size_t>(regions_.size(), (end_index_ + kRegionBlockCount - 1) / kRegionBlockCount));
  for (EntryKind kind{}; reader(kind) && kind != EntryKind::kEnd;) {
    if (kind == EntryKind::kRegion) {
      decode_region(reader);
    } else if (kind == EntryKind::kReleasedWords) {
      decode_released_words(reader);
    } else {
      reader.fail();
    }
  }
}

void BlockAllocator::list_decoded_regions() {
  for (const uint32_t index : decoded_sparse_regions_) {
    const Bitmap bits = std::exchange(regions_[index].free_bits, {});
    if (bits != Bitmap{}) discarded_bits_[index] = bits;
    discarded_count_ += count_bits(bits);
  }
  // Sorted, the candidates are inserted without a search.
  std::array<std::vector<uint32_t>, get_usage(0) + 1> indexes_by_usage;
  for (uint32_t index = 0; index < regions_.size(); ++index) {
    Region& region = regions_[index];
    region.free_count = count_bits(region.free_bits);
    get_group(region).free_count += region.free_count;
    if (region.free_count > 0) indexes_by_usage[get_usage(region.free_count)].push_back(index);
  }
  for (size_t usage = 0; usage < indexes_by_usage.size(); ++usage) {
    for (const uint32_t index : indexes_by_usage[usage]) {
      auto& candidates = get_group(regions_[index]).candidates;
      candidates.insert(candidates.end(), {usage, index});
    }
  }
}

void BlockAllocator::complete_checkpoint() {
  for (const auto& [word_index, bits] : std::exchange(checkpoint_words_, {})) {
    const uint32_t region_index = word_index / kWordsPerRegion;
    Region& region = regions_[region_index];
    region.free_bits[word_index % kWordsPerRegion] |= bits;
    set_free_count(region_index, region.free_count + std::popcount(bits));
  }
  checkpoint_count_ = 0;
}

std::vector<DataExtent> BlockAllocator::discard_free_blocks(uint32_t region_index) {
  Region& region = regions_[region_index];
  Bitmap& bits = discarded_bits_[region_index];
  std::ranges::transform(bits, region.free_bits, bits.begin(), std::bit_or{});
  discarded_count_ += region.free_count;
  set_free_count(region_index, 0);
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
    const auto best = find_best_candidate();
    if (!best || best->first > 0 || get_free_count() <= 2 * get_slack_count()) return {};
    return discard_free_blocks(best->second);
  }
  if (std::exchange(may_have_tail_, false)) {
    return {{end_index_ * kBlockSize, (kMaxEndIndex - end_index_) * kBlockSize}};
  }
  while (!decoded_sparse_regions_.empty()) {
    const uint32_t index = *decoded_sparse_regions_.begin();
    decoded_sparse_regions_.erase(index);
    if (discarded_bits_.contains(index)) return discard_free_blocks(index);
  }
  leave_region(node_regions_);
  if (const auto best = find_best_candidate()) return discard_free_blocks(best->second);
  if (has_current_block(data_regions_)) return discard_free_blocks(*data_regions_.current_index);
  return {};
}

}  // namespace rangefs
