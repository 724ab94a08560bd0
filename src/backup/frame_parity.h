#pragma once

// Repairs one bad sector in a backup's frame. See journal/bugs/backup/damaged-backup-row.md.

#include <cstdint>
#include <string>

namespace rangefs {

inline constexpr size_t kMaxRepairableSize = 4096;
/// Any `kMaxRepairableSize` consecutive bytes lie in two consecutive units of that size.
inline constexpr size_t kParitySize = 2 * kMaxRepairableSize;

/// Appends `kParitySize` bytes.
void append_parity(std::string& payload);

/// Repairs a `payload` with parity whose damage lies within `kMaxRepairableSize` consecutive bytes.
/// Returns false, and changes nothing, unless the result has `expected_checksum`.
[[nodiscard]] bool repair_payload(std::string& payload, uint64_t expected_checksum);

}  // namespace rangefs
