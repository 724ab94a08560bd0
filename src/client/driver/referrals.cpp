#include "client/driver/referrals.h"

namespace rangefs::client {
namespace {

/// Bounds the work for referrals that form a cycle.
constexpr int kMaxSubstitutionCount = 16;

bool apply_first_referral(const Driver& driver, Location& location) {
  std::tuple key{location.base.group_index, location.base.bytes, std::vector<std::string>{}};
  auto& prefix = std::get<2>(key);
  for (const std::string& component : location.components) {
    prefix.push_back(component);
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
  if (driver.referrals.empty()) return;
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

}  // namespace rangefs::client
