#pragma once

#include <map>
#include <set>

#include "storage/recovery_store.h"
#include "wire/drain_exchange_types.h"

namespace rangefs {

/// What the root group knows of the Linux clients in the other groups. A group
/// serves a new client only once it is in here. Not thread-safe.
class HostRegistry {
 public:
  /// Keeps the lists in `store`, which must outlive this object, and starts with the stored ones.
  /// A store that `is_restored` may lack hosts, so its lists are erased instead.
  void attach_store(RecoveryStore& store, bool is_restored);
  /// Returns the position that must be durable before the group serves the hosts of `list`.
  LogPosition add_list(const HostList& list);
  /// No value if the group has sent no list.
  [[nodiscard]] std::optional<std::vector<uint64_t>> list_hosts(const std::string& group) const;
  /// The groups that have listed the host, and then those of `groups` that have sent no list yet.
  [[nodiscard]] std::vector<std::string> list_groups(uint64_t fence_id,
                                                     const std::set<std::string>& groups) const;

 private:
  struct Group {
    std::pair<uint64_t, uint64_t> version;
    std::set<uint64_t> fence_ids;
    LogPosition position = 0;  ///< Of the latest row that was put.
  };

  RecoveryStore* store_ = nullptr;
  std::map<std::string, Group> groups_;
};

}  // namespace rangefs
