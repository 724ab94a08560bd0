#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "load/plan.h"
#include "load/shared_state.h"

namespace rangefs::load {

/// Sample counts by bucket.
using Histogram = std::map<uint32_t, uint64_t>;

struct Series {
  /// Both have one element for each interval.
  std::vector<Histogram> histograms;
  std::vector<uint64_t> completed_counts;
};

struct Handoff {
  Holder holder = Holder::kResponsive;
  Interface interface = Interface::kLibrary;
  double scheduled_at = 0;
  double started_at = 0;
  double locked_at = 0;
};

struct Restart {
  double killed_at = 0;
  double started_at = 0;
};

/// Resource use during the second that ends at `time`. Memory is anonymous resident memory.
struct Usage {
  double time = 0;
  double server_cores = 0;
  double mount_cores = 0;
  double machine_cores = 0;
  /// Time for which the hypervisor ran something else. Figures are unreliable if it is large.
  double stolen_cores = 0;
  double server_mib = 0;
  double client_cores = 0;
  // Rates, per second. The first two are those of the whole machine.
  double packets = 0;
  double context_switches = 0;
  double messages = 0;  ///< Requests, callbacks and the replies to both.
  double callbacks = 0;
};

/// The raw results of a run, or of one machine's part of it. Times are seconds from time zero.
struct Measurement {
  std::string workload;
  /// The workload's parameters that the summary needs, by name.
  std::map<std::string, double> parameters;
  double interval = 0;
  std::map<std::string, Series> series;
  /// One element for each interval.
  std::vector<Traffic> traffic;
  std::map<std::string, uint64_t> counters;
  /// Without the requests that failed.
  std::vector<Handoff> handoffs;
  /// One digit for each millisecond, with the bits of SharedState::get_activity.
  std::string activity;
  double last_clerk_close = 0;
  double last_desktop_server_lock = 0;
  std::vector<Restart> restarts;
  /// Of the first part only.
  std::vector<Usage> usage;
};

/// Copies everything but `restarts` and `usage`.
Measurement collect_measurement(const Plan& plan, const SharedState& shared, uint32_t part_count);
void write_measurement(const std::filesystem::path& output_directory,
                       const Measurement& measurement);
/// Merges the parts of one run. Throws if one is missing or belongs to another workload.
Measurement read_measurements(const std::vector<std::filesystem::path>& output_directories);

}  // namespace rangefs::load
