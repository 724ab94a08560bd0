#pragma once

// First-come, first-served order for blocking lock requests (RFC 8881 section 9.6). Every function
// requires the file's mutex.
//
// A blocking request yields to each earlier conflicting waiter that could be granted now. It also
// yields to those that are themselves blocked, for the time that locks/yield_policy.h gives. A
// non-blocking request yields to nobody.

#include <absl/functional/function_ref.h>

#include "state/model/compound.h"

namespace rangefs {

/// The OwnerId of an owner that has no lock stateid on the file.
inline constexpr OwnerId kUnknownOwner{0};

struct LockRequest {
  std::string_view owner;
  HeldLock lock;
};

using WaiterPosition = std::list<LockWaiter>::iterator;

OwnerId find_owner_id(const FileState& file, const Client& client, std::string_view owner);

/// The waiter for the same owner, range and kind, or the end of the queue.
WaiterPosition find_lock_waiter(FileState& file, const Client& client, const LockRequest& request);

/// A waiter before `position` that the blocking `request` must yield to, or null.
LockWaiter* find_earlier_waiter(const ServerState& server, FileState& file, WaiterPosition position,
                                const Client& client, const LockRequest& request);

/// Whether a waiter for an exclusive lock overlaps `range` and conflicts with no held lock.
bool has_unblocked_writer(FileState& file, LockRange range);

/// Queues the request, or refreshes its waiter at `position`. Returns whether the compound is
/// parked.
bool wait_for_lock(Compound& compound, FileState& file, WaiterPosition position,
                   const LockRequest& request);

/// Removes a waiter and ends its parked request.
void erase_lock_waiter(EventContext& context, FileState& file, WaiterPosition position);
/// Like `erase_lock_waiter`, and lets the waiters behind it proceed.
void cancel_lock_waiter(EventContext& context, FileState& file, WaiterPosition position);
void remove_lock_waiters(EventContext& context, FileState& file, const Client& client);

/// Wakes or notifies the waiters that overlap `range` and can now be granted.
void wake_lock_waiters(EventContext& context, FileState& file, LockRange range);
/// The same for the waiters of one owner.
void wake_owner_waiters(EventContext& context, FileState& file, LockRange range,
                        const LockOwner& owner);
/// The same after an unlock of `range`. It spares the search if a reader remains.
void wake_after_unlock(EventContext& context, FileState& file, LockRange range);

/// Removes abandoned waiters, and calls `drop_expired_blockers` for the request of each other one.
void check_lock_waiters(
    EventContext& context, FileState& file,
    absl::FunctionRef<void(const Client&, const HeldLock&)> drop_expired_blockers);

}  // namespace rangefs
