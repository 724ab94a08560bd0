#include "client/cache/block_pool.h"

namespace rangefs::client {

Block* BlockPool::select_victim() {
  if (get_block_count() < capacity_ || capacity_ == 0) return nullptr;
  // Readers on other threads can set the bits again, so the search is bounded.
  for (size_t step_count = 0;; ++step_count) {
    const bool evicts_scan = random_queue_.empty() || scan_queue_.size() > capacity_ / kScanDivisor;
    Block& block = (evicts_scan ? scan_queue_ : random_queue_).front();
    if (!block.is_referenced.load(std::memory_order_relaxed) || step_count == capacity_) {
      return &block;
    }
    block.is_referenced.store(false, std::memory_order_relaxed);
    remove_block(block);
    block.queue = AccessPattern::kRandom;
    add_block(block);
  }
}

}  // namespace rangefs::client
