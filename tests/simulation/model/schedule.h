#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "simulation/model/parameters.h"

namespace rangefs::simulation {

struct ScheduleOptions {
  uint64_t seed = 0;
  bool is_group = false;    ///< Three replicas instead of one server.
  bool is_tracing = false;  ///< Prints every fault, call and message.
  FeatureSet allowed_features = FeatureSet{}.set();
};

struct ScheduleResult {
  std::string violation;  ///< Empty if every check passed.
  /// How often each situation occurred.
  std::map<std::string_view, uint64_t> counters;
  bool operator==(const ScheduleResult&) const = default;
};

/// Runs applications under faults, ends the faults, waits for the applications to finish, cuts the
/// power of all servers, and audits every record. The result depends only on `options`.
ScheduleResult run_schedule(const ScheduleOptions& options);

}  // namespace rangefs::simulation
