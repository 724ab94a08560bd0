#pragma once

// The cache outlives the authority to use it. Each cached byte was exact at some time since the
// file had the change attribute `FileState::validated_change`, so it is still exact unless the
// server lists it as changed since then.

#include "client/model/file_state.h"

namespace rangefs::client {

/// Appends LIST_CHANGES, if the server has it.
void request_changes(const CoreState& core, const FileState& file, CallBuilder& builder);
/// Ignores that operation's result, after a refused grant.
void skip_changes(const CoreState& core, Reply& reply);

/// Reads the result of `request_changes`, and drops the cached bytes that may have changed. Those
/// in `exact_bytes` have been delegated to this client throughout, so only its own writes, which
/// the cache has, can have changed them. Without a result, it drops all other bytes.
void apply_changes(const CoreState& core, FileState& file, Reply& reply,
                   const DelegatedBytes& exact_bytes);

/// For new authority that comes without a list of changes.
void discard_cache(FileState& file);

/// For a file whose unanswered change a restart may have undone. Its repeat can fail, and reads may
/// have cached its effect, such as the hole before a write.
void discard_unconfirmed_effects(FileState& file);

}  // namespace rangefs::client
