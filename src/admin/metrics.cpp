#include "admin/metrics.h"

#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <map>

#include "admin/quota_commands.h"
#include "admin/report_json.h"
#include "admin/timeline.h"

namespace rangefs {
namespace {

struct WaitDescription {
  const char* name;
  const char* help;
};

/// Indexed by WaitKind.
constexpr std::array kWaitDescriptions{
    WaitDescription{"recall", "Time from the start of a recall to the return or revocation"},
    WaitDescription{"handoff",
                    "Time from the first attempt of a request that needs a recall of a file until "
                    "it is answered or queues for a lock"},
    WaitDescription{"lock", "Time from the first conflict of a blocking lock request to its grant"},
    WaitDescription{"range",
                    "Time from the first attempt of a request that needs a recall of a range until "
                    "it is answered or queues for a lock"},
};

prometheus::Histogram make_wait_histogram() {
  return prometheus::Histogram{prometheus::Histogram::BucketBoundaries{
      0.0001, 0.0002, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1,
      0.2,    0.5,    1,      2,     5,     10,    30,   60,   100,  200}};
}

/// The upper bound of the bucket that holds the quantile, or `max_seconds` if that is lower. Null
/// for an empty histogram.
AdminJson find_quantile_bound(const prometheus::ClientMetric::Histogram& histogram, double quantile,
                              double max_seconds) {
  for (const auto& bucket : histogram.bucket) {
    if (bucket.cumulative_count > 0 &&
        bucket.cumulative_count >= quantile * histogram.sample_count) {
      return std::min(bucket.upper_bound, max_seconds);
    }
  }
  return nullptr;
}

}  // namespace

WaitHistograms::WaitHistograms()
    : histograms_{make_wait_histogram(), make_wait_histogram(), make_wait_histogram(),
                  make_wait_histogram()} {}

void WaitHistograms::record_wait(WaitKind kind, Duration wait) {
  histograms_.at(static_cast<size_t>(kind)).Observe(to_seconds(std::max(wait, Duration{})));
  raise_maximum(max_nanoseconds_.at(static_cast<size_t>(kind)), wait.count());
}

AdminJson WaitHistograms::summarize_waits() const {
  auto rows = AdminJson::array();
  for (size_t index = 0; index < kWaitDescriptions.size(); ++index) {
    const auto histogram = collect_histogram(index).histogram;
    const auto count = histogram.sample_count;
    const double max_seconds = to_seconds(Duration{max_nanoseconds_[index]});
    rows.push_back(
        {{"kind", kWaitDescriptions[index].name},
         {"count", count},
         {"mean_seconds", count > 0 ? AdminJson(histogram.sample_sum / count) : AdminJson{}},
         {"p50_at_most_seconds", find_quantile_bound(histogram, 0.5, max_seconds)},
         {"p99_at_most_seconds", find_quantile_bound(histogram, 0.99, max_seconds)},
         {"max_seconds", count > 0 ? AdminJson(max_seconds) : AdminJson{}}});
  }
  return rows;
}

std::vector<MetricSample> collect_server_metrics(const AttachedServer& attached) {
  std::vector<MetricSample> samples;
  const auto add_sample = [&](const char* name, const char* help, double value) {
    samples.push_back({name, help, value});
  };
  const ServerStatistics statistics = attached.server.get_statistics();
#define RANGEFS_ADD_COUNTER(name, help) add_sample(#name "_total", help, statistics.name);
#define RANGEFS_ADD_GAUGE(name, help) add_sample(#name, help, statistics.name);
  RANGEFS_SERVER_COUNTERS(RANGEFS_ADD_COUNTER)
  RANGEFS_SERVER_GAUGES(RANGEFS_ADD_GAUGE)
#undef RANGEFS_ADD_COUNTER
#undef RANGEFS_ADD_GAUGE

  const GraceReport grace = attached.server.get_grace_report();
  add_sample("grace_remaining_seconds", "Time until the grace period ends, or 0",
             grace.is_active ? to_seconds(grace.remaining) : 0);
  add_sample("grace_missing_clients", "Clients that have not finished reclaiming",
             grace.is_active ? grace.missing_clients.size() : 0);
  const SpaceUsage space = attached.store.get_space_usage();
  add_sample("files", "Files and directories", space.file_count);
  add_sample("disk_size_bytes", "Size of the data directory's file system", space.total_bytes);
  add_sample("disk_available_bytes", "Space available for file data", space.available_bytes);
  add_quota_metrics(attached.store, samples);
  return samples;
}

std::string format_metrics(const std::vector<MetricSample>& samples, const WaitHistograms& waits) {
  using prometheus::MetricType;
  std::vector<prometheus::MetricFamily> families;
  std::map<std::string_view, size_t> family_indexes;
  for (const auto& sample : samples) {
    const auto [entry, is_new] = family_indexes.try_emplace(sample.name, families.size());
    if (is_new) {
      const auto type = sample.name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
      families.push_back({"rangefs_" + sample.name, sample.help, type, {}});
    }
    auto& metric = families[entry->second].metric.emplace_back();
    metric.counter.value = metric.gauge.value = sample.value;
    for (const auto& [name, value] : sample.labels) metric.label.push_back({name, value});
  }
  for (size_t index = 0; index < kWaitDescriptions.size(); ++index) {
    const auto& [name, help] = kWaitDescriptions[index];
    families.push_back({fmt::format("rangefs_{}_wait_seconds", name),
                        help,
                        MetricType::Histogram,
                        {waits.collect_histogram(index)}});
  }
  return prometheus::TextSerializer{}.Serialize(families);
}

}  // namespace rangefs
