#include "admin/top_command.h"

#include <fmt/format.h>

#include "admin/owner_names.h"
#include "admin/report_json.h"
#include "admin/text_format.h"
#include "state/model/activity_sampler.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr double kMinSampleSeconds = 0.1;
constexpr double kMaxSampleSeconds = 60;

using SortKey = std::pair<uint64_t, uint64_t>;
using SortKeyFunction = SortKey (*)(const ActivityTotals&);

SortKeyFunction find_sort_key_function(std::string_view name) {
  if (name == "bytes") {
    return [](const ActivityTotals& totals) {
      return SortKey{totals.read_bytes + totals.written_bytes, totals.request_count};
    };
  }
  if (name == "requests") {
    return [](const ActivityTotals& totals) { return SortKey{totals.request_count, 0}; };
  }
  if (name == "latency") {
    return [](const ActivityTotals& totals) { return SortKey{totals.max_latency.count(), 0}; };
  }
  return nullptr;
}

AdminJson append_rate_columns(AdminJson row, const ActivityTotals& totals, double seconds) {
  const auto get_rate = [&](uint64_t count) { return static_cast<double>(count) / seconds; };
  row["requests_per_second"] = std::round(10 * get_rate(totals.request_count)) / 10;
  row["read_per_second_bytes"] = std::llround(get_rate(totals.read_bytes));
  row["written_per_second_bytes"] = std::llround(get_rate(totals.written_bytes));
  row["mean_latency_seconds"] = to_seconds(totals.total_latency) /
                                static_cast<double>(std::max<uint64_t>(totals.request_count, 1));
  row["max_latency_seconds"] = to_seconds(totals.max_latency);
  return row;
}

struct TableOptions {
  SortKeyFunction get_sort_key;
  size_t limit;
  double seconds;
};

/// `describe_key` returns the first columns of a row.
template <typename Key>
AdminJson make_table(const absl::flat_hash_map<Key, ActivityTotals>& totals_by_key,
                     const TableOptions& options, const auto& describe_key) {
  std::vector<std::pair<Key, ActivityTotals>> entries{totals_by_key.begin(), totals_by_key.end()};
  const auto end = entries.begin() + std::min(options.limit, entries.size());
  std::ranges::partial_sort(entries, end, std::greater{},
                            [&](const auto& entry) { return options.get_sort_key(entry.second); });
  auto rows = AdminJson::array();
  for (const auto& [key, totals] : std::span{entries.begin(), end}) {
    rows.push_back(append_rate_columns(describe_key(key), totals, options.seconds));
  }
  return rows;
}

AdminJson describe_report(const ActivityReport& report, const Store& store,
                          const TableOptions& options) {
  OwnerNameResolver namer;
  AdminJson result =
      append_rate_columns({{"sample_seconds", options.seconds}}, report.totals, options.seconds);
  result["clients"] = make_table(report.clients, options, [&](uint64_t client_id) {
    const ClientName& client = report.client_names.at(client_id);
    const OwnerName name = namer.resolve_name({.client = client});
    return AdminJson{{"client_id", format_client_id(client_id)},
                     {"host", name.host},
                     {"program", name.program},
                     {"pid", name.process_id == 0 ? AdminJson{} : AdminJson(name.process_id)}};
  });
  result["users"] = make_table(report.users, options, [&](uint32_t uid) {
    return AdminJson{{"user", namer.resolve_name({.uid = uid}).user}};
  });
  result["files"] = make_table(report.files, options, [&](FileId file_id) {
    return AdminJson{{"path", find_path(store, file_id)}};
  });
  return result;
}

}  // namespace

AdminResult report_top_activity(const ServerSlot& slot, const AdminRequest& request) {
  if (!request.may_see_names) return tl::make_unexpected(kNamesHiddenMessage);
  const double seconds = request.arguments.value("seconds", 2.0);
  if (seconds < kMinSampleSeconds || seconds > kMaxSampleSeconds) {
    return tl::make_unexpected(fmt::format("seconds={} must be between {} and {}", seconds,
                                           kMinSampleSeconds, kMaxSampleSeconds));
  }
  const std::string sort_name = request.arguments.value("sort", "bytes");
  const SortKeyFunction get_sort_key = find_sort_key_function(sort_name);
  if (get_sort_key == nullptr) {
    return tl::make_unexpected(
        fmt::format("sort={} must be bytes, requests or latency", make_printable(sort_name)));
  }

  auto attached = slot.wait_for_serving_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  const auto sample = attached->server.start_activity_sample();
  if (!sample) {
    return tl::make_unexpected(
        fmt::format("{} other `top` commands are running, which is the limit",
                    ActivitySampler::kMaxSampleCount));
  }
  const std::weak_ptr<AttachedServer> sampled_server = std::exchange(attached, nullptr);
  const TimePoint start_time = BootClock::now();
  while (to_seconds(BootClock::now() - start_time) < seconds && !sampled_server.expired()) {
    if (!request.report_progress("")) return tl::make_unexpected("the command was interrupted");
    std::this_thread::sleep_for(20ms);
  }
  const double elapsed_seconds = to_seconds(BootClock::now() - start_time);
  const ActivityReport report = sample->get_report();
  attached = sampled_server.lock();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  return describe_report(
      report, attached->store,
      {get_sort_key, request.arguments.value("limit", size_t{10}), elapsed_seconds});
}

}  // namespace rangefs
