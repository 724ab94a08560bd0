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
    if (end_positions.size() == kMaxEpochCount) end_positions.erase(end_positions.begin());
    end_positions.push_back(previous);
  }

  /// Whether the log passed through `position` on its way to `last_position`. False if the epoch
  /// of `position` has been forgotten.
  [[nodiscard]] bool is_ancestor(LogPosition position, LogPosition last_position) const {
    if (position > last_position) return false;
    if (get_epoch(position) == get_epoch(last_position)) return true;
    const auto end = std::lower_bound(end_positions.begin(), end_positions.end(), position);
    return end != end_positions.end() && get_epoch(*end) == get_epoch(position);
  }

  std::vector<LogPosition> end_positions;  ///< The last position of each finished epoch, ascending.
};

}  // namespace rangefs
