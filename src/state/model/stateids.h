#pragma once

// Stateid encoding and validation (RFC 8881 section 8.2).

#include "state/model/compound.h"

namespace rangefs {

/// What a valid stateid names. The pointers are valid until the holder's stateids change.
struct NamedState {
  Holder* holder = nullptr;
  OpenState* open = nullptr;  ///< Also set for a lock stateid. Null for a delegation.
  LockState* lock = nullptr;
};

nfs::Stateid encode_stateid(FileId file_id, StateVersion version);
FileId get_file_id(const nfs::Stateid& stateid);

/// Replaces the special current stateid with its value, with seqid 0 unless `keep_seqid`.
nfs::Stateid resolve_current_stateid(const Compound& compound, const nfs::Stateid& stateid,
                                     bool keep_seqid = false);

/// Finds the state that `stateid` names on `file` for `client`.
NfsResult<NamedState> find_state(const Client& client, FileState& file,
                                 const nfs::Stateid& stateid);
inline NfsResult<NamedState> find_state(Compound& compound, FileState& file,
                                        const nfs::Stateid& stateid) {
  return find_state(compound.get_client(), file, stateid);
}
/// The same for a stateid that must be an open's.
NfsResult<NamedState> find_open_state(const Client& client, FileState& file,
                                      const nfs::Stateid& stateid);

/// Appends the stateid to the reply and makes it the current stateid.
void reply_stateid(Compound& compound, StateVersion version);

}  // namespace rangefs
