#pragma once

#include "load/measurement.h"
#include "load/run_options.h"

namespace rangefs::load {

/// Runs this machine's part of `workload`, and leaves its histories in the output directory. Forks,
/// so the process must have no other thread.
Measurement run_workload(const Workload& workload, const RunOptions& options);

}  // namespace rangefs::load
