#pragma once

#include <cstdint>

/// What lock holders observed. Nothing in this directory uses the product's lock logic.
namespace rangefs::history {

/// Nanoseconds on the monotonic clock of the recording machine.
using Timestamp = std::int64_t;

enum class Grantor : std::uint8_t { kClient, kServer, kServerLocal };

enum class WriteOutcome : std::uint8_t {
  kNone,
  kAcknowledged,
  /// The call failed; the write may or may not have been applied.
  kUnknown,
};

/// Identifies the contents of a record. A record that was never written is {0, 0}.
struct RecordVersion {
  std::uint64_t number = 0;
  std::uint32_t writer = 0;
  bool operator==(const RecordVersion&) const = default;
};

/// The `number` reported for contents that no writer produces, such as a torn record.
inline constexpr std::uint64_t kCorruptVersion = UINT64_MAX;

/// One acknowledged lock. [acquired_at, released_at] lies inside the true hold: the first is read
/// after the lock call returned, the second before the unlock call.
struct Hold {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  Timestamp acquired_at = 0;
  /// For a lost lock, the last time at which the owner had evidence that it held the lock.
  Timestamp released_at = 0;
  /// The version of the record at `offset` that the owner read under the lock.
  RecordVersion read_version;
  std::uint32_t file = 0;
  bool is_exclusive : 1 = true;
  /// The owner was told that it no longer held the lock.
  bool is_lost : 1 = false;
  bool has_read : 1 = false;
  Grantor grantor = Grantor::kServer;
  /// A write stores version {read_version.number + 1, owner}.
  WriteOutcome write = WriteOutcome::kNone;
  bool operator==(const Hold&) const = default;
};

/// Describes the single lock owner whose holds a history file contains.
struct Header {
  /// Positive, and unique within a run.
  std::uint32_t owner = 0;
  /// Equal for owners whose timestamps come from the same clock.
  std::uint64_t clock_id = 0;
  /// Added to a timestamp, gives Unix time. Used only to compare different clocks.
  std::int64_t unix_offset = 0;
  /// The run silences this owner for long enough that the server may revoke its locks.
  bool may_lose_locks = false;
  bool operator==(const Header&) const = default;
};

}  // namespace rangefs::history
