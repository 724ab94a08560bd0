#include "admin/admin_command.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <future>
#include <memory>
#include <optional>

#include "admin/text_format.h"

namespace rangefs {
namespace {

constexpr const char* kDefaultConfigFile = "/etc/rangefs/rangefs.toml";

struct AdminApp : CLI::App {
  AdminApp() : App("Inspect and control running servers", "admin") {}

  NamedTargets targets;
};

AdminApp& get_admin_app(CLI::App& app) {
  return dynamic_cast<AdminApp&>(*app.get_subcommand("admin"));
}

NamedTargets select_data_directory(const std::string& path) {
  return {{path, std::filesystem::path{path}}};
}

NamedTargets select_configured_server(const std::string& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    throw std::runtime_error(
        fmt::format("cannot read {}: select a server with --data-dir, --config or --server", path));
  }
  try {
    const auto data_directory = toml::parse_file(path)["data_dir"].value<std::string>();
    if (!data_directory) throw std::runtime_error(path + " does not set data_dir to a string");
    return select_data_directory(std::filesystem::path{path}.parent_path() / *data_directory);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
}

struct ServerCall {
  std::string server_name;
  std::shared_future<AdminResult> result;
};

/// A result that is one member "text" is printed verbatim.
std::string format_result(const AdminJson& result) {
  if (result.size() == 1 && result.contains("text")) return result.at("text").get<std::string>();
  return format_tables(result);
}

void print_results(const std::vector<ServerCall>& calls, bool prints_json) {
  const bool has_one_server = calls.size() == 1;
  auto json_results = AdminJson::array();
  for (const auto& [server_name, future] : calls) {
    const AdminResult& result = future.get();
    if (!result) {
      fmt::print(stderr, "rangefs admin: {}{}\n", has_one_server ? "" : server_name + ": ",
                 make_printable(result.error()));
    }
    if (prints_json && result && has_one_server) {
      fmt::print("{}\n", format_json(*result, 2));
    } else if (prints_json) {
      AdminJson entry = has_one_server ? AdminJson::object() : AdminJson{{"server", server_name}};
      entry.update(result ? *result : AdminJson{{"error", result.error()}});
      json_results.push_back(std::move(entry));
    } else if (result && has_one_server) {
      fmt::print("{}", format_result(*result));
    } else if (result) {
      fmt::print("== {} ==\n{}\n", server_name, format_result(*result));
    }
  }
  if (!json_results.empty()) {
    fmt::print("{}\n", format_json(has_one_server ? json_results.front() : json_results, 2));
  }
}

void run_subcommand(const AdminApp& admin, const std::string& name, AdminJson arguments) {
  const CLI::Option* cluster_option = admin.get_option_no_throw("--cluster");
  if (cluster_option != nullptr && cluster_option->count() > 0) arguments["all_groups"] = true;
  std::vector<ServerCall> calls;
  const NamedTargets targets =
      admin.targets.empty() ? select_configured_server(kDefaultConfigFile) : admin.targets;
  for (const auto& [server_name, target] : targets) {
    const auto show_progress = [](const std::string& text) {
      fmt::print(stderr, "{}\n", make_printable(text));
    };
    calls.push_back({server_name, std::async(std::launch::async, call_admin_command, target, name,
                                             arguments, show_progress, kAdminReplyTimeout)});
  }
  if (std::ranges::none_of(calls, [](const ServerCall& call) {
        return !call.result.get() || call.result.get()->value("has_path", true);
      })) {
    throw std::runtime_error(fmt::format("path={} does not exist in any group",
                                         make_printable(arguments.value("path", "/"))));
  }
  print_results(calls, admin.get_option("--json")->count() > 0);
  for (const auto& call : calls) {
    const AdminResult& result = call.result.get();
    if (!result || !result->value("ok", true)) throw CLI::RuntimeError{1};
  }
}

/// CLI11 alone would wrap "-1", accept "nan", and read "010" as octal.
std::string normalize_decimal(std::string& text) {
  if (text.empty() || text.find_first_not_of("0123456789.") != std::string::npos) {
    return fmt::format("'{}' is not a decimal number of at least 0", make_printable(text));
  }
  text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  return {};
}

/// Declares a subcommand whose options are stored in the JSON object of its arguments.
class SubcommandBuilder {
 public:
  SubcommandBuilder(CLI::App& app, const std::string& name, const std::string& description,
                    AdminJson arguments = AdminJson::object())
      : arguments_(std::make_shared<AdminJson>(std::move(arguments))),
        subcommand_(add_admin_subcommand(app, name, description,
                                         [arguments = arguments_] { return *arguments; })) {}

