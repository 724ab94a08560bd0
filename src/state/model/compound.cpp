#include "state/model/compound.h"

namespace rangefs {
namespace {

using RunState = Compound::RunState;

constexpr size_t kUnreservedSize = 8192;

size_t get_share(size_t limit, MemoryUse use) {
  return limit / static_cast<size_t>(MemoryUse::kRunning) * static_cast<size_t>(use);
}

/// A client's share can be exceeded by one request, so that its first one always fits.
bool is_within_share(const Compound& compound, MemoryUse use, size_t size) {
  const ServerState& server = compound.get_server();
  const auto& limits = server.options.limits;
  const size_t client_bytes = compound.get_client().reserved_bytes - compound.reserved_bytes;
  const size_t server_bytes = server.reserved_bytes - compound.reserved_bytes;
  return client_bytes < get_share(limits.max_waiting_bytes_per_client, use) &&
         client_bytes + size <= limits.max_waiting_bytes_per_client &&
         server_bytes + size <= get_share(limits.max_waiting_bytes, use);
}

bool try_reserve_within(Compound& compound, size_t reply_growth, MemoryUse use) {
  const size_t size =
      compound.remaining_operations.size() + compound.reply.get_size() + reply_growth;
  if (size <= std::max(kUnreservedSize, compound.reserved_bytes)) return true;
  if (!is_within_share(compound, use, size)) return false;
  const size_t growth = size - compound.reserved_bytes;
  compound.get_client().reserved_bytes += growth;
  compound.get_server().reserved_bytes += growth;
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
      !try_reserve_within(compound, 0, MemoryUse::kParked)) {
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
  return (reply_growth <= kUnreservedSize || compound.connection->may_queue_large_reply()) &&
         try_reserve_within(compound, reply_growth, MemoryUse::kRunning);
}

bool try_reserve_for_wait(Compound& compound, MemoryUse use) {
  // A read has reserved its reply before it knew that it must wait.
  if (use == MemoryUse::kLoad && compound.reserved_bytes > 0 &&
      !is_within_share(compound, use, compound.reserved_bytes)) {
    return false;
  }
  return try_reserve_within(compound, 0, use);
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
