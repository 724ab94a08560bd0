#include "storage/blocks/block_writer.h"

namespace rangefs {

BlockWriter::Batch& BlockWriter::open_batch() {
  if (batch_count_ == batches_.size()) batches_.emplace_back();
  return batches_[batch_count_++];
}

BlockPointer BlockWriter::store_block(std::span<const char> block, LogPosition change,
                                      BlockKind kind) {
  const std::string_view bytes{block.data(), block.size()};
  const uint64_t address = allocator_.allocate_block(kind) + first_address_;
  // A node may continue the run of the data blocks.
  Batch*& batch = open_batches_[allocator_.is_node_region(address - first_address_) ? 1 : 0];
  if (batch == nullptr) batch = &open_batch();
  batch->addresses.push_back(address);
  locations_by_address_.emplace(address, std::pair{batch, batch->blocks.size()});
  batch->blocks.append(bytes);
  if (write_queue_ != nullptr && batch->addresses.size() >= kBlocksPerBatch) {
    const auto task = std::make_shared<std::packaged_task<IoResult<>()>>(
        [this, full_batch = batch] { return write_batch(*full_batch); });
    std::exchange(batch, nullptr)->early_write = task->get_future();
    write_queue_->queue_task([task] { (*task)(); });
  }
  return {address, compute_checksum(bytes), change};
}

IoResult<> BlockWriter::write_batch(const Batch& batch) const {
  const std::vector<uint64_t>& addresses = batch.addresses;
  for (size_t first = 0, end = 0; first < addresses.size(); first = end) {
    while (end < addresses.size() && addresses[end] == addresses[first] + (end - first)) ++end;
    RANGEFS_RETURN_IF_ERROR(get_disk().write_blocks(
        get_pool_offset(addresses[first]),
        std::string_view{batch.blocks}.substr(first * kBlockSize, (end - first) * kBlockSize)));
  }
  return {};
}

IoResult<> BlockWriter::flush_blocks() {
  TaskQueue* queue = std::exchange(write_queue_, nullptr);
  // On a busy machine, the queue's thread may not have begun.
  while (queue != nullptr && queue->run_task()) {
  }
  IoResult<> result;
  for (size_t index = 0; index < batch_count_; ++index) {
    Batch& batch = batches_[index];
    if (batch.early_write.valid()) {
      const IoResult<> written = batch.early_write.get();
      if (result) result = written;
    } else if (result) {
      result = write_batch(batch);
    }
  }
  RANGEFS_RETURN_IF_ERROR(result);
  while (batch_count_ > 0) {
    Batch& batch = batches_[--batch_count_];
    batch.addresses.clear();
    batch.blocks.clear();
  }
  open_batches_ = {};
  locations_by_address_.clear();
  return {};
}

IoResult<> BlockWriter::read_unverified(uint64_t address, std::span<char> output) const {
  for (; !output.empty(); ++address, output = output.subspan(kBlockSize)) {
    const auto block = output.first(kBlockSize);
    if (const auto staged = locations_by_address_.find(address);
        staged != locations_by_address_.end()) {
      const auto [batch, offset] = staged->second;
      batch->blocks.copy(block.data(), kBlockSize, offset);
    } else if (!get_disk().read_blocks(get_pool_offset(address), block, ReadMode::kCachedOnly)) {
      ++cold_read_count_;
      if (BlockSource::read_unverified(address, block)) continue;
      // A failure here makes a repair necessary, so a transient one gets a second attempt.
      RANGEFS_RETURN_IF_ERROR(BlockSource::read_unverified(address, block));
    }
  }
  return {};
}

}  // namespace rangefs
