#include "storage/blocks/block_writer.h"

namespace rangefs {

BlockPointer BlockWriter::store_block(std::span<const char> block, LogPosition change) {
  const std::string_view bytes{block.data(), block.size()};
  const uint64_t address = allocator_.allocate_block() + first_address_;
  addresses_.push_back(address);
  offsets_by_address_.emplace(address, blocks_.size());
  blocks_.append(bytes);
  return {address, compute_checksum(bytes), change};
}

IoResult<> BlockWriter::flush_blocks() {
  for (size_t first = 0, end = 0; first < addresses_.size(); first = end) {
    while (end < addresses_.size() && addresses_[end] == addresses_[first] + (end - first)) ++end;
    RANGEFS_RETURN_IF_ERROR(get_disk().write_blocks(
        get_pool_offset(addresses_[first]),
        std::string_view{blocks_}.substr(first * kBlockSize, (end - first) * kBlockSize)));
  }
  addresses_.clear();
  blocks_.clear();
  offsets_by_address_.clear();
  return {};
}

IoResult<> BlockWriter::read_unverified(uint64_t address, std::span<char> output) const {
  for (; !output.empty(); ++address, output = output.subspan(kBlockSize)) {
    const auto block = output.first(kBlockSize);
    if (const auto staged = offsets_by_address_.find(address);
        staged != offsets_by_address_.end()) {
      blocks_.copy(block.data(), kBlockSize, staged->second);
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
