#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <future>

#include "storage/blocks/block_allocator.h"
#include "storage/blocks/block_source.h"
#include "storage/worker.h"

namespace rangefs {

/// Gives new blocks their addresses at once, and writes them later, together. As a BlockSource it
/// also reads the blocks that it has not written yet. Not thread-safe.
class BlockWriter final : public BlockSource {
 public:
  /// For fewer blocks, the wake-up of another thread costs more than it saves.
  static constexpr size_t kBlocksPerBatch = 128;

  /// `start_offset` is that of the allocator's first block on `disk`.
  BlockWriter(Disk& disk, BlockAllocator& allocator, uint64_t start_offset = 0)
      : BlockSource(disk, ReadMode::kBlocking),
        allocator_(allocator),
        first_address_(start_offset / kBlockSize + 1) {}

  /// `block` has `kBlockSize` bytes.
  BlockPointer store_block(std::span<const char> block, LogPosition change,
                           BlockKind kind = BlockKind::kData);
  /// See `BlockAllocator::release_block`.
  void release_block(const BlockPointer& pointer) {
    allocator_.release_block(pointer.address - first_address_);
  }
  /// Until the next `flush_blocks`, which must follow, tasks on `queue` write each full batch while
  /// the caller stores the next one.
  void start_early_writes(TaskQueue& queue) { write_queue_ = &queue; }
  /// Writes the stored blocks without syncing them. After a failure it can be called again.
  IoResult<> flush_blocks();

  IoResult<> read_unverified(uint64_t address, std::span<char> output) const override;
  /// How many reads had to wait for the device. Thread-safe.
  [[nodiscard]] uint64_t get_cold_read_count() const { return cold_read_count_; }

 private:
  struct Batch {
    std::vector<uint64_t> addresses;
    std::string blocks;                   ///< In the order of `addresses`.
    std::future<IoResult<>> early_write;  ///< Invalid unless that has been queued.
  };

  Batch& open_batch();
  IoResult<> write_batch(const Batch& batch) const;

  BlockAllocator& allocator_;
  const uint64_t first_address_;
  /// Those from `batch_count_` on are empty, and keep their memory.
  std::deque<Batch> batches_;
  size_t batch_count_ = 0;
  /// For the regions of data, and for those of nodes. Null until the next block.
  std::array<Batch*, 2> open_batches_{};
  TaskQueue* write_queue_ = nullptr;
  /// The batch and offset of each block that is not written yet.
  absl::flat_hash_map<uint64_t, std::pair<const Batch*, size_t>> locations_by_address_;
  mutable std::atomic<uint64_t> cold_read_count_ = 0;
};

}  // namespace rangefs
