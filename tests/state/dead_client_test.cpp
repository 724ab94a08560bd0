// What the server demands before it believes that a client's process has died.

#include "state/protocol_fixture.h"
#include "wire/process_types.h"

namespace rangefs::nfs {
namespace {

constexpr std::string_view kToken = "0123456789abcdeffedcba9876543210";

class DeadClientTest : public ProtocolTest {
 protected:
  static std::vector<std::string> list_names(TestClient& client) {
    return client.call_server(ListDisconnectedArgs{})
        .get_result<std::vector<std::string>>(Op::kListDisconnected);
  }
  static void release_client(TestClient& client, std::string_view token = kToken) {
    EXPECT_EQ(client.call_server(ReleaseDeadArgs{{token}}).status, Status::kOk);
  }

  TestClient& holder_ = add_client("app on host pid 7 " + std::string{kToken});
  OpenFile held_ = holder_.open_file("ledger");
};

TEST_F(DeadClientTest, ReleaseNeedsAClosedConnectionTheSecretAndThePrincipal) {
  TestClient& successor = add_client("successor");
  EXPECT_TRUE(list_names(successor).empty());
  release_client(successor);

  holder_.replace_connection();
  EXPECT_EQ(list_names(successor), std::vector<std::string>{"0123456789abcdef"});
  release_client(successor, "0123456789abcdef0000000000000000");
  release_client(successor, "");
  TestClient& other_user = add_client("other user", 2000);
  EXPECT_TRUE(list_names(other_user).empty());
  release_client(other_user);

  holder_.establish_session();
  release_client(successor);
  EXPECT_EQ(server->get_statistics().revocations, 0);

  holder_.replace_connection();
  release_client(successor);
  EXPECT_TRUE(successor.open_file("ledger").delegation);
}

TEST_F(DeadClientTest, WritesOfTheDeadClientAreDurableBeforeItsLocksAreReleased) {
  TestClient& successor = add_client("successor");
  is_disk_stalled = true;
  const WriteArgs write{.stateid = held_.stateid, .stability = Stability::kUnstable, .data = "x"};
  holder_.send_request(PutFhArgs{held_.filehandle}, write);
  const LogPosition write_position = store->get_last_position();
  holder_.replace_connection();
  const uint32_t xid = successor.send_request(ReleaseDeadArgs{{kToken}});
  EXPECT_FALSE(successor.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_TRUE(successor.has_reply(xid));
  EXPECT_GT(store->get_durable_position(), write_position);
}

TEST_F(DeadClientTest, WaitingRequestOfTheDeadClientTakesNoEffect) {
  TestClient& other = add_client("other");
  const OpenFile delegated = other.open_file("other ledger");
  holder_.send_request(PutRootFhArgs{}, RemoveArgs{"other ledger"});
  holder_.replace_connection();
  release_client(other);
  EXPECT_EQ(other.return_delegation(delegated), Status::kOk);
  EXPECT_TRUE(store->lookup_name(kRootFileId, "other ledger"));
}

TEST_F(DeadClientTest, FenceRefusesRequestsAndKeepsTheState) {
  TestClient& successor = add_client("successor");
  const OpenFile delegated = successor.open_file("other ledger");
  EXPECT_EQ(add_client("other user", 2000).call_server(FenceDeadArgs{kToken, true}).status,
            Status::kAccess);
  EXPECT_EQ(successor.call_server(FenceDeadArgs{"", true}).status, Status::kInval);
  EXPECT_EQ(holder_.call_server().status, Status::kOk);

  const uint32_t xid = holder_.send_request(PutRootFhArgs{}, RemoveArgs{"other ledger"});
  EXPECT_EQ(successor.call_server(FenceDeadArgs{kToken}).status, Status::kDelay);
  EXPECT_EQ(holder_.call_server().status, Status::kBadSession);
  EXPECT_EQ(successor.return_delegation(delegated), Status::kOk);
  EXPECT_TRUE(holder_.has_reply(xid));
  EXPECT_EQ(successor.call_server(FenceDeadArgs{kToken}).status, Status::kOk);
  EXPECT_EQ(server->get_statistics().revocations, 0);
  EXPECT_EQ(successor.call_server(FenceDeadArgs{kToken, true}).status, Status::kOk);
  EXPECT_EQ(server->get_statistics().revocations, 1);
}

TEST_F(DeadClientTest, ReleaseEndsTheWaitingRequestsOfEveryClientOfTheProcess) {
  TestClient& successor = add_client("successor");
  const OpenFile delegated = successor.open_file("other ledger");
  const std::string secret{kToken.substr(kInstanceNameSize)};
  const std::string pattern = std::string{kAnyInstanceName} + secret;
  TestClient& second = add_client("app 2222222222222222" + secret);
  const uint32_t xid = second.send_request(PutRootFhArgs{}, RemoveArgs{"other ledger"});
  EXPECT_EQ(successor.call_server(FenceDeadArgs{pattern, true}).status, Status::kOk);
  EXPECT_EQ(holder_.call_server().status, Status::kBadSession);
  EXPECT_EQ(successor.return_delegation(delegated), Status::kOk);
  EXPECT_TRUE(second.has_reply(xid));
  EXPECT_TRUE(store->lookup_name(kRootFileId, "other ledger"));
}

TEST_F(DeadClientTest, ReleaseWithoutAFenceIsIgnoredInACluster) {
  constexpr std::string_view kOtherToken = "00000000000000001111111111111111";
  TestClient& referred = add_client("app " + std::string{kOtherToken} + ".1");
  referred.open_file("other ledger");
  referred.replace_connection();
  holder_.replace_connection();
  TestClient& successor = add_client("successor");
  release_client(successor, kOtherToken);
  server->set_remote_volumes({{.volume_id = 1, .path = {"east"}}});
  release_client(successor);
  EXPECT_EQ(list_names(successor).size(), 2);
}

TEST_F(DeadClientTest, ReleaseWithoutAFenceIsIgnoredWhileTheVolumeMapIsLost) {
  holder_.replace_connection();
  TestClient& successor = add_client("successor");
  server->set_remote_volumes({}, {}, {{"east"}});
  release_client(successor);
  EXPECT_EQ(list_names(successor).size(), 1);
}

TEST_F(DeadClientTest, ReleaseEndsTheGracePeriodOfAClientThatDiedDuringARestart) {
  restart_server();
  TestClient& successor = add_client("successor");
  EXPECT_EQ(list_names(successor).size(), 1);
  release_client(successor);
  EXPECT_FALSE(server->get_grace_report().is_active);
}

}  // namespace
}  // namespace rangefs::nfs
