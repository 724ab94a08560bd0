#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <numeric>
#include <string>
#include <vector>

namespace rangefs::history {

struct CheckResult {
  std::uint64_t owner_count = 0;
  std::uint64_t clock_count = 0;
  std::chrono::nanoseconds max_clock_skew{};
  /// Indexed by Grantor.
  std::array<std::uint64_t, 3> hold_counts{};
  std::uint64_t update_count = 0;
  /// Reads of a version that another owner wrote. Each orders two holds without any clock.
  std::uint64_t cross_owner_read_count = 0;
  /// Lost locks of owners with `may_lose_locks`. Not violations.
  std::uint64_t permitted_loss_count = 0;

  /// Holds that began while another owner held a conflicting lock.
  std::uint64_t overlap_count = 0;
  /// Acknowledged updates that a later holder did not see, or that were overwritten unseen.
  std::uint64_t lost_update_count = 0;
  /// Reads of contents that no owner wrote.
  std::uint64_t invalid_read_count = 0;
  std::uint64_t lost_lock_count = 0;
  /// Descriptions of up to 20 violations.
  std::vector<std::string> examples;

  [[nodiscard]] std::uint64_t get_hold_count() const {
    return std::reduce(hold_counts.begin(), hold_counts.end());
  }
  [[nodiscard]] std::uint64_t get_violation_count() const {
    return overlap_count + lost_update_count + invalid_read_count + lost_lock_count;
  }
};

}  // namespace rangefs::history
