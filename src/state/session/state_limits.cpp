#include "state/session/state_limits.h"

#include "state/session/leases.h"

namespace rangefs {
namespace {

constexpr int64_t kMinHostLimitBytes = int64_t{512} << 20;
/// With an owner of 40 bytes.
constexpr int64_t kTypicalStateidBytes = 400;
constexpr size_t kMaxHostExtentCount = 8'000'000;
constexpr Duration kEvictionInterval = std::chrono::seconds{1};

/// A host has room for at least one client at both of its limits.
double get_host_limit_bytes(const StateLimits& limits) {
  return std::max<double>(
      kMinHostLimitBytes,
      static_cast<double>(limits.max_stateids_per_client) * kTypicalStateidBytes +
          static_cast<double>(limits.max_locks_per_client) * kEstimatedLockBytes);
}

size_t get_limit_factor(bool is_transfer) { return is_transfer ? StateLimits::kTransferFactor : 1; }

void revoke_expired_clients(EventContext& context, const std::shared_ptr<HostUsage>& host) {
  const std::scoped_lock lock{context.server.registry_mutex};
  for (const auto& [client_id, client] : context.server.clients) {
    if (client->host_usage == host) revoke_if_expired(context, client);
  }
}

Status check_limits(ServerState& server, const Client& client, int64_t count, size_t limit,
                    bool is_transfer) {
  // An earlier server may have granted that state under a higher limit.
  const bool is_within_limit = (is_transfer && client.has_earlier_state) ||
                               static_cast<size_t>(count) < limit * get_limit_factor(is_transfer);
  return is_within_limit && has_host_capacity(server, client, is_transfer) ? Status::kOk
                                                                           : Status::kNoSpc;
}

}  // namespace

StateVersion allocate_stateid(Client& client, std::string_view owner) {
  ++client.stateid_count;
  client.host_usage->state_bytes += estimate_state_bytes(owner);
  return {.serial = client.next_stateid_serial++};
}

void release_stateid(Client& client, std::string_view owner) {
  --client.stateid_count;
  client.host_usage->state_bytes -= estimate_state_bytes(owner);
}

bool has_host_capacity(ServerState& server, const Client& client, bool is_transfer) {
  HostUsage& host = *client.host_usage;
  const double usage_ratio =
      static_cast<double>(host.state_bytes) / get_host_limit_bytes(server.options.limits);
  if (const LeaseTime now = server.get_lease_time();
      usage_ratio >= 0.5 && now >= host.next_eviction_time.load()) {
    host.next_eviction_time = now + kEvictionInterval;
    server.timers.add_timer(now, client.host_usage, revoke_expired_clients);
  }
  return usage_ratio < static_cast<double>(get_limit_factor(is_transfer));
}

bool has_extent_capacity(const Client& client, bool is_transfer) {
  return static_cast<size_t>(client.host_usage->extent_count) <
         kMaxHostExtentCount * get_limit_factor(is_transfer);
}

Status check_stateid_limit(ServerState& server, const Client& client, bool is_transfer) {
  return check_limits(server, client, client.stateid_count,
                      server.options.limits.max_stateids_per_client, is_transfer);
}

Status check_lock_limit(ServerState& server, const Client& client, bool is_transfer) {
  return check_limits(server, client, client.lock_count, server.options.limits.max_locks_per_client,
                      is_transfer);
}

}  // namespace rangefs
