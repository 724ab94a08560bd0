#pragma once

#include "replication/core/commit_tracker.h"
#include "replication/core/lease_promise.h"

namespace rangefs {

/// Why the group cannot serve, as far as the member of `view` knows. Empty if it knows no reason.
/// `standbys` and `commits` are null unless that member is the primary.
[[nodiscard]] std::string explain_unavailability(const GroupView& view, const LeasePromise& promise,
                                                 const StandbyTable* standbys,
                                                 const CommitTracker* commits, TimePoint now);

}  // namespace rangefs
