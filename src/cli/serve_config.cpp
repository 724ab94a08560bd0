#include "cli/serve_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>
#include <set>
#include <sstream>

#include "access/rule_parser.h"
#include "base/scheduling.h"
#include "cli/decimal_option.h"
#include "cli/serve_settings.h"
#include "cluster/rule_publication.h"
#include "mount/mountpoint.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

/// The keys that make up the AccessPolicy.
constexpr std::array<std::string_view, 10> kReloadedKeys{
    "allow_network", "root_squash", "tls_certificate", "tls_key",       "tls_ca",
    "tls_crl",       "require_tls", "trusted_users",   "monitor_users", "trust_allowed_networks"};

/// Caught by `load_config`.
struct ConfigError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// A ".." can lead through the mountpoint, whose mount answers only once it has reached the data
/// directory. So no ".." is looked up. Other symbolic links stay in the path.
fs::path resolve_parent_components(const fs::path& path) {
  fs::path resolved_path;
  for (const fs::path& component : path) {
    if (component == "..") {
      if (const auto directory = mount::resolve_mountpoint(resolved_path)) {
        resolved_path = directory->parent_path();
        continue;
      }
    }
    if (component != ".") resolved_path /= component;
  }
  return resolved_path;
}

/// Whether the lookup of `path`, with the targets of its symbolic links, enters `mountpoint`, which
/// is canonical. Looks up nothing there, because its mount may be waiting for this server.
bool leads_through(const fs::path& path, const fs::path& mountpoint, int link_count = 0) {
  constexpr int kMaxLinkCount = 40;
  fs::path directory;
  for (const fs::path& component : path) {
    const auto canonical = mount::resolve_mountpoint(directory);
    if (canonical == mountpoint) return true;
    if (!canonical && !directory.empty()) return false;
    directory /= component;
    // Unlike `fs::read_symlink`, this does not ask a mount for the attributes of its root.
    std::array<char, PATH_MAX> target{};
    if (link_count < kMaxLinkCount &&
        readlink(directory.c_str(), target.data(), target.size() - 1) > 0 &&
        leads_through(canonical.value_or("") / target.data(), mountpoint, link_count + 1)) {
      return true;
    }
  }
  return mount::resolve_mountpoint(directory) == mountpoint;
}

std::string get_option_name(std::string_view key) {
  return "--" + absl::StrReplaceAll(std::string(key), {{"_", "-"}});
}

template <typename Field>
void declare_option(CLI::App& command, const SettingInfo& info, Field& field) {
  const std::string name = get_option_name(info.key);
  const std::string help(info.help);
  if constexpr (std::is_same_v<Field, bool>) {
    command.add_flag(name + ",!--no-" + name.substr(2), field, help + (field ? " (default)" : ""));
  } else if constexpr (std::is_same_v<Field, fs::path>) {
    command
        .add_option_function<std::string>(
            name, [&field](const std::string& text) { field = text; }, help)
        ->type_name(std::string(info.value_name));
  } else {
    CLI::Option* option = command.add_option(name, field, help);
    option->type_name(std::string(info.value_name))->allow_extra_args(false);
    if constexpr (std::is_integral_v<Field>) option->transform(strip_leading_zeros);
    if (field != Field{}) option->capture_default_str();
  }
}

/// Each overload assigns `field`, or returns a description of the expected type.
using TypeError = std::optional<std::string_view>;

template <typename Value>
TypeError read_scalar(const toml::node& node, Value& field, std::string_view description) {
  const auto value = node.value_exact<Value>();
  if (!value) return description;
  field = *value;
  return std::nullopt;
}

TypeError read_value(const toml::node& node, bool& field) {
  return read_scalar(node, field, "true or false, without quotes");
}

TypeError read_value(const toml::node& node, int64_t& field) {
  return read_scalar(node, field, "an integer, without quotes");
}

TypeError read_value(const toml::node& node, std::string& field) {
  return read_scalar(node, field, "a string in quotes");
}

TypeError read_value(const toml::node& node, fs::path& field) {
  std::string text;
  if (const TypeError error = read_value(node, text)) return error;
  field = text.empty() ? fs::path{} : fs::path(*node.source().path).parent_path() / text;
  return std::nullopt;
}

