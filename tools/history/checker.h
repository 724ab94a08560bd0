#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "history/check_result.h"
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

/// Checks the history files of one run, found at any depth in `directories`. Fails if there is
/// none, if one is unreadable or incomplete, or if two have the same owner. Starts threads.
[[nodiscard]] tl::expected<CheckResult, std::string> check_histories(
    const std::vector<std::filesystem::path>& directories, const CheckOptions& options = {});

[[nodiscard]] std::string format_result(const CheckResult& result);

}  // namespace rangefs::history
