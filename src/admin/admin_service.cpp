#include "admin/admin_service.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <map>

#include "admin/access_audit.h"
#include "admin/audit_log.h"
#include "admin/http_listener.h"
#include "admin/http_routes.h"
#include "admin/metrics.h"
#include "admin/report_json.h"
#include "admin/stall_monitor.h"
#include "admin/state_commands.h"
#include "admin/text_format.h"
#include "admin/wait_monitor.h"
#include "base/periodic_thread.h"
#include "version/version.h"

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

AdminJson describe_revocation(const Revocation& revocation) {
  return append_client_columns({{"reason", get_reason_name(revocation.reason)},
                                {"locks", revocation.lock_count},
                                {"delegations", revocation.delegation_count}},
                               revocation.client);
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
    std::vector<std::function<void(Health&)>> health_sources;
    std::function<bool(const std::optional<LocalPeer>&)> viewer_check;
  };

  explicit Implementation(const std::filesystem::path& data_directory)
      : audit_log(data_directory / "audit.log", slot) {}

  void record_wait(WaitKind kind, Duration wait) override { waits.record_wait(kind, wait); }

  std::string format_revocation(const Revocation& revocation) override {
    return format_audit_line(absl::Now(), "revocation", describe_revocation(revocation));
  }

  void record_revocation(const Revocation& revocation) override {
    if (revocation.record) return audit_log.append_record(*revocation.record, revocation.file_ids);
    audit_log.append_event("revocation", describe_revocation(revocation), revocation.file_ids);
  }

  void record_refused_reclaim(const RefusedReclaim& refusal) override {
    access_audit.record_refused_reclaim(refusal);
  }

  [[nodiscard]] bool has_backlog() const override { return audit_log.has_backlog(); }
  [[nodiscard]] bool is_out_of_space() const override { return audit_log.is_out_of_space(); }

  void record_overdue_recall(const DelegationReport& delegation) override {
    audit_log.append_event("overdue_recall",
                           append_client_columns(AdminJson::object(), delegation.client),
                           {delegation.file_id});
  }

  void record_refusal(AccessRefusal&& refusal) override {
    access_audit.record_refusal(std::move(refusal));
  }

  std::string format_file_change(uint64_t id, const FileChange& change) override {
    return format_change_event(id, change);
  }

  void record_file_change(AuditRecord&& record) override {
    audit_log.append_record(std::move(record));
  }

  void recover_file_changes(std::vector<AuditRecord>&& records) override {
    audit_log.recover_records(std::move(records));
  }

  void record_outdated_client(const ClientName& client) override {
    access_audit.record_outdated_client(client);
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

  bool may_see_names(const httplib::Request& request) {
    const auto check = copy_registered(&Registry::viewer_check);
    if (!check) return true;
    const auto own =
        resolve_endpoint({request.local_addr, static_cast<uint16_t>(request.local_port)});
    const auto peer =
        resolve_endpoint({request.remote_addr, static_cast<uint16_t>(request.remote_port)});
    if (!own || !peer) return false;
    return check(find_local_peer(own->front(), peer->front()));
  }

  void start_listener(HttpListener& listener, AdminAccess granted_access) {
    add_http_routes(listener, [=, this](const std::string& name, AdminRequest request,
                                        const httplib::Request& http_request) {
      request.may_see_names =
          granted_access == AdminAccess::kPrivileged || may_see_names(http_request);
      return run_command(name, request, granted_access);
    });
    listener.start_serving();
  }

  /// The store has the event before any change that the command makes there.
  void record_command_event(const char* name, const AdminJson& details) {
    const auto attached = slot.get_server();
    auto record =
        attached && attached->is_serving()
            ? attached->server.put_audit_line(format_audit_line(absl::Now(), name, details))
            : std::nullopt;
    if (record) return audit_log.append_record(std::move(*record));
    audit_log.append_event(name, details);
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
    if (access == AdminAccess::kInternal) return run_handler(handler, request);
    record_command_event("command", {{"command", name}, {"arguments", request.arguments}});
    auto result = run_handler(handler, request);
    if (!result) {
      record_command_event("command_failed", {{"command", name}, {"error", result.error()}});
    }
    return result;
  }

  AdminResult run_handler(const AdminHandler& handler, const AdminRequest& request) {
    const auto report_progress = [&](const std::string& text) {
      return !is_stopping && request.report_progress(text);
    };
    try {
      return handler({request.arguments, report_progress, request.may_see_names});
    } catch (const AdminJson::exception& error) {
      return tl::make_unexpected(fmt::format("invalid arguments: {}", error.what()));
    } catch (const std::exception& error) {
      return tl::make_unexpected(error.what());
    }
  }

  Health check_health(bool may_see_names) {
    Health health;
    for (const auto& source : copy_registered(&Registry::health_sources)) source(health);
    if (const auto attached = slot.get_server()) check_server_health(*attached, health);
    waits.check_health(health);
    stalls.check_health(health);
    for (auto* messages : {&health.problems, &health.warnings}) {
      if (!may_see_names)
        std::ranges::fill(*messages, "`sudo rangefs admin health` has the details");
    }
    return health;
  }

  [[nodiscard]] bool is_serving() const {
    const auto attached = slot.get_server();
    return attached && attached->is_serving();
  }

  AdminJson describe_health(const AdminRequest& request) {
    const Health health = check_health(request.may_see_names);
    return {{"ok", health.problems.empty()},
            {"serving", is_serving()},
            {"problems", health.problems},
            {"warnings", health.warnings}};
  }

  AdminJson describe_status(const AdminRequest& request) {
    const Health health = check_health(request.may_see_names);
    AdminJson status{{"version", kProductVersion},
                     {"revision", kRevision},
                     {"state", "standby"},
                     {"uptime_seconds", to_seconds(BootClock::now() - start_time)},
                     {"monitor_port", monitor_port == 0 ? AdminJson{} : AdminJson(monitor_port)},
                     {"problems", health.problems},
                     {"warnings", health.warnings},
                     {"shows_names", request.may_see_names}};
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
    status["waits"] = waits.get_histograms().summarize_waits();
    return status;
  }

  AdminJson describe_metrics() {
    const Health health = check_health(false);
    std::vector<MetricSample> samples;
    if (const auto attached = slot.get_server()) samples = collect_server_metrics(*attached);
    samples.insert(
        samples.end(),
        {{"build_info",
          "Version of the server",
          1,
          {{"version", kProductVersion}, {"revision", kRevision}}},
         {"serving", "1 on a server that answers NFS requests, 0 on a standby",
          is_serving() ? 1.0 : 0.0},
         {"health_problems", "Problems that /health reports",
          static_cast<double>(health.problems.size())},
         {"health_warnings", "Warnings that /health reports",
          static_cast<double>(health.warnings.size())},
         {"longest_wait_seconds", "Age of the longest wait that has not ended, if above 0.5 s",
          to_seconds(waits.get_longest_wait())},
         {"access_refusals_total", "Connections and operations that were denied access",
          static_cast<double>(access_audit.get_refusal_count())},
         {"uptime_seconds", "Age of the process", to_seconds(BootClock::now() - start_time)},
         {"audit_events_lost_total", "Events that could not be written to the audit log",
          static_cast<double>(audit_log.get_lost_event_count())}});
    for (const auto& collect : copy_registered(&Registry::metric_collectors)) {
      for (auto& sample : collect()) samples.push_back(std::move(sample));
    }
    return {{"text", format_metrics(samples, waits.get_histograms())}};
  }

  const TimePoint start_time = BootClock::now();
  std::atomic<bool> is_stopping = false;
  uint16_t monitor_port = 0;
  ServerSlot slot;
  WaitMonitor waits;
  StallMonitor stalls;
  std::jthread sampling_thread = start_periodic_thread([this] {
    waits.take_sample(slot.get_server().get());
    stalls.take_sample(slot.get_server().get());
    // At the middle of each second of the clock, so that every second gets one sample.
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    return WaitMonitor::kSampleInterval -
           (now + WaitMonitor::kSampleInterval / 2) % WaitMonitor::kSampleInterval;
  });
  AuditLog audit_log;
  AccessAudit access_audit{audit_log};
  std::jthread audit_thread = start_periodic_thread([this] {
    access_audit.finish_interval();
    return AccessAudit::kInterval;
  });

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
  service->add_command("status", AdminAccess::kReadOnly, [&self](const AdminRequest& request) {
    return self.describe_status(request);
  });
  service->add_command("health", AdminAccess::kReadOnly, [&self](const AdminRequest& request) {
    return self.describe_health(request);
  });
  service->add_command("metrics", AdminAccess::kReadOnly,
                       [&self](const AdminRequest&) { return self.describe_metrics(); });
  service->add_command("timeline", AdminAccess::kReadOnly, [&self](const AdminRequest& request) {
    const Duration window = get_duration_argument(request.arguments, "window_seconds");
    return self.waits.get_timeline().describe_window(
        get_calendar_time(), std::chrono::ceil<std::chrono::seconds>(window));
  });
  add_state_commands(std::bind_front(&AdminService::add_command, service.get()), self.slot);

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
  implementation_->access_audit.finish_interval();
  implementation_->audit_log.wait_until_written();
}

