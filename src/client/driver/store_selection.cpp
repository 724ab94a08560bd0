#include "client/driver/store_selection.h"

#include <algorithm>
#include <functional>
#include <set>

namespace rangefs::client {

void StoreSelection::record_answer(const ServerStream& server) {
  if (std::ranges::count(configured_, server.endpoint) == 0) return;
  answers_[format_endpoint(server.endpoint)] = {server.members.value_or(MemberList{}),
                                                !server.has_other_root_group};
}

bool StoreSelection::has_answer(const Endpoint& endpoint) const {
  return answers_.contains(format_endpoint(endpoint));
}

std::map<std::string, StoreSelection::Candidate> StoreSelection::list_candidates() const {
  std::map<std::string, Candidate> candidates;
  std::map<std::string, std::set<std::string>> addresses_by_store;
  for (const auto& [address, answer] : answers_) {
    std::set<std::string>& addresses = addresses_by_store[answer.members.store_id];
    addresses.insert(address);
    for (const std::string& listed : answer.members.addresses) {
      const auto endpoint = parse_endpoint(listed);
      if (endpoint && std::ranges::count(configured_, *endpoint) > 0 && !has_answer(*endpoint)) {
        addresses.insert(format_endpoint(*endpoint));
      }
    }
    candidates[answer.members.store_id] = {answer.is_root, addresses.size()};
  }
  if (candidates.size() > 1) candidates.erase("");
  return candidates;
}

bool StoreSelection::is_decided() const {
  return std::ranges::any_of(list_candidates(), [&](const auto& entry) {
    return entry.second.address_count == configured_.size();
  });
}

bool StoreSelection::has_several_root_groups() const {
  // The members of one group can have different stores for a moment, as after a restore.
  const auto are_different_groups = [](const MemberList& first, const MemberList& second) {
    return first.store_id != second.store_id &&
           std::ranges::find_first_of(first.addresses, second.addresses) == first.addresses.end();
  };
  std::vector<MemberList> lists;
  for (const auto& [address, answer] : answers_) {
    if (!answer.is_root || answer.members.store_id.empty()) continue;
    if (std::ranges::any_of(lists, std::bind_front(are_different_groups, answer.members)))
      return true;
    lists.push_back(answer.members);
  }
  return false;
}

std::optional<std::string> StoreSelection::select_store() const {
  if (has_several_root_groups()) return std::nullopt;
  const std::map<std::string, Candidate> candidates = list_candidates();
  const auto get_candidate = [](const auto& entry) { return entry.second; };
  const auto best = std::ranges::max_element(candidates, {}, get_candidate);
  if (best == candidates.end() || std::ranges::count(candidates, best->second, get_candidate) > 1 ||
      (!best->second.is_root && 2 * best->second.address_count < configured_.size())) {
    return std::nullopt;
  }
  return best->first;
}

}  // namespace rangefs::client
