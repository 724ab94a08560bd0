#pragma once

#include <span>

#include "state/model/compound.h"

namespace rangefs {

/// Returns kOk once no client has an entry lease on any of `file_ids`; otherwise kSuspended or
/// kDelay. The files' mutexes must be held from this call to the change. An ID of 0 is ignored.
Status wait_for_entry_leases(Compound& compound, std::span<const FileId> file_ids);

}  // namespace rangefs
