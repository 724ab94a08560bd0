#pragma once

// For a copy of a store that serves although it may lack the latest records of another copy.

#include "storage/recovery_store.h"

namespace rangefs {

/// Gives the next server a grace period for clients that the store has no record of.
void record_unknown_clients(RecoveryStore& store);

/// Denies every recorded client its reclaims: the other copy may have revoked it.
void fence_recorded_clients(RecoveryStore& store);

}  // namespace rangefs
