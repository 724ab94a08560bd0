#include "storage/directory/unsynced_writes.h"

#include "base/check.h"

namespace rangefs {

void UnsyncedWrites::add_write(DataExtent extent) {
  RANGEFS_CHECK(extent.offset % kRegionSize + extent.length <= kRegionSize);
  queued_writes_.push_back(extent);
  added_size_ += extent.length;
  unsealed_regions_.insert(extent.offset / kRegionSize);
}

std::optional<UnsyncedWrites::Batch> UnsyncedWrites::take_batch(uint64_t end_size,
                                                                uint64_t min_cost) {
  if (queued_writes_.empty() || taken_size_ >= end_size) return std::nullopt;
  const uint64_t start_offset = queued_writes_.front().offset;
  uint64_t end_offset = start_offset;
  uint64_t cost = kRequestCost;
  do {
    const DataExtent write = queued_writes_.front();
    if (write.offset < end_offset || write.offset / kRegionSize != start_offset / kRegionSize)
      break;
    queued_writes_.pop_front();
    cost += write.length + (write.offset == end_offset ? 0 : kRequestCost);
    taken_size_ += write.length;
    end_offset = write.offset + write.length;
  } while (!queued_writes_.empty() && cost < min_cost);
  return Batch{{start_offset, end_offset - start_offset}, cost, taken_size_};
}

void UnsyncedWrites::seal_writes() {
  sealed_regions_.insert(unsealed_regions_.begin(), unsealed_regions_.end());
  unsealed_regions_.clear();
  sealed_size_ = added_size_;
}

std::vector<DataExtent> UnsyncedWrites::take_sync_ranges() {
  const bool avoids_writes = added_size_ - taken_size_ > kMaxIncludedSize;
  const auto has_avoided_write = [&](uint64_t offset, uint64_t end_offset) {
    const auto region = unsealed_regions_.lower_bound(offset / kRegionSize);
    return avoids_writes && region != unsealed_regions_.end() && *region * kRegionSize < end_offset;
  };
  std::vector<DataExtent> ranges;
  uint64_t end_offset = 0;
  for (const uint64_t region : std::exchange(sealed_regions_, {})) {
    const uint64_t offset = region * kRegionSize;
    const uint64_t file_offset = offset / file_size_ * file_size_;
    if (offset < end_offset) continue;
    if (!has_avoided_write(file_offset, file_offset + file_size_)) {
      ranges.push_back({file_offset, file_size_});
    } else if (end_offset > file_offset && !has_avoided_write(end_offset, offset)) {
      ranges.back().length += offset + kRegionSize - end_offset;
    } else {
      ranges.push_back({offset, kRegionSize});
    }
    end_offset = ranges.back().offset + ranges.back().length;
  }
  return ranges;
}

}  // namespace rangefs
