#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "storage/blocks/block_allocator.h"
#include "storage/blocks/block_source.h"

namespace rangefs {

/// Gives new blocks their addresses at once, and writes them later, together. As a BlockSource it
/// also reads the blocks that it has not written yet. Not thread-safe.
class BlockWriter final : public BlockSource {
 public:
  /// `start_offset` is that of the allocator's first block on `disk`.
  BlockWriter(Disk& disk, BlockAllocator& allocator, uint64_t start_offset = 0)
      : BlockSource(disk, ReadMode::kBlocking),
        allocator_(allocator),
        first_address_(start_offset / kBlockSize + 1) {}

  /// `block` has `kBlockSize` bytes.
  BlockPointer store_block(std::span<const char> block, LogPosition change);
  /// See `BlockAllocator::release_block`.
  void release_block(const BlockPointer& pointer) {
    allocator_.release_block(pointer.address - first_address_);
  }
  /// Writes the stored blocks without syncing them. After a failure it can be called again.
  IoResult<> flush_blocks();

  IoResult<> read_unverified(uint64_t address, std::span<char> output) const override;
  /// How many reads had to wait for the device. Thread-safe.
  [[nodiscard]] uint64_t get_cold_read_count() const { return cold_read_count_; }

 private:
  BlockAllocator& allocator_;
  const uint64_t first_address_;
  std::vector<uint64_t> addresses_;
  std::string blocks_;  ///< In the order of `addresses_`.
  absl::flat_hash_map<uint64_t, size_t> offsets_by_address_;
  mutable std::atomic<uint64_t> cold_read_count_ = 0;
};

}  // namespace rangefs
