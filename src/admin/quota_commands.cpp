#include "admin/quota_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <charconv>

#include "access/user_database.h"
#include "admin/durable_changes.h"
#include "storage/io_error.h"

namespace rangefs {
namespace {

using enum QuotaTarget::Kind;

constexpr double kNearlyFullFraction = 0.9;

const char* get_kind_name(QuotaTarget target) { return target.kind == kTree ? "tree" : "user"; }

std::string format_target(const Store& store, QuotaTarget target) {
  return target.kind == kTree ? find_path(store, target.id) : format_user(target.id);
}

/// Of the limit that is closest to being reached.
double get_used_fraction(const Quota& quota) {
  const auto divide = [](uint64_t used_count, std::optional<uint64_t> limit) {
    return limit ? static_cast<double>(used_count) / std::max<uint64_t>(*limit, 1) : 0;
  };
  return std::max(divide(quota.usage.byte_count, quota.limits.max_bytes),
                  divide(quota.usage.file_count, quota.limits.max_files));
}

AdminJson describe_quotas(const Store& store, std::vector<Quota> quotas) {
  const auto describe_limit = [](std::optional<uint64_t> limit) {
    return limit ? AdminJson(*limit) : AdminJson{};
  };
  std::ranges::stable_sort(quotas, std::greater{}, get_used_fraction);
  auto rows = AdminJson::array();
  for (const Quota& quota : quotas) {
    rows.push_back({{"kind", get_kind_name(quota.target)},
                    {"name", format_target(store, quota.target)},
                    {"id", quota.target.id},
                    {"used_bytes", quota.usage.byte_count},
                    {"limit_bytes", describe_limit(quota.limits.max_bytes)},
                    {"files", quota.usage.file_count},
                    {"file_limit", describe_limit(quota.limits.max_files)},
                    {"percent", static_cast<int>(std::min(100 * get_used_fraction(quota), 999.0))},
                    {"refusals", quota.refusal_count}});
  }
  AdminJson result{{"quotas", std::move(rows)}};
  if (store.is_charging_files()) {
    result["note"] = "the usage of a new quota is still too low";
  } else if (const uint64_t count = store.get_uncounted_file_count(); count > 0) {
    result["note"] = fmt::format(
        "the usage is an upper bound until the blocks of {} older files are counted", count);
  }
  return result;
}

/// Replaces `limit` if the argument `name` is present.
tl::expected<void, std::string> parse_limit(const AdminJson& arguments, const char* name,
                                            std::string_view units,
                                            std::optional<uint64_t>& limit) {
  if (!arguments.contains(name)) return {};
  const std::string text = arguments.at(name);
  limit.reset();
  if (text == "none") return {};
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const std::string suffix = absl::AsciiStrToUpper(text.substr(end - text.data()));
  const std::string unit{absl::StripSuffix(suffix, "IB")};
  const size_t unit_index = unit.size() == 1 ? units.find(unit) : std::string_view::npos;
  const size_t shift = suffix.empty() ? 0 : 10 * (unit_index + 1);
  if (error != std::errc{} || (!suffix.empty() && unit_index == std::string_view::npos) ||
      value > uint64_t{INT64_MAX} >> shift) {
    return tl::make_unexpected(
        fmt::format("{}={} must be `none`, or a whole number below 2^63{}", name, text,
                    units.empty() ? "" : " with an optional unit: K, M, G, T or P"));
  }
  limit = value << shift;
  return {};
}

tl::expected<QuotaTarget, std::string> find_tree(const AttachedServer& attached,
                                                 const std::string& path) {
  const auto file = find_file(attached.store, path);
  if (!file) return tl::make_unexpected(file.error());
  if (is_referral(*file) || (file->volume_id == 0 && !attached.server.holds_namespace_root())) {
    return tl::make_unexpected(fmt::format(
        "another group holds path={}; run the command on its primary (`rangefs cluster status` "
        "names it)",
        path));
  }
  return QuotaTarget{kTree, file->file_id};
}

std::vector<Quota> select_quotas(const Store& store, QuotaTarget target) {
  std::vector<Quota> quotas = store.list_quotas();
  std::erase_if(quotas, [&](const Quota& quota) { return quota.target != target; });
  return quotas;
}

tl::expected<void, std::string> change_limits(Store& store, QuotaTarget target,
                                              const AdminJson& arguments) {
  const std::vector<Quota> previous = select_quotas(store, target);
  QuotaLimits limits = previous.empty() ? QuotaLimits{} : previous.front().limits;
  RANGEFS_RETURN_IF_ERROR(parse_limit(arguments, "bytes", "KMGTP", limits.max_bytes));
  RANGEFS_RETURN_IF_ERROR(parse_limit(arguments, "files", "", limits.max_files));
  const auto position = store.set_quota(target, limits);
  if (position) return {};
  if (position.error() == StoreError::kTooManyLinks) {
    return tl::make_unexpected(fmt::format("there are {} quotas already", Store::kMaxQuotaCount));
  }
  if (position.error() == StoreError::kIo) return tl::make_unexpected(kNotServingMessage);
  return tl::make_unexpected(fmt::format("path={} is no directory", arguments.value("path", "")));
}

}  // namespace

AdminResult list_quotas(AttachedServer& attached, const AdminJson& /*arguments*/) {
  return describe_quotas(attached.store, attached.store.list_quotas());
}

AdminResult set_quota(const ServerSlot& slot, const AdminRequest& request) {
  const AdminJson& arguments = request.arguments;
  if (arguments.contains("path") == arguments.contains("user")) {
    return tl::make_unexpected("name either a PATH or a --user");
  }
  if (arguments.value("path", "/").empty()) return tl::make_unexpected("PATH must not be empty");
  if (!arguments.contains("bytes") && !arguments.contains("files")) {
    return tl::make_unexpected("give a limit with --bytes or --files");
  }
  tl::expected<QuotaTarget, std::string> target;
  if (arguments.contains("user")) {
    const std::string name = arguments.at("user");
    const auto uid = find_user_id(name);
    if (!uid) return tl::make_unexpected(fmt::format("user={} is unknown on this host", name));
    target = QuotaTarget{kUser, *uid};
  }
  auto attached = slot.wait_for_serving_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  if (arguments.contains("path")) target = find_tree(*attached, arguments.at("path"));
  RANGEFS_RETURN_IF_ERROR(target);
  RANGEFS_RETURN_IF_ERROR(change_limits(attached->store, *target, arguments));
  RANGEFS_RETURN_IF_ERROR(wait_until_durable(slot, std::exchange(attached, nullptr)));
  while ((attached = slot.get_server()) && request.report_progress("")) {
    const Store& store = attached->store;
    if (!store.is_charging_files()) return describe_quotas(store, select_quotas(store, *target));
    attached.reset();
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
  return AdminJson{{"note", "the quota is set; `rangefs admin quotas` shows its usage"}};
}

void add_quota_metrics(const Store& store, std::vector<MetricSample>& samples) {
  samples.push_back({"uncounted_files", "Files whose usage is an upper bound until it is counted",
                     static_cast<double>(store.get_uncounted_file_count())});
  for (const Quota& quota : store.list_quotas()) {
    const auto add_sample = [&](const char* name, const char* help, std::optional<uint64_t> value) {
      if (!value) return;
      samples.push_back(
          {name,
           help,
           static_cast<double>(*value),
           {{"kind", get_kind_name(quota.target)}, {"id", std::to_string(quota.target.id)}}});
    };
    add_sample("quota_used_bytes", "Bytes charged to a quota", quota.usage.byte_count);
    add_sample("quota_limit_bytes", "A quota's limit on bytes", quota.limits.max_bytes);
    add_sample("quota_used_files", "Files charged to a quota", quota.usage.file_count);
    add_sample("quota_limit_files", "A quota's limit on files", quota.limits.max_files);
    add_sample("quota_refusals_total", "Changes that a quota refused", quota.refusal_count);
  }
}

void add_quota_warning(const Store& store, std::vector<std::string>& warnings) {
  const auto count = std::ranges::count_if(store.list_quotas(), [](const Quota& quota) {
    return get_used_fraction(quota) >= kNearlyFullFraction;
  });
  if (count == 0) return;
  warnings.push_back(
      fmt::format("quotas that are at least {:.0f}% used: {}; `rangefs admin quotas` names them",
                  100 * kNearlyFullFraction, count));
}

}  // namespace rangefs