TypeError read_value(const toml::node& node, std::vector<std::string>& field) {
  constexpr std::string_view kDescription = "a string or an array of strings";
  field.clear();
  if (!node.is_array()) return read_scalar(node, field.emplace_back(), kDescription);
  for (const toml::node& element : *node.as_array()) {
    if (read_value(element, field.emplace_back())) return kDescription;
  }
  return std::nullopt;
}

template <typename Field>
std::string format_value(const Field& field) {
  if constexpr (std::is_same_v<Field, fs::path>) {
    return field;
  } else if constexpr (std::is_same_v<Field, std::vector<std::string>>) {
    return fmt::to_string(fmt::join(field, ","));
  } else {
    return fmt::to_string(field);
  }
}

/// Merges the configuration file into the settings, and converts them.
class ConfigLoader {
 public:
  ConfigLoader(const CLI::App& command, ServeSettings settings)
      : command_(command), settings_(std::move(settings)) {}

  void read_file(const std::string& path) {
    if (std::error_code error; !fs::exists(path, error) || fs::is_directory(path, error)) {
      throw ConfigError(fmt::format("--config: \"{}\" is not a readable file", path));
    }
    toml::table table;
    try {
      table = toml::parse_file(path);
    } catch (const toml::parse_error& error) {
      throw ConfigError(fmt::format("{}:{}:{}: invalid TOML (the file must be UTF-8): {}", path,
                                    error.source().begin.line, error.source().begin.column,
                                    error.description()));
    }
    for (const auto& [key, node] : table) {
      if (key == "client") {
        read_rules(node);
        continue;
      }
      read_key(fmt::format("{}:{}: {}", path, key.source().begin.line, key.str()), key.str(), node);
    }
    if (!origins_.contains("listen")) return;
    for (std::string& text : settings_.listen) {
      if (const auto endpoint = parse_endpoint(text); endpoint && endpoint->is_unix()) {
        text = format_endpoint({.unix_path = fs::path(path).parent_path() / endpoint->unix_path});
      }
    }
  }

  ServeConfig convert_settings() {
    settings_.visit_fields([this]<typename Field>(const SettingInfo& info, const Field& field) {
      if constexpr (std::is_same_v<Field, int64_t>) {
        if (field < info.minimum || field > info.maximum) {
          reject(info.key,
                 fmt::format("{} is not between {} and {}", field, info.minimum, info.maximum));
        }
      }
    });
    if (settings_.data_dir.empty()) {
      throw ConfigError("--data-dir, or data_dir in the file given by --config, is required");
    }
    if (!std::set<std::string>{"debug", "info", "warning", "error"}.contains(settings_.log_level)) {
      reject("log_level",
             fmt::format("\"{}\" is not debug, info, warning or error", settings_.log_level));
    }
    if (settings_.group_config.empty() != settings_.node.empty()) {
      reject(settings_.node.empty() ? "group_config" : "node",
             "group_config and node must be set together");
    }
    if (!settings_.group_config.empty()) {
      const auto encoded =
          encode_publication({.member = settings_.node, .rules = rule_text_, .time_us = INT64_MAX});
      if (!encoded) throw ConfigError(encoded.error());
    }
    ServeConfig config{.data_directory = fs::absolute(settings_.data_dir),
                       .transport = convert_transport_settings(),
                       .nfs = convert_nfs_settings(),
                       .group_config = settings_.group_config,
                       .node_name = settings_.node,
                       .log_level = settings_.log_level,
                       .access = convert_access_settings(),
                       .rule_text = rule_text_};
    settings_.visit_fields([&](const SettingInfo& info, const auto& field) {
      if (std::ranges::count(kReloadedKeys, info.key) > 0) return;
      config.fixed_settings.emplace(info.key, format_value(field));
    });
    config.store.log_bytes = settings_.log_size_mib << 20;
    config.store.max_log_bytes = settings_.max_log_size_mib << 20;
    config.store.scrub_bytes_per_second = settings_.scrub_mib_per_second << 20;
    config.store.write_buffer_bytes =
        std::min(config.store.write_buffer_bytes, config.store.log_bytes / 4);
    if (!settings_.store_id_file.empty()) {
      config.store_id_file = fs::absolute(settings_.store_id_file);
    }
    if (!settings_.mount.empty()) {
      config.mountpoint = resolve_parent_components(fs::absolute(settings_.mount));
      config.data_directory = resolve_parent_components(config.data_directory);
      if (const auto mountpoint = mount::resolve_mountpoint(config.mountpoint);
          mountpoint && leads_through(config.data_directory, *mountpoint)) {
        reject("data_dir", fmt::format("\"{}\" leads through mount={}, which would wait for "
                                       "itself; use a path that does not",
                                       config.data_directory.native(), mountpoint->native()));
      }
    }
    config.mount_allows_shared_mappings = settings_.mount_shared_mappings;
    if (!settings_.monitor.empty()) {
      config.monitor = unwrap("monitor", parse_endpoint(settings_.monitor));
      if (config.monitor->is_unix() ||
          !settings_.monitor.ends_with(fmt::format(":{}", config.monitor->port))) {
        reject("monitor", fmt::format("\"{}\" is not HOST:PORT", settings_.monitor));
      }
      if (!is_loopback_host(config.monitor->host)) {
        require_protection("monitor", "could read the names of all files and clients");
      }
    }
    return config;
  }

