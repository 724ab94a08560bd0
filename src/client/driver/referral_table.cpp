#include "client/driver/referral_table.h"

#include "client/core/simple_request.h"
#include "wire/volume_types.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// Bounds the work for referrals that form a cycle.
constexpr int kMaxSubstitutionCount = 16;
/// Each costs a socket, and a lease renewal every third of a lease.
constexpr uint32_t kMaxPreconnectedGroupCount = 128;
/// With several groups: how long an unused one stays connected. Every client starts at the first
/// group, which could not hold all their connections.
constexpr Duration kFirstGroupIdleTimeout = 1s;
constexpr Duration kOtherGroupIdleTimeout = 60s;
constexpr Duration kKeptGroupIdleTimeout = 12h;
constexpr Duration kRefreshTimeout = 60s;

}  // namespace

/// Turns a listed referral into one in use, which connects to its group.
void ReferralTable::use_listed_referral(const Path& path) {
  const auto listed = listed_referrals_.find(path);
  if (listed == listed_referrals_.end() || referrals_.contains({0, {}, path})) return;
  // After a failure the call meets the referral on the server, and reports the error then.
  static_cast<void>(add_referral({.components = path}, listed->second));
}

bool ReferralTable::apply_first_referral(Location& location, bool removes_referral) {
  const Handle base = normalize_base(location.base);
  std::tuple key{base.group_index, base.bytes, Path{}};
  Path& prefix = std::get<2>(key);
  for (const std::string& component : location.components) {
    prefix.push_back(component);
    if (base == Handle{}) use_listed_referral(prefix);
    const auto entry = referrals_.find(key);
    if (entry == referrals_.end()) continue;
    Location target = entry->second;
    target.components.insert(target.components.end(), location.components.begin() + prefix.size(),
                             location.components.end());
    location = std::move(target);
    if (removes_referral) {
      referrals_.erase(entry);
      if (base == Handle{}) listed_referrals_.erase(prefix);
    }
    return true;
  }
  return false;
}

std::optional<Location> ReferralTable::find_referred_location(const Location& location) {
  if (referrals_.empty() && listed_referrals_.empty()) return std::nullopt;
  Location target = location;
  int count = 0;
  while (count < kMaxSubstitutionCount && apply_first_referral(target)) ++count;
  return count > 0 ? std::optional{std::move(target)} : std::nullopt;
}

uint32_t ReferralTable::find_group_index(const Location& location) {
  const std::optional<Location> target = find_referred_location(location);
  return (target ? *target : location).base.group_index;
}

bool ReferralTable::remove_referrals(Location location) {
  bool has_removed = false;
  while (apply_first_referral(location, /*removes_referral=*/true)) has_removed = true;
  return has_removed;
}

void ReferralTable::update_referral(const Key& key, uint32_t group_index,
                                    const Referral& referral) {
  const std::string store_id = groups_.get_store_id(group_index);
  if (store_id.empty() || referral.store_id.empty() || store_id == referral.store_id) {
    return groups_.replace_group_servers(group_index, referral);
  }
  // The volume was reassigned, or else its group was restored with a new store. The group's other
  // volumes need not have gone the same way.
  const auto has_store = [&](const auto& entry) { return entry.second.store_id == store_id; };
  if (group_index == 0 || std::ranges::any_of(listed_referrals_, has_store)) {
    referrals_.erase(key);
  } else {
    std::erase_if(referrals_, [&](const auto& entry) {
      return entry.second.base.group_index == group_index && entry.first != key;
    });
    groups_.replace_group_servers(group_index, referral);
  }
  ++reassignment_count_;
  if (group_index == 0) return;
  groups_.get_core(group_index).execute(BootClock::now(), [](CoreState& core) {
    core.session.fail_path_requests();
  });
}

Result<void> ReferralTable::add_referral(const Location& location, const Referral& referral,
                                         const Caller& caller) {
  return groups_.find_or_add_group(referral).map([&](uint32_t group_index) {
    const auto prefix = std::span{location.components}.first(referral.component_count);
    const Handle base = normalize_base(location.base);
    referrals_[{base.group_index, base.bytes, {prefix.begin(), prefix.end()}}] =
        Location{{.group_index = group_index}, referral.root_path};
    sources_[group_index] = {{base, {prefix.begin(), prefix.end()}}, caller, referral.root_path};
    set_idle_timeouts();
  });
}

