#pragma once

#include <filesystem>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "etcd/etcd_client.h"
#include "net/address.h"
#include "replication/core/group_options.h"

namespace rangefs {

struct MemberConfig {
  std::string name;
  Endpoint address;         ///< Where the other members connect.
  Endpoint listen_address;  ///< Where the member binds. Defaults to `address`.
  std::string nfs_address;  ///< Where clients connect. Defaults to port 2049 of `address`.
  bool has_listen_key = false;
};

/// The group configuration file, described in docs/replication.md.
struct GroupConfig {
  std::string name;
  std::string root_group;  ///< Groups with one root group form one namespace. Defaults to `name`.
  /// What other groups tell clients to connect to. Defaults to each member's `nfs_address`.
  std::vector<std::string> referral_addresses;
  std::string secret;  ///< The contents of `secret_file`, without surrounding white space.
  GroupTiming timing;
  bool commits_on_all = true;  ///< See GroupMemberOptions.
  EtcdOptions etcd;
  std::vector<MemberConfig> members;

  /// Null if there is no such member.
  [[nodiscard]] const MemberConfig* find_member(const std::string& member_name) const;
  [[nodiscard]] std::vector<std::string> list_nfs_addresses() const;
  /// The key of the GroupState, for EtcdClient.
  [[nodiscard]] std::string get_state_key() const { return "/groups/" + name; }
  /// Likewise for the ProcessCounter of a member.
  [[nodiscard]] std::string get_process_key(const std::string& member_name) const {
    return "/processes/" + name + "/" + member_name;
  }
};

/// Whether `endpoint` is a host name whose `addresses` are all on loopback. Debian's /etc/hosts
/// maps a host's own name to 127.0.1.1, while other hosts resolve it to a reachable address.
bool is_loopback_alias(const Endpoint& endpoint, const std::vector<SocketAddress>& addresses);

/// Reads and validates the file and its secret. An error names the file and the key. Relative
/// paths in the file are relative to its directory.
tl::expected<GroupConfig, std::string> load_group_config(const std::filesystem::path& path);

}  // namespace rangefs
