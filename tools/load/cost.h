#pragma once
// The resources that a close uses for each request, above those of the normal day before it.

#include "load/summary.h"

namespace rangefs::load {

/// Null unless the run has one part, and whole seconds before the close and after its storm.
Json describe_costs(const Measurement& measurement);

std::string format_costs(const Json& costs);

}  // namespace rangefs::load
