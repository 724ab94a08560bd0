// Ordinary users of the server host, and what the monitoring listener reveals.

#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <future>

#include "access/access_fixture.h"
#include "net/local_peer.h"
#include "net/socket.h"
#include "net/stream.h"
#include "wire/compound_builder.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

constexpr uint32_t kClerk = 54321;
constexpr uint32_t kAccountant = 54322;
constexpr uint32_t kClerkGroup = 54400;
constexpr uint32_t kPayrollGroup = 54401;

/// Runs `action` on a thread of the clerk. The threads that it starts belong to the clerk too.
auto run_as_clerk(const auto& action) {
  return std::async(std::launch::async,
                    [&] {
                      // The C library's functions would change every thread.
                      EXPECT_EQ(syscall(SYS_setgroups, 0, nullptr), 0);
                      EXPECT_EQ(syscall(SYS_setresgid, -1, kClerkGroup, -1), 0);
                      EXPECT_EQ(syscall(SYS_setresuid, -1, kClerk, -1), 0);
                      return action();
                    })
      .get();
}

class LocalUserTest : public AccessFixture {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "changing the user needs root";
    create_file("payroll", {.mode = 0660, .uid = kAccountant, .gid = kPayrollGroup});
    create_file("notes", {.mode = 0060, .uid = kAccountant, .gid = kClerkGroup});
    create_file("own", {.mode = 0600, .uid = kClerk});
    chmod(parse_endpoint(server_->get_unix_address())->unix_path.c_str(), 0666);
    reload_default_settings("");
  }

  void reload_default_settings(const std::string& text) {
    write_text_file(settings_path_, text);
    ASSERT_TRUE(call_command("reload"));
  }
  int open_as_clerk(const std::string& address, const client::Credentials& claimed,
                    const char* path) {
    return run_as_clerk([&] {
      const auto client = connect_client({.addresses = {address}, .credentials = claimed});
      return client ? get_errno((*client)->open(path)) : get_errno(client);
    });
  }
  AdminResult call_monitor(const std::string& name) {
    return call_admin_command(MonitorAddress{monitor_port_.get_address()}, name);
  }
};

TEST_F(LocalUserTest, ClaimsOnlyItsOwnUserAndGroups) {
  for (const std::string& address : {server_->get_address(), server_->get_unix_address()}) {
    SCOPED_TRACE(address);
    EXPECT_EQ(open_as_clerk(address, {kClerk, kClerkGroup}, "own"), 0);
    EXPECT_EQ(open_as_clerk(address, {kAccountant, kClerkGroup}, "payroll"), EACCES);
    EXPECT_EQ(open_as_clerk(address, {kClerk, kPayrollGroup}, "payroll"), EACCES);
    EXPECT_EQ(open_as_clerk(address, {kClerk, kClerkGroup, {kPayrollGroup}}, "payroll"), EACCES);
  }
  EXPECT_EQ(open_as_clerk(server_->get_unix_address(), {kClerk, kClerkGroup}, "notes"), 0);
  EXPECT_TRUE(wait_for_audit_event(
      {{"event", "access_refused"}, {"uid", kClerk}, {"claimed_uid", kAccountant}}));
}

TEST_F(LocalUserTest, CannotChangeUserInOneCall) {
  const auto client = run_as_clerk([&] {
                        return connect_client({.credentials = {{kClerk, kClerkGroup}}});
                      }).value();
  EXPECT_EQ(get_errno(client->open("payroll", {.caller = {{kAccountant}}})), EACCES);
  EXPECT_TRUE(client->open("own"));
}

TEST_F(LocalUserTest, RootAndTrustedUsersClaimAnyUser) {
  EXPECT_TRUE(connect_client({.credentials = {{kAccountant}}}).value()->open("payroll"));
  reload_default_settings(fmt::format("trusted_users = ['{}']", kClerk));
  EXPECT_EQ(open_as_clerk(server_->get_address(), {kAccountant}, "payroll"), 0);
}

TEST_F(LocalUserTest, ClosedSocketDoesNotPassForRoot) {
  for (const char* host : {"127.0.0.1", "::ffff:127.0.0.1"}) {
    const UniqueFd listener = listen_on({.host = host}).value();
    UniqueFd socket = run_as_clerk([&] {
      return connect_to({"127.0.0.1", get_local_endpoint(listener.get()).port}, kTestTimeout)
          .value();
    });
    ASSERT_TRUE(wait_for_events(listener.get(), POLLIN, BootClock::now() + kTestTimeout));
    const AcceptedSocket accepted = accept_connection(listener.get()).value();
    EXPECT_EQ(find_local_peer(accepted.socket.get(), accepted.peer_address).value().uid, kClerk);
    socket.reset();
    EXPECT_EQ(find_local_peer(accepted.socket.get(), accepted.peer_address).value().uid,
              std::nullopt);
  }
}

