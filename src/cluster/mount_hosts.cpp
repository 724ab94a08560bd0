#include "cluster/mount_hosts.h"

#include <nlohmann/json.hpp>

#include "net/mount_key.h"

namespace rangefs {
namespace {

struct GroupMounts {
  std::string public_key;
  std::map<std::string, std::vector<std::string>> addresses;        ///< By member with a mount.
  std::map<std::string, std::vector<std::string>> other_addresses;  ///< By member without one.
  bool operator==(const GroupMounts&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupMounts, public_key, addresses, other_addresses)

using MountsByGroup = std::map<std::string, GroupMounts>;

EtcdClient::Result<MountsByGroup> decode_mounts(const EtcdClient::Entry& entry) try {
  return entry ? nlohmann::json::parse(entry->value).get<MountsByGroup>() : MountsByGroup{};
} catch (const nlohmann::json::exception& error) {
  return tl::make_unexpected(error.what());
}

ClusterMountKeys collect_keys(const MountsByGroup& groups) {
  ClusterMountKeys keys;
  for (const auto& [group_name, mounts] : groups) {
    if (mounts.public_key.empty()) continue;
    keys.server_keys.push_back(keys.keys_by_group[group_name] = mounts.public_key);
    if (!mounts.addresses.empty()) keys.hosts.public_keys.push_back(mounts.public_key);
    for (const auto* members : {&mounts.addresses, &mounts.other_addresses}) {
      for (const auto& [member_name, addresses] : *members) {
        for (const std::string& text : addresses) {
          if (const auto address = IpNetwork::parse(text)) keys.hosts.addresses.push_back(*address);
        }
      }
    }
  }
  keys.hosts.group_keys = keys.server_keys;
  return keys;
}

}  // namespace

EtcdClient::Result<ClusterMountKeys> exchange_mount_hosts(EtcdClient& etcd,
                                                          const GroupConfig& group,
                                                          const MountHostRole& role) {
  const std::string key = "/mount-hosts/" + group.root_group;
  const auto entry = etcd.get_entry(key);
  auto groups = entry.and_then(decode_mounts);
  if (!groups) return tl::make_unexpected(groups.error());

  GroupMounts& own = (*groups)[group.name];
  const GroupMounts published = own;
  const std::string public_key = MountKey{derive_mount_secret(group.secret)}.get_public_key();
  const bool may_replace_key =
      role.is_primary || (own.addresses.empty() && (role.has_mount || own.public_key.empty()));
  if (own.public_key != public_key && may_replace_key) own = {.public_key = public_key};
  own.addresses.erase(role.member_name);
  own.other_addresses.erase(role.member_name);
  if (own.public_key == public_key) {
    auto addresses = list_interface_addresses();
    if (!addresses) return tl::make_unexpected(addresses.error().message);
    (role.has_mount ? own.addresses : own.other_addresses)[role.member_name] =
        std::move(*addresses);
  }
  if (own == published) return collect_keys(*groups);
  return etcd.compare_and_swap(key, *entry, nlohmann::json(*groups).dump())
      .and_then(decode_mounts)
      .map(collect_keys);
}

}  // namespace rangefs