  template <typename Value>
  CLI::Option* add_option(const std::string& option_name, const char* key,
                          const std::string& description,
                          std::optional<Value> default_value = std::nullopt) {
    auto* option = subcommand_->add_option_function<Value>(
        option_name,
        [arguments = arguments_, key](const Value& value) { (*arguments)[key] = value; },
        description);
    if constexpr (std::is_arithmetic_v<Value>)
      option->transform(CLI::Validator{normalize_decimal, ""});
    if (default_value) {
      (*arguments_)[key] = *default_value;
      option->default_str(fmt::format("{}", *default_value));
    }
    return option;
  }

  void add_flag(const std::string& option_name, const char* key, const std::string& description) {
    subcommand_->add_flag_callback(
        option_name, [arguments = arguments_, key] { (*arguments)[key] = true; }, description);
  }

  CLI::Option* add_path() {
    return add_option<std::string>("PATH", "path",
                                   "File or directory, from the root of the export");
  }

 private:
  std::shared_ptr<AdminJson> arguments_;
  CLI::App* subcommand_;
};

void add_inspection_subcommands(CLI::App& app) {
  add_admin_subcommand(app, "status", "Show the server's state, counters and waits");
  add_admin_subcommand(app, "health", "Show problems; exit with status 1 if there is one");
  add_admin_subcommand(app, "metrics", "Print the Prometheus metrics");
  add_admin_subcommand(app, "grace", "Show the grace period and the clients that it waits for");

  SubcommandBuilder clients{app, "clients", "List the clients"};
  clients.add_option<std::string>("--host", "host", "Only the clients of this host");

  SubcommandBuilder locks{app, "locks", "Show who holds and who waits for a file or range"};
  locks.add_path();
  locks.add_option<uint64_t>("--offset", "offset", "First byte of the range");
  locks.add_option<uint64_t>("--length", "length", "Bytes in the range (default: unbounded)");

  SubcommandBuilder waits{app, "waits", "Show who waits for whom, longest first, and what to do"};
  waits.add_option<std::string>("SEARCH", "search", "Words from a path, host, user or program");
  waits.add_option<uint32_t>("--limit", "limit", "Rows", 50);

  SubcommandBuilder timeline{app, "timeline", "Show waits and activity over time"};
  timeline.add_option<uint32_t>("--window-seconds", "window_seconds", "Up to one day", 60);

  SubcommandBuilder delegations{app, "delegations", "List delegations and their recalls"};
  delegations.add_path();
  delegations.add_flag("--recalled", "recalled", "Only those that are being recalled");
  delegations.add_flag("--overdue", "overdue", "Only those recalled more than one lease ago");

  SubcommandBuilder contention{app, "contention", "Show the hottest files and slowest holders"};
  contention.add_option<uint32_t>("--limit", "limit", "Rows per table", 10);

  SubcommandBuilder top{app, "top", "Show requests, bytes and latency by client, user and file"};
  top.add_option<double>("--seconds", "seconds", "Time to watch the server, up to 60", 2);
  top.add_option<std::string>("--sort", "sort", "bytes, requests or latency", "bytes");
  top.add_option<uint32_t>("--limit", "limit", "Rows per table", 10);
}

void add_control_subcommands(CLI::App& app) {
  add_admin_subcommand(app, "reload", "Reload certificates, revocation lists and client rules");

  SubcommandBuilder recall{app, "recall", "Recall the delegations of a file or subtree"};
  recall.add_path()->required();
  recall.add_option<double>("--hold-seconds", "hold_seconds",
                            "Time before the files may be delegated again", 600);
  recall.add_option<double>("--wait-seconds", "wait_seconds",
                            "Time to wait for the returns before listing the missing ones", 10);

  SubcommandBuilder revoke{app, "revoke",
                           "Revoke the locks of a client, or of one program on a mount"};
  revoke.add_option<std::string>("CLIENT_ID", "client_id", "From `rangefs admin clients`")
      ->required();
  revoke.add_option<uint32_t>("--pid", "pid", "Only the locks of this process on a mount");
  revoke.add_option<double>("--wait-seconds", "wait_seconds",
                            "With --pid: time to wait for the release", 10);
  revoke.add_option<std::string>("--reason", "reason", "Text for the audit log");

  add_admin_subcommand(app, "fences", "List the kernel clients that have lost a lock");
  SubcommandBuilder unfence{app, "unfence", "Let a kernel client change files without a remount"};
  unfence.add_option<std::string>("FENCE_ID", "fence_id", "From `rangefs admin fences`")
      ->required();
}

void add_quota_subcommands(CLI::App& app) {
  add_admin_subcommand(app, "quotas", "Show the usage and limits of each quota, fullest first");
  const auto add_target = [](SubcommandBuilder& builder) {
    builder.add_option<std::string>("PATH", "path", "Directory, from the root of the export");
    builder.add_option<std::string>("--user", "user", "Name or ID of the owner, instead of PATH");
  };
  SubcommandBuilder set{app, "set-quota", "Limit the bytes or files of a tree or a user"};
  add_target(set);
  set.add_option<std::string>("--bytes", "bytes", "Such as 500G, or none; default: unchanged");
  set.add_option<std::string>("--files", "files", "A number, or none; default: unchanged");
  SubcommandBuilder remove{app,
                           "remove-quota",
                           "Remove both limits of a tree or a user",
                           {{"bytes", "none"}, {"files", "none"}}};
  add_target(remove);
}

}  // namespace

void add_admin_command(CLI::App& app) {
  auto* admin = app.add_subcommand(std::make_shared<AdminApp>());
  admin->formatter(app.get_formatter())->require_subcommand(1);
  add_admin_target_option(app, "--data-dir", "Data directory of a server on this host; repeatable",
                          select_data_directory)
      ->type_name("DIR");
  add_admin_target_option(app, "--config", "Settings file that names the data directory",
                          select_configured_server)
      ->default_str(kDefaultConfigFile)
      ->type_name("FILE");
  add_admin_target_option(app, "--server", "Read-only monitoring listener of a server; repeatable",
                          [](const std::string& address) -> NamedTargets {
                            return {{address, MonitorAddress{address}}};
                          })
      ->type_name("HOST:PORT");
  admin->add_flag("--json")->description("Print JSON instead of tables");
  add_inspection_subcommands(app);
  add_control_subcommands(app);
  add_quota_subcommands(app);
}

CLI::Option* add_admin_target_option(
    CLI::App& app, const std::string& name, const std::string& description,
    std::function<NamedTargets(const std::string& value)> resolve) {
  AdminApp& admin = get_admin_app(app);
  const auto add_targets = [&admin, name,
                            resolve = std::move(resolve)](const std::vector<std::string>& values) {
    for (const auto& value : values) {
      const NamedTargets targets = resolve(value);
      if (targets.empty()) throw CLI::ValidationError{name, value + " selects no server"};
      admin.targets.insert(admin.targets.end(), targets.begin(), targets.end());
    }
  };
  return admin.add_option_function<std::vector<std::string>>(name, add_targets, description)
      ->allow_extra_args(false);
}

CLI::App* add_admin_subcommand(CLI::App& app, const std::string& name,
                               const std::string& description,
                               std::function<AdminJson()> build_arguments) {
  auto* admin = &get_admin_app(app);
  auto* subcommand = admin->add_subcommand(name, description);
  subcommand->fallthrough();
  subcommand->footer("The options of `rangefs admin` (such as --data-dir and --json) also apply.");
  subcommand->callback([admin, name, build_arguments = std::move(build_arguments)] {
    run_subcommand(*admin, name, build_arguments ? build_arguments() : AdminJson::object());
  });
  return subcommand;
}

}  // namespace rangefs
