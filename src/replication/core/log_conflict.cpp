#include "replication/core/log_conflict.h"

#include <algorithm>

namespace rangefs {

bool has_log_conflict(const LogComparison& logs) {
  // Only a primary that serves logs an ID.
  if (have_diverged(logs.own_ids, logs.primary_ids)) return true;
  const auto next =
      std::ranges::upper_bound(logs.primary_ids, get_epoch(logs.own_position), {}, &EpochId::epoch);
  const bool has_next_id = next != logs.primary_ids.end();
  if (!logs.fork_position && !has_next_id) return false;
  const LogPosition fork = logs.fork_position ? *logs.fork_position : next->previous_end;
  if (logs.own_position <= fork) return false;
  // No election has compared the entries after a fork at which epochs were skipped.
  const uint64_t next_epoch = has_next_id ? next->epoch : logs.primary_epoch;
  const uint64_t min_new_epoch = get_epoch(fork) + kMinSkippedEpochCount;
  // Unless this log has skipped them too, and has only the record of an epoch that never served.
  const bool has_only_epoch_record =
      get_epoch(logs.own_position) >= min_new_epoch &&
      (logs.own_ids.empty() || logs.own_ids.back().epoch <= get_epoch(fork));
  if (next_epoch >= min_new_epoch && !has_only_epoch_record) return true;
  // `previous_end` says nothing about later epochs without an ID.
  return fork < logs.committed_position && logs.committed_position <= logs.own_position &&
         (logs.fork_position || get_epoch(fork) == get_epoch(logs.committed_position));
}

}  // namespace rangefs