void ReferralTable::refresh_group_servers(TimePoint now, uint32_t group_index) {
  fetch_referrals(now);
  // That list omits referrals below private directories, and has no paths from a filehandle.
  const auto entry = sources_.find(group_index);
  if (entry == sources_.end() || std::exchange(entry->second.is_refreshing, true)) return;
  ReferralSource& source = entry->second;
  groups_.get_core(source.location.base.group_index).execute(now, [&](CoreState& core) {
    find_referral(core, RequestId{}, kRefreshTimeout, source.location, source.caller,
                  [this, group_index, &source](const Result<Referral>& referral) {
                    source.is_refreshing = false;
                    if (referral && referral->root_path == source.root_path) {
                      const auto& [base, path] = source.location;
                      update_referral({base.group_index, base.bytes, path}, group_index, *referral);
                    }
                  });
  });
}

void ReferralTable::set_idle_timeouts() {
  if (groups_.get_group_count() == 1) return;
  for (uint32_t index = 0; index < groups_.get_group_count(); ++index) {
    const Duration timeout = index == 0 ? kFirstGroupIdleTimeout : kOtherGroupIdleTimeout;
    groups_.get_core(index).set_idle_timeout(keeps_groups_connected_ ? kKeptGroupIdleTimeout
                                                                     : timeout);
  }
}

void ReferralTable::fetch_referrals(TimePoint now) {
  using Referrals = std::vector<nfs::FsLocations>;
  const auto store_referrals = [this](const Result<Referrals>& result) {
    is_fetching_ = false;
    for (const auto& [path, locations] : result.value_or(Referrals{})) {
      if (locations.empty()) continue;
      listed_referrals_[path] = {path.size(), locations[0].servers, locations[0].root_path,
                                 nfs::decode_store_id(locations.back().servers)};
    }
    for (const auto& [path, locations] : result.value_or(Referrals{})) {
      const Key key{0, {}, path};
      if (const auto used = referrals_.find(key); used != referrals_.end() && !locations.empty()) {
        update_referral(key, used->second.base.group_index, listed_referrals_[path]);
      }
    }
  };
  groups_.get_core(0).execute(now, [&](CoreState& core) {
    const bool can_list =
        !listed_referrals_.empty() || core.session.has_feature(nfs::kFeatureReferralList);
    if (!can_list || std::exchange(is_fetching_, true)) return;
    submit_query<Referrals>(
        core, core.session.encode_credentials({}),
        [](CallBuilder& builder) {
          builder.add_operations(nfs::PutRootFhArgs{}, nfs::GetFhArgs{}, nfs::ListReferralsArgs{});
        },
        [this](Reply& reply) -> Result<Referrals> {
          Referrals referrals;
          reply.skip_results(1);
          reply.take_result(root_handle_.bytes);
          reply.take_result(referrals);
          return referrals;
        },
        store_referrals);
  });
}

void ReferralTable::fetch_referrals_at_connect(TimePoint now) {
  groups_.get_core(0).execute(now, [this](CoreState& core) {
    core.session.set_namespace_handler([this](const nfs::NamespaceDescription& description) {
      root_handle_.bytes = description.root_filehandle;
      for (const auto& [path, index, remote_path] : description.volumes) {
        if (index >= description.server_lists.size()) continue;
        listed_referrals_[path] = {path.size(), description.server_lists[index],
                                   remote_path.value_or(path)};
        if (index + 1 < description.server_lists.size()) {
          listed_referrals_[path].store_id =
              nfs::decode_store_id(description.server_lists[index + 1]);
        }
      }
    });
  });
}

void ReferralTable::connect_all_groups(TimePoint now) {
  keeps_groups_connected_ = true;
  set_idle_timeouts();
  for (const auto& [path, referral] : listed_referrals_) {
    if (groups_.get_group_count() < kMaxPreconnectedGroupCount) use_listed_referral(path);
  }
  for (uint32_t index = 0; index < groups_.get_group_count(); ++index) {
    ClientCore& group = groups_.get_core(index);
    if (group.needs_connection()) continue;
    // Any call ends the disconnection of an idle group.
    group.execute(now, [&](CoreState& core) {
      lookup_node(core, {.base = {.group_index = index}}, {}, [](const Result<Node>&) {});
    });
  }
}

void ReferralTable::record_open(TimePoint now, uint32_t group_index) {
  const uint32_t previous_index =
      std::exchange(last_open_group_index_, group_index).value_or(group_index);
  if (previous_index != group_index && !keeps_groups_connected_) connect_all_groups(now);
}

}  // namespace rangefs::client
