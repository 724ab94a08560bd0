#pragma once

// A Linux client does not reclaim the lock of a killed program, but resends that program's changes
// after its RECLAIM_COMPLETE. Until a drain shows that they have ended, in every replica group,
// its files stay in grace for new locks and delegations. Other requests, those changes among them,
// do not wait. The files also stay in the client's recovery record, so that another restart does
// not end their grace.

#include "state/model/server_state.h"

namespace rangefs {

/// Call before the client's Recovery releases `file_ids`. No mutex may be held.
void extend_grace_for_resends(ServerState& server, std::shared_ptr<Client> client,
                              std::vector<FileId> file_ids);

}  // namespace rangefs
