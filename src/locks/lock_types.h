#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

namespace rangefs {

/// The bytes `first` to `last`, both inclusive, so that a range can include the last offset.
struct LockRange {
  static constexpr uint64_t kLastOffset = std::numeric_limits<uint64_t>::max();

  uint64_t first = 0;
  uint64_t last = kLastOffset;

  /// Converts an NFS offset and length (RFC 8881 section 18.10.3); an all-ones length is unbounded.
  /// Returns nothing if `length` is 0 or `offset + length` overflows.
  /// The last two offsets count as one byte, because no length expresses all but the last offset.
  static constexpr std::optional<LockRange> from_length(uint64_t offset, uint64_t length) {
    if (length == 0 || (length != kLastOffset && length > kLastOffset - offset))
      return std::nullopt;
    if (length >= kLastOffset - offset) {
      return LockRange{std::min(offset, kLastOffset - 1), kLastOffset};
    }
    return LockRange{offset, offset + length - 1};
  }
  /// The NFS length: all ones if the range is unbounded.
  [[nodiscard]] constexpr uint64_t get_length() const {
    return last == kLastOffset ? kLastOffset : last - first + 1;
  }
  [[nodiscard]] constexpr bool overlaps(LockRange other) const {
    return first <= other.last && other.first <= last;
  }
  [[nodiscard]] constexpr bool contains(LockRange other) const {
    return first <= other.first && other.last <= last;
  }
  /// Precondition: the ranges overlap.
  [[nodiscard]] constexpr LockRange clip_to(LockRange other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }
  bool operator==(const LockRange&) const = default;
};

enum class LockKind : uint8_t { kShared, kExclusive };

/// Identifies a lock owner within one table. The caller chooses the values.
enum class OwnerId : uint64_t {};

struct HeldLock {
  OwnerId owner{};
  LockRange range;
  LockKind kind = LockKind::kShared;

  [[nodiscard]] constexpr bool conflicts_with(const HeldLock& other) const {
    return owner != other.owner && range.overlaps(other.range) &&
           (kind == LockKind::kExclusive || other.kind == LockKind::kExclusive);
  }
  bool operator==(const HeldLock&) const = default;
};

}  // namespace rangefs
