#pragma once

// Rules that a primary could not publish in etcd reach its successor through the replicated log.

#include "cluster/rule_publication.h"
#include "storage/recovery_store.h"

namespace rangefs {

/// Replaces the stored publication. A crash leaves the previous one or the new one.
tl::expected<void, std::string> store_publication(RecoveryStore& store,
                                                  const RulePublication& publication);
/// Its time is `RulePublication::kUnknown` if there is none.
[[nodiscard]] RulePublication find_stored_publication(const RecoveryStore& store);
/// Erases those before `end_time_us`.
void erase_stored_publications(RecoveryStore& store, int64_t end_time_us);

}  // namespace rangefs
