#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>

namespace rangefs::mount {

/// Reads /dev/fuse for the request loop. During a backlog, helper threads read ahead of it. One
/// thread reads at a time, so the loop gets the requests in the kernel's order.
class RequestReader {
 public:
  static constexpr size_t kMaxQueuedCount = 16;

  /// `descriptor` must be non-blocking by the first read.
  explicit RequestReader(int descriptor) : descriptor_(descriptor) {}

  /// For the helpers. Returns whether it has queued a request.
  bool read_ahead();

  /// The rest is for the request loop. As read(2). It also fails with EAGAIN while a helper is
  /// reading. `size` must not grow between calls.
  ssize_t read_request(void* buffer, size_t size);
  /// Such a request does not make the descriptor readable.
  [[nodiscard]] bool has_queued_request() const { return taken_count_ != queued_count_; }
  /// Lets the helpers read until they find no request. Precondition: a read has succeeded.
  void start_read_ahead();
  /// Returns true if each further request will make the descriptor readable, so that the loop may
  /// block.
  [[nodiscard]] bool try_stop_read_ahead();

 private:
  static constexpr size_t kCacheLineSize = 64;
  struct alignas(kCacheLineSize) Slot {
    std::unique_ptr<char[]> bytes;  ///< Only the pages in use are resident.
    size_t size = 0;
  };

  const int descriptor_;
  size_t buffer_size_ = 0;  // Set by the loop's first read.
  std::atomic<bool> may_read_ahead_ = false;
  alignas(kCacheLineSize) std::atomic<uint64_t> taken_count_ = 0;

  /// Held from a read until its request is queued. Nobody waits for it, because that wakeup would
  /// cost ten reads.
  alignas(kCacheLineSize) std::mutex read_mutex_;
  alignas(kCacheLineSize) std::atomic<uint64_t> queued_count_ = 0;
  std::array<Slot, kMaxQueuedCount> slots_;
};

}  // namespace rangefs::mount
