#pragma once

// Tells every server of a cluster each group's public key and the addresses of its members. They
// are one JSON value in etcd, which each member restores. Reading it gives no access.

#include "access/access_control.h"
#include "etcd/etcd_client.h"
#include "replication/transport/group_config.h"

namespace rangefs {

struct MountHostRole {
  std::string member_name;
  bool has_mount = false;
  bool is_primary = false;  ///< Only a primary replaces the key of an earlier group secret.
};

struct ClusterMountKeys {
  MountHosts hosts;                      ///< The mounts that a server accepts.
  std::vector<std::string> server_keys;  ///< The servers that a mount accepts.
  std::map<std::string, std::string> keys_by_group;
};

/// Updates this member's entry, and returns those of all members.
EtcdClient::Result<ClusterMountKeys> exchange_mount_hosts(EtcdClient& etcd,
                                                          const GroupConfig& group,
                                                          const MountHostRole& role);

}  // namespace rangefs