ServerObserver& AdminService::get_observer() { return *implementation_; }

uint16_t AdminService::get_monitor_port() const { return implementation_->monitor_port; }

void AdminService::attach_server(NfsServer& server, Store& store, std::function<bool()> may_reply) {
  implementation_->slot.attach_server(server, store, std::move(may_reply));
}

void AdminService::detach_server() { implementation_->slot.detach_server(); }

const ServerSlot& AdminService::get_server_slot() const { return implementation_->slot; }

tl::expected<void, std::string> AdminService::wait_for_resent_writes(
    const AdminRequest& request, const std::stop_token& stop_token) const {
  const auto get_grace_report = [this] {
    const auto attached = implementation_->slot.get_server();
    return attached ? std::optional{attached->server.get_grace_report()} : std::nullopt;
  };
  TimePoint next_report_time = BootClock::now();
  for (auto grace = get_grace_report();
       grace && grace->is_active && grace->waiting_file_count > 0;) {
    bool is_cancelled = stop_token.stop_requested() || implementation_->is_stopping;
    if (BootClock::now() >= next_report_time) {
      next_report_time = BootClock::now() + std::chrono::seconds{2};
      is_cancelled |= !request.report_progress(fmt::format(
          "waiting for {} clients that may resend writes; the grace period ends in {:.0f} s",
          grace->missing_clients.size(), to_seconds(grace->remaining)));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds{50});
    grace = get_grace_report();
    if (is_cancelled || !grace) return tl::make_unexpected("the server has stopped serving");
  }
  return {};
}

