#pragma once

#include <atomic>
#include <cstdint>

#include "client/cache/block_pool.h"

namespace rangefs::client {

/// Recognizes a run of ascending reads of one file, also with small gaps and with a few other reads
/// in between. Thread-safe; concurrent calls can only misjudge a run.
class ScanDetector {
 public:
  /// True if a read at `offset` would continue a run that is long enough to be a scan.
  [[nodiscard]] bool is_scan(uint64_t offset) const {
    return continues_run(offset) && load(read_count_) >= kMinReadCount;
  }

  void record_read(uint64_t offset, uint64_t size) {
    if (!continues_run(offset)) {
      if (load(read_count_) >= kEstablishedReadCount &&
          load(stray_count_) < kMaxNonsequentialCount) {
        return store(stray_count_, load(stray_count_) + 1);
      }
      restart_run(offset);
    }
    store(next_offset_, offset + size);
    store(read_count_, load(read_count_) + 1);
    store(stray_count_, 0);
  }

  void restart_run(uint64_t offset) {
    store(first_offset_, offset);
    store(read_count_, 0);
  }

  /// The bytes that the current run has covered.
  [[nodiscard]] uint64_t get_run_size() const { return load(next_offset_) - load(first_offset_); }

 private:
  using Counter = std::atomic<uint64_t>;
  static constexpr uint64_t kMinReadCount = 3;
  static constexpr uint64_t kEstablishedReadCount = 8;
  static constexpr uint64_t kMaxNonsequentialCount = 3;

  static uint64_t load(const Counter& counter) { return counter.load(std::memory_order_relaxed); }
  static void store(Counter& counter, uint64_t value) {
    counter.store(value, std::memory_order_relaxed);
  }
  [[nodiscard]] bool continues_run(uint64_t offset) const {
    return offset - load(next_offset_) < Block::kSize;
  }

  Counter first_offset_{0};
  Counter next_offset_{0};
  Counter read_count_{0};
  Counter stray_count_{0};
};

}  // namespace rangefs::client
