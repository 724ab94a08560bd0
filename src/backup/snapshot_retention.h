#pragma once

// A retained snapshot cannot be deleted until the wall clock has reached its date, and the store
// has been served for as long as that date was away. The store enforces both. See
// journal/design/backup/snapshot-retention.md.

#include <mutex>

#include "admin/admin_request.h"
#include "base/time.h"
#include "storage/log_store.h"

namespace rangefs {

/// Sets retentions, and advances the store's RetentionClockRow. `store` must be that of a primary,
/// and `now` is monotonic. Thread-safe.
class SnapshotRetention {
 public:
  /// `until` is a date, meaning its end in UTC, or a time such as 2034-12-31T17:00:00Z. Fails if it
  /// precedes an earlier retention. Returns the position of the change.
  tl::expected<LogPosition, std::string> retain_snapshot(LogStore& store, const std::string& name,
                                                         const std::string& until, TimePoint now);
  /// Adds the whole seconds since the last call in this epoch. Writes nothing while no retention
  /// depends on the clock.
  void advance_clock(LogStore& store, TimePoint now);

 private:
  /// Requires `mutex_`. Returns the clock's value.
  int64_t update_clock(LogStore& store, TimePoint now);

  std::mutex mutex_;
  std::optional<uint64_t> epoch_;
  TimePoint counted_time_;  ///< The clock includes the time of `epoch_` up to here.
};

std::optional<NamedSnapshot> find_snapshot(const LogStore& store, const std::string& name);
/// The earliest time at which the snapshot at `position` can be deleted, or nothing if it can be
/// now.
std::optional<std::string> format_retention_end(const LogStore& store, LogPosition position);

}  // namespace rangefs
