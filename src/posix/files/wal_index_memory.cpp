#include "posix/files/wal_index_memory.h"

namespace rangefs::posix {

void WalIndexMemory::deactivate() {
  if (is_active_.exchange(false)) truncate_bytes(0);
}

std::string WalIndexMemory::read_bytes(uint64_t offset, size_t size) {
  const std::lock_guard lock(mutex_);
  std::string data = offset < bytes_.size() ? bytes_.substr(offset, size) : std::string{};
  data.resize(size);
  return data;
}

bool WalIndexMemory::write_bytes(uint64_t offset, std::string_view data) {
  if (offset + data.size() > kMaxSize) return false;
  const std::lock_guard lock(mutex_);
  if (bytes_.size() < offset + data.size()) bytes_.resize(offset + data.size());
  data.copy(bytes_.data() + offset, data.size());
  return true;
}

void WalIndexMemory::truncate_bytes(uint64_t size) {
  const std::lock_guard lock(mutex_);
  if (size >= bytes_.size()) return;
  bytes_.resize(size);
  bytes_.shrink_to_fit();
}

}  // namespace rangefs::posix