TEST_F(LocalUserTest, ExternalAddressOfThisHostIsLocalAndOtherHostsAreNot) {
  const auto run_ip = [](const std::string& commands) {
    const CommandResult result = run_command({"sh", "-ec", commands});
    EXPECT_EQ(result.exit_code, 0) << result.output;
  };
  // On a thread with a network namespace of its own.
  std::async(std::launch::async, [&] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    run_ip(
        "ip link set lo up; ip link add veth0 type veth peer name veth1; "
        "ip link set veth0 up; ip link set veth1 up; ip address add 192.0.2.1/24 dev veth0; "
        "ip address add 2001:db8::1/64 dev veth0 nodad");
    // The kernel adds the route from a work queue. An earlier connection fails with EHOSTUNREACH.
    ASSERT_TRUE(wait_until([] {
      return run_command({"ip", "-6", "route", "show", "table", "local", "2001:db8::1"})
          .output.starts_with("local ");
    }));
    for (const char* host : {"192.0.2.1", "2001:db8::1"}) {
      const UniqueFd listener = listen_on({.host = host}).value();
      const UniqueFd socket = run_as_clerk(
          [&] { return connect_to(get_local_endpoint(listener.get()), kTestTimeout).value(); });
      ASSERT_TRUE(wait_for_events(listener.get(), POLLIN, BootClock::now() + kTestTimeout));
      const AcceptedSocket accepted = accept_connection(listener.get()).value();
      EXPECT_EQ(find_local_peer(accepted.socket.get(), accepted.peer_address).value().uid, kClerk)
          << host;
    }
    const SocketAddress own_address = resolve_endpoint({"192.0.2.1", 2049})->front();
    for (const char* host : {"192.0.2.2", "::ffff:192.0.2.2", "2001:db8::2", "198.51.100.1"}) {
      EXPECT_FALSE(find_local_peer(own_address, resolve_endpoint({host, 700})->front())) << host;
    }
  }).get();
}

TEST_F(LocalUserTest, MonitorHidesNamesUnlessTheUserIsListed) {
  const client::File file = root_->open("own", {.caller = {{kClerk}}}).value();
  ASSERT_TRUE(file.lock(kTryLock));
  EXPECT_THAT(run_as_clerk([&] { return call_monitor("locks"); }).error(),
              HasSubstr("monitor_users"));
  EXPECT_EQ(run_as_clerk([&] { return call_monitor("status"); }).value()["state"], "serving");
  reload_default_settings(fmt::format("monitor_users = ['{}']", kClerk));
  EXPECT_THAT(run_as_clerk([&] { return call_monitor("locks"); }).value().dump(),
              HasSubstr("/own"));
}

TEST_F(AccessFixture, MonitorShowsNothingThatGivesControlOfAClient) {
  apply_settings("[[client]]\nnetwork = '127.0.0.1'");
  const AdminJson client =
      call_admin_command(MonitorAddress{monitor_port_.get_address()}, "clients")
          .value()["clients"][0];
  const std::string owner = client["client_owner"];
  EXPECT_THAT(owner, testing::EndsWith(fmt::format("pid {}", getpid())));

  nfs::CompoundBuilder builder;
  builder.begin_call(1, {});
  builder.add_operations(nfs::CreateSessionArgs{
      .client_id = std::stoull(client["client_id"].get<std::string>(), nullptr, 16)});
  Stream stream{connect_to(parse_endpoint(server_->get_address()).value(), kTestTimeout).value()};
  const TimePoint deadline = BootClock::now() + kTestTimeout;
  std::array<char, 32> reply{};
  ASSERT_TRUE(stream.write_all(builder.finish_call(), deadline) &&
              stream.read_exactly(reply, deadline));
  EXPECT_EQ(XdrReader({&reply[28], 4}).read_value<nfs::Status>(), nfs::Status::kStaleClientid);
}

TEST_F(AccessFixture, AdministratorsSocketIgnoresRulesAndRootSquashing) {
  write_text_file(settings_path_, "[[client]]\nnetwork = '192.0.2.1'");
  ASSERT_TRUE(call_command("reload"));
  const auto client =
      connect_client({.addresses = {"unix:" + server_->get_data_directory() + "/admin-nfs.sock"}})
          .value();
  EXPECT_EQ(client->open("ledger", kCreate).value().get_node().attributes.uid, 0);
}

}  // namespace
}  // namespace rangefs
