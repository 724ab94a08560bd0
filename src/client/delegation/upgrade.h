#pragma once

// The change from ranges to a write delegation. The client keeps granting locks in its ranges
// meanwhile, and transfers none.

#include "client/model/file_state.h"

namespace rangefs::client {

/// Handles CB_OFFER_FILE.
void handle_file_offer(CoreState& core, std::string_view handle);

/// Sends the FILE_GET for an offer, once no other request about the file's locks is pending.
void advance_upgrade(CoreState& core, FileState& file);

}  // namespace rangefs::client
