#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>
#include <list>

namespace rangefs::client {

class FileCache;
struct Slab;

/// How the application reached the data of a block.
enum class AccessPattern : uint8_t {
  kRandom,
  kScan,    ///< A sequential or large read, whose data is unlikely to be read again soon.
  kStream,  ///< The same, in a file that is too large to keep.
};

/// The cached bytes of one aligned block of a file: one interval of it.
struct Block : boost::intrusive::list_base_hook<> {
  static constexpr size_t kSize = 4096;

  Slab* slab = nullptr;
  std::byte* data = nullptr;
  FileCache* owner = nullptr;
  uint64_t index = 0;
  uint16_t begin = 0;
  uint16_t end = 0;
  AccessPattern queue = AccessPattern::kRandom;
  /// Set by a random access, on any thread, and cleared by eviction.
  std::atomic<bool> is_referenced{false};
};

/// The memory and the eviction order of all FileCaches of a client. Not thread-safe.
///
/// Blocks are evicted by CLOCK. Those of scans have their own queue, which is evicted first while
/// it holds over a quarter of the capacity, so that a scan cannot displace the working set. Streams
/// reuse a few blocks even while there is room, because touching new memory costs more than a READ.
class BlockPool {
 public:
  explicit BlockPool(size_t capacity_bytes);
  ~BlockPool();

  [[nodiscard]] size_t get_capacity_bytes() const { return capacity_ * Block::kSize; }
  [[nodiscard]] size_t get_used_bytes() const { return get_block_count() * Block::kSize; }
  /// The most that scans can hold when other blocks compete with them.
  [[nodiscard]] size_t get_scan_bytes() const { return get_capacity_bytes() / kScanDivisor; }
  /// At least the resident memory of the blocks.
  [[nodiscard]] size_t get_mapped_bytes() const;

  /// Returns the block to free before one is allocated for `pattern`, or null while there is room.
  [[nodiscard]] Block* select_victim(AccessPattern pattern);
  /// Returns an empty block, or null if the pool is full or the system has no memory.
  [[nodiscard]] Block* allocate_block(AccessPattern pattern);
  void free_block(Block& block);
  /// Whether `release_memory` may have an effect.
  [[nodiscard]] bool has_spare_memory() const;
  /// Unmaps the slabs that hold no block, apart from a few.
  void release_memory();

 private:
  using Queue = boost::intrusive::list<Block>;
  static constexpr size_t kScanDivisor = 4;

  [[nodiscard]] size_t get_block_count() const {
    return random_queue_.size() + scan_queue_.size() + stream_queue_.size();
  }
  Queue& get_queue(AccessPattern pattern);
  Queue& select_queue();
  void add_slab();

  size_t capacity_;
  std::list<Slab> slabs_;
  Queue free_blocks_;
  Queue random_queue_;
  Queue scan_queue_;
  Queue stream_queue_;
};

}  // namespace rangefs::client
