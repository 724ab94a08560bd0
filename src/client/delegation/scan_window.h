#pragma once

// A scan takes a shared lock on one record after another. One compound gives back the ranges behind
// it, takes a window of shared ranges ahead of it, and then reads the window into the cache. From
// then on the window is an ordinary part of the range delegation.

#include "client/model/file_state.h"

namespace rangefs::client {

enum class ScanAction : uint8_t {
  kNone,          ///< The lock is not part of a scan.
  kWait,          ///< A window has been requested.
  kLockAtServer,  ///< Ask for no other ranges: they would keep the file's other users waiting.
};

/// Call once for each lock that the client has no authority to grant.
ScanAction advance_scan(CoreState& core, const OpenInstance& open, const HeldLock& lock);

}  // namespace rangefs::client
