#include "client/driver/referrals.h"

#include "client/core/simple_request.h"
#include "wire/volume_types.h"

namespace rangefs::client {
namespace {

/// Bounds the work for referrals that form a cycle.
constexpr int kMaxSubstitutionCount = 16;

/// Each costs a socket, and a lease renewal every third of a lease.
constexpr uint32_t kMaxPreconnectedGroupCount = 32;

/// Turns a listed referral into a known one, which connects to its group.
void use_listed_referral(Driver& driver, const std::vector<std::string>& path) {
  const auto listed = driver.listed_referrals.find(path);
  if (listed == driver.listed_referrals.end() || driver.referrals.contains({0, {}, path})) return;
  // After a failure the call meets the referral on the server, and reports the error then.
  static_cast<void>(add_referral(driver, {.components = path}, listed->second));
}

bool apply_first_referral(Driver& driver, Location& location) {
  std::tuple key{location.base.group_index, location.base.bytes, std::vector<std::string>{}};
  auto& prefix = std::get<2>(key);
  for (const std::string& component : location.components) {
    prefix.push_back(component);
    if (location.base == Handle{}) use_listed_referral(driver, prefix);
    const auto entry = driver.referrals.find(key);
    if (entry == driver.referrals.end()) continue;
    Location target = entry->second;
    target.components.insert(target.components.end(), location.components.begin() + prefix.size(),
                             location.components.end());
    location = std::move(target);
    return true;
  }
  return false;
}

}  // namespace

void apply_known_referrals(Driver& driver, Location& location) {
  if (driver.referrals.empty() && driver.listed_referrals.empty()) return;
  for (int count = 0; count < kMaxSubstitutionCount; ++count) {
    if (!apply_first_referral(driver, location)) return;
  }
}

Result<void> add_referral(Driver& driver, const Location& location, const Referral& referral) {
  return driver.find_or_add_group(referral.servers).map([&](uint32_t group_index) {
    const auto prefix = std::span{location.components}.first(referral.component_count);
    driver.referrals[{
        location.base.group_index, location.base.bytes, {prefix.begin(), prefix.end()}}] =
        Location{{.group_index = group_index}, referral.root_path};
  });
}

void fetch_referrals(Driver& driver, TimePoint now, std::function<void()> on_done) {
  using Referrals = std::vector<nfs::FsLocations>;
  const auto store_referrals = [&driver, on_done](const Result<Referrals>& result) {
    for (const auto& [path, locations] : result.value_or(Referrals{})) {
      if (locations.empty()) continue;
      driver.listed_referrals[path] = {path.size(), locations[0].servers, locations[0].root_path};
      if (const auto known = driver.referrals.find({0, {}, path});
          known != driver.referrals.end()) {
        driver.replace_group_servers(known->second.base.group_index, locations[0].servers);
      }
    }
    on_done();
  };
  driver.get_core(0).execute(now, [&](CoreState& core) {
    if (driver.listed_referrals.empty() && !core.session.has_feature(nfs::kFeatureReferralList)) {
      return on_done();
    }
    submit_request<Referrals>(
        core, core.session.encode_credentials({}), Effect::kReadOnly,
        [](nfs::CompoundBuilder& builder) { builder.add_operations(nfs::ListReferralsArgs{}); },
        [](Reply& reply) -> Result<Referrals> {
          Referrals referrals;
          reply.take_result(referrals);
          return referrals;
        },
        store_referrals);
  });
}

void connect_all_groups(Driver& driver, TimePoint now) {
  driver.keep_groups_connected();
  for (const auto& [path, referral] : driver.listed_referrals) {
    if (driver.get_group_count() < kMaxPreconnectedGroupCount) use_listed_referral(driver, path);
  }
  for (uint32_t index = 0; index < driver.get_group_count(); ++index) {
    ClientCore& group = driver.get_core(index);
    if (group.needs_connection()) continue;
    // Any call ends the disconnection of an idle group.
    group.execute(now, [&](CoreState& core) {
      lookup_node(core, {.base = {.group_index = index}}, {}, [](const Result<Node>&) {});
    });
  }
}

void record_open(Driver& driver, TimePoint now, uint32_t group_index) {
  if (driver.are_groups_kept_connected()) return;
  if (std::exchange(driver.last_open_group_index, group_index).value_or(group_index) !=
      group_index) {
    connect_all_groups(driver, now);
  }
}

}  // namespace rangefs::client
