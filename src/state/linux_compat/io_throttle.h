#pragma once

// An unlock or a drain waits until the host's slot queue is empty, which other programs' I/O can
// prevent for ever. A synchronous call returns only after all its requests. So once that wait has
// lasted a second, one READ or WRITE of each file, and one more with each second, gets
// NFS4ERR_DELAY at every retry. That blocks their programs while the rest of the queue empties.
//
// Delaying all requests would not: Linux retries each after 100 ms, and so keeps the queue full.
//
// Every function requires the client's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Call with the result of each check for an empty queue that an unlock or a drain makes.
void record_queue_check(const Compound& compound, bool is_empty);

/// Whether the compound's READ or WRITE, which has `key`, must get NFS4ERR_DELAY.
[[nodiscard]] bool must_throttle_request(const Compound& compound, uint64_t key);

}  // namespace rangefs
