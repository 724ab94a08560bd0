#include "client/cache/file_cache.h"

#include <cstring>

namespace rangefs::client {
namespace {

constexpr size_t kExtentOverhead = 64;

}  // namespace

bool FileCache::read_data(uint64_t offset, std::span<std::byte> buffer) const {
  const auto extent = extents_.upper_bound(offset);
  if (extent == extents_.end()) return false;
  const auto& [end, data] = *extent;
  if (end - offset > data.size() || end - offset < buffer.size()) return false;
  std::memcpy(buffer.data(), data.data() + data.size() - (end - offset), buffer.size());
  return true;
}

void FileCache::store_data(uint64_t offset, std::string_view data) {
  if (data.empty()) return;
  erase_range(offset, data.size());
  extents_.emplace(offset + data.size(), data);
  total_size_ += data.size() + kExtentOverhead;
}

void FileCache::invalidate_range(uint64_t offset, uint64_t size) {
  ++version_;
  attributes.reset();
  erase_range(offset, size);
}

void FileCache::erase_range(uint64_t offset, uint64_t size) {
  auto extent = extents_.upper_bound(offset);
  while (extent != extents_.end() && extent->first - extent->second.size() < offset + size) {
    total_size_ -= extent->second.size() + kExtentOverhead;
    extent = extents_.erase(extent);
  }
}

}  // namespace rangefs::client
