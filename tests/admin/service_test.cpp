// AdminService without a protocol core: sockets, access control, registration and the audit log.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include <future>

#include "admin/admin_client.h"
#include "admin/admin_service.h"
#include "support/files.h"
#include "support/wait.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class AdminServiceTest : public testing::Test {
 protected:
  AdminServiceTest() {
    fs::create_directory(data_directory_);
    service_ = AdminService::start({data_directory_, "127.0.0.1", 0}).value();
  }

  httplib::Client connect_to_monitor() {
    return httplib::Client{"127.0.0.1", service_->get_monitor_port()};
  }
  MonitorAddress get_monitor_address() {
    return {fmt::format("127.0.0.1:{}", service_->get_monitor_port())};
  }

  TemporaryDirectory directory_;
  /// Longer than a sockaddr_un.
  const fs::path data_directory_ = directory_.get_path(std::string(150, 'd'));
  std::unique_ptr<AdminService> service_;
};

TEST_F(AdminServiceTest, SocketIsPrivateAndRemovedOnStop) {
  EXPECT_EQ(fs::status(data_directory_ / "admin.sock").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(call_admin_command(data_directory_, "status").value()["state"], "standby");
  service_->stop();
  EXPECT_FALSE(fs::exists(data_directory_ / "admin.sock"));
  EXPECT_THAT(call_admin_command(data_directory_, "status").error(),
              HasSubstr("no server is running"));
}

TEST_F(AdminServiceTest, MonitoringListenerRefusesPrivilegedCommands) {
  std::atomic<int> call_count = 0;
  service_->add_command("switchover", AdminAccess::kPrivileged, [&](const AdminRequest&) {
    return AdminJson{{"call_count", ++call_count}};
  });
  for (const char* name : {"switchover", "revoke", "recall"}) {
    EXPECT_THAT(call_admin_command(get_monitor_address(), name).error(), HasSubstr("read-only"));
  }
  EXPECT_EQ(call_admin_command(data_directory_, "switchover").value()["call_count"], 1);
  EXPECT_TRUE(call_admin_command(get_monitor_address(), "status"));
}

TEST_F(AdminServiceTest, RejectsInvalidRequests) {
  service_->add_command("echo", AdminAccess::kReadOnly, [](const AdminRequest& request) {
    return AdminJson{{"count", request.arguments.at("count").get<int>()}};
  });
  EXPECT_THAT(call_admin_command(data_directory_, "echo", {{"count", "text"}}).error(),
              HasSubstr("invalid arguments"));
  EXPECT_THAT(call_admin_command(data_directory_, "absent").error(), HasSubstr("no command"));
  EXPECT_THAT(call_admin_command(data_directory_, "clients").error(), HasSubstr("standby"));
  EXPECT_THAT(call_admin_command(MonitorAddress{"no-port"}, "status").error(),
              HasSubstr("HOST:PORT"));

  auto client = connect_to_monitor();
  const std::string nested = R"({"a":)" + std::string(30'000, '[') + std::string(30'000, ']') + "}";
  for (const std::string& body : {std::string{"{"}, std::string{"[]"}, nested}) {
    EXPECT_EQ(client.Post("/api/echo", body, "application/json")->status, 400);
  }
  EXPECT_EQ(client.Post("/api/echo", std::string(100'000, ' '), "application/json")->status, 413);
  EXPECT_EQ(client.Get("/metrics", {{"Host", "other.example"}})->status, 403);
  EXPECT_EQ(call_admin_command(data_directory_, "echo", {{"count", 3}}).value()["count"], 3);
}

TEST_F(AdminServiceTest, RangesDoNotMultiplyAResponse) {
  std::string ranges = "bytes=0-";
  while (ranges.size() < 300) ranges += ",0-";
  auto client = connect_to_monitor();
  EXPECT_EQ(client.Get("/index.js", {{"Range", ranges}})->body.size(),
            client.Get("/index.js")->body.size());
}

TEST_F(AdminServiceTest, SecondServiceCannotShareTheMonitoringPort) {
  const auto second =
      AdminService::start({directory_.get_path(), "127.0.0.1", service_->get_monitor_port()});
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error(), HasSubstr("Address already in use"));
}

TEST_F(AdminServiceTest, StopInterruptsAHandlerThatReportsProgress) {
  service_->add_command("copy", AdminAccess::kPrivileged, [](const AdminRequest& request) {
    return AdminJson{{"interrupted", wait_until([&] { return !request.report_progress("50%"); })}};
  });
  std::atomic<bool> has_progress = false;
  auto result = std::async(std::launch::async, [&] {
    return call_admin_command(data_directory_, "copy", AdminJson::object(),
                              [&](const std::string& text) { has_progress = text == "50%"; });
  });
  ASSERT_TRUE(wait_until([&] { return has_progress.load(); }));
  service_->stop();
  EXPECT_EQ(result.get().value()["interrupted"], true);
}

TEST_F(AdminServiceTest, HealthReflectsChecksAndRole) {
  auto client = connect_to_monitor();
  EXPECT_EQ(client.Get("/health")->status, 200);
  EXPECT_EQ(client.Get("/health/primary")->status, 503);
  service_->add_health_check([] { return "no standby is in sync"; });
  const auto response = client.Get("/health");
  EXPECT_EQ(response->status, 503);
  EXPECT_THAT(response->body, HasSubstr("no standby is in sync"));
}

TEST_F(AdminServiceTest, MetricsHaveHistogramsAndEscapedLabels) {
  using namespace std::chrono_literals;
  for (int index = 0; index < 98; ++index) {
    service_->get_observer().record_wait(WaitKind::kHandoff, 3ms);
  }
  service_->get_observer().record_wait(WaitKind::kHandoff, 700ms);
  service_->get_observer().record_wait(WaitKind::kHandoff, 500s);
  service_->add_metrics([] {
    return std::vector<MetricSample>{{"sent_total", "Sent", 7, {{"node", "a\"\nb"}}}};
  });
  const std::string text = connect_to_monitor().Get("/metrics")->body;
  for (const char* line :
       {R"(rangefs_handoff_wait_seconds_bucket{le="0.002"} 0)",
        R"(rangefs_handoff_wait_seconds_bucket{le="0.005"} 98)",
        "rangefs_handoff_wait_seconds_count 100", "rangefs_serving 0",
        "# TYPE rangefs_sent_total counter", R"(rangefs_sent_total{node="a\"\nb"} 7)"}) {
    EXPECT_THAT(text, HasSubstr(fmt::format("\n{}\n", line)));
  }
  const AdminJson handoff = call_admin_command(data_directory_, "status").value()["waits"][1];
  EXPECT_EQ(handoff["p50_at_most_seconds"], 0.005);
  EXPECT_EQ(handoff["p99_at_most_seconds"], 1);
}

TEST_F(AdminServiceTest, AuditLogHasOneLinePerEventAndCanBeRotated) {
  const fs::path path = data_directory_ / "audit.log";
  service_->get_observer().record_grace_end({});
  ASSERT_TRUE(wait_until([&] { return fs::exists(path) && fs::file_size(path) > 0; }));
  fs::rename(path, data_directory_ / "audit.log.1");
  service_->get_observer().record_revocation({.client = {.client_id = 255, .host = "a\nb\xff"}});
  service_->stop();
  const std::string text = read_text_file(path);
  EXPECT_EQ(text.find('\n'), text.size() - 1);
  const auto event = AdminJson::parse(text);
  EXPECT_THAT(event["client_id"].get<std::string>(), testing::MatchesRegex("[0-9a-f]{16}"));
  EXPECT_EQ(event["host"], R"(a\nb\xff)");
}

TEST_F(AdminServiceTest, CountsAuditEventsThatCannotBeWritten) {
  fs::create_directory(data_directory_ / "audit.log");
  service_->get_observer().record_revocation({});
  EXPECT_TRUE(wait_until([&] {
    return connect_to_monitor().Get("/metrics")->body.find("\nrangefs_audit_events_lost_total 1") !=
           std::string::npos;
  }));
}

}  // namespace
}  // namespace rangefs
