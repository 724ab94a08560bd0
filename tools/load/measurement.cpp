#include "load/measurement.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace rangefs::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, histograms, completed_counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Handoff, holder, interface, scheduled_at, started_at, locked_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, operations, writes, cold_reads, requests,
                                   uncontended_operations, uncontended_requests)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Restart, killed_at, started_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Usage, time, server_cores, mount_cores,
                                                machine_cores, stolen_cores, server_mib,
                                                client_cores, packets, context_switches, messages,
                                                callbacks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurement, workload, parameters, interval, series, traffic,
                                   counters, handoffs, activity, last_clerk_close,
                                   last_desktop_server_lock, restarts, usage)

namespace {

constexpr const char* kFileName = "measurement.json";
constexpr int kFormatVersion = 2;

std::map<std::string, double> collect_parameters(const Plan& plan, uint32_t part_count) {
  const Workload& workload = plan.get_workload();
  uint32_t responsive_count = 0;
  for (uint32_t index = 0; index < workload.desktops.count; ++index) {
    responsive_count += plan.get_holder(index) == Holder::kResponsive ? 1 : 0;
  }
  return {
      {"part_count", part_count},
      {"seed", workload.seed},
      {"duration", convert_to_seconds(workload.duration)},
      {"desktops", workload.desktops.count},
      {"responsive_desktop_locks_per_second",
       responsive_count * workload.desktops.locks_per_second},
      {"files", workload.files.count},
      {"data_kib", workload.files.data_kib},
      {"contended_files", workload.close.file_count},
      {"clerks", workload.close.clerks},
      {"batch_jobs", workload.close.batch_jobs},
      {"close_start", convert_to_seconds(workload.close.start)},
      {"close_arrival", convert_to_seconds(workload.close.arrival)},
      {"close_duration", convert_to_seconds(workload.close.duration)},
      {"throughput_processes", workload.throughput.get_process_count()},
      {"warmup", convert_to_seconds(workload.throughput.warmup)},
  };
}

Series collect_series(std::span<const IntervalSamples> intervals) {
  Series series;
  for (const IntervalSamples& samples : intervals) {
    series.completed_counts.push_back(samples.completed_count);
    Histogram& histogram = series.histograms.emplace_back();
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
      if (samples.buckets[bucket] != 0) histogram[bucket] = samples.buckets[bucket];
    }
  }
  return series;
}

Measurement read_measurement(const std::filesystem::path& path) try {
  std::ifstream stream(path);
  if (!stream) throw std::runtime_error("cannot open the file");
  const auto document = nlohmann::json::parse(stream);
  if (document.at("format_version") != kFormatVersion) {
    throw std::runtime_error(fmt::format("format_version is not {}", kFormatVersion));
  }
  return document;
} catch (const std::exception& error) {
  throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
}

void merge_measurement(const Measurement& part, Measurement& total) {
  for (auto& [name, series] : total.series) {
    const Series& part_series = part.series.at(name);
    for (size_t index = 0; index < series.histograms.size(); ++index) {
      series.completed_counts.at(index) += part_series.completed_counts.at(index);
      for (const auto& [bucket, count] : part_series.histograms.at(index)) {
        series.histograms[index][bucket] += count;
      }
    }
  }
  for (size_t index = 0; index < total.traffic.size(); ++index) {
    total.traffic[index].add_counts(part.traffic.at(index));
  }
  for (const auto& [name, count] : part.counters) total.counters[name] += count;
  total.handoffs.insert(total.handoffs.end(), part.handoffs.begin(), part.handoffs.end());
  for (size_t index = 0; index < total.activity.size(); ++index) {
    total.activity[index] |= part.activity.at(index);
  }
  total.last_clerk_close = std::max(total.last_clerk_close, part.last_clerk_close);
  total.last_desktop_server_lock =
      std::max(total.last_desktop_server_lock, part.last_desktop_server_lock);
}

}  // namespace

Measurement collect_measurement(const Plan& plan, const SharedState& shared, uint32_t part_count) {
  const SharedState::Totals& totals = shared.get_totals();
  Measurement measurement{
      .workload = plan.get_workload().name,
      .parameters = collect_parameters(plan, part_count),
      .interval = convert_to_seconds(shared.get_interval()),
      .traffic = {shared.get_traffic().begin(), shared.get_traffic().end()},
      .last_clerk_close = convert_to_seconds(totals.last_clerk_close),
      .last_desktop_server_lock = convert_to_seconds(totals.last_desktop_server_lock)};
  for (size_t index = 0; index < kMetricNames.size(); ++index) {
    measurement.series[kMetricNames[index]] =
        collect_series(shared.get_samples(static_cast<Metric>(index)));
  }
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    measurement.counters[kCounterNames[index]] = totals.counters[index];
  }
  const auto& close = plan.get_workload().close;
  for (size_t index = 0; index < plan.get_arrivals().size(); ++index) {
    const auto& [started_at, locked_at, scanned_until] = shared.get_handoffs()[index];
    if (locked_at == Duration{}) continue;
    const Arrival& arrival = plan.get_arrivals()[index];
    measurement.handoffs.push_back(
        {plan.get_holder(arrival.file),
         arrival.clerk < close.clerks ? Interface::kLibrary : close.batch_interface,
         convert_to_seconds(arrival.time), convert_to_seconds(started_at),
         convert_to_seconds(locked_at)});
  }
  for (const uint8_t bits : shared.get_activity()) measurement.activity.push_back('0' | bits);
  return measurement;
}

void write_measurement(const std::filesystem::path& output_directory,
                       const Measurement& measurement) {
  nlohmann::json document = measurement;
  document["format_version"] = kFormatVersion;
  const auto path = output_directory / kFileName;
  if (!(std::ofstream(path) << document << std::flush)) {
    throw std::runtime_error(fmt::format("cannot write {}", path.string()));
  }
}

Measurement read_measurements(const std::vector<std::filesystem::path>& output_directories) {
  Measurement total = read_measurement(output_directories.front() / kFileName);
  if (total.parameters.at("part_count") != static_cast<double>(output_directories.size())) {
    throw std::runtime_error(fmt::format("the run has {} parts, but {} directories are given",
                                         total.parameters["part_count"],
                                         output_directories.size()));
  }
  for (size_t index = 1; index < output_directories.size(); ++index) {
    const Measurement part = read_measurement(output_directories[index] / kFileName);
    if (part.parameters != total.parameters) {
      throw std::runtime_error(fmt::format("{} and {} ran different workloads",
                                           output_directories.front().string(),
                                           output_directories[index].string()));
    }
    merge_measurement(part, total);
  }
  return total;
}

}  // namespace rangefs::load
