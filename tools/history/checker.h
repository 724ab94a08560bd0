#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "history/history.h"

namespace rangefs::history {

struct CheckOptions {
  /// Bound on the difference between the Unix times of two machines. Holds on different clocks
  /// count as overlapping only beyond it. It does not apply to holds on one clock.
  std::chrono::nanoseconds max_clock_skew = std::chrono::milliseconds{100};
  /// Larger inputs are checked in several passes, each over a subset of the locked files. A pass
  /// needs about six times this much memory.
  std::uint64_t input_bytes_per_pass = 512 << 20;
};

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

  [[nodiscard]] std::uint64_t get_hold_count() const;
  [[nodiscard]] std::uint64_t get_violation_count() const;
};

/// Checks the history files of one run, found at any depth in `directories`. Fails if there is
/// none, if one is unreadable or incomplete, or if two have the same owner. Starts threads.
[[nodiscard]] tl::expected<CheckResult, std::string> check_histories(
    const std::vector<std::filesystem::path>& directories, const CheckOptions& options = {});

[[nodiscard]] std::string format_result(const CheckResult& result);

}  // namespace rangefs::history
