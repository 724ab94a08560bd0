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
/// directory service.
[[nodiscard]] ResolvedPolicy resolve_accounts(AccessPolicy policy);

/// Whether two results of `resolve_accounts` for one policy give the same access.
[[nodiscard]] bool has_same_accounts(const AccessPolicy& left, const AccessPolicy& right);

}  // namespace rangefs
