#pragma once

// What the groups of a cluster tell each other about Linux kernel clients and silent mounts.

#include <map>
#include <set>

#include "state/nfs_server.h"

namespace rangefs {

struct GroupFences {
  uint64_t version = 0;
  std::vector<uint64_t> fence_ids;
  /// By group: the version of its fences that this group has stored durably.
  std::map<std::string, uint64_t> applied_versions;
  std::vector<LeaseNotice> lease_notices;
  std::set<uint64_t> applied_notice_ids;  ///< Of the other groups' `lease_notices`.
  std::vector<uint64_t> part_hashes;      ///< If not empty, `fence_ids` are stored as FenceParts.
  bool is_complete = true;                ///< False if those parts are not the ones of `version`.
  bool operator==(const GroupFences&) const = default;
};

/// By group. Nobody waits for one that has never had an entry: it runs a release without fences.
using FenceTable = std::map<std::string, GroupFences>;

}  // namespace rangefs
