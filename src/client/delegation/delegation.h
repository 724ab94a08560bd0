#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Installs the delegation in the reply to OPEN or WANT_DELEGATION, if there is one. It is returned
/// at once if the file is not open or cannot use it.
void accept_delegation(CoreState& core, std::string_view handle,
                       const nfs::OpenDelegation& delegation, const Reply& reply);

/// Lets the client ask for ranges of the file, and if `includes_file` for a write delegation.
void enable_delegation_requests(FileState& file, bool includes_file);
[[nodiscard]] bool is_delegation_request_due(const CoreState& core, const FileState& file);
/// Appends WANT_DELEGATION, and what revalidates the cache for it.
void request_delegation(CoreState& core, FileState& file, CallBuilder& builder);
void handle_delegation_result(CoreState& core, FileState& file, Reply& reply);

/// Handles CB_RECALL. Idempotent.
void recall_delegation(CoreState& core, std::string_view handle, const nfs::Stateid& stateid,
                       const std::vector<nfs::ReferringCallList>& referring_calls);

/// Stops using the file's delegation, if it has one, and starts the handoff.
void mark_recalled(CoreState& core, FileState& file);

/// Ends the delegation, whose locks are on their way to the server or have arrived.
void finish_handoff(CoreState& core, FileState& file, size_t transferred_lock_count);

/// True if `stateid` was recalled and returned before the reply with its grant arrived.
[[nodiscard]] bool was_returned_early(const CoreState& core, const nfs::Stateid& stateid);

/// Sends DELEGRETURN for a delegation under which no lock is held.
void return_delegation(CoreState& core, std::string handle, const nfs::Stateid& stateid,
                       EncodedCredentials credentials = nullptr);

/// Activates a pending delegation, or takes the next step of a handoff.
void advance_delegation(CoreState& core, FileState& file);

/// Makes the delegation's state visible to the fast path and to other threads.
void publish_delegation(FileState& file);

/// Stops all local grants and cached reads, for a file that is being closed.
void suspend_authority(FileState& file);
/// The same for a file of which the server has no state.
void drop_authority(FileState& file);

/// The server has restarted. Only an active delegation remains, to be reclaimed.
void erase_delegation_requests(FileState& file);
/// Handles the result of a reclaim. Returns true if the file has its delegation again.
bool restore_delegation(CoreState& core, FileState& file, const nfs::OpenDelegation& delegation);

}  // namespace rangefs::client
