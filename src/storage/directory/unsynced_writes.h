#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "storage/disk.h"

namespace rangefs {

/// The writes to a sequence of files that still need a writeback or a sync. Performs no I/O. Not
/// thread-safe. See journal/design/storage/checkpoints-behind-a-backlog.md.
class UnsyncedWrites {
 public:
  /// The unit in which syncs are tracked.
  static constexpr uint64_t kRegionSize = 4 << 20;
  /// Up to this size, a sync includes the queued writes instead of avoiding them.
  static constexpr uint64_t kMaxIncludedSize = 8 << 20;
  /// A request takes a device about as long as this many further bytes.
  static constexpr uint64_t kRequestCost = 16 << 10;

  /// Consecutive writes within one region.
  struct Batch {
    DataExtent extent;
    uint64_t cost = 0;      ///< Their bytes, and `kRequestCost` for each run.
    uint64_t end_size = 0;  ///< `get_added_size()` after the last of them.
  };

  /// `file_size` is a multiple of `kRegionSize`.
  explicit UnsyncedWrites(uint64_t file_size) : file_size_(file_size) {}

  /// `extent` is within one region.
  void add_write(DataExtent extent);
  /// The bytes of all writes so far, and of those that batches have taken.
  [[nodiscard]] uint64_t get_added_size() const { return added_size_; }
  [[nodiscard]] uint64_t get_taken_size() const { return taken_size_; }
  /// Takes the oldest writes from the queue, until they cost `min_cost`. Nothing once the taken
  /// size has reached `end_size`.
  std::optional<Batch> take_batch(uint64_t end_size, uint64_t min_cost);

  /// Makes the next `take_sync_ranges` cover every write so far.
  void seal_writes();
  [[nodiscard]] uint64_t get_sealed_size() const { return sealed_size_; }
  /// Ascending ranges that cover the sealed writes, each within one file. A range is a whole file
  /// unless that would include queued writes.
  std::vector<DataExtent> take_sync_ranges();

 private:
  using RegionSet = absl::btree_set<uint64_t>;

  const uint64_t file_size_;
  std::deque<DataExtent> queued_writes_;
  uint64_t added_size_ = 0;
  uint64_t taken_size_ = 0;
  uint64_t sealed_size_ = 0;
  RegionSet unsealed_regions_;
  RegionSet sealed_regions_;
};

}  // namespace rangefs
