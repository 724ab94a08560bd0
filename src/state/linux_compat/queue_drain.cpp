#include "state/linux_compat/queue_drain.h"

#include "state/linux_compat/io_throttle.h"
#include "state/linux_compat/pending_changes.h"

namespace rangefs {
namespace {

using Step = QueueDrain::Step;

void erase_slots_above(SlotIdSet& slot_ids, uint32_t highest_slot_id) {
  slot_ids.erase(slot_ids.upper_bound(highest_slot_id), slot_ids.end());
}

/// The slots up to `highest_slot_id` that may have a request which the server has not seen.
SlotIdSet list_unseen_slots(const Session& session, uint32_t highest_slot_id) {
  SlotIdSet slot_ids;
  const uint32_t last_slot_id = std::min(highest_slot_id, session.fore_channel.max_requests - 1);
  for (uint32_t slot_id = 0; slot_id <= last_slot_id; ++slot_id) {
    if (slot_id >= session.slots.size() || !session.slots[slot_id].is_executing) {
      slot_ids.insert(slot_id);
    }
  }
  return slot_ids;
}

}  // namespace

void record_drain_request(const Compound& compound, const nfs::SequenceArgs& sequence) {
  KernelClientState& state = compound.get_client().kernel;
  state.change_slot_ids.erase(sequence.slot_id);
  if (!state.drain) return;
  QueueDrain& drain = *state.drain;
  if (compound.operation_count != 1) drain.progress_time = compound.get_server().get_lease_time();
  if (drain.step == Step::kProbing) return;
  const bool is_fresh = !drain.used_slot_ids.insert(sequence.slot_id).second;
  drain.awaited_slot_ids.erase(sequence.slot_id);
  // Another request can take a slot before the state manager has woken the queue. It can also be a
  // change that is not pending yet.
  if (!is_fresh || compound.operation_count != 1) return;
  if (drain.step == Step::kQueued) record_queue_check(compound, !compound.is_slot_table_full);
  if (drain.step == Step::kQueued && !compound.is_slot_table_full) {
    drain.step = Step::kInTransit;
    drain.awaited_slot_ids = list_unseen_slots(*compound.session, sequence.highest_slot_id);
    drain.used_slot_ids = {sequence.slot_id};
  }
  erase_slots_above(drain.awaited_slot_ids, sequence.highest_slot_id);
  if (drain.step == Step::kInTransit && drain.awaited_slot_ids.empty()) {
    drain.step = Step::kPending;
    drain.arrival_time = compound.get_server().get_lease_time();
  }
}

void record_change_slot(const Compound& compound) {
  compound.get_client().kernel.change_slot_ids.insert(compound.call.slot_id);
}

Step advance_drain(ServerState& server, Client& client) {
  QueueDrain& drain = client.kernel.drain.value();
  if (drain.step == Step::kPending && settle_changes(server, client, drain.arrival_time)) {
    drain.step = Step::kReplying;
    drain.progress_time = server.get_lease_time();
    drain.awaited_slot_ids = client.kernel.change_slot_ids;
    drain.used_slot_ids.clear();
  }
  if (drain.step == Step::kReplying && drain.awaited_slot_ids.empty()) drain.step = Step::kDrained;
  return drain.step;
}

}  // namespace rangefs
