#include "simulation/model/parameters.h"

namespace rangefs::simulation {
namespace {

void draw_files(Scheduler& scheduler, Parameters& parameters) {
  const auto add_file = [&] {
    parameters.files.push_back({.volume_index = scheduler.draw_index(parameters.get_volume_count()),
                                .data_file_index = parameters.files.size()});
  };
  while (parameters.files.size() < parameters.ledger_count) add_file();
  for (size_t index = 0; index < parameters.ledger_count; ++index) {
    if (!parameters.features[kGuardedData] || scheduler.draw_percent(25)) continue;
    parameters.files[index].data_file_index = parameters.files.size();
    add_file();
  }
  if (parameters.features[kAppends]) add_file();
}

/// `parameters` has the features that precede `feature`.
size_t get_feature_percent(const Parameters& parameters, size_t feature) {
  if (feature == kSecondVolume && parameters.features[kGuardedData]) return 65;
  return feature == kLateCallbackReplies ? 10 : 35;
}

void trace_parameters(const Scheduler& scheduler, const Parameters& parameters) {
  scheduler.trace("lease {}, record size {}, sharing {}", parameters.lease, parameters.record_size,
                  fmt::underlying(parameters.sharing));
  for (size_t feature = 0; feature < kFeatureCount; ++feature) {
    if (parameters.features[feature]) scheduler.trace("feature {}", kFeatureNames[feature]);
  }
  for (size_t index = 0; index < parameters.files.size(); ++index) {
    scheduler.trace("file {} is on volume {}; its locks guard file {}", index,
                    parameters.files[index].volume_index, parameters.files[index].data_file_index);
  }
}

}  // namespace

Parameters draw_parameters(Scheduler& scheduler, bool is_group, FeatureSet allowed_features) {
  Parameters parameters{
      .lease = scheduler.draw_choice({4s, 5s, 8s}),
      .library_client_count = 2 + scheduler.draw_index(3),
      .ledger_count = 1 + scheduler.draw_index(4),
      .record_size = scheduler.draw_choice<uint64_t>({8, 600, 4096}),
      .max_latency = scheduler.draw_choice({1ms, 10ms, 40ms}),
      .max_disk_latency = scheduler.draw_choice({1ms, 10ms, 40ms}),
      .max_think_time = scheduler.draw_choice({200ms, 600ms, 2000ms}),
      .max_delegation_holdoff = scheduler.draw_choice({30ms, 300ms, 3000ms}),
      .log_bytes = scheduler.draw_choice<uint64_t>({128 << 10, 256 << 10}),
      .stable_write_percent = scheduler.draw_choice<size_t>({20, 60, 100}),
      .extra_write_percent = scheduler.draw_choice<size_t>({0, 0, 60}),
      .close_percent = scheduler.draw_choice<size_t>({1, 4, 15}),
      .request_fault_permille = scheduler.draw_choice<size_t>({0, 5, 30}),
      .late_call_percent = scheduler.draw_choice<size_t>({0, 0, 15}),
      .unawaited_write_percent = scheduler.draw_choice<size_t>({0, 10, 50}),
      .sharing = scheduler.draw_choice({Sharing::kUniform, Sharing::kUniform, Sharing::kVisitors,
                                        Sharing::kVisitors, Sharing::kReaders}),
      .opens_data_files_briefly = scheduler.draw_percent(40),
      .has_range_delegations = scheduler.draw_percent(90),
      .has_server_wide_grace = scheduler.draw_percent(5),
      .commits_on_all = is_group && scheduler.draw_percent(20),
      .is_group = is_group};
  if (parameters.sharing != Sharing::kUniform) {
    parameters.ledger_count = 1 + scheduler.draw_index(2);
    // Ranges are recalled in units of 4 KiB, so most of these schedules need several units.
    parameters.record_size = scheduler.draw_choice<uint64_t>({600, 3000, 4096, 4096, 4096, 6000});
  }
  for (size_t feature = 0; feature < kFeatureCount; ++feature) {
    parameters.features[feature] =
        scheduler.draw_percent(get_feature_percent(parameters, feature)) &&
        allowed_features[feature];
  }
  draw_files(scheduler, parameters);
  trace_parameters(scheduler, parameters);
  return parameters;
}

}  // namespace rangefs::simulation
