#include "load/workload.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <set>
#include <sstream>

namespace rangefs::load {
namespace {

constexpr double kMaxSeconds = 3600;
constexpr double kMaxSkew = 0.99;
constexpr double kMaxProcessCount = 1e6;
constexpr double kMaxFileCount = 1e7;
constexpr int kMaxBaseCount = 8;

/// The values of a workload by dotted key. Each `read_` function leaves `target` unchanged if the
/// key is absent.
class Settings {
 public:
  Settings(const std::filesystem::path& path, const std::vector<std::string>& overrides,
           double scale)
      : scale_(scale) {
    add_file(path, kMaxBaseCount);
    for (const std::string& text : overrides) add_override(text);
  }

  template <typename T>
  void read_number(const std::string& key, T& target, double minimum, double maximum) {
    if (const toml::node* node = take_value(key)) {
      target = convert_number<T>(key, *node, minimum, maximum);
    }
  }

  void read_scaled(const std::string& key, uint32_t& target, double maximum) {
    read_number(key, target, 0, maximum);
    if (target > 0 && !overridden_keys_.contains(key)) {
      target = std::clamp(std::round(target * scale_), 1.0, maximum);
    }
  }

  void read_seconds(const std::string& key, Duration& target, double minimum = 0) {
    double seconds = convert_to_seconds(target);
    read_number(key, seconds, minimum, kMaxSeconds);
    target = convert_from_seconds(seconds);
  }

  void read_flag(const std::string& key, bool& target) {
    if (const toml::node* node = take_value(key)) {
      if (!node->is_boolean()) reject_value(key, *node, "true or false");
      target = **node->as_boolean();
    }
  }

  template <typename T>
  void read_choice(const std::string& key, T& target, const std::vector<std::string>& names) {
    if (const toml::node* node = take_value(key)) {
      const auto name = std::find(names.begin(), names.end(), node->value_or(std::string{}));
      if (name == names.end()) {
        reject_value(key, *node, fmt::format("one of {}", fmt::join(names, ", ")));
      }
      target = static_cast<T>(name - names.begin());
    }
  }

  template <typename T>
  void read_list(const std::string& key, std::vector<T>& target) {
    const toml::node* node = take_value(key);
    if (node == nullptr) return;
    if (!node->is_array()) reject_value(key, *node, "an array");
    target.clear();
    for (const toml::node& element : *node->as_array()) {
      if constexpr (std::is_same_v<T, Duration>) {
        target.push_back(
            convert_from_seconds(convert_number<double>(key, element, 0, kMaxSeconds)));
      } else {
        if (!element.is_string()) reject_value(key, element, "a string");
        target.push_back(**element.as_string());
      }
    }
  }

  void reject_unread_keys() const {
    if (!values_.empty()) {
      throw std::runtime_error(fmt::format("unknown workload key {}", values_.begin()->first));
    }
  }

