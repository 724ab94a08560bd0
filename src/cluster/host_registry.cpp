#include "cluster/host_registry.h"

#include "state/linux_compat/request_keys.h"
#include "storage/schema/tables.h"

namespace rangefs {

void HostRegistry::attach_store(RecoveryStore& store, bool is_restored) {
  store_ = &store;
  std::map<uint64_t, Group*> groups_by_key;
  for (const auto& [key, row] : store.list_rows<HostListRow>()) {
    if (is_restored || !row.is_complete) {
      store.erase_row<HostListRow>(key);
    } else {
      groups_by_key[key.id] = &(groups_[row.group] = {.position = store.get_last_position()});
    }
  }
  for (const auto& [key, row] : store.list_rows<ListedHostRow>()) {
    groups_by_key.at(key.id)->fence_ids.insert(key.child_id);
  }
}

LogPosition HostRegistry::add_list(const HostList& list) {
  const auto [entry, is_first] = groups_.try_emplace(list.group);
  Group& group = entry->second;
  const uint64_t key_id = hash_bytes(list.group, 0);
  if (store_ != nullptr && is_first) store_->put_row({key_id}, HostListRow{list.group});
  // An older list was delayed, or is of a restored store. It removes no host.
  if (const std::pair version{list.position, list.serial}; version > group.version) {
    group.version = version;
    const std::set<uint64_t> listed_ids{list.fence_ids.begin(), list.fence_ids.end()};
    std::erase_if(group.fence_ids, [&](uint64_t fence_id) {
      if (listed_ids.contains(fence_id)) return false;
      if (store_ != nullptr) store_->erase_row<ListedHostRow>({key_id, fence_id});
      return true;
    });
  }
  for (const uint64_t fence_id : list.fence_ids) {
    if (fence_id != 0 && group.fence_ids.insert(fence_id).second && store_ != nullptr) {
      group.position = store_->put_row({key_id, fence_id}, ListedHostRow{}, /*starts_sync=*/true);
    }
  }
  // Last, because a crash can keep a part of the list, whose hosts the group already serves.
  if (store_ != nullptr && is_first) {
    group.position = store_->put_row({key_id}, HostListRow{list.group, /*is_complete=*/true},
                                     /*starts_sync=*/true);
  }
  return group.position;
}

std::optional<std::vector<uint64_t>> HostRegistry::list_hosts(const std::string& group) const {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return std::nullopt;
  return std::vector(entry->second.fence_ids.begin(), entry->second.fence_ids.end());
}

std::vector<std::string> HostRegistry::list_groups(uint64_t fence_id,
                                                   const std::set<std::string>& groups) const {
  std::vector<std::string> names;
  for (const auto& [name, group] : groups_) {
    if (group.fence_ids.contains(fence_id)) names.push_back(name);
  }
  for (const std::string& name : groups) {
    if (!groups_.contains(name)) names.push_back(name);
  }
  return names;
}

}  // namespace rangefs
