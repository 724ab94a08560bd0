#include "state/linux_compat/former_hosts.h"

#include "state/linux_compat/fences.h"

namespace rangefs {
namespace {

void fence_former_host(ServerState& server, uint64_t fence_id) {
  if (!server.kernel_clients.fenced_former_host_ids.insert(fence_id).second) return;
  server.raise_barrier(server.store.put_row({fence_id}, FormerHostFenceRow{}));
  add_fence(server.kernel_clients, fence_id);
}

}  // namespace

void load_former_hosts(ServerState& server, bool is_restored) {
  KernelClientRecords& records = server.kernel_clients;
  records.is_restored = is_restored;
  for (const auto& [key, row] : server.store.list_rows<FormerHostFenceRow>()) {
    records.fenced_former_host_ids.insert(key.id);
    add_fence(records, key.id);
  }
}

bool fence_former_hosts(ServerState& server) {
  KernelClientRecords& records = server.kernel_clients;
  if (records.has_peer_groups && needs_former_hosts(records)) return false;
  for (const uint64_t fence_id : std::exchange(records.former_host_ids, {})) {
    if (!records.returned_host_ids.contains(fence_id)) fence_former_host(server, fence_id);
  }
  records.returned_host_ids.clear();
  records.is_restored = false;
  return std::ranges::all_of(records.fenced_former_host_ids, [&](uint64_t fence_id) {
    return is_fence_confirmed(records, fence_id);
  });
}

void record_host_return(ServerState& server, const Client& client) {
  KernelClientRecords& records = server.kernel_clients;
  for (const uint64_t fence_id : {get_fence_id(client), get_boot_id(client)}) {
    clear_former_host_fence(server, fence_id);
    if (records.is_restored &&
        records.returned_host_ids.size() < 2 * server.options.limits.max_clients) {
      records.returned_host_ids.insert(fence_id);
    }
  }
}

bool is_fenced_former_host(const KernelClientRecords& records, const Client& client) {
  const std::set<uint64_t>& fence_ids = records.fenced_former_host_ids;
  return fence_ids.contains(get_fence_id(client)) || fence_ids.contains(get_boot_id(client));
}

bool clear_former_host_fence(ServerState& server, uint64_t fence_id) {
  if (server.kernel_clients.fenced_former_host_ids.erase(fence_id) == 0) return false;
  server.store.erase_row<FormerHostFenceRow>({fence_id});
  erase_fence(server.kernel_clients, fence_id);
  return true;
}

bool needs_former_hosts(const KernelClientRecords& records) {
  return records.is_restored && !records.has_former_host_list;
}

void set_former_hosts(KernelClientRecords& records, std::span<const uint64_t> fence_ids) {
  records.former_host_ids = {fence_ids.begin(), fence_ids.end()};
  records.has_former_host_list = true;
}

void restore_fences(ServerState& server, std::span<const uint64_t> fence_ids) {
  for (const uint64_t fence_id : fence_ids) {
    if (!server.kernel_clients.fences.contains(fence_id)) fence_former_host(server, fence_id);
  }
}

}  // namespace rangefs
