#include "admin/admin_service.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <map>

#include "admin/audit_log.h"
#include "admin/http_listener.h"
#include "admin/http_routes.h"
#include "admin/metrics.h"
#include "admin/report_json.h"
#include "admin/state_commands.h"
#include "admin/text_format.h"
#include "admin_embedded.h"

namespace rangefs {
namespace {

const char* get_reason_name(RevocationReason reason) {
  switch (reason) {
    case RevocationReason::kLeaseExpired:
      return "lease_expired";
    case RevocationReason::kAdministrator:
      return "administrator";
    case RevocationReason::kClientRestarted:
      return "client_restarted";
    case RevocationReason::kMissedGrace:
      return "missed_grace";
  }
  return "unknown";
}

bool is_loopback_host(const std::string& host) {
  return host == "localhost" || host == "::1" || host.starts_with("127.");
}

}  // namespace

class AdminService::Implementation : public ServerObserver {
 public:
  struct Command {
    AdminAccess access = AdminAccess::kPrivileged;
    AdminHandler handler;
  };

  struct Registry {
    std::map<std::string, Command> commands;
    std::vector<std::function<std::vector<MetricSample>()>> metric_collectors;
    std::vector<std::function<std::optional<std::string>()>> health_checks;
  };

  explicit Implementation(const std::filesystem::path& data_directory)
      : audit_log(data_directory / "audit.log", slot) {}

  void record_wait(WaitKind kind, Duration wait) override { waits.record_wait(kind, wait); }

  void record_revocation(const Revocation& revocation) override {
    audit_log.append_event("revocation",
                           append_client_columns({{"reason", get_reason_name(revocation.reason)},
                                                  {"locks", revocation.lock_count},
                                                  {"delegations", revocation.delegation_count}},
                                                 revocation.client),
                           revocation.file_ids);
  }

  void record_overdue_recall(const DelegationReport& delegation) override {
    audit_log.append_event("overdue_recall",
                           append_client_columns(AdminJson::object(), delegation.client),
                           {delegation.file_id});
  }

  void record_grace_end(Duration duration) override {
    audit_log.append_event("grace_end", {{"duration_seconds", to_seconds(duration)}});
  }

  /// Returns a copy, so that registered functions run without the mutex.
  template <typename Member>
  Member copy_registered(Member Registry::*member) {
    const std::lock_guard lock{registry_mutex};
    return registry.*member;
  }

  void start_listener(HttpListener& listener, AdminAccess granted_access) {
    add_http_routes(listener, [=, this](const std::string& name, const AdminRequest& request) {
      return run_command(name, request, granted_access);
    });
    listener.start_serving();
  }

  AdminResult run_command(const std::string& name, const AdminRequest& request,
                          AdminAccess granted_access) {
    const auto commands = copy_registered(&Registry::commands);
    const auto entry = commands.find(name);
    if (entry == commands.end()) {
      return tl::make_unexpected(fmt::format("this server has no command '{}'", name));
    }
    const auto& [access, handler] = entry->second;
    if (access == AdminAccess::kReadOnly) return run_handler(handler, request);
    if (granted_access != AdminAccess::kPrivileged) {
      return tl::make_unexpected(fmt::format(
          "the monitoring listener is read-only: run '{}' on the server's host with --data-dir",
          name));
    }
    audit_log.append_event("command", {{"command", name}, {"arguments", request.arguments}});
    auto result = run_handler(handler, request);
    if (!result) {
      audit_log.append_event("command_failed", {{"command", name}, {"error", result.error()}});
    }
    return result;
  }

  AdminResult run_handler(const AdminHandler& handler, const AdminRequest& request) {
    const auto report_progress = [&](const std::string& text) {
      return !is_stopping && request.report_progress(text);
    };
    try {
      return handler({request.arguments, report_progress});
    } catch (const AdminJson::exception& error) {
      return tl::make_unexpected(fmt::format("invalid arguments: {}", error.what()));
    } catch (const std::exception& error) {
      return tl::make_unexpected(error.what());
    }
  }

  std::vector<std::string> list_problems() {
    std::vector<std::string> problems;
    for (const auto& check : copy_registered(&Registry::health_checks)) {
      if (auto problem = check()) problems.push_back(std::move(*problem));
    }
    const auto attached = slot.get_server();
    if (attached && attached->store.get_space_usage().available_bytes == 0) {
      problems.emplace_back("the disk of the data directory is full: writes are refused");
    }
    return problems;
  }

  [[nodiscard]] bool is_serving() const {
    const auto attached = slot.get_server();
    return attached && attached->is_serving();
  }

  AdminJson describe_health() {
    const auto problems = list_problems();
    return {{"ok", problems.empty()}, {"serving", is_serving()}, {"problems", problems}};
  }

