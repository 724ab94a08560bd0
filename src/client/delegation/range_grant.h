#pragma once

// How ranges enter and leave the client's authority. range_delegation.h has the requests.

#include "client/model/file_state.h"
#include "wire/range_types.h"

namespace rangefs::client {

/// Ranges that go unused for this long are returned, so that a client that stops blocks only the
/// files that it was working in.
inline constexpr Duration kRangeIdleTime = std::chrono::seconds{2};

/// The running count for RangeCredit. A record operation is a lock and a read, and counts once.
[[nodiscard]] uint64_t get_use_count(const FileState& file);

/// Whether the recalls of the file's ranges cost more than returning them, with their locks.
[[nodiscard]] bool should_return_ranges(FileState& file);

/// The kind of ranges to have after a handoff, if the client is working in the file.
[[nodiscard]] std::optional<LockKind> select_kept_kind(const CoreState& core, FileState& file);

/// Arranges the return of idle ranges. The files of a client share their deadlines, so that it
/// wakes once for all of them.
void schedule_idle_check(CoreState& core, FileState& file);

void handle_failed_grant(CoreState& core, FileState& file, nfs::Status status,
                         bool may_have_executed);

/// Replaces the client's ranges with the `extents` of a grant. The result of LIST_CHANGES is next
/// in `reply`.
void apply_extents(CoreState& core, FileState& file, Reply& reply,
                   std::span<const nfs::Extent> extents);

/// Appends RANGE_GET. LIST_CHANGES must follow it.
void encode_range_request(CoreState& core, FileState& file, LockKind kind, CallBuilder& builder);
/// Reads the results of both. Returns false if the request was refused or failed.
bool apply_range_grant(CoreState& core, FileState& file, Reply& reply, bool may_have_executed);

/// Stops using `range`, and queues it for a RANGE_RETURN.
void give_up_range(FileState& file, LockRange range);

/// Stops using all the file's ranges, and returns them.
void return_all_ranges(CoreState& core, FileState& file);

}  // namespace rangefs::client
