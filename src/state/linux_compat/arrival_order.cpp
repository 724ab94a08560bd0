#include "state/linux_compat/arrival_order.h"

#include <boost/endian/conversion.hpp>

#include "state/linux_compat/io_throttle.h"

namespace rangefs {
namespace {

/// Linux has at most this many slots. A larger difference between two xids starts a new sequence.
constexpr uint32_t kMaxXidDistance = 1024;
/// Linux transmits for one process after another, so with its 64 slots a request is overtaken less
/// often than this. An older gap is an xid that was never sent, or was sent without a session.
constexpr uint64_t kMaxGapAge = 4096;
constexpr size_t kMaxGapCount = 4096;
/// Past this, the barriers are forgotten, and each next attempt sets a new one.
constexpr size_t kMaxBarrierCount = 4096;
/// The highest value of `nconnect`.
constexpr size_t kMaxConnectionCount = 16;

bool is_open(const std::weak_ptr<Connection>& pointer) {
  const auto connection = pointer.lock();
  if (!connection) return false;
  const std::scoped_lock lock{connection->core_state.mutex};
  return !connection->core_state.is_disconnected;
}

/// Linux sends its counter in the byte order of its host.
uint32_t convert_xid(uint32_t value, bool is_reversed) {
  return is_reversed ? boost::endian::endian_reverse(value) : value;
}

void advance_counter(ArrivalOrder& order, uint32_t xid, bool is_reversed) {
  const uint32_t counter = convert_xid(xid, is_reversed);
  uint32_t& highest = order.highest_counters.at(is_reversed ? 1 : 0);
  if (highest - counter <= kMaxXidDistance) return;
  if (counter - highest <= kMaxXidDistance) {
    while (++highest != counter && order.gaps.size() < kMaxGapCount) {
      order.gaps.emplace(convert_xid(highest, is_reversed), order.request_count);
    }
  }
  highest = counter;
}

void mark_reassigned_slots(ArrivalOrder& order, uint32_t slot_count, uint64_t request_count) {
  auto& slots = order.reassigned_slots;
  if (slots.size() < slot_count) slots.resize(slot_count);
  for (uint32_t slot_id = 0; slot_id < slot_count; ++slot_id) {
    slots[slot_id] = std::min(slots[slot_id].value_or(request_count), request_count);
  }
}

void clear_reassigned_slots(ArrivalOrder& order, const nfs::SequenceArgs& sequence) {
  auto& slots = order.reassigned_slots;
  if (sequence.highest_slot_id < slots.size()) slots.resize(sequence.highest_slot_id + 1);
  if (sequence.slot_id < slots.size()) slots[sequence.slot_id].reset();
}

}  // namespace

void record_arrival(ArrivalOrder& order, uint32_t xid, const nfs::SequenceArgs& sequence,
                    uint32_t full_slot_count) {
  if (++order.request_count % kMaxGapAge == 0) {
    std::erase_if(order.gaps,
                  [&](const auto& gap) { return gap.second + kMaxGapAge <= order.request_count; });
  }
  // An overtaken request reports the slots as of an earlier time.
  if (const auto gap = order.gaps.extract(xid)) {
    return mark_reassigned_slots(order, full_slot_count, gap.mapped());
  }
  clear_reassigned_slots(order, sequence);
  mark_reassigned_slots(order, full_slot_count, order.request_count);
  for (const bool is_reversed : {false, true}) advance_counter(order, xid, is_reversed);
  // No other request had a slot, so none of the missing ones will arrive.
  if (sequence.highest_slot_id == 0) order.gaps.clear();
}

void record_unsequenced_arrival(ArrivalOrder& order, uint32_t xid,
                                std::optional<uint64_t> change_key) {
  if (change_key) {
    if (order.refused_xids.size() >= kMaxGapCount) order.refused_xids.clear();
    order.refused_xids.emplace(*change_key, xid);
  } else if (order.gaps.erase(xid) == 0) {
    for (const bool is_reversed : {false, true}) advance_counter(order, xid, is_reversed);
  }
}

void record_change_attempt(ArrivalOrder& order, uint64_t change_key) {
  if (const auto entry = order.refused_xids.extract(change_key)) order.gaps.erase(entry.mapped());
}

void record_connection(ArrivalOrder& order, const std::shared_ptr<Connection>& connection) {
  auto& connections = order.connections;
  const auto is_same = [&](const std::weak_ptr<Connection>& other) {
    return !other.owner_before(connection) && !connection.owner_before(other);
  };
  if (order.alternates_connections || (!connections.empty() && is_same(connections.back()))) return;
  order.alternates_connections =
      std::ranges::any_of(connections, is_same) || connections.size() > kMaxConnectionCount;
  std::erase_if(connections, std::not_fn(is_open));
  connections.push_back(connection);
}

bool has_several_connections(const ArrivalOrder& order) {
  return order.alternates_connections ||
         (order.connections.size() > 1 && std::ranges::count_if(order.connections, is_open) > 1);
}

bool have_earlier_requests_arrived(const Compound& compound, uint64_t key) {
  ArrivalOrder& order = compound.get_client().kernel.arrival_order;
  if (has_several_connections(order)) return false;
  const auto entry = order.barriers.extract(key);
  if (!entry) record_queue_check(compound, !compound.is_slot_table_full);
  if (!entry && compound.is_slot_table_full) return false;
  const uint64_t barrier = entry ? entry.mapped() : order.request_count;
  if (std::ranges::none_of(order.gaps, [&](const auto& gap) { return gap.second <= barrier; }) &&
      std::ranges::none_of(order.reassigned_slots,
                           [&](const auto& count) { return count && *count <= barrier; })) {
    return true;
  }
  if (order.barriers.size() >= kMaxBarrierCount) order.barriers.clear();
  order.barriers.emplace(key, barrier);
  return false;
}

}  // namespace rangefs
