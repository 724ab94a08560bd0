#pragma once

#include <numeric>

#include "storage/apply/applied_state.h"
#include "storage/benchmark/measurement.h"

namespace rangefs {

/// Gives dense files the index and the free-space map that uniform updates leave in the long run,
/// without writing their data.
class AgedStateBuilder {
 public:
  /// `state` has the files of `settings`, and no block.
  AgedStateBuilder(AppliedState& state, const BenchmarkSettings& settings)
      : state_(state),
        settings_(settings),
        region_count_(settings.file_count * settings.records_per_file * 128 / 100 / kRegionSize +
                      1) {
    while (std::gcd(stride_, region_count_ * kRegionSize) != 1) ++stride_;
  }

  void build_state() {
    // The nodes follow the data.
    load_free_space(region_count_ * kRegionSize, 0);
    for (uint64_t index = 0; index < settings_.file_count; ++index) build_index(index + 2);
    load_free_space(state_.allocator.get_end_index(), region_count_);
    state_.allocator.list_decoded_regions();
  }

 private:
  static constexpr uint64_t kRegionSize = BlockAllocator::kRegionBlockCount;
  static constexpr uint32_t kHasNodesFlag = 2;

  /// Regions are refilled in turn, so their free shares range from nothing to two fifths.
  [[nodiscard]] bool is_free(uint64_t index) const {
    uint64_t hash = index * 0x9e3779b97f4a7c15;
    hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
    return (hash >> 40) * 100 * region_count_ < (index / kRegionSize) * 41 << 24;
  }

  void load_free_space(uint64_t end_index, uint32_t region_count) {
    XdrWriter record;
    record(end_index);
    for (uint32_t region_index = 0; region_index < region_count; ++region_index) {
      record(true, region_index, false);
      for (uint64_t first = 0; first < kRegionSize; first += 64) {
        uint64_t word = 0;
        for (uint64_t bit = 0; bit < 64; ++bit) {
          word |= uint64_t{is_free(region_index * kRegionSize + first + bit)} << bit;
        }
        record(word);
      }
    }
    // The nodes have had their own regions for long.
    for (uint32_t index = region_count; region_count > 0 && index < end_index / kRegionSize;
         ++index) {
      record(true, index, kHasNodesFlag);
      for (uint64_t first = 0; first < kRegionSize; first += 64) record(uint64_t{0});
    }
    record(false);
    XdrReader reader{record.get_bytes()};
    state_.allocator.decode_checkpoint(reader);
  }

  /// A used block that no earlier call has returned, far from the previous one.
  BlockPointer take_block() {
    do {
      next_index_ = (next_index_ + stride_) % (region_count_ * kRegionSize);
    } while (is_free(next_index_));
    return {next_index_ + 1, random_(), state_.header.anchor.cursor.position};
  }

  void build_index(FileId file_id) {
    const LogPosition position = state_.header.anchor.cursor.position;
    state_.files.reset_history(file_id, position, 0);
    state_.files.rewrite_version({make_file_key(file_id)}, [&](BlockMap& map, TreeEditor& editor) {
      for (uint32_t index = 0; index < settings_.records_per_file; ++index) {
        map.recent_entries.push_back({index, take_block()});
      }
      editor.merge_recent_entries();
    });
    RANGEFS_CHECK(state_.publish_changes());
    // Each file is at a random point between two merges.
    state_.files.rewrite_version({make_file_key(file_id)}, [&](BlockMap& map, TreeEditor& editor) {
      const size_t max_count = state_.files.get_max_recent_count();
      while (!map.is_merge_due(map.recent_entries.size() + 1, max_count)) {
        const auto index = absl::Uniform<uint32_t>(random_, 0, settings_.records_per_file);
        editor.put_recent_entries({{{index, {.change = position}}}});
      }
      std::ranges::shuffle(map.recent_entries, random_);
      map.recent_entries.resize(absl::Uniform<size_t>(random_, 0, map.recent_entries.size()));
      map.recent_entries.shrink_to_fit();
      std::ranges::sort(map.recent_entries, {}, &BlockEntry::index);
      for (BlockEntry& entry : map.recent_entries) entry.pointer = take_block();
    });
  }

  AppliedState& state_;
  const BenchmarkSettings& settings_;
  const uint64_t region_count_;
  uint64_t stride_ = region_count_ * kRegionSize * 618 / 1000;
  uint64_t next_index_ = 0;
  absl::InsecureBitGen random_;
};

}  // namespace rangefs
