#pragma once

#include <optional>
#include <span>

#include "storage/epoch_id.h"

namespace rangefs {

/// What a standby knows when its primary cannot continue its log.
struct LogComparison {
  std::span<const EpochId> own_ids;
  LogPosition own_position = 0;
  LogPosition committed_position = 0;  ///< See GroupProgress.
  std::span<const EpochId> primary_ids;
  uint64_t primary_epoch = 0;
  std::optional<LogPosition> fork_position;  ///< If the primary has asked for a rewind.
};

/// Whether a rewind or a snapshot could discard committed entries. An election keeps them all, so
/// this needs a group that has continued from an earlier copy, or with an outdated state in etcd.
[[nodiscard]] bool has_log_conflict(const LogComparison& logs);

}  // namespace rangefs
