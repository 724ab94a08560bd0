#include "load/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "load/cost.h"

namespace rangefs::load {
namespace {

constexpr std::array<std::pair<const char*, double>, 5> kQuantiles = {
    {{"p50_ms", 0.5}, {"p90_ms", 0.9}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1}}};

/// The metrics of stopped desktops have names with this prefix, and no quantiles.
constexpr std::string_view kStoppedPrefix = "stopped_";
/// A request counts as blocked by a stopped desktop if it waits longer. Slow desktops stop for
/// less.
constexpr std::chrono::milliseconds kBlockedWait{200};
/// How long the close's handoffs and the ranges that follow them get before traffic is counted.
constexpr double kSettlingSeconds = 2;

/// Seconds from time zero.
struct Window {
  double start = 0;
  double end = 0;
};

uint64_t get_rank(uint64_t count, double quantile) {
  return static_cast<uint64_t>(std::ceil(static_cast<double>(count) * quantile));
}

/// Each quantile is the upper limit of its bucket, at most 6.25% above the true value.
Json describe_histogram(const Histogram& histogram) {
  uint64_t count = 0;
  for (const auto& entry : histogram) count += entry.second;
  Json result = {{"count", count}};
  for (const auto& [name, quantile] : kQuantiles) {
    uint64_t cumulative_count = 0;
    for (const auto& [bucket, bucket_count] : histogram) {
      cumulative_count += bucket_count;
      if (cumulative_count < get_rank(count, quantile)) continue;
      result[name] = convert_to_seconds(get_bucket_limit(bucket)) * 1000;
      break;
    }
  }
  return result;
}

Json describe_seconds(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  Json result = {{"count", values.size()}};
  for (const auto& [name, quantile] : kQuantiles) {
    if (!values.empty()) result[name] = values[get_rank(values.size(), quantile) - 1] * 1000;
  }
  return result;
}

/// The latency of what was scheduled in `window`, and the rate of what completed in it.
Json describe_series(const Measurement& measurement, const Series& series, Window window) {
  const size_t first = std::llround(window.start / measurement.interval);
  const size_t end = std::min<size_t>(std::llround(window.end / measurement.interval),
                                      series.histograms.size() - 1);
  Histogram histogram;
  uint64_t completed_count = 0;
  for (size_t index = first; index < end; ++index) {
    for (const auto& [bucket, count] : series.histograms[index]) histogram[bucket] += count;
    completed_count += series.completed_counts.at(index);
  }
  Json result = describe_histogram(histogram);
  if (end > first) {
    result["per_second"] = static_cast<double>(completed_count) /
                           (static_cast<double>(end - first) * measurement.interval);
  }
  return result;
}

/// Requests for each operation that completed in `window`. Null if none were counted.
Json describe_traffic(const Measurement& measurement, Window window) {
  Traffic total;
  for (int64_t index = std::llround(window.start / measurement.interval);
       index < std::llround(window.end / measurement.interval); ++index) {
    total.add_counts(measurement.traffic.at(index));
  }
  if (total.requests == 0) return {};
  const auto divide = [](int64_t count, uint64_t operation_count) {
    return static_cast<double>(count) / static_cast<double>(operation_count);
  };
  Json result = {{"all_files", divide(total.requests, total.operations)},
                 {"above_writes_and_cold_reads",
                  divide(total.requests - total.writes - total.cold_reads, total.operations)}};
  if (total.operations > total.uncontended_operations) {
    result["contended_files"] = divide(total.requests - total.uncontended_requests,
                                       total.operations - total.uncontended_operations);
  }
  return result;
}

void add_stopped(const Measurement& measurement, Json& summary) {
  for (const auto& [name, series] : measurement.series) {
    if (!name.starts_with(kStoppedPrefix)) continue;
    const Json figures =
        describe_series(measurement, series, {0, measurement.parameters.at("duration")});
    if (figures["count"] == 0) continue;
    uint64_t blocked_count = 0;
    for (const Histogram& histogram : series.histograms) {
      for (const auto& [bucket, count] : histogram) {
        if (bucket > get_bucket(kBlockedWait)) blocked_count += count;
      }
    }
    summary["stopped"][name] = {{"count", figures["count"]},
                                {"blocked_count", blocked_count},
                                {"max_ms", figures["max_ms"]}};
  }
}

/// The desktops' p99 in the phase where it is highest.
void add_worst_desktop_phase(Json& summary) {
  const Json::json_pointer key("/metrics/desktop_operation/p99_ms");
  Json worst;
  for (const auto& [name, phase] : summary["phases"].items()) {
    if (phase.contains(key) && (worst.is_null() || phase[key] > worst["p99_ms"])) {
      worst = {{"phase", name}, {"p99_ms", phase[key]}};
    }
  }
  if (!worst.is_null()) summary["worst_desktop_phase"] = worst;
}

Json describe_phase(const Measurement& measurement, Window window) {
  Json phase = {{"start_seconds", window.start}, {"end_seconds", window.end}};
  for (const char* name : kMetricNames) {
    if (std::string_view{name}.starts_with(kStoppedPrefix)) continue;
    Json figures = describe_series(measurement, measurement.series.at(name), window);
    if (figures["count"] != 0) phase["metrics"][name] = std::move(figures);
  }
  return phase;
}

Json describe_handoffs(const Measurement& measurement) {
  constexpr std::array kHolderNames = {"responsive", "slow", "paused", "non_reading",
                                       "late_paused"};
  std::map<std::string, std::vector<double>> values;
  double last_responsive_grant = 0;
  for (const Handoff& handoff : measurement.handoffs) {
    const double wait = handoff.locked_at - handoff.scheduled_at;
    values[kHolderNames.at(static_cast<size_t>(handoff.holder))].push_back(wait);
    if (handoff.holder != Holder::kResponsive) continue;
    values[handoff.interface == Interface::kMount ? "responsive_mount" : "responsive_library"]
        .push_back(wait);
    values["start_lag"].push_back(handoff.started_at - handoff.scheduled_at);
    last_responsive_grant = std::max(last_responsive_grant, handoff.locked_at);
  }
  Json result = {{"responsive_done_seconds",
                  last_responsive_grant - measurement.parameters.at("close_start")}};
  for (auto& [name, seconds] : values) result["waits"][name] = describe_seconds(std::move(seconds));
  return result;
}

/// The longest time between two activities of `kind`, among those that intersect `window`.
std::optional<Window> find_longest_gap(const std::string& activity, uint8_t kind, Window window) {
  std::optional<Window> longest;
  std::optional<double> previous;
  for (size_t index = 0; index < activity.size(); ++index) {
    if ((activity[index] & kind) == 0) continue;
    const double time = static_cast<double>(index + 1) / 1000;
    if (time > window.start && previous.value_or(0) < window.end &&
        (previous || window.start > 0)) {
      const Window gap{previous.value_or(0), time};
      if (!longest || gap.end - gap.start > longest->end - longest->start) longest = gap;
    }
    previous = time;
  }
  return longest;
}

/// The end of the last interval in `window` whose desktop operations miss the target p99.
double find_last_slow_interval(const Measurement& measurement, Window window) {
  constexpr double kTargetMilliseconds = 10;
  double last_end = window.start;
  for (int64_t index = std::llround(window.start / measurement.interval);
       index < std::llround(window.end / measurement.interval); ++index) {
    const double start = static_cast<double>(index) * measurement.interval;
    const Json figures = describe_series(measurement, measurement.series.at("desktop_operation"),
                                         {start, start + measurement.interval});
    if (figures.value("p99_ms", 0.0) > kTargetMilliseconds) last_end = start + measurement.interval;
  }
  return last_end;
}

void add_availability(const Measurement& measurement, Json& summary) {
  const double duration = measurement.parameters.at("duration");
  for (const auto& [name, kind] :
       {std::pair{"server_grants", kServerGrantActivity}, {"writes", kWriteActivity}}) {
    if (const auto gap = find_longest_gap(measurement.activity, kind, {0, duration})) {
      summary["longest_gap"][name] = {{"start_seconds", gap->start},
                                      {"seconds", gap->end - gap->start}};
    }
  }
  for (size_t index = 0; index < measurement.restarts.size(); ++index) {
    const auto [killed_at, started_at] = measurement.restarts[index];
    const double end = index + 1 < measurement.restarts.size()
                           ? measurement.restarts[index + 1].killed_at
                           : duration;
    // Replies of the killed server can still arrive just after the new process starts.
    const auto gap = find_longest_gap(measurement.activity, kServerGrantActivity,
                                      {started_at, started_at + 0.1});
    Json restart = {{"killed_at_seconds", killed_at}, {"started_at_seconds", started_at}};
    if (gap) restart["first_new_lock_seconds"] = gap->end - started_at;
    restart["waits_recovered_seconds"] =
        find_last_slow_interval(measurement, {started_at, end}) - started_at;
    const size_t last_millisecond =
        std::min<size_t>(std::llround(end * 1000), measurement.activity.size());
    for (size_t millisecond = std::llround(started_at * 1000); millisecond < last_millisecond;
         ++millisecond) {
      if ((measurement.activity[millisecond] & kRecoveryActivity) == 0) continue;
      restart["last_reclaim_seconds"] = static_cast<double>(millisecond + 1) / 1000 - started_at;
    }
    summary["restarts"].push_back(restart);
  }
}

void add_close(const Measurement& measurement, Json& summary) {
  const auto& parameters = measurement.parameters;
  const double start = parameters.at("close_start");
  const double close_end = start + parameters.at("close_duration");
  const double storm_end =
      std::min(start + std::max(parameters.at("close_arrival"), 1.0), close_end);
  summary["phases"] = {
      {"quiet", describe_phase(measurement, {0, start})},
      {"storm", describe_phase(measurement, {start, storm_end})},
      {"close", describe_phase(measurement, {storm_end, close_end})},
      {"after", describe_phase(measurement, {close_end, parameters.at("duration")})}};
  summary["requests_per_operation"] = {
      {"quiet", describe_traffic(measurement, {0, start})},
      {"close", describe_traffic(measurement, {start + kSettlingSeconds, close_end})}};
  summary["handoff"] = describe_handoffs(measurement);
  if (Json costs = describe_costs(measurement); !costs.is_null())
    summary["cost"] = std::move(costs);
  summary["last_close_seconds"] = measurement.last_clerk_close;
  // If a desktop locked at the server in the last half second, the resumption was not observed.
  if (measurement.last_desktop_server_lock < parameters.at("duration") - 0.5) {
    summary["local_locking_resumed_seconds"] =
        std::max(measurement.last_desktop_server_lock - measurement.last_clerk_close, 0.0);
  }
}

std::string format_milliseconds(double milliseconds) {
  if (milliseconds < 0.001) return fmt::format("{:.0f} ns", milliseconds * 1e6);
  if (milliseconds < 1) return fmt::format("{:.3g} us", std::min(milliseconds * 1000, 999.0));
  if (milliseconds < 999) return fmt::format("{:.3g} ms", milliseconds);
  return fmt::format("{:.3g} s", milliseconds / 1000);
}

std::string format_table(const std::string& title, const Json& rows) {
  std::string text = fmt::format("\n{:<26}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}\n", title,
                                 "count", "rate/s", "p50", "p90", "p99", "p99.9", "max");
  for (const auto& [name, row] : rows.items()) {
    text += fmt::format(
        "  {:<24}{:>10}{:>10}", name, row["count"].get<uint64_t>(),
        row.contains("per_second") ? fmt::format("{:.0f}", row["per_second"].get<double>()) : "");
    for (const auto& quantile : kQuantiles) {
      text += fmt::format("{:>10}", format_milliseconds(row[quantile.first]));
    }
    text += '\n';
  }
  return text;
}

std::string format_figures(const Json& summary) {
  std::string text = "\n";
  const auto add_line = [&](const std::string& pointer, std::string_view format) {
    const Json::json_pointer key(pointer);
    if (summary.contains(key)) {
      text += fmt::format(fmt::runtime(format), summary[key].get<double>()) + '\n';
    }
  };
  for (const auto& [phase, label] : {std::pair{"measured", ""}, {"quiet", " before the close"}}) {
    const std::string prefix = fmt::format("/requests_per_operation/{}/", phase);
    add_line(prefix + "all_files",
             fmt::format("Requests per desktop operation{}: {{:.4f}}", label));
    add_line(prefix + "above_writes_and_cold_reads", "  above its writes and cold reads: {:.4f}");
  }
  add_line(
      "/requests_per_operation/close/contended_files",
      "Requests per desktop operation on contended files, after the close's first 2 s: {:.3f}");
  add_line("/handoff/responsive_done_seconds", "Responsive holders' files handed over in {:.3f} s");
  add_line("/last_close_seconds", "The last clerk or batch job closed its files at {:.1f} s");
  add_line("/local_locking_resumed_seconds", "Local locking resumed {:.2f} s after the last close");
  add_line("/phases/measured/metrics/operation/per_second", "Operations per second: {:.0f}");
  for (size_t index = 0; summary.contains("restarts") && index < summary["restarts"].size();
       ++index) {
    add_line(fmt::format("/restarts/{}/first_new_lock_seconds", index),
             "First new lock {:.3f} s after the server process started");
    add_line(fmt::format("/restarts/{}/last_reclaim_seconds", index),
             "Last reclaim completed {:.3f} s after the server process started");
    add_line(fmt::format("/restarts/{}/waits_recovered_seconds", index),
             "Desktops' p99 within 10 ms from {:.1f} s after the server process started");
  }
  add_line("/longest_gap/server_grants/seconds", "Longest time without a server grant: {:.3f} s");
  add_line("/longest_gap/writes/seconds", "Longest time without a durable write: {:.3f} s");
  add_line("/peak/stolen_cores", "Peak CPU time taken by the hypervisor: {:.1f} cores");
  add_line("/peak/server_mib", "Peak server memory, without page cache: {:.0f} MiB");
  return text;
}

std::string format_stopped(const Json& rows) {
  std::string text =
      fmt::format("\n{:<26}{:>10}{:>10}{:>10}\n", "desktops that stop", "count", "blocked", "max");
  for (const auto& [name, row] : rows.items()) {
    text += fmt::format("  {:<24}{:>10}{:>10}{:>10}\n", name, row["count"].dump(),
                        row["blocked_count"].dump(), format_milliseconds(row["max_ms"]));
  }
  return text;
}

}  // namespace

