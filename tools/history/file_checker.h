#pragma once

#include <span>

#include "history/check_result.h"
#include "history/history.h"

namespace rangefs::history {

inline constexpr std::size_t kMaxExampleCount = 20;

/// A hold whose timestamps are converted to Unix time, with one offset per clock.
struct OwnedHold : Hold {
  const Header* header = nullptr;
};

/// Adds to `result` what the holds of one locked file show. `holds` is sorted by `acquired_at`.
void check_file(std::span<const OwnedHold> holds, Timestamp max_clock_skew, CheckResult& result);

}  // namespace rangefs::history
