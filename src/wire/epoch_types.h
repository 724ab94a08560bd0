#pragma once

// CHECK_EPOCH (docs/protocol.md), which reveals the rollback of a server's store.

#include <array>
#include <optional>

#include "wire/opcodes.h"

namespace rangefs::nfs {

/// In SEQUENCE's status flags, after CHECK_EPOCH: the reply's last 8 bytes, which follow its
/// results, are the server's durable log position.
inline constexpr uint32_t kSequenceHasDurablePosition = 1U << 29;

/// Names one run of a server on its store.
struct ServerEpoch {
  uint64_t number = 0;
  std::array<uint8_t, 16> random_value{};

  bool operator==(const ServerEpoch&) const = default;
};

/// Follows the operations of 0.4.0 in the compound with EXTENSIONS, because a server of 0.4.0 lacks
/// it.
struct CheckEpochArgs {
  static constexpr Op kOp = Op::kCheckEpoch;
  std::optional<ServerEpoch> previous;  ///< From this client's last result.
  uint64_t durable_position = 0;        ///< The highest one reported since that result, or 0.
};

struct CheckEpochResult {
  /// The store lacks `previous`, or left it before `durable_position`. So it has lost acknowledged
  /// changes and may repeat their change attributes.
  bool is_rolled_back = false;
  ServerEpoch current;
};

}  // namespace rangefs::nfs
