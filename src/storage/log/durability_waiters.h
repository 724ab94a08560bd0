#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "storage/store.h"

namespace rangefs {

/// The callbacks that wait for log positions. They have their own mutex, so that a request takes
/// the log's only once. Thread-safe. The getters are sequentially consistent atomic loads.
class alignas(64) DurabilityWaiters {
 public:
  using Callback = std::function<void()>;

  /// `last_position` is the log's. Destroys `callback` after `close`.
  void add_callback(LogPosition position, LogPosition last_position, Callback callback);
  /// Removes those up to `position`, and returns them in log order.
  std::vector<Callback> take_callbacks(LogPosition position);
  /// Removes all.
  std::vector<Callback> close();

  /// UINT64_MAX if there is no callback.
  [[nodiscard]] LogPosition get_first_position() const { return first_position_; }
  /// The latest logged position for which a callback has ever waited.
  [[nodiscard]] LogPosition get_requested_position() const { return requested_position_; }

 private:
  std::mutex mutex_;
  std::atomic<LogPosition> first_position_ = UINT64_MAX;
  std::atomic<LogPosition> requested_position_ = 0;
  bool is_closed_ = false;
  absl::btree_multimap<LogPosition, Callback> callbacks_;
};

}  // namespace rangefs
