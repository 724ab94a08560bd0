// `rangefs admin` against a server process with real clients.

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "admin/admin_request.h"
#include "rangefs/client.h"
#include "support/server_process.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

using client::Client;
using client::File;
using testing::HasSubstr;
using testing::Not;

std::unique_ptr<Client> connect_client(const std::string& address, const std::string& name) {
  return Client::connect({.addresses = {address}, .name = name}).value();
}

File open_file(Client& client, const std::string& path) {
  return client.open(path, {.creation = client::Creation::kCreateIfMissing}).value();
}

std::string get_text(const AdminJson& value) { return value.get<std::string>(); }

class AdminCommandTest : public testing::Test {
 protected:
  explicit AdminCommandTest(int lease_seconds = 90) : server_({.lease_seconds = lease_seconds}) {}

  CommandResult run_admin(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {get_program_path(), "admin"});
    arguments.insert(arguments.end(), {"--data-dir", server_.get_data_directory()});
    return run_command(arguments);
  }

  AdminJson query_json(std::vector<std::string> arguments, int expected_exit_code = 0) {
    arguments.emplace_back("--json");
    const auto [exit_code, output] = run_admin(arguments);
    EXPECT_EQ(exit_code, expected_exit_code) << output;
    return AdminJson::parse(output.substr(output.find('{')));
  }

  /// Returns the first audit event named `name`, once it is written.
  AdminJson wait_for_audit_event(const std::string& name) {
    const std::string path = server_.get_data_directory() + "/audit.log";
    AdminJson event;
    EXPECT_TRUE(wait_until([&] {
      const std::string text = std::filesystem::exists(path) ? read_text_file(path) : "";
      for (const auto line : absl::StrSplit(text, '\n')) {
        event = AdminJson::parse(line.begin(), line.end(), nullptr, false);
        if (event.is_object() && event["event"] == name) return true;
      }
      return false;
    }));
    return event;
  }

  ServerProcess server_;
  TcpProxy proxy_{server_.get_address()};
  /// Its traffic passes through `proxy_`.
  std::unique_ptr<Client> holder_ = connect_client(proxy_.get_address(), "holder");
  std::unique_ptr<Client> other_ = connect_client(server_.get_address(), "other");
};

class AdminShortLeaseTest : public AdminCommandTest {
 protected:
  AdminShortLeaseTest() : AdminCommandTest(5) {}
};

