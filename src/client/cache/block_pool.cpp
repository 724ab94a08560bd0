#include "client/cache/block_pool.h"

#include <sys/mman.h>

#include <array>
#include <memory>
#include <utility>

#include "base/experiment.h"

namespace rangefs::client {
namespace {

/// One huge page.
constexpr size_t kSlabSize = 2 << 20;
/// These use small pages, so that a small cache occupies only what it holds. Huge pages make a
/// large one several times cheaper to fill.
constexpr size_t kSmallPageSlabCount = 4;
/// Enough for the read-ahead of 16 streams.
constexpr size_t kMaxStreamBlockCount = (8 << 20) / Block::kSize;

}  // namespace

struct Slab {
  static constexpr size_t kMappingSize = 2 * kSlabSize;  // Leaves room for the alignment.

  explicit Slab(void* slab_mapping) : mapping(slab_mapping) {}
  ~Slab() { munmap(mapping, kMappingSize); }

  void* mapping;
  size_t used_count = 0;
  std::array<Block, kSlabSize / Block::kSize> blocks;
};

BlockPool::BlockPool(size_t capacity_bytes) : capacity_(capacity_bytes / Block::kSize) {}

BlockPool::~BlockPool() = default;

size_t BlockPool::get_mapped_bytes() const { return slabs_.size() * kSlabSize; }

BlockPool::Queue& BlockPool::get_queue(AccessPattern pattern) {
  if (pattern == AccessPattern::kRandom) return random_queue_;
  return pattern == AccessPattern::kScan ? scan_queue_ : stream_queue_;
}

BlockPool::Queue& BlockPool::select_queue() {
  if (!random_queue_.empty() &&
      scan_queue_.size() + stream_queue_.size() <= capacity_ / kScanDivisor) {
    return random_queue_;
  }
  return scan_queue_.size() >= stream_queue_.size() ? scan_queue_ : stream_queue_;
}

Block* BlockPool::select_victim(AccessPattern pattern) {
  // Readers on other threads can set the bits again, so the search is bounded.
  for (size_t step_count = 0;; ++step_count) {
    const bool is_stream_full =
        pattern == AccessPattern::kStream && stream_queue_.size() >= kMaxStreamBlockCount;
    if ((get_block_count() < capacity_ && !is_stream_full) || capacity_ == 0) return nullptr;
    Queue& queue = is_stream_full ? stream_queue_ : select_queue();
    Block& block = queue.front();
    if (!block.is_referenced.load(std::memory_order_relaxed) || step_count == capacity_) {
      return &block;
    }
    block.is_referenced.store(false, std::memory_order_relaxed);
    queue.pop_front();
    block.queue = AccessPattern::kRandom;
    random_queue_.push_back(block);
  }
}

Block* BlockPool::allocate_block(AccessPattern pattern) {
  if (get_block_count() >= capacity_) return nullptr;
  if (free_blocks_.empty()) add_slab();
  if (free_blocks_.empty()) return nullptr;
  Block& block = free_blocks_.front();
  free_blocks_.pop_front();
  ++block.slab->used_count;
  block.begin = block.end = 0;
  block.queue = pattern;
  block.is_referenced.store(false, std::memory_order_relaxed);
  get_queue(pattern).push_back(block);
  return &block;
}

void BlockPool::free_block(Block& block) {
  get_queue(block.queue).erase(Queue::s_iterator_to(block));
  free_blocks_.push_front(block);
  --block.slab->used_count;
}

bool BlockPool::has_spare_memory() const {
  return slabs_.size() > kSmallPageSlabCount && free_blocks_.size() >= kSlabSize / Block::kSize;
}

void BlockPool::release_memory() {
  for (auto slab = slabs_.end(); slab != slabs_.begin() && has_spare_memory();) {
    if ((--slab)->used_count > 0) continue;
    for (Block& block : slab->blocks) free_blocks_.erase(Queue::s_iterator_to(block));
    slab = slabs_.erase(slab);
  }
}

void BlockPool::add_slab() {
  size_t size = Slab::kMappingSize;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  madvise(address, size, slabs_.size() < kSmallPageSlabCount && !(is_switch_on(2)) ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  Slab& slab = slabs_.emplace_back(address);
  auto* data = static_cast<std::byte*>(std::align(kSlabSize, kSlabSize, address, size));
  for (Block& block : slab.blocks) {
    block.slab = &slab;
    block.data = std::exchange(data, data + Block::kSize);
    free_blocks_.push_back(block);
  }
}

}  // namespace rangefs::client