std::string format_headline(const Json& summary) {
  const Json::json_pointer handoff_key("/handoff/waits/responsive/p99_ms");
  if (!summary.contains(handoff_key) || !summary.contains("worst_desktop_phase")) return {};
  const Json& worst = summary["worst_desktop_phase"];
  return fmt::format("\nHandoff p99: {} | Desktops' p99: {} (worst phase: {})\n",
                     format_milliseconds(summary[handoff_key]),
                     format_milliseconds(worst["p99_ms"]), worst["phase"].get<std::string>());
}

Json summarize_run(const Measurement& measurement, const history::CheckResult& check) {
  const auto& parameters = measurement.parameters;
  const bool has_passed =
      check.get_violation_count() == 0 && measurement.counters.at("errors") == 0;
  Json summary = {{"workload", measurement.workload},
                  {"passed", has_passed},
                  {"parameters", parameters},
                  {"counters", measurement.counters},
                  {"history",
                   {{"holds", check.get_hold_count()},
                    {"client_granted_holds", check.hold_counts[0]},
                    {"server_granted_holds", check.hold_counts[1]},
                    {"server_local_holds", check.hold_counts[2]},
                    {"updates", check.update_count},
                    {"overlaps", check.overlap_count},
                    {"lost_updates", check.lost_update_count},
                    {"invalid_reads", check.invalid_read_count},
                    {"lost_locks", check.lost_lock_count},
                    {"permitted_lock_losses", check.permitted_loss_count}}}};
  if (!has_passed) return summary;

  if (parameters.at("contended_files") > 0) {
    add_close(measurement, summary);
  } else {
    const double start = parameters.at("throughput_processes") > 0 ? parameters.at("warmup") : 0;
    summary["phases"]["measured"] = describe_phase(measurement, {start, parameters.at("duration")});
    summary["requests_per_operation"]["measured"] =
        describe_traffic(measurement, {start, parameters.at("duration")});
  }
  add_worst_desktop_phase(summary);
  add_stopped(measurement, summary);
  add_availability(measurement, summary);
  for (const auto& [name, member] : {std::pair{"server_cores", &Usage::server_cores},
                                     {"mount_cores", &Usage::mount_cores},
                                     {"machine_cores", &Usage::machine_cores},
                                     {"stolen_cores", &Usage::stolen_cores},
                                     {"server_mib", &Usage::server_mib}}) {
    double peak = 0;
    for (const Usage& usage : measurement.usage) peak = std::max(peak, usage.*member);
    if (peak > 0) summary["peak"][name] = peak;
  }
  return summary;
}

