#include "state/model/compound.h"

namespace rangefs {
namespace {

using RunState = Compound::RunState;

constexpr size_t kUnreservedSize = 8192;
/// Parked requests can wait for a lease, so they leave memory to those that wait only for the disk.
constexpr size_t kParkedMemoryDivisor = 2;

bool try_reserve_within(Compound& compound, size_t reply_growth, size_t max_server_bytes) {
  const size_t size =
      compound.remaining_operations.size() + compound.reply.get_size() + reply_growth;
  if (size <= std::max(kUnreservedSize, compound.reserved_bytes)) return true;
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  const size_t growth = size - compound.reserved_bytes;
  if (client.reserved_bytes + growth > server.options.limits.max_waiting_bytes_per_client ||
      server.reserved_bytes + growth > max_server_bytes) {
    return false;
  }
  client.reserved_bytes += growth;
  server.reserved_bytes += growth;
  compound.reserved_bytes = size;
  return true;
}

}  // namespace

size_t Compound::get_reply_space() const {
  const size_t limit = session->fore_channel.max_response_size + kRecordMarkerSize;
  return limit - std::min(limit, reply.get_size());
}

void wake_compound(EventContext& context, std::shared_ptr<Compound> compound) {
  if (compound->run_state.exchange(RunState::kWoken) == RunState::kSuspended) {
    context.woken_compounds.push_back(std::move(compound));
  }
}

bool try_park(Compound& compound) {
  compound.progress.was_parked = true;
  ServerState& server = compound.get_server();
  const LeaseTime now = server.get_lease_time();
  if (compound.is_wait_cancelled) return false;
  if (compound.park_deadline != kNever) return now < compound.park_deadline;
  if (server.options.park_timeout <= Duration{} ||
      !try_reserve_within(compound, 0,
                          server.options.limits.max_waiting_bytes / kParkedMemoryDivisor)) {
    return false;
  }
  {
    Session& session = *compound.session;
    const std::scoped_lock lock{session.client->mutex};
    const size_t slot_count = session.fore_channel.max_requests;
    Slot& slot = session.slots[compound.call.slot_id];
    if (slot.is_cancelled) return false;
    if (session.parked_count + 1 + slot_count / 16 >= slot_count) return false;
    slot.parked_compound = compound.weak_from_this();
    ++session.parked_count;
  }
  compound.add_statistic(&ServerStatistics::parked_requests);
  compound.add_statistic(&ServerStatistics::waiting_requests);
  compound.park_deadline = now + server.options.park_timeout;
  server.timers.add_timer(compound.park_deadline, compound.shared_from_this(), wake_compound);
  return true;
}

bool try_reserve_memory(Compound& compound, size_t reply_growth) {
  return try_reserve_within(compound, reply_growth,
                            compound.get_server().options.limits.max_waiting_bytes);
}

void continue_when_durable(Compound& compound, std::function<void()> callback) {
  // `callback` keeps the compound, and so the connection, alive.
  compound.get_store().call_when_durable(
      compound.required_position,
      [connection = compound.connection.get(), callback = std::move(callback)]() mutable {
        connection->run_task(std::move(callback));
      });
}

std::function<void()> make_wake_callback(Compound& compound) {
  return compound.get_server().make_store_callback(
      [waiting = compound.shared_from_this()](EventContext& context) {
        wake_compound(context, waiting);
      });
}

}  // namespace rangefs
