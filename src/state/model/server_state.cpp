#include "state/model/server_state.h"

#include <xxhash.h>

#include <bit>

namespace rangefs {

size_t OwnerHash::operator()(std::string_view owner) const {
  return XXH3_64bits_withSeed(owner.data(), owner.size(), seed);
}

ServerState::ServerState(Store& store, NfsServerOptions options, EventHandlers handlers,
                         TimePoint now)
    : store(store),
      options(std::move(options)),
      handlers(handlers),
      observer(this->options.observer != nullptr ? *this->options.observer : default_observer),
      store_id(store.get_store_id()),
      write_verifier(generate_random<nfs::Verifier>()),
      lifetime(std::make_shared<ServerLifetime>()),
      pauses(now),
      files(store),
      directory_caches(this->options.directory_cache_lease,
                       std::bit_cast<uint64_t>(write_verifier)),
      parent_restrictions(std::bit_cast<uint64_t>(write_verifier)),
      owners(0, OwnerHash{generate_random<uint64_t>()}),
      absent_clients(0, owners.hash_function()),
      mutable_store_(store) {
  lifetime->server = this;
}

void ServerState::raise_barrier(LogPosition position) {
  LogPosition current = barrier_position.load();
  while (current < position && !barrier_position.compare_exchange_weak(current, position)) {
  }
}

void ServerState::advance_modify_time(FileId file_id) {
  static_cast<void>(
      mutable_store_.update_metadata(file_id, {.modify_time = store.get_current_time()}));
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

}  // namespace rangefs
