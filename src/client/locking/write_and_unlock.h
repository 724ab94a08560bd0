#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Sends WRITE and LOCKU in one compound, if the server arbitrates all of `lock.range` and has call
/// records. Otherwise, or if that has no effect, it writes and then unlocks. Either way, the unlock
/// precedes the owner's later calls on the range.
void start_write_and_unlock(CoreState& core, const OpenReference& open, const HeldLock& lock,
                            std::span<const std::byte> data, Stability stability,
                            Callback<void> callback);

}  // namespace rangefs::client
