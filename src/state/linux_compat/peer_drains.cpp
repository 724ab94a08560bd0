#include "state/linux_compat/peer_drains.h"

#include "state/linux_compat/fences.h"

namespace rangefs {

uint64_t request_peer_drain(KernelClientRecords& records, const Client& client) {
  if (!records.has_peer_groups) return 0;
  const std::scoped_lock lock{records.mutex};
  const uint64_t request_id = records.first_fence_version + ++records.drain_serial;
  const KernelClientRecords::PeerDrain first_drain{.confirmed_id = request_id - 1,
                                                   .boot_id = get_boot_id(client)};
  auto& drain = records.peer_drains.try_emplace(get_fence_id(client), first_drain).first->second;
  records.on_peer_work();
  return drain.requested_id = request_id;
}

bool is_peer_drain_confirmed(KernelClientRecords& records, uint64_t fence_id, uint64_t request_id) {
  if (!records.has_peer_groups) return true;
  const std::scoped_lock lock{records.mutex};
  const auto entry = records.peer_drains.find(fence_id);
  return entry == records.peer_drains.end() || entry->second.confirmed_id >= request_id;
}

bool is_host_registered(KernelClientRecords& records, uint64_t fence_id) {
  if (!records.has_unregistered_hosts) return true;
  const std::scoped_lock lock{records.mutex};
  const auto host = records.hosts.find(fence_id);
  return host == records.hosts.end() || host->second.is_registered;
}

std::vector<uint64_t> list_hosts(KernelClientRecords& records) {
  const std::scoped_lock lock{records.mutex};
  // With the former hosts, because a restart before their fences asks for them again.
  std::set<uint64_t> ids = records.former_host_ids;
  for (const auto& [fence_id, host] : records.hosts) ids.insert(fence_id);
  for (const auto& [boot_id, fence_id] : records.host_boots) ids.insert(boot_id);
  return {ids.begin(), ids.end()};
}

void confirm_hosts(KernelClientRecords& records, std::span<const uint64_t> fence_ids) {
  const std::scoped_lock lock{records.mutex};
  bool has_unregistered_host = false;
  for (auto& [fence_id, host] : records.hosts) {
    host.is_registered |= std::ranges::binary_search(fence_ids, fence_id);
    has_unregistered_host |= !host.is_registered;
  }
  records.has_unregistered_hosts = has_unregistered_host;
}

std::vector<DrainRequest> list_peer_drains(KernelClientRecords& records) {
  const std::scoped_lock lock{records.mutex};
  std::vector<DrainRequest> requests;
  for (auto& [fence_id, drain] : records.peer_drains) {
    if (drain.published_id <= drain.confirmed_id) drain.published_id = drain.requested_id;
    requests.push_back({.id = drain.published_id, .fence_id = fence_id, .boot_id = drain.boot_id});
  }
  return requests;
}

void confirm_peer_drain(KernelClientRecords& records, const DrainRequest& request) {
  const std::scoped_lock lock{records.mutex};
  const auto entry = records.peer_drains.find(request.fence_id);
  if (entry == records.peer_drains.end() || entry->second.published_id != request.id) return;
  entry->second.confirmed_id = request.id;
  if (entry->second.requested_id == request.id) records.peer_drains.erase(entry);
}

}  // namespace rangefs
