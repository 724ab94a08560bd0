#include "client/driver/group_addresses.h"

#include <algorithm>

namespace rangefs::client {

std::vector<Endpoint> GroupAddresses::list_endpoints() const {
  std::vector<Endpoint> endpoints = configured_;
  std::ranges::copy_if(learned_, std::back_inserter(endpoints), [&](const Endpoint& endpoint) {
    return std::ranges::count(configured_, endpoint) == 0;
  });
  return endpoints;
}

void GroupAddresses::set_expected_store_id(std::string store_id) {
  expected_store_id_ = std::move(store_id);
  if (expected_store_id_.empty() || expected_store_id_ == store_id_) return;
  learned_.clear();
  store_id_.clear();
  version_ = 0;
  are_configured_current_ = true;
}

bool GroupAddresses::record_answer(const Endpoint& source, const MemberList* list,
                                   bool has_mount_key) {
  if (list != nullptr && !expected_store_id_.empty() && list->store_id != expected_store_id_) {
    return false;
  }
  const bool is_same_group = list != nullptr && list->store_id == store_id_;
  const bool is_trusted = are_configured_current_ && std::ranges::count(configured_, source) > 0;
  if (!is_same_group && !is_trusted) return false;
  // Over TCP, the client of a Unix socket would have another identity.
  if (list == nullptr || (!has_mount_key && std::ranges::all_of(configured_, &Endpoint::is_unix))) {
    return true;
  }
  if (list->is_serving || list->version > version_) {
    learned_.clear();
    store_id_ = list->store_id;
    version_ = list->version;
  } else if (!is_same_group || list->version < version_) {
    return true;
  }
  // Lists of one version differ if a standby has restarted with a new configuration, and has not
  // reached the primary since.
  for (const std::string& address : list->addresses) {
    const auto endpoint = parse_endpoint(address);
    // A server must not be able to direct the client to a Unix socket, which is exempt from TLS.
    if (endpoint && !endpoint->is_unix() && learned_.size() < kMaxLearnedCount &&
        std::ranges::count(learned_, *endpoint) == 0) {
      learned_.push_back(*endpoint);
    }
  }
  return true;
}

}  // namespace rangefs::client
