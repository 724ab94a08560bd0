#pragma once

#include <algorithm>

#include "storage/log_store.h"

namespace rangefs {

/// Which positions a log has passed through. Not thread-safe.
struct EpochHistory {
  static constexpr size_t kMaxEpochCount = 1024;

  /// Call for each mutation.
  void advance_position(LogPosition previous, LogPosition next) {
    if (get_epoch(previous) == get_epoch(next)) return;
    if (boundaries.size() >= 2 * kMaxEpochCount) {
      boundaries.erase(boundaries.begin(), boundaries.begin() + 2);
    }
    boundaries.insert(boundaries.end(), {previous, next});
  }

  /// Whether the log passed through `position` on its way to `last_position`. False if the epoch
  /// of `position` has been forgotten.
  [[nodiscard]] bool is_ancestor(LogPosition position, LogPosition last_position) const {
    if (position > last_position) return false;
    const auto next = std::lower_bound(boundaries.begin(), boundaries.end(), position);
    const LogPosition upper = next != boundaries.end() ? *next : last_position;
    const LogPosition lower = next != boundaries.begin() ? *std::prev(next) : upper;
    return (next != boundaries.end() && *next == position) ||
           (get_epoch(lower) == get_epoch(position) && get_epoch(upper) == get_epoch(position));
  }

  /// The last position of `epoch`, if that is finished and not forgotten. Otherwise the last one
  /// before the current epoch, or 0.
  [[nodiscard]] LogPosition find_end(std::optional<uint64_t> epoch) const {
    LogPosition end = 0;
    for (size_t index = 0; index < boundaries.size(); index += 2) {
      end = boundaries[index];
      if (get_epoch(end) == epoch) break;
    }
    return end;
  }

  /// The last position of each finished epoch, and the first of the next one. Ascending.
  std::vector<LogPosition> boundaries;
};

}  // namespace rangefs
