#pragma once

#include "access/access_control.h"

namespace rangefs {

struct ResolvedPolicy {
  AccessPolicy policy;
  /// One for each account that could not be resolved. Each names its setting and the effect.
  std::vector<std::string> warnings;
};

/// Adds the IDs and groups that the host's user database now has for the accounts of `policy`. An
/// account that cannot be resolved gets no access, and affects no other one. May block on a
/// directory service. Calls `on_progress`, if it is set, after each name and each rule.
[[nodiscard]] ResolvedPolicy resolve_accounts(AccessPolicy policy,
                                              const std::function<void()>& on_progress = {});

/// Never blocks. Refuses the clients of each rule that needs the user database. Unchanged lists of
/// this host's users keep their IDs from `previous`.
[[nodiscard]] AccessPolicy resolve_without_database(AccessPolicy policy,
                                                    const AccessPolicy& previous);

/// Whether two results of `resolve_accounts` for one policy give the same access.
[[nodiscard]] bool has_same_accounts(const AccessPolicy& left, const AccessPolicy& right);

}  // namespace rangefs
