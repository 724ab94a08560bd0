#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Sends WRITE and LOCKU in one compound, if the server arbitrates all of `lock.range` and has call
/// records. The result is false if nothing was written or released, for any reason: the caller then
/// makes the two calls separately, which reports the cause.
void try_write_and_unlock(CoreState& core, const OpenReference& open, const HeldLock& lock,
                          std::span<const std::byte> data, Callback<bool> callback);

}  // namespace rangefs::client
