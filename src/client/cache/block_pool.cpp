#include "client/cache/block_pool.h"

#include <sys/mman.h>

#include <array>
#include <memory>
#include <utility>

namespace rangefs::client {
namespace {

/// One huge page.
constexpr size_t kSlabSize = 2 << 20;
/// These use small pages, so that a small cache occupies only what it holds. Huge pages make a
/// large one several times cheaper to fill.
constexpr size_t kSmallPageSlabCount = 4;

}  // namespace

struct Slab {
  static constexpr size_t kMappingSize = 2 * kSlabSize;  // Leaves room for the alignment.

  explicit Slab(void* slab_mapping) : mapping(slab_mapping) {}
  ~Slab() { munmap(mapping, kMappingSize); }

  void* mapping;
  std::list<Slab>::iterator position;
  size_t used_count = 0;
  std::array<Block, kSlabSize / Block::kSize> blocks;
};

BlockPool::BlockPool(size_t capacity_bytes) : capacity_(capacity_bytes / Block::kSize) {}

BlockPool::~BlockPool() = default;

size_t BlockPool::get_mapped_bytes() const { return slabs_.size() * kSlabSize; }

Block* BlockPool::select_victim() {
  if (get_block_count() < capacity_ || capacity_ == 0) return nullptr;
  // Readers on other threads can set the bits again, so the search is bounded.
  for (size_t step_count = 0;; ++step_count) {
    const bool evicts_scan = random_queue_.empty() || scan_queue_.size() > capacity_ / kScanDivisor;
    Queue& queue = evicts_scan ? scan_queue_ : random_queue_;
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
  Slab& slab = *block.slab;
  // Some free blocks stay, so that reading and closing one small file after another maps nothing.
  if (--slab.used_count > 0 || slabs_.size() <= kSmallPageSlabCount ||
      free_blocks_.size() < 2 * slab.blocks.size()) {
    return;
  }
  for (Block& unused : slab.blocks) free_blocks_.erase(Queue::s_iterator_to(unused));
  slabs_.erase(slab.position);
}

void BlockPool::add_slab() {
  size_t size = Slab::kMappingSize;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  madvise(address, size, slabs_.size() < kSmallPageSlabCount ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  Slab& slab = slabs_.emplace_back(address);
  slab.position = std::prev(slabs_.end());
  auto* data = static_cast<std::byte*>(std::align(kSlabSize, kSlabSize, address, size));
  for (Block& block : slab.blocks) {
    block.slab = &slab;
    block.data = std::exchange(data, data + Block::kSize);
    free_blocks_.push_back(block);
  }
}

}  // namespace rangefs::client
