#include "load/cost.h"

#include <fmt/format.h>

#include <numeric>

namespace rangefs::load {
namespace {

struct Resource {
  const char* name;
  double Usage::*rate;
  double scale = 1;
};

constexpr std::array kResources{Resource{"messages", &Usage::messages},
                                Resource{"round_trips", &Usage::messages, 0.5},
                                Resource{"callbacks", &Usage::callbacks},
                                Resource{"packets", &Usage::packets},
                                Resource{"switches", &Usage::context_switches},
                                Resource{"server_us", &Usage::server_cores, 1e6},
                                Resource{"mount_us", &Usage::mount_cores, 1e6},
                                Resource{"clients_us", &Usage::client_cores, 1e6}};

/// The seconds from `first` up to, and without, `end`.
struct Seconds {
  size_t first = 0;
  size_t end = 0;

  [[nodiscard]] double get_length() const { return static_cast<double>(end - first); }
};

double sum_usage(const Measurement& measurement, const Resource& resource, Seconds seconds) {
  double total = 0;
  for (size_t index = seconds.first; index < seconds.end; ++index) {
    const Usage& usage = measurement.usage[index];
    const double start_time = index == 0 ? 0 : measurement.usage[index - 1].time;
    total += usage.*resource.rate * resource.scale * (usage.time - start_time);
  }
  return total;
}

double count_completions(const Measurement& measurement, std::initializer_list<const char*> metrics,
                         Seconds seconds) {
  const auto get_index = [&](size_t second) {
    return std::llround(static_cast<double>(second) / measurement.interval);
  };
  double total = 0;
  for (const char* metric : metrics) {
    const auto counts = measurement.series.at(metric).completed_counts.begin();
    total =
        std::accumulate(counts + get_index(seconds.first), counts + get_index(seconds.end), total);
  }
  return total;
}

}  // namespace

nlohmann::ordered_json describe_costs(const Measurement& measurement) {
  const auto& parameters = measurement.parameters;
  const double start = parameters.at("close_start");
  const Seconds quiet{1, static_cast<size_t>(start)};
  const Seconds storm{
      quiet.end,
      static_cast<size_t>(std::ceil(start + std::max(parameters.at("close_arrival"), 1.0)))};
  const Seconds steady{storm.end + 1, static_cast<size_t>(start + parameters.at("close_duration"))};
  const Seconds whole{quiet.end, measurement.usage.size()};
  if (parameters.at("part_count") > 1 || quiet.end <= quiet.first || steady.end <= steady.first ||
      whole.end < steady.end) {
    return {};
  }
  const auto count_later_requests = [&](Seconds seconds) {
    return count_completions(
        measurement, {"clerk_lock", "batch_lock", "stopped_file_lock", "batch_scan"}, seconds);
  };
  const double handoff_count = parameters.at("contended_files");
  nlohmann::ordered_json costs;
  for (const Resource& resource : kResources) {
    const double quiet_rate = sum_usage(measurement, resource, quiet) / quiet.get_length();
    const auto sum_excess = [&](Seconds seconds) {
      return sum_usage(measurement, resource, seconds) - quiet_rate * seconds.get_length();
    };
    const double steady_count = count_later_requests(steady);
    const double later_cost = steady_count > 0 ? sum_excess(steady) / steady_count : 0;
    for (const auto& [name, seconds] :
         {std::pair{"handoff_in_storm", storm}, {"handoff_in_whole_run", whole}}) {
      costs[name][resource.name] =
          (sum_excess(seconds) - later_cost * count_later_requests(seconds)) / handoff_count;
    }
    costs["later_request"][resource.name] = later_cost;
  }
  return costs;
}

std::string format_costs(const nlohmann::ordered_json& costs) {
  std::string text = fmt::format("\n{:<26}", "cost above a normal day");
  for (const Resource& resource : kResources) text += fmt::format("{:>12}", resource.name);
  for (const auto& [name, row] : costs.items()) {
    text += fmt::format("\n  {:<24}", name);
    for (const Resource& resource : kResources) {
      text += fmt::format("{:>12.1f}", row[resource.name].get<double>());
    }
  }
  return text + '\n';
}

}  // namespace rangefs::load
