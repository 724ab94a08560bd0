#pragma once

#include <map>
#include <set>

#include "wire/drain_exchange_types.h"

namespace rangefs {

/// What one instance of the root group knows of the Linux clients in the other groups. A group
/// serves a new client only once it is in here. Not thread-safe.
class HostRegistry {
 public:
  void add_list(const HostList& list);
  /// The groups that have listed the host, and then those of `groups` that have sent no list yet.
  [[nodiscard]] std::vector<std::string> list_groups(uint64_t fence_id,
                                                     const std::set<std::string>& groups) const;

 private:
  struct Group {
    std::pair<uint64_t, uint64_t> version;
    std::set<uint64_t> fence_ids;
  };

  std::map<std::string, Group> groups_;
};

}  // namespace rangefs