  AdminJson describe_status() {
    AdminJson status{{"version", kProductVersion},
                     {"state", "standby"},
                     {"uptime_seconds", to_seconds(BootClock::now() - start_time)},
                     {"monitor_port", monitor_port == 0 ? AdminJson{} : AdminJson(monitor_port)},
                     {"problems", list_problems()}};
    if (const auto attached = slot.get_server()) {
      status["state"] = attached->server.get_grace_report().is_active ? "grace" : "serving";
      if (!attached->is_serving()) status["state"] = "suspended";
      status["disk_available_bytes"] = attached->store.get_space_usage().available_bytes;
      const ServerStatistics statistics = attached->server.get_statistics();
#define RANGEFS_ADD_GAUGE(name, help) status["current"][#name] = statistics.name;
#define RANGEFS_ADD_COUNTER(name, help) status["totals"][#name] = statistics.name;
      RANGEFS_SERVER_GAUGES(RANGEFS_ADD_GAUGE)
      RANGEFS_SERVER_COUNTERS(RANGEFS_ADD_COUNTER)
#undef RANGEFS_ADD_GAUGE
#undef RANGEFS_ADD_COUNTER
    }
    status["waits"] = waits.summarize_waits();
    return status;
  }

  AdminJson describe_metrics() {
    std::vector<MetricSample> samples;
    if (const auto attached = slot.get_server()) samples = collect_server_metrics(*attached);
    samples.insert(
        samples.end(),
        {{"build_info", "Version of the server", 1, {{"version", kProductVersion}}},
         {"serving", "1 on a server that answers NFS requests, 0 on a standby",
          is_serving() ? 1.0 : 0.0},
         {"health_problems", "Problems that /health reports",
          static_cast<double>(list_problems().size())},
         {"uptime_seconds", "Age of the process", to_seconds(BootClock::now() - start_time)},
         {"audit_events_lost_total", "Events that could not be written to the audit log",
          static_cast<double>(audit_log.get_lost_event_count())}});
    for (const auto& collect : copy_registered(&Registry::metric_collectors)) {
      for (auto& sample : collect()) samples.push_back(std::move(sample));
    }
    return {{"text", format_metrics(samples, waits)}};
  }

  const TimePoint start_time = BootClock::now();
  std::atomic<bool> is_stopping = false;
  uint16_t monitor_port = 0;
  ServerSlot slot;
  WaitHistograms waits;
  AuditLog audit_log;

  std::mutex registry_mutex;
  Registry registry;

  std::mutex stop_mutex;
  std::optional<HttpListener> admin_listener;
  std::optional<HttpListener> monitor_listener;
};

tl::expected<std::unique_ptr<AdminService>, std::string> AdminService::start(
    const AdminOptions& options) {
  std::unique_ptr<AdminService> service{
      new AdminService{std::make_unique<Implementation>(options.data_directory)}};
  Implementation& self = *service->implementation_;
  service->add_command("status", AdminAccess::kReadOnly,
                       [&self](const AdminRequest&) { return self.describe_status(); });
  service->add_command("health", AdminAccess::kReadOnly,
                       [&self](const AdminRequest&) { return self.describe_health(); });
  service->add_command("metrics", AdminAccess::kReadOnly,
                       [&self](const AdminRequest&) { return self.describe_metrics(); });
  add_state_commands(*service, self.slot);

  auto& admin_listener = self.admin_listener.emplace();
  const auto bound = admin_listener.bind_admin_socket(options.data_directory);
  if (!bound) return tl::make_unexpected(bound.error());
  if (!options.monitor_host.empty()) {
    auto& monitor_listener = self.monitor_listener.emplace();
    const auto port = monitor_listener.bind_tcp_port(options.monitor_host, options.monitor_port);
    if (!port) return tl::make_unexpected(port.error());
    self.monitor_port = *port;
    if (is_loopback_host(options.monitor_host)) refuse_foreign_hosts(monitor_listener);
    self.start_listener(monitor_listener, AdminAccess::kReadOnly);
  }
  self.start_listener(admin_listener, AdminAccess::kPrivileged);
  return service;
}

AdminService::AdminService(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

AdminService::~AdminService() { stop(); }

void AdminService::stop() {
  const std::lock_guard lock{implementation_->stop_mutex};
  implementation_->is_stopping = true;
  implementation_->admin_listener.reset();
  implementation_->monitor_listener.reset();
  implementation_->audit_log.wait_until_written();
}

ServerObserver& AdminService::get_observer() { return *implementation_; }

uint16_t AdminService::get_monitor_port() const { return implementation_->monitor_port; }

void AdminService::attach_server(NfsServer& server, Store& store, std::function<bool()> may_reply) {
  implementation_->slot.attach_server(server, store, std::move(may_reply));
}

void AdminService::detach_server() { implementation_->slot.detach_server(); }

void AdminService::add_command(const std::string& name, AdminAccess access, AdminHandler handler) {
  const std::lock_guard lock{implementation_->registry_mutex};
  implementation_->registry.commands[name] = {access, std::move(handler)};
}

void AdminService::add_metrics(std::function<std::vector<MetricSample>()> collect) {
  const std::lock_guard lock{implementation_->registry_mutex};
  implementation_->registry.metric_collectors.push_back(std::move(collect));
}

void AdminService::add_health_check(std::function<std::optional<std::string>()> check) {
  const std::lock_guard lock{implementation_->registry_mutex};
  implementation_->registry.health_checks.push_back(std::move(check));
}

}  // namespace rangefs
