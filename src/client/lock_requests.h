#pragma once

// Byte-range locking. lock_acquisition.cpp has `acquire_lock`, lock_operation.cpp the scheduling,
// and lock_requests.cpp the rest.

#include "client/file_state.h"

namespace rangefs::client {

/// Checks `request` against `open` and converts it.
[[nodiscard]] Result<HeldLock> convert_lock_request(const OpenInstance& open,
                                                    const LockRequest& request);
[[nodiscard]] Result<LockRange> convert_range(Range range);
[[nodiscard]] inline uint32_t get_required_access(LockType type) {
  return type == LockType::kShared ? nfs::kShareRead : nfs::kShareWrite;
}

void acquire_lock(CoreState& core, RequestId id, const OpenReference& open,
                  const LockRequest& request, Callback<Grantor> callback);

/// Without a `range`, releases all locks of `owner` and its state at the server.
void release_locks(CoreState& core, const OpenReference& open, OwnerId owner,
                   std::optional<LockRange> range, Callback<void> callback);

void test_lock(CoreState& core, const OpenReference& open, const LockRequest& request,
               Callback<std::optional<ConflictingLock>> callback);

/// Grants, sends or keeps waiting each lock operation of `file`, in order of arrival.
void advance_lock_operations(CoreState& core, FileState& file);

/// Fails the lock waits that were started through `open`, or all of them if it is null.
void cancel_lock_waits(CoreState& core, FileState& file, const OpenInstance* open,
                       const Error& error);

/// Fails and removes all lock operations of a retired file.
void fail_lock_operations(FileState& file, const Error& error);

/// Handles CB_NOTIFY_LOCK: the waits of that owner poll the server now.
void notify_lock_waiters(CoreState& core, FileState& file, std::string_view owner_name);

}  // namespace rangefs::client