TEST_F(AdminCommandTest, TopRanksClientsUsersAndFiles) {
  const File bulk = open_file(*other_, "bulk\x1b");
  const File ledger =
      holder_
          ->open("ledger", {.creation = client::Creation::kCreateIfMissing,
                            .want_delegation = false,
                            .caller = client::Credentials{.uid = 4321, .gid = 4321}})
          .value();
  const std::jthread load{[&](const std::stop_token& stop) {
    const std::vector<std::byte> data(100'000);
    while (!stop.stop_requested()) {
      EXPECT_TRUE(bulk.write(0, data));
      for (int count = 0; count < 5; ++count) EXPECT_TRUE(ledger.write(0, {data.data(), 10}));
    }
  }};
  const auto by_bytes = query_json({"top", "--seconds=1"});
  EXPECT_EQ(by_bytes["files"][0]["path"], "/bulk\x1b");
  EXPECT_EQ(by_bytes["clients"][0]["pid"], getpid());
  EXPECT_EQ(by_bytes["clients"][0]["written_per_second_bytes"],
            by_bytes["files"][0]["written_per_second_bytes"]);
  EXPECT_GT(by_bytes["files"][0]["written_per_second_bytes"],
            1000 * by_bytes["files"][1]["written_per_second_bytes"].get<int64_t>());
  EXPECT_GT(by_bytes["files"][0]["mean_latency_seconds"], 0);

  const auto by_requests = query_json({"top", "--seconds=1", "--sort=requests", "--limit=1"});
  EXPECT_EQ(by_requests["files"].size(), 1);
  EXPECT_EQ(by_requests["files"][0]["path"], "/ledger");
  EXPECT_THAT(get_text(by_requests["users"][0]["user"]), HasSubstr("4321"));
  EXPECT_THAT(run_admin({"top", "--seconds=1"}).output, Not(HasSubstr("\x1b")));
  EXPECT_THAT(run_admin({"top", "--seconds=61"}).output, HasSubstr("seconds=61 must be between"));
  EXPECT_THAT(run_admin({"top", "--sort=size"}).output, HasSubstr("sort=size must be"));
}

TEST_F(AdminCommandTest, ShowsHolderAndWaiterWithHostAndProcess) {
  const File held = open_file(*holder_, "ledger");
  ASSERT_TRUE(held.lock({.range = {4096, 4096}, .owner = {.id = 1, .process_id = 4242}}));
  ASSERT_TRUE(
      held.lock({.range = {65536, client::kToEndOfFile}, .type = client::LockType::kShared}));
  auto locks = query_json({"locks", "ledger"});
  EXPECT_EQ(locks["holders"].size(), 0);
  EXPECT_THAT(get_text(locks["delegations"][0]["client_owner"]), HasSubstr("holder"));

  const File waiting = open_file(*other_, "ledger");
  auto granted = std::async(std::launch::async, [&] { return waiting.lock({.range = {8191, 1}}); });
  EXPECT_TRUE(wait_until([&] { return query_json({"locks", "/ledger"})["waiters"].size() == 1; }));
  locks = query_json({"locks", "ledger", "--offset", "8000", "--length", "500"});
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  EXPECT_EQ(locks["holders"].size(), 1);
  EXPECT_EQ(locks["holders"][0]["offset"], 4096);
  EXPECT_EQ(locks["holders"][0]["kind"], "exclusive");
  EXPECT_EQ(locks["holders"][0]["host"], host.data());
  EXPECT_THAT(get_text(locks["holders"][0]["lock_owner"]), HasSubstr("4242"));
  EXPECT_THAT(get_text(locks["waiters"][0]["client_owner"]), HasSubstr("other"));

  locks = query_json({"locks", "--offset", "8192"});
  EXPECT_EQ(locks["waiters"].size(), 0);
  EXPECT_EQ(locks["holders"][0]["length"], nullptr);
  const auto contention = query_json({"contention"});
  EXPECT_EQ(contention["hottest_files"][0]["path"], "/ledger");
  EXPECT_EQ(contention["hottest_files"][0]["waiters"], 1);

  EXPECT_TRUE(held.unlock({4096, 4096}, {.id = 1}));
  EXPECT_TRUE(granted.get());
  EXPECT_EQ(query_json({"status"})["waits"][0]["count"], 1);
  EXPECT_EQ(query_json({"clients", "--host", host.data()})["clients"].size(), 2);
  EXPECT_EQ(query_json({"clients", "--host", "absent"})["clients"].size(), 0);
  const std::string version = run_command({get_program_path(), "--version"}).output;
  EXPECT_EQ(query_json({"clients"})["clients"][0]["software"],
            version.substr(0, version.find(" (")));
}

TEST_F(AdminCommandTest, RecallsOnlyTheSubtreeAndKeepsItsLocks) {
  const auto root = holder_->resolve_path("/").value();
  const auto parent = holder_->create_node(root.handle, "close", {}).value();
  ASSERT_TRUE(holder_->create_node(parent.handle, "nested", {}));
  const File inside = open_file(*holder_, "close/nested/a");
  const File outside = open_file(*holder_, "closed");
  ASSERT_TRUE(inside.lock({.range = {0, 10}}));
  EXPECT_EQ(query_json({"delegations"})["delegations"].size(), 2);

  const auto result = query_json({"recall", "close/", "--wait-seconds", "60"});
  EXPECT_EQ(result["recalled"], 1);
  EXPECT_EQ(result["not_returned"].size(), 0);
  EXPECT_EQ(query_json({"locks", "close"})["holders"][0]["path"], "/close/nested/a");
  EXPECT_EQ(query_json({"delegations"})["delegations"][0]["path"], "/closed");
  EXPECT_TRUE(outside.is_delegated());
  ASSERT_TRUE(inside.close());
  EXPECT_FALSE(open_file(*other_, "close/nested/a").is_delegated());
}

TEST_F(AdminCommandTest, RecallWithoutHoldEndsAnEarlierHold) {
  ASSERT_TRUE(open_file(*holder_, "ledger").close());
  query_json({"recall", "/", "--wait-seconds", "60"});
  query_json({"recall", "/", "--hold-seconds", "0"});
  const File file = open_file(*holder_, "ledger");
  EXPECT_TRUE(wait_until([&] { return file.lock({}) && file.unlock({}) && file.is_delegated(); }));
}

TEST_F(AdminCommandTest, RecallNamesTheHolderThatDoesNotAnswer) {
  const File file = open_file(*holder_, "ledger");
  proxy_.hold_traffic();
  const auto result = query_json({"recall", "/", "--wait-seconds", "0.1"}, 1);
  EXPECT_EQ(result["not_returned"][0]["path"], "/ledger");
  EXPECT_EQ(query_json({"delegations", "--recalled"})["delegations"][0]["state"], "recalled");
  EXPECT_EQ(query_json({"delegations", "--overdue"})["delegations"].size(), 0);
  const auto holder = query_json({"contention"})["slowest_holders"][0];
  EXPECT_THAT(get_text(holder["client_owner"]), HasSubstr("holder"));
  EXPECT_EQ(holder["open_recalls"], 1);
  proxy_.release_traffic();
}

TEST_F(AdminShortLeaseTest, RevocationGrantsNothingBeforeTheHoldersDeadline) {
  const File held = open_file(*holder_, "ledger");
  ASSERT_TRUE(held.lock({.range = {0, 10}}));
  const auto client_id = get_text(query_json({"delegations"})["delegations"][0]["client_id"]);
  proxy_.hold_traffic();
  EXPECT_EQ(query_json({"revoke", client_id, "--reason", "stuck\nforged"})["delegations"], 1);

  ASSERT_TRUE(open_file(*other_, "ledger").lock({.range = {0, 10}}));
  EXPECT_GE(BootClock::now().time_since_epoch(), held.get_lease_deadline());
  proxy_.release_traffic();
  const std::array<std::byte, 1> data{};
  EXPECT_EQ(held.write(0, data).error().code, client::ErrorCode::kLockLost);

  EXPECT_EQ(wait_for_audit_event("command")["arguments"]["reason"], "stuck\nforged");
  auto revocation = wait_for_audit_event("revocation");
  EXPECT_EQ(revocation["reason"], "administrator");
  EXPECT_EQ(revocation["client_id"], client_id);
  EXPECT_EQ(revocation["files"], AdminJson::array({"/ledger"}));
}

TEST_F(AdminShortLeaseTest, AuditsAnExpiredLease) {
  const File held = open_file(*holder_, "ledger");
  proxy_.hold_traffic();
  ASSERT_TRUE(open_file(*other_, "ledger").lock({}));
  EXPECT_EQ(wait_for_audit_event("revocation")["reason"], "lease_expired");
  EXPECT_THAT(run_admin({"metrics"}).output, HasSubstr("\nrangefs_revocations_total 1\n"));
  proxy_.release_traffic();
}

TEST_F(AdminCommandTest, GraceNamesTheMissingClient) {
  const File absent = open_file(*holder_, "a");
  const File present = open_file(*other_, "b");
  proxy_.set_refusing(true);
  server_.restart();
  ASSERT_TRUE(wait_until([&] { return query_json({"grace"})["missing_clients"].size() == 1; }));
  auto grace = query_json({"grace"});
  EXPECT_EQ(grace["recorded_clients"], 2);
  EXPECT_EQ(grace["waiting_files"], 1);
  EXPECT_THAT(get_text(grace["missing_clients"][0]["client_owner"]), HasSubstr("holder"));
  EXPECT_EQ(query_json({"status"})["state"], "grace");
  proxy_.set_refusing(false);
  EXPECT_TRUE(wait_until([&] { return query_json({"status"})["state"] == "serving"; }));
}

TEST_F(AdminCommandTest, FollowsRenamesAndEscapesFileNames) {
  const File file = open_file(*holder_, "old");
  ASSERT_TRUE(file.lock({}));
  query_json({"recall", "old", "--wait-seconds", "60"});
  EXPECT_EQ(query_json({"contention"})["hottest_files"][0]["path"], "/old");
  const auto root = holder_->resolve_path("/").value().handle;
  ASSERT_TRUE(holder_->rename(root, "old", root, "new\x1b[2J"));
  EXPECT_EQ(query_json({"contention"})["hottest_files"][0]["path"], "/new\x1b[2J");
  const std::string table = run_admin({"locks"}).output;
  EXPECT_THAT(table, HasSubstr(R"(/new\x1b[2J)"));
  EXPECT_THAT(table, Not(HasSubstr("\x1b")));
}

TEST_F(AdminCommandTest, ErrorsNameTheArgument) {
  const struct {
    std::vector<std::string> arguments;
    const char* expected_message;
  } test_cases[] = {
      {{"locks", "absent"}, "path=absent does not exist"},
      {{"locks", "--length", "0"}, "length=0"},
      {{"locks", "--offset", "-1"}, "--offset"},
      {{"recall", "/", "--hold-seconds", "nan"}, "hold"},
      {{"revoke", "desktop-7"}, "client_id=desktop-7 is not a hexadecimal"},
      {{"revoke", "1234"}, "no client has client_id=1234"},
  };
  for (const auto& [arguments, expected_message] : test_cases) {
    const auto [exit_code, output] = run_admin(arguments);
    EXPECT_NE(exit_code, 0) << output;
    EXPECT_THAT(output, HasSubstr(expected_message));
  }
}

TEST_F(AdminCommandTest, FindsTheServerThroughItsSettingsFile) {
  const auto path = std::filesystem::path{server_.get_data_directory()}.replace_filename("a.toml");
  const auto run_with_settings = [&](std::string_view settings) {
    write_text_file(path, settings);
    return run_command({get_program_path(), "admin", "--config", path, "status"}).output;
  };
  EXPECT_THAT(run_with_settings("\uFEFFdata_dir = 'data'\r\n"), HasSubstr("serving"));
  EXPECT_THAT(run_with_settings("threads = 2"), HasSubstr("does not set data_dir"));
  EXPECT_THAT(run_with_settings("\ndata_dir = data"), HasSubstr("a.toml:2"));
}

TEST_F(AdminCommandTest, QueriesSeveralServersAndReportsTheUnreachableOne) {
  const ReservedPort monitor_port;
  const ReservedPort unused_port;
  const ServerProcess second{{.extra_arguments = {"--monitor", monitor_port.get_address()}}};
  const auto [exit_code, output] =
      run_admin({"status", "--json", "--server", monitor_port.get_address(), "--server",
                 unused_port.get_address()});
  EXPECT_EQ(exit_code, 1);
  auto results = AdminJson::parse(output.substr(output.find("[\n")));
  ASSERT_EQ(results.size(), 3);
  EXPECT_EQ(results[0]["current"]["clients"], 2);
  EXPECT_EQ(results[1]["current"]["clients"], 0);
  EXPECT_EQ(results[2]["server"], unused_port.get_address());
  EXPECT_THAT(get_text(results[2]["error"]), HasSubstr("no server is running"));
}

}  // namespace
}  // namespace rangefs
