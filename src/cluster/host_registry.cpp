#include "cluster/host_registry.h"

namespace rangefs {

void HostRegistry::add_list(const HostList& list) {
  Group& group = groups_[list.group];
  // An older list was delayed, or is of a restored store. It removes no host.
  if (const std::pair version{list.position, list.serial}; version > group.version) {
    group = {version};
  }
  group.fence_ids.insert(list.fence_ids.begin(), list.fence_ids.end());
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
