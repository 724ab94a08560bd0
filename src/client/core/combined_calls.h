#pragma once

// A lock with the read that follows it, and a write with the unlock that follows it.

#include "client/model/file_state.h"

namespace rangefs::client {

/// The reply to a LOCK is cached, so it must fit the session's limit of 32 KiB.
inline constexpr size_t kMaxAttachedReadSize = 30 << 10;

void lock_and_read(CoreState& core, RequestId id, const OpenReference& open,
                   const LockRequest& request, std::span<std::byte> buffer,
                   Callback<LockedRead> callback);

void write_and_unlock(CoreState& core, const OpenReference& open, Range range,
                      std::span<const std::byte> data, Stability stability, LockOwner owner,
                      Callback<void> callback);

}  // namespace rangefs::client