 private:
  /// Adds the values of the file that the key `base` names, and then the file's own.
  void add_file(const std::filesystem::path& path, int max_base_count) {
    try {
      toml::table& document = documents_.emplace_back(toml::parse_file(path.string()));
      if (const auto base = document["base"].value<std::string>()) {
        if (max_base_count == 0) {
          throw std::runtime_error(
              fmt::format("{}: base={} is nested too deeply", path.string(), *base));
        }
        add_file(path.parent_path() / *base, max_base_count - 1);
        document.erase("base");
      }
      add_values(document, "");
    } catch (const toml::parse_error& error) {
      throw std::runtime_error(
          fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
    }
  }

  void add_values(const toml::table& table, const std::string& prefix) {
    for (const auto& [name, node] : table) {
      const std::string key = prefix + std::string(name.str());
      if (node.is_table()) {
        add_values(*node.as_table(), key + ".");
      } else {
        values_[key] = &node;
      }
    }
  }

  void add_override(const std::string& text) {
    const size_t separator = text.find('=');
    if (separator == std::string::npos) {
      throw std::runtime_error(fmt::format("--set {} is not KEY=VALUE", text));
    }
    const std::string key = text.substr(0, separator);
    const std::string value = text.substr(separator + 1);
    try {
      documents_.push_back(toml::parse("value = " + value));
    } catch (const toml::parse_error&) {
      documents_.push_back(toml::table{{"value", value}});  // A string needs no quotes.
    }
    values_[key] = documents_.back().get("value");
    overridden_keys_.insert(key);
  }

  const toml::node* take_value(const std::string& key) {
    const auto entry = values_.extract(key);
    return entry ? entry.mapped() : nullptr;
  }

  template <typename T>
  static T convert_number(const std::string& key, const toml::node& node, double minimum,
                          double maximum) {
    const std::optional<T> value = node.is_number() ? node.value<T>() : std::nullopt;
    if (!value || !(*value >= minimum && *value <= maximum)) {
      reject_value(
          key, node,
          fmt::format("{} from {} to {}", std::is_integral_v<T> ? "an integer" : "a number",
                      minimum, maximum));
    }
    return *value;
  }

  [[noreturn]] static void reject_value(const std::string& key, const toml::node& node,
                                        const std::string& expectation) {
    std::ostringstream value;
    value << toml::toml_formatter(node);
    throw std::runtime_error(fmt::format("{}={} must be {}", key, value.str(), expectation));
  }

  double scale_;
  std::deque<toml::table> documents_;
  std::map<std::string, const toml::node*> values_;
  std::set<std::string> overridden_keys_;
};

void read_section(Settings& settings, Workload::Files& files) {
  settings.read_scaled("files.count", files.count, kMaxFileCount);
  settings.read_number("files.size_mib", files.size_mib, 1, 1 << 20);
  settings.read_number("files.data_kib", files.data_kib, 8, 1 << 30);
  settings.read_number("files.aging_updates", files.aging_updates, 0, 1e6);
  settings.read_number("files.record_skew", files.record_skew, 0, kMaxSkew);
  settings.read_number("files.owner_uid", files.owner_uid, 0, 1e9);
  settings.read_flag("files.has_acls", files.has_acls);
  settings.read_list("files.volumes", files.volumes);
  settings.read_number("files.volume_skew", files.volume_skew, 0, kMaxSkew);
}

void read_section(Settings& settings, Workload::Desktops& desktops) {
  settings.read_scaled("desktops.count", desktops.count, kMaxProcessCount);
  settings.read_choice("desktops.interface", desktops.interface, {"library", "mount"});
  settings.read_number("desktops.users_per_file", desktops.users_per_file, 1, 100);
  settings.read_seconds("desktops.file_session_seconds", desktops.file_session);
  settings.read_number("desktops.working_set_records", desktops.working_set_records, 1, 1e8);
  settings.read_number("desktops.read_fraction", desktops.read_fraction, 0, 1);
  settings.read_number("desktops.cold_read_fraction", desktops.cold_read_fraction, 0, 1);
  settings.read_number("desktops.locks_per_second", desktops.locks_per_second, 0, 1e6);
  settings.read_number("desktops.burst", desktops.burst, 1, 1000);
  settings.read_number("desktops.held_locks", desktops.held_locks, 0, 1e6);
  settings.read_number("desktops.file_skew", desktops.file_skew, 0, kMaxSkew);
  settings.read_number("desktops.shared_fraction", desktops.shared_fraction, 0, 1);
  settings.read_number("desktops.update_fraction", desktops.update_fraction, 0, 1);
  settings.read_number("desktops.keep_fraction", desktops.keep_fraction, 0, 1);
  settings.read_number("desktops.slow_fraction", desktops.slow_fraction, 0, 1);
  settings.read_number("desktops.paused_fraction", desktops.paused_fraction, 0, 1);
  settings.read_number("desktops.paused_stride", desktops.paused_stride, 0, 1000);
  settings.read_number("desktops.non_reading_fraction", desktops.non_reading_fraction, 0, 1);
  settings.read_seconds("desktops.slow_stop_seconds", desktops.slow_stop, 0.01);
  settings.read_seconds("desktops.pause_seconds", desktops.pause);
  settings.read_number("desktops.late_paused_fraction", desktops.late_paused_fraction, 0, 1);
  settings.read_seconds("desktops.late_pause_delay_seconds", desktops.late_pause_delay);
  settings.read_seconds("desktops.late_pause_seconds", desktops.late_pause);
}

void read_section(Settings& settings, Workload::Close& close) {
  settings.read_scaled("close.file_count", close.file_count, kMaxFileCount);
  settings.read_scaled("close.clerks", close.clerks, kMaxProcessCount);
  settings.read_scaled("close.batch_jobs", close.batch_jobs, kMaxProcessCount);
  settings.read_choice("close.batch_interface", close.batch_interface, {"library", "mount"});
  settings.read_seconds("close.start_seconds", close.start);
  settings.read_seconds("close.arrival_seconds", close.arrival);
  settings.read_seconds("close.duration_seconds", close.duration);
  settings.read_number("close.clerk_updates_per_second", close.clerk_updates_per_second, 0, 1e6);
  settings.read_number("close.batch_updates_per_second", close.batch_updates_per_second, 0, 1e6);
  settings.read_number("close.scan_records_per_second", close.scan_records_per_second, 0, 1e6);
  settings.read_number("close.file_skew", close.file_skew, 0, kMaxSkew);
  settings.read_number("close.probe_fraction", close.probe_fraction, 0, 1);
  settings.read_number("close.threads", close.threads, 1, 256);
  settings.read_flag("close.connects_to_all_groups", close.connects_to_all_groups);
}

void read_section(Settings& settings, Workload::Throughput& load) {
  settings.read_scaled("throughput.library_processes", load.library_processes, kMaxProcessCount);
  settings.read_scaled("throughput.mount_processes", load.mount_processes, kMaxProcessCount);
  settings.read_scaled("throughput.wire_processes", load.wire_processes, kMaxProcessCount);
  settings.read_flag("throughput.polls_for_replies", load.polls_for_replies);
  settings.read_choice(
      "throughput.operation", load.operation,
      {"lock", "local_lock", "update", "open", "race", "range_race", "open_update"});
  settings.read_number("throughput.operations_per_second", load.operations_per_second, 0, 1e8);
  settings.read_number("throughput.file_count", load.file_count, 1, kMaxFileCount);
  settings.read_number("throughput.files_per_process", load.files_per_process, 1, 2000);
  settings.read_number("throughput.file_skew", load.file_skew, 0, kMaxSkew);
  settings.read_number("throughput.shared_fraction", load.shared_fraction, 0, 1);
  settings.read_seconds("throughput.warmup_seconds", load.warmup);
}

void require_at_most(std::string_view name, double value, std::string_view limit_name,
                     double limit) {
  if (value > limit) {
    throw std::runtime_error(
        fmt::format("{}={} must be at most {}={}", name, value, limit_name, limit));
  }
}

void validate_workload(Workload& workload) {
  const auto& [name, seed, duration, use_delegations, cache_mib, files, desktops, close, bystanders,
               load, server] = workload;
  const double seconds = convert_to_seconds(duration);
  if (desktops.count + bystanders.count + load.get_process_count() == 0) {
    throw std::runtime_error("the workload has no desktops, bystanders or throughput processes");
  }
  if (files.volumes.empty()) throw std::runtime_error("files.volumes must not be empty");
  if (files.count > 0 && desktops.count == 0) {
    throw std::runtime_error(fmt::format("files.count={} needs desktops.count", files.count));
  }
  if (desktops.count > 0) {
    require_at_most("desktops.count", desktops.count, "files.count", files.count);
    const uint32_t files_per_desktop = files.count / desktops.count;
    require_at_most("desktops.held_locks", desktops.held_locks,
                    "64 * files.size_mib * files per desktop",
                    64.0 * files.size_mib * files_per_desktop);
    require_at_most("files.data_kib", files.data_kib, "1024 * files.size_mib",
                    1024.0 * files.size_mib);
    const double stopped_fraction = desktops.slow_fraction + desktops.paused_fraction +
                                    desktops.non_reading_fraction + desktops.late_paused_fraction;
    if ((stopped_fraction > 0 || desktops.paused_stride > 0) &&
        (desktops.users_per_file > 1 || desktops.interface == Interface::kMount)) {
      throw std::runtime_error(
          "desktops that stop need desktops.users_per_file=1 and desktops.interface=library");
    }
  }
  require_at_most("close.file_count", close.file_count, "files.count", files.count);
  if (close.file_count > 0) {
    if (close.clerks + close.batch_jobs == 0) {
      throw std::runtime_error("close.file_count needs close.clerks or close.batch_jobs");
    }
    require_at_most("close.arrival_seconds", convert_to_seconds(close.arrival),
                    "close.duration_seconds", convert_to_seconds(close.duration));
    require_at_most("close.start_seconds + close.duration_seconds",
                    convert_to_seconds(close.start + close.duration), "duration_seconds", seconds);
  } else {
    workload.close.clerks = workload.close.batch_jobs = 0;
  }
  if (load.get_process_count() > 0) {
    require_at_most("throughput.warmup_seconds + 0.1", convert_to_seconds(load.warmup) + 0.1,
                    "duration_seconds", seconds);
  }
  for (const Duration kill_time : server.kill_times) {
    require_at_most("server.kill_at_seconds + server.downtime_seconds",
                    convert_to_seconds(kill_time + server.downtime), "duration_seconds", seconds);
  }
}

}  // namespace

Workload read_workload(const std::filesystem::path& path, const std::vector<std::string>& overrides,
                       double scale) {
  Settings settings(path, overrides, scale);
  Workload workload{.name = path.stem()};
  settings.read_number("seed", workload.seed, 0, UINT32_MAX);
  settings.read_seconds("duration_seconds", workload.duration, 0.1);
  settings.read_flag("delegations", workload.use_delegations);
  settings.read_number("cache_mib", workload.cache_mib, 0, 1 << 20);
  read_section(settings, workload.files);
  read_section(settings, workload.desktops);
  read_section(settings, workload.close);
  read_section(settings, workload.throughput);
  settings.read_scaled("bystanders.count", workload.bystanders.count, kMaxProcessCount);
  settings.read_number("bystanders.operations_per_second",
                       workload.bystanders.operations_per_second, 0.1, 1e6);
  settings.read_number("server.lease_seconds", workload.server.lease_seconds, 1, kMaxSeconds);
  settings.read_number("server.memory_limit_mib", workload.server.memory_limit_mib, 0, 1e8);
  settings.read_number("server.snapshots", workload.server.snapshots, 0, 1000);
  settings.read_number("server.updates_per_snapshot", workload.server.updates_per_snapshot, 1, 1e6);
  settings.read_flag("server.runs_backup", workload.server.runs_backup);
  settings.read_list("server.kill_at_seconds", workload.server.kill_times);
  settings.read_seconds("server.downtime_seconds", workload.server.downtime);
  settings.reject_unread_keys();
  validate_workload(workload);
  return workload;
}

}  // namespace rangefs::load
