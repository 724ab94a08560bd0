#pragma once

// A delegation lets its holder lock and read without a request, and so without a check of its
// rule. These functions recall the delegations that a client's rights no longer cover, after each
// event that can narrow those rights. The holder transfers its locks and keeps them.

#include "state/model/compound.h"

namespace rangefs {

/// Reviews the client's delegations at the next tick. Requires the client's mutex.
void schedule_access_review(ServerState& server, const std::shared_ptr<Client>& client,
                            AccessReview review);

/// Call it when `client` starts to use `connection`. The client's mutex must not be held.
void adopt_connection_access(ServerState& server, const std::shared_ptr<Client>& client,
                             const Connection& connection);

bool is_in_abandoned_volume(ServerState& server, FileId file_id);

/// Call it after a volume has been abandoned. No mutex may be held.
void review_abandoned_files(EventContext& context);

/// Call it after a reclaim on the current file, which needs no rights, and after a grant, before
/// which a rename or a reassignment can have ended them. No mutex may be held.
void review_current_file(Compound& compound);

/// Call it after the entry `name` of the directory has stopped naming `file`. Requires the
/// namespace mutex and the file's mutex.
void review_removed_name(Compound& compound, FileState& file, FileId directory_id,
                         std::string_view name);

}  // namespace rangefs
