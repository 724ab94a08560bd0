#pragma once
// The resources that a close uses for each request, above those of the normal day before it.

#include <nlohmann/json.hpp>

#include "load/measurement.h"

namespace rangefs::load {

/// Null unless the run has one part, and whole seconds before the close and after its storm.
nlohmann::ordered_json describe_costs(const Measurement& measurement);

std::string format_costs(const nlohmann::ordered_json& costs);

}  // namespace rangefs::load
