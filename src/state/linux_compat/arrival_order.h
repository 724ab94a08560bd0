#pragma once

// Linux serves its slot queue and its transmit queue by process, so a LOCK or LOCKU can overtake
// the earlier requests of another process. Three facts show that it has not:
//
// - If the request reports a free slot, nothing was waiting for a slot.
// - Linux numbers the requests that have a slot consecutively, so each of them that has yet to
//   arrive is a gap in the xids.
// - A request that has waited for its slot gets its xid only when its worker runs. So after a
// report
//   of a full table, each slot must have had a new request, or have been reported as free.
//
// Every function requires the client's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Call for each new request. `full_slot_count` is the size of the slot table if the request
/// reports it as full, and otherwise 0.
void record_arrival(ArrivalOrder& order, uint32_t xid, const nfs::SequenceArgs& sequence,
                    uint32_t full_slot_count);

/// Returns whether each request that the client had queued before the first attempt of the
/// compound's operation, which has `key`, has arrived. After a false result, only a retry can
/// succeed, so the compound must not be parked.
[[nodiscard]] bool have_earlier_requests_arrived(const Compound& compound, uint64_t key);

}  // namespace rangefs
