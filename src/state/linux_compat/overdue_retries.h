#pragma once

// How a PendingChange records that its retry is overdue. See pending_changes.h.

#include "state/model/compound.h"

namespace rangefs {

/// A `refused_retry_count` of at least this value is never decremented.
inline constexpr uint32_t kUnlimitedRefusalCount = uint32_t{1} << 30;

/// Whether any retry of the client has become overdue. Requires `client.mutex`.
[[nodiscard]] inline bool has_overdue_retry(const Client& client) {
  return std::ranges::any_of(client.kernel.pending_changes, [](const auto& entry) {
    return entry.second.refused_retry_count >= kUnlimitedRefusalCount;
  });
}

}  // namespace rangefs