 private:
  void read_rules(const toml::node& tables) {
    auto rules = parse_client_rules(tables);
    if (!rules) throw ConfigError(rules.error());
    rules_ = std::move(*rules);
    std::ostringstream text;
    text << toml::table{{"client", *tables.as_array()}};
    rule_text_ = std::move(text).str();
  }

  void read_key(const std::string& origin, std::string_view key, const toml::node& node) {
    const std::string canonical_key =
        absl::AsciiStrToLower(absl::StrReplaceAll(std::string(key), {{"-", "_"}}));
    bool is_known = false;
    settings_.visit_fields([&](const SettingInfo& info, auto& field) {
      if (info.key != canonical_key) return;
      if (info.key != key) throw ConfigError(fmt::format("{}: write it as {}", origin, info.key));
      is_known = true;
      auto value = field;
      if (const TypeError error = read_value(node, value)) {
        throw ConfigError(fmt::format("{}: the value must be {}", origin, *error));
      }
      if (command_.count(get_option_name(key)) > 0) return;
      field = std::move(value);
      origins_[info.key] = origin;
    });
    if (is_known) return;
    throw ConfigError(fmt::format(
        "{}: {}", origin,
        node.is_table() ? "the file has no sections but [[client]]; write this at the top level"
                        : "unknown key; the keys are the options of `rangefs serve --help`, with "
                          "_ for -"));
  }

  [[noreturn]] void reject(std::string_view key, std::string_view reason) const {
    const auto origin = origins_.find(key);
    throw ConfigError(fmt::format(
        "{}: {}", origin != origins_.end() ? origin->second : get_option_name(key), reason));
  }

  /// For a setting that admits other hosts. `risk` is what their users could then do.
  void require_protection(std::string_view key, std::string_view risk) const {
    if (settings_.require_tls || settings_.trust_allowed_networks) return;
    reject(key, fmt::format("every user of another host {}; set require_tls (--require-tls), or "
                            "trust_allowed_networks (--trust-allowed-networks) to accept that",
                            risk));
  }

  template <typename Value>
  Value unwrap(std::string_view key, NetResult<Value> result) const {
    if (!result) reject(key, result.error().message);
    return std::move(*result);
  }

  /// The other cores are for the store's threads and the loop of the Unix socket peers.
  static size_t choose_thread_count() {
    const size_t cpu_count = count_usable_cpus();
    return cpu_count - cpu_count / 5;
  }

  [[nodiscard]] TransportOptions convert_transport_settings() const {
    TransportOptions options;
    if (settings_.listen.empty()) reject("listen", "at least one address is required");
    for (const std::string& text : settings_.listen) {
      options.listen_endpoints.push_back(unwrap("listen", parse_endpoint(text)));
    }
    options.thread_count = settings_.threads > 0 ? settings_.threads : choose_thread_count();
    // A client that reconnects after a restart may send nothing until it renews its lease.
    options.limits.first_request_timeout = std::max<Duration>(
        options.limits.first_request_timeout, std::chrono::seconds{settings_.lease_seconds});
    options.limits.max_connections = settings_.max_connections;
    options.limits.max_connections_per_host = settings_.max_connections_per_host;
    options.limits.max_buffered_bytes = settings_.max_buffered_mib << 20;
    return options;
  }

