#pragma once

// If a crash loses the reply to a downgrade, Linux reclaims the exclusive lock, although others may
// have got shared locks since. Each lock owner's latest downgrade is therefore stored before any
// later reply, and a reclaim of its range is granted as shared.
//
// `owner` is a lock owner of `client`. The functions do nothing for other implementations.

#include "state/linux_compat/stale_page_guard.h"

namespace rangefs {

/// Call before `lock`, which is no reclaim, enters the table of `file`. Requires the file's mutex.
void record_downgrade(Compound& compound, const FileState& file, std::string_view owner,
                      const HeldLock& lock);

void erase_downgrade(ServerState& server, const Client& client, FileId file_id,
                     std::string_view owner);

/// The locks that a reclaim of `lock` on the current file stands for.
std::vector<HeldLock> apply_downgrade(Compound& compound, std::string_view owner,
                                      const HeldLock& lock);

/// Erases the downgrades on files that their clients may not reclaim.
void load_downgrades(ServerState& server, const RecordedFilePredicate& is_recorded);

}  // namespace rangefs
