#pragma once

// A process of the server host that connected before `setuid` still claims its former user when it
// reconnects, on a socket of its new one. The secrets of its client ID show that it is the same
// process. See journal/bugs/access/reconnection-after-setuid.md for the security argument.

#include "state/model/compound.h"

namespace rangefs {

/// Whether the compound at `reader` begins by naming, with its secret, a client whose principal has
/// the claimed user. Also true for a session or client ID that does not exist, so that the caller
/// gets the error that starts its recovery. No mutex may be held.
bool is_claim_of_former_user(const Compound& compound, XdrReader reader);

/// Fails if the current operation, which takes the claimed user as its principal, is not the one
/// that `is_claim_of_former_user` has examined.
Status check_principal_claim(const Compound& compound);

}  // namespace rangefs
