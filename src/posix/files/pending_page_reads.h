#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "rangefs/types.h"

namespace rangefs::posix {

/// The unanswered reads into the page cache of one file. The kernel keeps their pages locked, so a
/// drop of those pages waits for them, and they can wait for a stopped client. A drop can exclude
/// them instead, if they are then sent again. Thread-safe.
class PendingPageReads {
 public:
  /// Returns the read's ID. `stop_token` is stopped before the kernel gets a reply for another
  /// reason than the read's result.
  [[nodiscard]] uint64_t add_read(client::Range range, std::stop_token stop_token);
  /// Call when the read has its result. Returns true if it has been excluded from a drop, so that
  /// the result can be older than that drop.
  [[nodiscard]] bool remove_read(uint64_t read_id);

  /// 0 if there is none.
  [[nodiscard]] uint64_t get_last_read_id();
  /// Returns the ranges that a drop need not include, sorted by offset.
  [[nodiscard]] std::vector<client::Range> exclude_reads();

  /// Keep the result from the first repetition of a read to its end. Meanwhile it is not always
  /// listed, so `exclude_reads` can miss it.
  [[nodiscard]] std::shared_ptr<void> begin_repetition() const { return repetition_token_; }
  [[nodiscard]] bool has_repetition() const { return repetition_token_.use_count() > 1; }

 private:
  struct Read {
    uint64_t id = 0;
    client::Range range;
    std::stop_token stop_token;
    bool is_excluded = false;
  };

  std::mutex mutex_;
  std::list<Read> reads_;
  uint64_t last_id_ = 0;
  const std::shared_ptr<void> repetition_token_ = std::make_shared<char>();
};

}  // namespace rangefs::posix