void AdminService::add_command(const std::string& name, AdminAccess access, AdminHandler handler) {
  const std::lock_guard lock{implementation_->registry_mutex};
  implementation_->registry.commands[name] = {access, std::move(handler)};
}

void AdminService::add_metrics(std::function<std::vector<MetricSample>()> collect) {
  const std::lock_guard lock{implementation_->registry_mutex};
  implementation_->registry.metric_collectors.push_back(std::move(collect));
}

void AdminService::add_health_check(std::function<std::optional<std::string>()> check) {
  add_health_source([check = std::move(check)](Health& health) {
    if (auto problem = check()) health.problems.push_back(std::move(*problem));
  });
}

void AdminService::add_health_source(std::function<void(Health&)> source) {
  const std::lock_guard lock{implementation_->registry_mutex};
  implementation_->registry.health_sources.push_back(std::move(source));
}

void AdminService::set_viewer_check(std::function<bool(const std::optional<LocalPeer>&)> check) {
  const std::lock_guard lock{implementation_->registry_mutex};
  implementation_->registry.viewer_check = std::move(check);
}

void AdminService::append_audit_event(const char* name, const AdminJson& details,
                                      std::vector<FileId> file_ids) {
  implementation_->audit_log.append_event(name, details, std::move(file_ids));
}

}  // namespace rangefs
