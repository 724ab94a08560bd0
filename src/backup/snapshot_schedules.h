#pragma once

// Schedules, each of which takes one snapshot in each interval and keeps the newest few. They are
// rows of the store, so a new primary continues them.

#include "admin/admin_request.h"
#include "storage/log_store.h"

namespace rangefs {

using SnapshotCreator = absl::FunctionRef<tl::expected<void, std::string>(const std::string& name)>;

/// Takes "name", "every", "keep" and optionally "at", as the command line has them. Returns the
/// position of the change.
tl::expected<LogPosition, std::string> set_snapshot_schedule(LogStore& store,
                                                             const AdminJson& arguments);
/// Its snapshots stay.
tl::expected<LogPosition, std::string> remove_snapshot_schedule(LogStore& store,
                                                                const std::string& name);
AdminJson describe_snapshot_schedules(const LogStore& store);

/// Takes the snapshots that are due at the store's time, and deletes the oldest ones of their
/// schedules. Returns a message for each failure, which the next call repeats. Calls of this and of
/// the two changes above must not overlap.
std::vector<std::string> run_snapshot_schedules(LogStore& store, SnapshotCreator create_snapshot);

}  // namespace rangefs
