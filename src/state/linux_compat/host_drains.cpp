#include "state/linux_compat/host_drains.h"

#include "state/linux_compat/fences.h"
#include "state/linux_compat/queue_drain.h"
#include "state/linux_compat/request_keys.h"
#include "state/session/callbacks.h"

namespace rangefs {
namespace {

using Host = KernelClientRecords::Host;
using Step = QueueDrain::Step;

/// A drain is polled at each tick this often, and then every kMaxTickGap.
constexpr uint32_t kFastPollCount = 100;
/// Linux sleeps this long before it retries an OPEN.
constexpr Duration kOpenRetryDelay = std::chrono::milliseconds{100};
/// For each client. Past this, the delayed OPENs are forgotten.
constexpr size_t kMaxDelayedCreateCount = 4096;

/// For each owner and principal. Another verifier can be another network namespace, which still
/// runs. Past this, the row of the oldest boot is erased.
constexpr size_t kMaxBootCount = 4;

void poll_host(EventContext& context, uint64_t fence_id);

// The next six functions require the records' mutex.

Host* find_host(KernelClientRecords& records, uint64_t fence_id) {
  const auto entry = records.hosts.find(fence_id);
  return entry == records.hosts.end() ? nullptr : &entry->second;
}

void set_overdue(ServerState& server, uint64_t fence_id, Host& host, bool is_overdue) {
  if (std::exchange(host.row.is_overdue, is_overdue) == is_overdue) return;
  server.kernel_clients.overdue_host_count += is_overdue ? 1 : -1;
  server.raise_barrier(server.store.put_row({fence_id}, host.row));
}

void erase_host_row(ServerState& server, uint64_t fence_id) {
  const auto node = server.kernel_clients.hosts.extract(fence_id);
  if (!node) return;
  if (node.mapped().row.is_overdue) --server.kernel_clients.overdue_host_count;
  if (server.kernel_clients.host_boots.erase({node.mapped().boot_id, fence_id}) != 0) {
    server.store.erase_row<KernelBootRow>({fence_id});
  }
  server.raise_barrier(server.store.erase_row<KernelHostRow>({fence_id}));
}

void set_boot_id(ServerState& server, Host& host, const Client& client) {
  if (host.boot_id != 0) return;
  host.boot_id = get_boot_id(client);
  server.kernel_clients.host_boots.emplace(host.boot_id, get_fence_id(client));
  server.raise_barrier(server.store.put_row({get_fence_id(client)}, KernelBootRow{host.boot_id}));
}

Host& add_host(ServerState& server, const Client& client) {
  auto& hosts = server.kernel_clients.hosts;
  const uint64_t fence_id = get_fence_id(client);
  if (Host* host = find_host(server.kernel_clients, fence_id)) return *host;
  const uint64_t owner_hash = hash_bytes(
      client.name.owner, hash_bytes(client.principal.peer_identity, client.principal.uid));
  std::map<LogPosition, uint64_t> boot_fence_ids;
  for (const auto& [other_id, other] : hosts) {
    if (other.row.owner_hash == owner_hash) boot_fence_ids[other.row.creation_position] = other_id;
  }
  if (boot_fence_ids.size() >= kMaxBootCount) {
    erase_host_row(server, boot_fence_ids.begin()->second);
  } else if (hosts.size() > 2 * server.options.limits.max_clients) {
    // A host that never returns leaves its row.
    erase_host_row(server, std::ranges::min_element(hosts, {}, [](const auto& entry) {
                             const Host& host = entry.second;
                             return std::tuple{!host.client.expired(), host.row.is_overdue,
                                               host.row.creation_position};
                           })->first);
  }
  Host& host = hosts[fence_id];
  host.row = {.owner_hash = owner_hash, .creation_position = server.store.get_last_position()};
  server.raise_barrier(server.store.put_row({fence_id}, host.row));
  return host;
}

/// Polls the host while it has a client, and a drain to do.
void schedule_poll(ServerState& server, uint64_t fence_id, Host& host) {
  const bool needs_drain = host.row.is_overdue || host.drained_serial < host.requested_serial;
  if (!needs_drain || host.client.expired() || std::exchange(host.has_poll_timer, true)) return;
  server.timers.add_timer(
      server.get_lease_time() + (host.poll_count < kFastPollCount ? kTickInterval : kMaxTickGap),
      [=](EventContext& context) { poll_host(context, fence_id); });
}

std::shared_ptr<Client> find_host_client(KernelClientRecords& records, uint64_t fence_id) {
  const std::scoped_lock lock{records.mutex};
  const Host* host = find_host(records, fence_id);
  return host == nullptr ? nullptr : host->client.lock();
}

void end_probe(Client& client, const Callback& probe, bool is_success) {
  const std::scoped_lock lock{client.mutex};
  std::optional<QueueDrain>& drain = client.kernel.drain;
  if (!drain || drain->probe.get() != &probe) return;
  drain->probe = nullptr;
  if (is_success && drain->step == Step::kProbing) drain->step = Step::kQueued;
}

void handle_probe_reply(EventContext& context, const Client& client, const Callback& probe,
                        XdrReader* reader) {
  if (const auto alive = find_host_client(context.server.kernel_clients, get_fence_id(client))) {
    end_probe(*alive, probe, reader != nullptr);
  }
}

/// Requires the client's mutex.
void finish_drain(ServerState& server, Client& client, uint64_t serial) {
  client.kernel.drain.reset();
  client.kernel.delayed_create_times.clear();
  client.kernel.resend_window.is_open = false;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  Host* host = find_host(server.kernel_clients, get_fence_id(client));
  if (host == nullptr || host->client.lock().get() != &client) return;
  host->poll_count = 0;
  host->drained_serial = std::max(host->drained_serial, serial);
  host->drained_position = server.barrier_position;  // Covers the rows of refused retries.
  set_overdue(server, get_fence_id(client), *host, false);
}

/// Starts or continues the client's drain. Returns the probe to send, if it needs one.
std::shared_ptr<Callback> continue_drain(ServerState& server, Client& client) {
  const std::scoped_lock lock{client.mutex};
  if (!client.is_reclaim_complete || client.is_revoked || client.sessions.empty()) return nullptr;
  std::optional<QueueDrain>& drain = client.kernel.drain;
  if (!drain) {
    const std::scoped_lock records_lock{server.kernel_clients.mutex};
    drain = QueueDrain{.serial = server.kernel_clients.drain_serial,
                       .progress_time = server.get_lease_time()};
  }
  const Step step = advance_drain(server, client);
  if (step == Step::kDrained) {
    finish_drain(server, client, drain->serial);
    return nullptr;
  }
  if (step == Step::kPending || drain->probe) return nullptr;
  drain->probe = std::make_shared<Callback>();
  drain->probe->op = nfs::CallbackOp::kRecallSlot;
  drain->probe->arguments = encode_xdr(client.sessions.back()->fore_channel.max_requests - 1);
  drain->probe->handle_reply = handle_probe_reply;
  return drain->probe;
}

void poll_host(EventContext& context, uint64_t fence_id) {
  ServerState& server = context.server;
  if (const auto client = find_host_client(server.kernel_clients, fence_id)) {
    const auto probe = continue_drain(server, *client);
    if (probe && !send_callback(server, *client, probe)) end_probe(*client, *probe, false);
  }
  const std::scoped_lock lock{server.kernel_clients.mutex};
  if (Host* host = find_host(server.kernel_clients, fence_id)) {
    host->has_poll_timer = false;
    ++host->poll_count;
    schedule_poll(server, fence_id, *host);
  }
}

/// Requires the mutex of `client`, which is null for a host that has none.
bool is_silent(const ServerState& server, const Client* client, Duration timeout) {
  const LeaseTime now = server.get_lease_time();
  if (client == nullptr) return now >= std::max(server.grace_end, timeout);
  const std::optional<QueueDrain>& drain = client->kernel.drain;
  // `settle_changes` has its own timeout.
  if (drain && drain->step == Step::kPending && !client->is_revoked) return false;
  const LeaseTime start_time =
      std::min(client->contact_time, drain ? drain->progress_time : kNever);
  return client->executing_count == 0 && now >= start_time + timeout;
}

bool settle_host_drain(ServerState& server, uint64_t fence_id, uint64_t serial, Duration timeout) {
  KernelClientRecords& records = server.kernel_clients;
  const auto client = find_host_client(records, fence_id);
  std::unique_lock<std::mutex> client_lock;
  if (client) client_lock = std::unique_lock{client->mutex};
  const std::scoped_lock lock{records.mutex};
  Host* host = find_host(records, fence_id);
  // The second case is a host that has mounted again.
  if (host == nullptr || host->requested_serial < serial) return true;
  if (host->drained_serial < serial && host->client.lock() == client &&
      is_silent(server, client.get(), timeout)) {
    if (client) {
      client->kernel.drain.reset();
      client->kernel.delayed_create_times.clear();
    }
    set_overdue(server, fence_id, *host, true);
    host->drained_serial = host->requested_serial;
    host->drained_position = server.barrier_position;
  }
  return host->drained_serial >= serial &&
         server.store.get_durable_position() >= host->drained_position;
}

}  // namespace

void load_hosts(ServerState& server) {
  KernelClientRecords& records = server.kernel_clients;
  const std::scoped_lock lock{records.mutex};
  for (const auto& [key, row] : server.store.list_rows<KernelHostRow>()) {
    records.hosts[key.id].row = row;
    if (row.is_overdue) ++records.overdue_host_count;
    if (const auto boot = server.store.find_row<KernelBootRow>(key)) {
      records.hosts[key.id].boot_id = boot->boot_id;
      records.host_boots.emplace(boot->boot_id, key.id);
    }
  }
}

void record_host_session(ServerState& server, const std::shared_ptr<Client>& client) {
  if (!client->is_linux || client->verifier == kPurgeVerifier) return;
  client->kernel.drain.reset();
  const std::scoped_lock lock{server.kernel_clients.mutex};
  Host& host = add_host(server, *client);
  set_boot_id(server, host, *client);
  host.client = client;
  // A client with state to reclaim was registered before, and must not wait for the root group.
  host.is_registered |= !server.kernel_clients.registers_hosts || client->recovery != nullptr;
  if (!host.is_registered) {
    server.kernel_clients.has_unregistered_hosts = true;
    server.kernel_clients.on_peer_work();
  }
  host.poll_count = 0;
  schedule_poll(server, get_fence_id(*client), host);
}

void erase_host(ServerState& server, const Client& client) {
  if (!client.is_linux || !client.is_confirmed) return;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  erase_host_row(server, get_fence_id(client));
}

uint64_t request_drain(ServerState& server, uint64_t fence_id) {
  KernelClientRecords& records = server.kernel_clients;
  const std::scoped_lock lock{records.mutex};
  const uint64_t serial = ++records.drain_serial;
  for (const uint64_t host_id : list_host_ids(records, fence_id)) {
    Host& host = records.hosts.at(host_id);
    host.requested_serial = serial;
    schedule_poll(server, host_id, host);
  }
  return serial;
}

bool settle_drain(ServerState& server, uint64_t fence_id, uint64_t serial, Duration timeout) {
  std::unique_lock lock{server.kernel_clients.mutex};
  const std::vector<uint64_t> host_ids = list_host_ids(server.kernel_clients, fence_id);
  lock.unlock();
  bool is_settled = true;
  for (const uint64_t host_id : host_ids) {
    is_settled &= settle_host_drain(server, host_id, serial, timeout);
  }
  return is_settled;
}

bool is_drain_overdue(ServerState& server, const Client& client) {
  if (server.kernel_clients.overdue_host_count == 0) return false;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  const Host* host = find_host(server.kernel_clients, get_fence_id(client));
  return host != nullptr && host->row.is_overdue;
}

bool admit_overdue_create(ServerState& server, Client& client, uint64_t key) {
  const std::scoped_lock lock{client.mutex};
  auto& times = client.kernel.delayed_create_times;
  if (times.size() >= kMaxDelayedCreateCount) times.clear();
  const LeaseTime now = server.get_lease_time();
  if (now < times.try_emplace(key, now).first->second + kOpenRetryDelay) return false;
  times.erase(key);
  return true;
}

}  // namespace rangefs
