#pragma once

// The private operations that tell a client of all referrals at once. See docs/protocol.md.

#include "wire/attributes.h"
#include "wire/opcodes.h"

namespace rangefs::nfs {

/// Addresses can pass to another group. So a list of servers, in `server_lists` or `locations`, may
/// be followed by one that has only this prefix and the group's store ID.
inline constexpr std::string_view kStoreIdPrefix = "store-id:";

inline FsLocation encode_store_id(const std::string& store_id) {
  return {{std::string{kStoreIdPrefix} + store_id}};
}

/// Empty if `servers` is an ordinary list.
inline std::string decode_store_id(const std::vector<std::string>& servers) {
  if (servers.empty() || !servers.front().starts_with(kStoreIdPrefix)) return {};
  return servers.front().substr(kStoreIdPrefix.size());
}

/// The result is a vector of FsLocations, one for each referral that every user can reach.
struct ListReferralsArgs {
  static constexpr Op kOp = Op::kListReferrals;
};

/// The same referrals without a session. It must be the only operation of its compound.
struct DescribeNamespaceArgs {
  static constexpr Op kOp = Op::kDescribeNamespace;
};

struct VolumeLocation {
  std::vector<std::string> path;
  uint32_t server_list_index = 0;
  std::optional<std::vector<std::string>> remote_path;  ///< Absent if it equals `path`.
};

struct NamespaceDescription {
  std::string root_filehandle;
  std::vector<std::vector<std::string>> server_lists;
  std::vector<VolumeLocation> volumes;
};

}  // namespace rangefs::nfs
