#pragma once

// A Linux client is *drained* once each change that it had begun by a given time has ended, and it
// has the reply. That includes the changes that the server has not seen yet.
//
// The *probe* is a CB_RECALL_SLOT that recalls nothing. Linux accepts it only while no recovery
// blocks its slot queue, and its state manager then sends a lone SEQUENCE. A drain has these steps:
//
// 1. kProbing ends when a probe succeeds: the slot queue is served.
// 2. kQueued ends when a fresh lone SEQUENCE reports a free slot: no request waits for a slot.
// 3. kInTransit ends when each slot that was busy is used or is free: each request has arrived.
// 4. kPending ends when `settle_changes` is true: each change has ended.
// 5. kReplying ends when each slot of a change is used again or is free: a restart repeats none.
//
// A request is *fresh* if its slot has had another request in the same step. Linux has then
// encoded it in that step.
//
// Every function requires the client's mutex. host_drains.h sends the probes.

#include "state/model/compound.h"

namespace rangefs {

/// Call for each new request.
void record_drain_request(const Compound& compound, const nfs::SequenceArgs& sequence);

/// Call when the compound begins a change.
void record_change_slot(const Compound& compound);

/// Call periodically while the client has a drain. Returns the step that it is in afterwards.
QueueDrain::Step advance_drain(ServerState& server, Client& client);

}  // namespace rangefs
