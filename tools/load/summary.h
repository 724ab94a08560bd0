#pragma once

#include <nlohmann/json.hpp>

#include "history/checker.h"
#include "load/measurement.h"

namespace rangefs::load {

using Json = nlohmann::ordered_json;

/// The figures of a run. "passed" is false if the history has a violation or a call failed; the
/// summary then has no figures.
Json summarize_run(const Measurement& measurement, const history::CheckResult& check);

/// The figures of `summary`, for people.
std::string format_summary(const Json& summary);

/// The handoff p99 beside the desktops' p99. Empty unless the run has both.
std::string format_headline(const Json& summary);

/// One row for each interval: rate, median and p99 of each metric.
std::string format_timeline_csv(const Measurement& measurement);

}  // namespace rangefs::load
