#pragma once

// Linux serves its slot queue and its transmit queue by process, so a LOCK or LOCKU can overtake
// the earlier requests of another process. Three facts show that it has not:
//
// - If the request reports a free slot, nothing was waiting for a slot.
// - Linux numbers the requests that have a slot consecutively, so each of them that has yet to
//   arrive is a gap in the xids.
// - A request that has waited for its slot gets its xid only when its worker runs. So after a
//   report of a full table, each slot must have had a new request, or have been reported as free.
//
// With `nconnect` each connection has its own xids, so only a drain (queue_drain.h) shows that.
//
// Every function requires the client's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Call for each new request. `full_slot_count` is the size of the slot table if the request
/// reports it as full, and otherwise 0.
void record_arrival(ArrivalOrder& order, uint32_t xid, const nfs::SequenceArgs& sequence,
                    uint32_t full_slot_count);

/// Call for each request on one of the client's connections that begins no new use of a slot. The
/// xid of a change with `change_key` stays a gap until `record_change_attempt`: Linux resends it.
void record_unsequenced_arrival(ArrivalOrder& order, uint32_t xid,
                                std::optional<uint64_t> change_key);
void record_change_attempt(ArrivalOrder& order, uint64_t change_key);

/// Call for each new request.
void record_connection(ArrivalOrder& order, const std::shared_ptr<Connection>& connection);
[[nodiscard]] bool has_several_connections(const ArrivalOrder& order);

/// Returns whether each request that the client had queued before the first attempt of the
/// compound's operation, which has `key`, has arrived. After a false result, only a retry can
/// succeed, so the compound must not be parked.
[[nodiscard]] bool have_earlier_requests_arrived(const Compound& compound, uint64_t key);

}  // namespace rangefs
