#include "client/cache/file_cache.h"

#include <algorithm>
#include <cstring>

namespace rangefs::client {
namespace {

/// Removes [offset, end) from the block's interval. If that splits it, the longer part stays.
void trim_block(Block& block, uint64_t offset, uint64_t end) {
  const uint64_t base = block.index * Block::kSize;
  if (end <= base + block.begin || offset >= base + block.end) return;
  const size_t left_size = std::max(offset, base + block.begin) - (base + block.begin);
  const size_t right_size = base + block.end - std::min(end, base + block.end);
  if (left_size >= right_size) {
    block.end = block.begin + left_size;
  } else {
    block.begin = block.end - right_size;
  }
}

}  // namespace

std::optional<size_t> FileCache::read_data(uint64_t offset, std::span<std::byte> buffer,
                                           AccessPattern pattern) const {
  const std::lock_guard lock{mutex_};
  const size_t size =
      std::min<uint64_t>(buffer.size(), end_of_file_ - std::min(offset, end_of_file_));
  for (const Range& range : changing_ranges_) {
    const bool overlaps = offset >= range.offset ? offset - range.offset < range.length
                                                 : range.offset - offset < size;
    if (overlaps || size < buffer.size()) return std::nullopt;
  }
  for (size_t position = 0; position < size;) {
    const size_t begin = (offset + position) % Block::kSize;
    const size_t count = std::min(size - position, Block::kSize - begin);
    const auto entry = blocks_.find((offset + position) / Block::kSize);
    if (entry == blocks_.end()) return std::nullopt;
    Block& block = *entry->second;
    if (begin < block.begin || begin + count > block.end) return std::nullopt;
    // GCC would inline a memcpy of bounded size as a slower `rep movsq`.
    std::memmove(buffer.data() + position, block.data + begin, count);
    if (pattern == AccessPattern::kRandom) {
      block.is_referenced.store(true, std::memory_order_relaxed);
    }
    position += count;
  }
  return size;
}

uint64_t FileCache::find_missing_offset(uint64_t offset, uint64_t end) const {
  while (offset < std::min(end, end_of_file_)) {
    const size_t begin = offset % Block::kSize;
    const auto entry = blocks_.find(offset / Block::kSize);
    if (entry == blocks_.end() || begin < entry->second->begin || begin >= entry->second->end) {
      return offset;
    }
    offset += entry->second->end - begin;
  }
  return end;
}

void FileCache::begin_change(Range range) {
  const std::lock_guard lock{mutex_};
  changing_ranges_.push_back(range);
}

void FileCache::end_change(Range range) {
  const std::lock_guard lock{mutex_};
  *std::ranges::find(changing_ranges_, range) = changing_ranges_.back();
  changing_ranges_.pop_back();
}

void FileCache::track_io(PendingIo& io, uint64_t offset, uint64_t size) {
  io.unlink();
  io.offset_ = offset;
  io.end_ = offset + size;
  io.version_ = version_;
  io.is_overtaken_ = false;
  pending_ios_.push_back(io);
}

void FileCache::store_read(PendingIo& io, std::span<const std::byte> data, AccessPattern pattern) {
  if (io.is_linked() && !io.is_overtaken_) store_data(io.offset_, data, pattern);
}

void FileCache::store_end_of_file(const PendingIo& io, size_t size) {
  if (io.is_linked() && io.version_ == version_) {
    set_end_of_file(std::min(end_of_file_, io.offset_ + size));
  }
}

void FileCache::store_write(PendingIo& io, uint64_t offset, std::span<const std::byte> data) {
  const uint64_t end = offset + data.size();
  if (io.is_linked() && !io.is_overtaken_) {
    store_data(offset, data, AccessPattern::kRandom);
  } else {
    erase_data(offset, end);
  }
  if (end > end_of_file_) set_end_of_file(end);
  record_change(offset, end);
}

void FileCache::invalidate_range(uint64_t offset, uint64_t size) {
  const uint64_t end = offset + std::min(size, kUnknownOffset - offset);
  erase_data(offset, end);
  set_end_of_file(kUnknownOffset);
  record_change(offset, end);
}

void FileCache::invalidate_attributes() { invalidate_range(0, 0); }

void FileCache::evict_scanned_blocks(uint64_t offset, uint64_t size) {
  for (uint64_t index = offset / Block::kSize; index < (offset + size) / Block::kSize; ++index) {
    const auto entry = blocks_.find(index);
    if (entry == blocks_.end()) continue;
    Block& block = *entry->second;
    if (block.queue != AccessPattern::kRandom && !block.is_referenced) evict_block(block);
  }
}

void FileCache::store_attributes(const VersionedAttributes& attributes, uint64_t version) {
  if (version != version_) return;
  attributes_ = attributes;
  set_end_of_file(attributes.attributes.size);
}

void FileCache::store_data(uint64_t offset, std::span<const std::byte> data,
                           AccessPattern pattern) {
  while (!data.empty()) {
    const size_t begin = offset % Block::kSize;
    const size_t end = std::min(begin + data.size(), Block::kSize);
    Block* const stored = get_or_add_block(offset / Block::kSize, pattern);
    // Later blocks may hold older bytes of the range.
    if (stored == nullptr) return erase_data(offset, offset + data.size());
    Block& block = *stored;
    const std::lock_guard lock{mutex_};
    std::memmove(block.data + begin, data.data(), end - begin);
    const bool is_contiguous = begin <= block.end && end >= block.begin;
    block.begin = is_contiguous ? std::min<size_t>(block.begin, begin) : begin;
    block.end = is_contiguous ? std::max<size_t>(block.end, end) : end;
    offset += end - begin;
    data = data.subspan(end - begin);
  }
}

Block* FileCache::get_or_add_block(uint64_t index, AccessPattern pattern) {
  if (const auto entry = blocks_.find(index); entry != blocks_.end()) return entry->second;
  if (Block* victim = pool_.select_victim(pattern)) victim->owner->evict_block(*victim);
  Block* block = pool_.allocate_block(pattern);
  if (block == nullptr) return nullptr;
  block->owner = this;
  block->index = index;
  const std::lock_guard lock{mutex_};
  blocks_.emplace(index, block);
  return block;
}

void FileCache::evict_block(Block& block) {
  const std::lock_guard lock{mutex_};
  blocks_.erase(block.index);
  pool_.free_block(block);
}

void FileCache::erase_data(uint64_t offset, uint64_t end) {
  if (offset == end || blocks_.empty()) return;
  const std::lock_guard lock{mutex_};
  const auto erase_from_block = [&](auto entry) {
    Block& block = *entry->second;
    trim_block(block, offset, end);
    if (block.begin < block.end) return;
    pool_.free_block(block);
    blocks_.erase(entry);
  };
  const uint64_t first_index = offset / Block::kSize;
  const uint64_t last_index = (end - 1) / Block::kSize;
  if (last_index - first_index >= blocks_.size()) {
    for (auto entry = blocks_.begin(); entry != blocks_.end();) erase_from_block(entry++);
    if (blocks_.empty()) blocks_.rehash(0);
    return;
  }
  for (uint64_t index = first_index; index <= last_index; ++index) {
    if (const auto entry = blocks_.find(index); entry != blocks_.end()) erase_from_block(entry);
  }
}

void FileCache::record_change(uint64_t offset, uint64_t end) {
  ++version_;
  attributes_.reset();
  for (PendingIo& io : pending_ios_) {
    if (io.offset_ < end && offset < io.end_) io.is_overtaken_ = true;
  }
}

void FileCache::set_end_of_file(uint64_t offset) {
  const std::lock_guard lock{mutex_};
  end_of_file_ = offset;
}

}  // namespace rangefs::client
