#pragma once

// What a request must wait for or is denied by. A conflicting holder whose lease has expired is
// dropped instead. Every function requires the file's mutex.

#include "state/model/compound.h"
#include "state/recovery/file_grace.h"

namespace rangefs {

/// Returns kOk if no delegation conflicts with this `use` of `range`. Otherwise starts the recalls
/// and parks the compound, or returns the error that tells the client to retry or to give up. One
/// call waits for one lease in all, however many recalls it needs.
Status wait_for_recall(Compound& compound, FileState& file, FileUse use, LockRange range = {});

/// Starts the recalls that a change of the file's name will need, without waiting for them.
void begin_metadata_recalls(Compound& compound, FileState& file);

/// Parks the compound while a client that has not finished its reclaim may hold state that
/// conflicts with `grace_use`.
Status wait_for_grace(Compound& compound, FileState& file, FileUse use, LockRange range,
                      const GraceUse& grace_use);

/// In this order, because a delegation that has not been reclaimed cannot be recalled.
Status wait_for_grace_and_recall(Compound& compound, FileState& file,
                                 FileUse use = FileUse::kMetadata, LockRange range = {},
                                 const GraceUse& grace_use = {});

/// Whether the client's own file delegation already allows `use`. Such a request, for example the
/// transfer of a lock, never waits (RFC 8881 section 18.16.3).
bool is_delegated_use(const FileState& file, const Client& client, FileUse use);

/// A lock that conflicts with `lock`. Drops conflicting holders whose lease has expired.
std::optional<HeldLock> find_live_conflict(EventContext& context, FileState& file,
                                           const Client& client, const HeldLock& lock);

/// Handles the deadlines of the file's delegations, holders and lock waiters.
void check_file(EventContext& context, FileState& file);

}  // namespace rangefs
