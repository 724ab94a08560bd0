#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace rangefs {

/// Names one run of an epoch. After the rollback of every copy of a store, the same epoch runs
/// again, and can repeat log positions that replicas, backups and clients still hold.
///
/// Two logs with the same EpochId agree on every position that both have up to that epoch's end.
struct EpochId {
  uint64_t epoch = 0;
  std::array<uint8_t, 16> random_value{};
  bool operator==(const EpochId&) const = default;
};

/// Whether an epoch has different IDs in the two lists, which must ascend by epoch.
inline bool have_diverged(std::span<const EpochId> first, std::span<const EpochId> second) {
  auto other = second.begin();
  for (const EpochId& id : first) {
    while (other != second.end() && other->epoch < id.epoch) ++other;
    if (other != second.end() && other->epoch == id.epoch && *other != id) return true;
  }
  return false;
}

}  // namespace rangefs
