#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "storage/log_position.h"

namespace rangefs {

/// A store that continues from a backup, or from a copy without its group's state, skips at least
/// as many epochs. So it reuses no position or change attribute that an absent copy has issued.
inline constexpr uint64_t kMinSkippedEpochCount = 4096;

/// Names one run of an epoch. After the rollback of every copy of a store, the same epoch runs
/// again, and can repeat log positions that replicas, backups and clients still hold.
///
/// Two logs with the same EpochId agree on every position that both have up to that epoch's end.
struct EpochId {
  static constexpr size_t kMaxCount = 1024;  ///< A store keeps the latest ones.

  uint64_t epoch = 0;
  std::array<uint8_t, 16> random_value{};
  /// Where this history left the previous epoch with an ID. If there is none, or its end is not
  /// known, the last position before `epoch`.
  LogPosition previous_end = 0;
  bool operator==(const EpochId&) const = default;

  /// See `RecoveryStore::record_failed_start`.
  [[nodiscard]] bool is_of_failed_start() const { return random_value == decltype(random_value){}; }
};

/// Whether an epoch has different IDs in the two lists, which must ascend by epoch.
bool have_diverged(std::span<const EpochId> first, std::span<const EpochId> second);

/// What is known about a log: a position, and the last ID up to it, whose `previous_end` is unused.
struct HistoryPoint {
  std::optional<EpochId> last_id;
  LogPosition position = 0;
};

enum class Ancestry : uint8_t {
  kAncestor,
  kDiverged,
  kUnknown,  ///< The point's epoch has no ID, or no known end.
  kEvicted,  ///< The point's ID is older than all that are kept.
};

/// Whether the log with the ascending `ids` passed through `point` on its way to `last_position`.
Ancestry find_ancestry(const HistoryPoint& point, std::span<const EpochId> ids,
                       LogPosition last_position);

}  // namespace rangefs
