#include "access/account_resolution.h"

#include <fmt/format.h>

#include "access/user_database.h"

namespace rangefs {
namespace {

using IdFinder = std::function<std::optional<uint32_t>(const std::string&)>;

struct IdFinders {
  IdFinder find_user = find_user_id;
  IdFinder find_group = find_group_id;
};

std::string describe_unknown_account(std::string_view key, const std::string& name) {
  return fmt::format("{}: \"{}\" is not in the user database of this host", key, name);
}

std::set<uint32_t> find_known_ids(std::string_view key, const std::vector<std::string>& names,
                                  const IdFinder& find_id, std::vector<std::string>& warnings) {
  std::set<uint32_t> ids;
  for (const std::string& name : names) {
    if (const auto id = find_id(name)) {
      ids.insert(*id);
    } else {
      warnings.push_back(describe_unknown_account(key, name) + ", and is ignored");
    }
  }
  return ids;
}

/// Fails if any part is unknown: an identity without one of its groups can have more access, such
/// as to a file with mode 0604.
tl::expected<UserIdentity, std::string> find_mapped_user(const RuleAccounts& accounts,
                                                         const IdFinders& finders) {
  const auto uid = finders.find_user(accounts.mapped_user);
  if (!uid)
    return tl::make_unexpected(describe_unknown_account("map_to_user", accounts.mapped_user));
  UserIdentity user{.uid = *uid};
  for (const std::string& name : accounts.mapped_groups) {
    const auto gid = finders.find_group(name);
    if (!gid) return tl::make_unexpected(describe_unknown_account("map_to_groups", name));
    user.groups.push_back(*gid);
  }
  if (user.groups.empty()) user.groups = list_user_groups(user.uid);
  if (user.groups.size() <= kMaxMappedGroupCount) return user;
  return tl::make_unexpected(fmt::format(
      "map_to_user: \"{}\" has {} groups, and map_to_groups must list at most {} of them",
      accounts.mapped_user, user.groups.size(), kMaxMappedGroupCount));
}

void resolve_rule(const RuleAccounts& accounts, ClientAccess& access,
                  std::vector<std::string>& warnings, const IdFinders& finders = {}) {
  const auto add_ids = [&](std::optional<IdSet>& ids, std::string_view key,
                           const std::vector<std::string>& names, const IdFinder& find_id) {
    if (!ids) return;
    const std::string setting = fmt::format("{}: {}", accounts.origin, key);
    for (const uint32_t id : find_known_ids(setting, names, find_id, warnings)) {
      ids->ranges.emplace_back(id, id);
    }
  };
  add_ids(access.users, "users", accounts.users, finders.find_user);
  add_ids(access.groups, "groups", accounts.groups, finders.find_group);
  if (accounts.mapped_user.empty()) return;
  if (auto user = find_mapped_user(accounts, finders)) {
    access.mapped_user = std::move(*user);
    access.refusal.clear();
  } else {
    // The rule stays, so that its clients match no later one.
    access.refusal = fmt::format("{}: {}", accounts.origin, user.error());
    warnings.push_back(access.refusal + ", so the clients of this rule are refused");
  }
}

bool needs_database(const RuleAccounts& accounts) {
  const auto has_name = [](const std::vector<std::string>& names) {
    return !std::ranges::all_of(
        names, [](const std::string& name) { return parse_account_id(name).has_value(); });
  };
  return has_name(accounts.users) || has_name(accounts.groups) ||
         (!accounts.mapped_user.empty() &&
          (!parse_account_id(accounts.mapped_user) || accounts.mapped_groups.empty() ||
           has_name(accounts.mapped_groups)));
}

}  // namespace

AccessPolicy resolve_without_database(AccessPolicy policy, const AccessPolicy& previous) {
  std::vector<std::string> warnings;
  for (const auto list : {&AccessPolicy::trusted_users, &AccessPolicy::monitor_users}) {
    auto& [names, uids] = policy.*list;
    uids = names == (previous.*list).names ? (previous.*list).uids
                                           : find_known_ids({}, names, parse_account_id, warnings);
  }
  policy.rules.update_access([&](const RuleAccounts& accounts, ClientAccess& access) {
    if (needs_database(accounts)) {
      access.refusal = accounts.origin + ": the user database of this host does not answer";
    } else {
      resolve_rule(accounts, access, warnings);
    }
  });
  return policy;
}

ResolvedPolicy resolve_accounts(AccessPolicy policy, const std::function<void()>& on_progress) {
  const auto add_progress = [&](auto find_id) {
    return [&on_progress, find_id](const std::string& name) {
      const std::optional<uint32_t> id = find_id(name);
      if (on_progress) on_progress();
      return id;
    };
  };
  const IdFinders finders{add_progress(find_user_id), add_progress(find_group_id)};
  std::vector<std::string> warnings;
  policy.trusted_users.uids =
      find_known_ids("trusted_users", policy.trusted_users.names, finders.find_user, warnings);
  policy.monitor_users.uids =
      find_known_ids("monitor_users", policy.monitor_users.names, finders.find_user, warnings);
  policy.rules.update_access([&](const RuleAccounts& accounts, ClientAccess& access) {
    resolve_rule(accounts, access, warnings, finders);
    if (on_progress) on_progress();
  });
  return {std::move(policy), std::move(warnings)};
}

bool has_same_accounts(const AccessPolicy& left, const AccessPolicy& right) {
  return left.trusted_users.uids == right.trusted_users.uids &&
         left.monitor_users.uids == right.monitor_users.uids &&
         left.rules.has_same_access(right.rules);
}

}  // namespace rangefs
