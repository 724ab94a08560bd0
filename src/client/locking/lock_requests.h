#pragma once

// Byte-range locking. lock_acquisition.cpp has `acquire_lock`, and lock_requests.cpp the rest.

#include "client/model/file_state.h"

namespace rangefs::client {

/// Checks `request` against `open` and converts it.
[[nodiscard]] Result<HeldLock> convert_lock_request(const OpenInstance& open,
                                                    const LockRequest& request);
[[nodiscard]] Result<LockRange> convert_range(Range range);
[[nodiscard]] inline uint32_t get_required_access(LockType type) {
  return type == LockType::kShared ? nfs::kShareRead : nfs::kShareWrite;
}

/// A read of the start of a lock's range, for the compound that acquires the lock at the server.
struct AttachedRead {
  std::span<std::byte> buffer;
  std::optional<size_t> byte_count;  ///< Set if the read was complete when the lock was granted.
};

/// The lock continues the wait of a `parent` call, which `callback` must keep alive. `undo` is
/// prepared to take this lock back.
void acquire_lock(CoreState& core, RequestId id, const OpenReference& open,
                  const LockRequest& request, Callback<Grantor> callback,
                  std::shared_ptr<AttachedRead> read = nullptr, Request* parent = nullptr,
                  const std::shared_ptr<LockUndo>& undo = nullptr);

/// Whether a lock of `file` was released past a lease deadline that has not been renewed since.
[[nodiscard]] inline bool has_unverified_release(const FileState& file) {
  return file.last_release_time >= file.lease.get_deadline();
}

/// Without a `range`, releases all locks of `owner` and its state at the server, and then waits
/// while `has_unverified_release`, to report a loss. For `predecessor`, see `enqueue_operation`.
void release_locks(CoreState& core, const OpenReference& open, OwnerId owner,
                   std::optional<LockRange> range, Callback<void> callback,
                   const LockOperation* predecessor = nullptr);

/// Frees the stateids of `FileState::finished_owners`, except that of an owner which locks again.
void free_finished_owners(CoreState& core, const OpenReference& open,
                          std::optional<LockOwner> returning_owner = std::nullopt);

/// An owner keeps its stateid after its last unlock, and the server refuses a transfer at four
/// times its limit. So this frees such stateids whenever transfers have added half of that limit.
void free_idle_owners(CoreState& core);

void test_lock(CoreState& core, const OpenReference& open, const LockRequest& request,
               Callback<std::optional<ConflictingLock>> callback);

}  // namespace rangefs::client
