#pragma once

// Hashes that are equal for a request and its retries, which have new xids, slots and stateids.
// They are keys of the PendingChangeRow table, so they must not change.

#include "locks/lock_types.h"
#include "storage/store.h"
#include "wire/file_types.h"

namespace rangefs {

/// `file_id` is the current file: for a RENAME, the target directory.
uint64_t make_request_key(FileId file_id, const nfs::WriteArgs& args);
uint64_t make_request_key(FileId file_id, const nfs::RenameArgs& args);
/// Returns nothing unless the OPEN sets a size. `file_id` is the directory.
std::optional<uint64_t> make_truncation_key(FileId file_id, const nfs::OpenArgs& args);
/// For a LOCK or LOCKU of `range` by `owner`.
uint64_t make_request_key(FileId file_id, std::string_view owner, LockRange range);

/// Equal only for retransmissions.
uint64_t make_slot_key(const nfs::SessionId& session_id, uint32_t slot_id);

/// The same on every server and in every release.
uint64_t hash_bytes(std::string_view bytes, uint64_t seed);

}  // namespace rangefs
