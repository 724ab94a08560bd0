#include "state/server_state.h"

#include "state/compound.h"
#include "state/leases.h"

namespace rangefs {

ServerState::ServerState(Store& store, NfsServerOptions options, TimePoint now)
    : store(store),
      options(std::move(options)),
      observer(this->options.observer != nullptr ? *this->options.observer : default_observer),
      store_id(store.get_store_id()),
      write_verifier(generate_random<nfs::Verifier>()),
      lifetime(std::make_shared<ServerLifetime>()),
      last_tick_time(now),
      files(store) {
  lifetime->server = this;
}

void ServerState::raise_barrier(LogPosition position) {
  LogPosition current = barrier_position.load();
  while (current < position && !barrier_position.compare_exchange_weak(current, position)) {
  }
}

std::function<void()> ServerState::make_store_callback(std::function<void(EventContext&)> action) {
  return [lifetime = lifetime, action = std::move(action)] {
    const std::shared_lock lock{lifetime->mutex};
    if (lifetime->server == nullptr) return;
    EventContext context{*lifetime->server, lifetime->server->options.read_clock()};
    action(context);
    context.run_deferred_work();
  };
}

void EventContext::run_deferred_work() {
  while (!revoked_clients.empty() || !woken_compounds.empty()) {
    for (const RevokedClient& revoked : std::exchange(revoked_clients, {})) {
      release_revoked_client(*this, revoked);
    }
    for (const auto& compound : std::exchange(woken_compounds, {})) run_compound(*this, compound);
  }
}

}  // namespace rangefs
