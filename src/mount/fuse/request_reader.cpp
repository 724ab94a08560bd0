#include "mount/fuse/request_reader.h"

#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/check.h"

namespace rangefs::mount {

bool RequestReader::read_ahead() {
  const auto has_free_slot = [this] {
    return may_read_ahead_ && queued_count_ - taken_count_ < slots_.size();
  };
  if (!has_free_slot()) return false;
  const std::unique_lock lock(read_mutex_, std::try_to_lock);
  if (!lock || !has_free_slot()) return false;
  Slot& slot = slots_[queued_count_ % slots_.size()];
  if (!slot.bytes) slot.bytes = std::make_unique_for_overwrite<char[]>(buffer_size_);
  const ssize_t size = read(descriptor_, slot.bytes.get(), buffer_size_);
  if (size <= 0) {
    may_read_ahead_ = false;  // The loop's own read reports an error other than EAGAIN.
    return false;
  }
  slot.size = static_cast<size_t>(size);
  ++queued_count_;
  return true;
}

ssize_t RequestReader::read_request(void* buffer, size_t size) {
  if (buffer_size_ == 0) buffer_size_ = size;
  if (!has_queued_request()) {
    const std::unique_lock lock(read_mutex_, std::try_to_lock);
    if (!has_queued_request()) {
      if (lock) return read(descriptor_, buffer, size);
      errno = EAGAIN;
      return -1;
    }
  }
  const uint64_t serial = taken_count_;
  const Slot& slot = slots_[serial % slots_.size()];
  const size_t request_size = slot.size;
  RANGEFS_CHECK(request_size <= size);
  std::memcpy(buffer, slot.bytes.get(), request_size);
  taken_count_.store(serial + 1, std::memory_order_release);
  return static_cast<ssize_t>(request_size);
}

void RequestReader::start_read_ahead() {
  if (!may_read_ahead_) may_read_ahead_ = true;
}

bool RequestReader::try_stop_read_ahead() {
  if (may_read_ahead_) may_read_ahead_ = false;
  const std::unique_lock lock(read_mutex_, std::try_to_lock);
  return lock && !has_queued_request();
}

}  // namespace rangefs::mount
