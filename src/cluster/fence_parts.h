#pragma once

#include "cluster/fence_table.h"
#include "cluster/volume_map.h"

namespace rangefs {

/// Keeps a group's list of fences in further keys of etcd, if it is too long for the FenceTable.
/// Its entry there has their hashes, and is written after them. Calls block. Not thread-safe.
class FenceParts {
 public:
  /// `etcd` must outlive this object.
  FenceParts(EtcdClient& etcd, const std::string& root_group)
      : etcd_(etcd), key_prefix_("/client-fence-parts/" + root_group) {}

  /// Sets `fence_ids` and `is_complete` of each entry that has `part_hashes`.
  ClusterResult<> read_parts(FenceTable& table);
  /// Stores `fences.fence_ids`, and sets its `part_hashes`, which must be as `read_parts` had them.
  /// Fails if a part has changed since this object last saw it; the next call can then succeed.
  ClusterResult<> write_parts(const std::string& group, GroupFences& fences);

 private:
  struct Part {
    EtcdClient::Entry entry;
    uint64_t hash = 0;
    std::vector<uint64_t> fence_ids;
  };

  [[nodiscard]] std::string make_key(const std::string& group, size_t index) const;
  void cache_part(const std::string& key, EtcdClient::Entry entry);

  EtcdClient& etcd_;
  const std::string key_prefix_;
  std::map<std::string, Part> parts_;  ///< By key: as last seen in etcd.
};

}  // namespace rangefs