  [[nodiscard]] AccessPolicy convert_access_settings() const {
    AccessPolicy policy{.tls = load_tls_context(),
                        .require_tls = settings_.require_tls,
                        .trusts_networks = settings_.trust_allowed_networks,
                        .trusted_users = {.names = settings_.trusted_users},
                        .monitor_users = {.names = settings_.monitor_users},
                        .squash_root = settings_.root_squash,
                        .rules = rules_};
    for (const std::string& text : settings_.allow_network) {
      policy.allowed_networks.push_back(unwrap("allow_network", IpNetwork::parse(text)));
      if (!policy.allowed_networks.back().is_loopback()) {
        require_protection("allow_network", "could claim any user ID");
      }
    }
    return policy;
  }

  [[nodiscard]] std::optional<TlsContext> load_tls_context() const {
    std::map<std::string_view, fs::path> files = {{"tls_certificate", settings_.tls_certificate},
                                                  {"tls_key", settings_.tls_key},
                                                  {"tls_ca", settings_.tls_ca}};
    if (!settings_.tls_crl.empty()) files["tls_crl"] = settings_.tls_crl;
    std::string_view requiring_key = settings_.require_tls ? "require_tls" : "";
    std::vector<std::string_view> missing_keys;
    for (const auto& [key, path] : files) {
      if (path.empty()) {
        missing_keys.push_back(key);
      } else if (access(path.c_str(), R_OK) != 0) {
        reject(key, make_system_error(errno, path.native()).value().message);
      } else {
        requiring_key = key;
      }
    }
    if (requiring_key.empty()) return std::nullopt;
    if (!missing_keys.empty()) {
      reject(requiring_key, fmt::format("also requires {}", fmt::join(missing_keys, ", ")));
    }
    auto context = TlsContext::create(
        TlsRole::kServer,
        {settings_.tls_certificate, settings_.tls_key, settings_.tls_ca, settings_.tls_crl});
    for (const auto& [key, path] : files) {
      if (!context &&
          context.error().message.find(fmt::format("\"{}\"", path.native())) != std::string::npos) {
        reject(key, context.error().message);
      }
    }
    return unwrap("tls_certificate", std::move(context));
  }

  [[nodiscard]] NfsServerOptions convert_nfs_settings() const {
    using std::chrono::milliseconds;
    if (settings_.min_delegation_holdoff_ms > settings_.max_delegation_holdoff_ms) {
      throw ConfigError(
          fmt::format("min_delegation_holdoff_ms={} must not exceed max_delegation_holdoff_ms={}",
                      settings_.min_delegation_holdoff_ms, settings_.max_delegation_holdoff_ms));
    }
    NfsServerOptions options;
    options.lease = std::chrono::seconds{settings_.lease_seconds};
    options.has_server_wide_grace = settings_.server_wide_grace;
    options.squash_root = settings_.root_squash;
    options.grant_delegations = settings_.delegations;
    options.grant_range_delegations = settings_.range_delegations;
    options.delegates_to_all_clients = settings_.delegate_to_all_clients;
    options.limits.max_clients = settings_.max_clients;
    options.limits.max_sessions_per_client = settings_.max_sessions_per_client;
    options.limits.max_stateids_per_client = settings_.max_stateids_per_client;
    options.limits.max_locks_per_client = settings_.max_locks_per_client;
    options.directory_cache_lease = milliseconds{500};
    options.park_timeout = milliseconds{settings_.park_timeout_ms};
    options.min_delegation_holdoff = milliseconds{settings_.min_delegation_holdoff_ms};
    options.max_delegation_holdoff = milliseconds{settings_.max_delegation_holdoff_ms};
    return options;
  }

  const CLI::App& command_;
  ServeSettings settings_;
  ClientRules rules_;
  std::string rule_text_;
  std::map<std::string_view, std::string> origins_;  ///< "FILE:LINE: KEY" of each key in effect.
};

}  // namespace

ServeConfigParser::ServeConfigParser(CLI::App& command)
    : command_(command), settings_(std::make_unique<ServeSettings>()) {
  command.add_option("--config", config_file_, "TOML file of settings; options override it")
      ->type_name("FILE");
  settings_->visit_fields(
      [&](const SettingInfo& info, auto& field) { declare_option(command, info, field); });
}

ServeConfigParser::~ServeConfigParser() = default;

tl::expected<ServeConfig, std::string> ServeConfigParser::load_config() const {
  try {
    ConfigLoader loader(command_, *settings_);
    if (command_.count("--config") > 0) loader.read_file(config_file_);
    return loader.convert_settings();
  } catch (const ConfigError& error) {
    return tl::make_unexpected(error.what());
  }
}

}  // namespace rangefs