std::string format_summary(const Json& summary) {
  const auto get_parameter = [&](const char* name) {
    return summary["parameters"][name].get<double>();
  };
  std::string text = fmt::format("\nWorkload {}:", summary["workload"].get<std::string>());
  for (const char* name : {"desktops", "files", "contended_files", "clerks", "batch_jobs",
                           "throughput_processes", "responsive_desktop_locks_per_second"}) {
    if (get_parameter(name) > 0) text += fmt::format(" {}={}", name, get_parameter(name));
  }
  text += "\nCounters:";
  for (const auto& [name, count] : summary["counters"].items()) {
    if (count != 0 || name == "lock_messages") text += fmt::format(" {}={}", name, count.dump());
  }
  text += '\n';
  if (summary["passed"] == false) return text + "The run failed, so it has no figures.\n";

  for (const auto& [name, phase] : summary["phases"].items()) {
    if (!phase.contains("metrics")) continue;
    text += format_table(
        fmt::format("{} ({:.1f} to {:.1f} s)", name, phase["start_seconds"].get<double>(),
                    phase["end_seconds"].get<double>()),
        phase["metrics"]);
  }
  if (summary.contains("handoff") && summary["handoff"].contains("waits")) {
    Json rows;
    for (const auto& [name, row] : summary["handoff"]["waits"].items()) {
      if (name.starts_with("responsive") || name == "start_lag") rows[name] = row;
    }
    text += format_table("handoff wait", rows);
  }
  if (summary.contains("stopped")) text += format_stopped(summary["stopped"]);
  if (summary.contains("cost")) text += format_costs(summary["cost"]);
  return text + format_figures(summary);
}

std::string format_timeline_csv(const Measurement& measurement) {
  std::string text = "seconds";
  for (const char* name : kMetricNames) {
    text += fmt::format(",{0}_per_second,{0}_p50_ms,{0}_p99_ms", name);
  }
  const size_t interval_count = measurement.series.begin()->second.histograms.size() - 1;
  for (size_t index = 0; index < interval_count; ++index) {
    const double start = static_cast<double>(index) * measurement.interval;
    text += fmt::format("\n{:.1f}", start);
    for (const char* name : kMetricNames) {
      const Json figures = describe_series(measurement, measurement.series.at(name),
                                           {start, start + measurement.interval});
      for (const char* key : {"per_second", "p50_ms", "p99_ms"}) {
        text += figures.contains(key) ? fmt::format(",{:g}", figures[key].get<double>()) : ",";
      }
    }
  }
  return text + '\n';
}

}  // namespace rangefs::load
