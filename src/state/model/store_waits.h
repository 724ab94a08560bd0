#pragma once

// How an operation waits after the store has returned kWouldBlock. Each function returns
// kSuspended, or kDelay if the request does not fit the limits on waiting bytes.

#include "state/model/compound.h"

namespace rangefs {

/// Loads a range for the next attempt. Returns kIo if that has failed for an earlier attempt.
Status wait_for_data(Compound& compound, FileId file_id, DataExtent range);

/// Converts the result of a change that logs `byte_count` bytes of data, and queues a refused one.
NfsResult<LogPosition> queue_if_blocked(Compound& compound, Store& store,
                                        const StoreResult<LogPosition>& result,
                                        uint64_t byte_count = 0);

}  // namespace rangefs
