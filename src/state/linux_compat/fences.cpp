#include "state/linux_compat/fences.h"

#include "state/linux_compat/request_keys.h"

namespace rangefs {
namespace {

void update_has_fences(KernelClientRecords& records) {
  records.has_fences = !records.fences.empty() || !records.imported_fences.empty();
}

RowKey make_imported_key(uint64_t fence_id, std::string_view group) {
  return {hash_bytes(group, fence_id)};
}

}  // namespace

uint64_t make_fence_id(std::string_view owner, const nfs::Verifier& verifier) {
  return hash_bytes(owner, hash_bytes(view_bytes(verifier), 0));
}

uint64_t make_boot_id(std::string_view owner, const nfs::Verifier& verifier) {
  // "Linux NFSv4.2 HOST" or "Linux NFSv4.2 UNIQUIFIER/HOST".
  constexpr std::string_view kPrefix = "Linux NFSv";
  if (!owner.starts_with(kPrefix)) return make_fence_id(owner, verifier);
  return make_fence_id(owner.substr(0, owner.find(' ', kPrefix.size())), verifier);
}

void load_fences(ServerState& server) {
  KernelClientRecords& records = server.kernel_clients;
  // The write verifier is random for each instance.
  const uint64_t instance_hash = hash_bytes(view_bytes(server.write_verifier), 0);
  records.fence_version = records.first_fence_version = instance_hash / 2 + 1;
  for (const auto& [key, row] : server.store.list_rows<ImportedFenceRow>()) {
    records.imported_fences.emplace(row.fence_id, row.group);
  }
  update_has_fences(records);
}

void add_fence(KernelClientRecords& records, uint64_t fence_id) {
  KernelClientRecords::Fence& fence = records.fences[fence_id];
  if (fence.reference_count++ == 0) fence.version = ++records.fence_version;
  update_has_fences(records);
}

void erase_fence(KernelClientRecords& records, uint64_t fence_id) {
  if (--records.fences.at(fence_id).reference_count > 0) return;
  records.fences.erase(fence_id);
  ++records.fence_version;
  update_has_fences(records);
}

bool has_fence(const KernelClientRecords& records, uint64_t fence_id) {
  const auto imported = records.imported_fences.lower_bound({fence_id, ""});
  return records.fences.contains(fence_id) ||
         (imported != records.imported_fences.end() && imported->first == fence_id);
}

bool is_fence_confirmed(const KernelClientRecords& records, uint64_t fence_id) {
  return !records.has_peer_groups ||
         records.fences.at(fence_id).version <= records.confirmed_fence_version;
}

std::vector<uint64_t> list_host_ids(const KernelClientRecords& records, uint64_t id) {
  if (records.hosts.contains(id)) return {id};
  std::vector<uint64_t> fence_ids;
  for (auto entry = records.host_boots.lower_bound({id, 0});
       entry != records.host_boots.end() && entry->first == id; ++entry) {
    fence_ids.push_back(entry->second);
  }
  return fence_ids;
}

FenceList get_own_fences(const KernelClientRecords& records) {
  FenceList fences{.version = records.fence_version};
  for (const auto& [fence_id, fence] : records.fences) {
    fences.fence_ids.push_back(fence_id);
    fences.is_confirmed &= is_fence_confirmed(records, fence_id);
  }
  return fences;
}

void confirm_fences(KernelClientRecords& records, std::span<const uint64_t> applied_versions) {
  uint64_t confirmed_version = records.fence_version;
  for (const uint64_t version : applied_versions) {
    // Such a version is of another server instance.
    if (version < records.first_fence_version || version > records.fence_version) return;
    confirmed_version = std::min(confirmed_version, version);
  }
  records.confirmed_fence_version = confirmed_version;
}

void import_fences(ServerState& server, const std::string& group,
                   std::span<const uint64_t> fence_ids, uint64_t applied_version) {
  KernelClientRecords& records = server.kernel_clients;
  for (const uint64_t fence_id : fence_ids) {
    if (records.imported_fences.emplace(fence_id, group).second) {
      server.store.put_row(make_imported_key(fence_id, group), ImportedFenceRow{group, fence_id});
      records.withdrawal_versions.erase(group);
    }
  }
  const auto is_withdrawn = [&](const auto& fence) {
    return fence.second == group && !std::ranges::binary_search(fence_ids, fence.first);
  };
  // A restored etcd returns an old list. One that names a version from after this group has missed
  // the fence is newer than every list that this group has imported.
  if (std::ranges::none_of(records.imported_fences, is_withdrawn)) {
    records.withdrawal_versions.erase(group);
  } else if (!records.withdrawal_versions.contains(group)) {
    records.withdrawal_versions[group] = ++records.fence_version;
  } else if (applied_version >= records.withdrawal_versions.at(group) &&
             applied_version <= records.fence_version) {
    records.withdrawal_versions.erase(group);
    std::erase_if(records.imported_fences, [&](const auto& fence) {
      if (!is_withdrawn(fence)) return false;
      server.store.erase_row<ImportedFenceRow>(make_imported_key(fence.first, group));
      return true;
    });
  }
  update_has_fences(records);
}

}  // namespace rangefs
