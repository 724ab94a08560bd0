// Compatibility with the members of earlier versions.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <csignal>

#include "net/socket.h"
#include "replication/ledger_clients.h"
#include "replication/membership/group_state_client.h"
#include "replication/test_group.h"
#include "replication/transport/messages.h"
#include "replication/transport/peer_network.h"
#include "wire/xdr.h"

namespace rangefs {
namespace {

// As version 0.4.0 writes them.
constexpr std::string_view kVersion5State =
    R"({"epoch":3,"format_version":1,"in_sync":[{"disk_id":11,"name":"a"},{"disk_id":12,"name":"b"}],)"
    R"("log_protocol_version":5,"primary":"a","primary_process_id":77,"store_id":"00ff","version":5})";
// As version 0.1.0 writes it.
constexpr const char* kVersion1Hello =
    "0000000100000001670000000000000162000000000000000000000c00000001610000000000000000000003";

TEST(UpgradeTest, RefusesAStateThatUsesQuorumCommit) {
  auto state = nlohmann::json::parse(kVersion5State);
  ASSERT_TRUE(decode_group_state(state.dump()));
  state["uses_quorum_commit"] = true;
  const auto decoded = decode_group_state(state.dump());
  ASSERT_FALSE(decoded);
  EXPECT_THAT(decoded.error(), testing::HasSubstr("stop all members, delete the key"));
}

TEST(UpgradeTest, RefusesAndReportsAMemberBelowTheMinimumVersion) {
  const auto make_hello = [](uint32_t protocol_version) {
    XdrWriter writer;
    writer(Hello{
        .group = "g", .sender = {"b", 12}, .recipient = "a", .protocol_version = protocol_version});
    return std::string{writer.get_bytes()};
  };
  UniqueFd listener = listen_on({"127.0.0.1", 0}).value();
  const Endpoint address = get_local_endpoint(listener.get());
  const GroupConfig config{.name = "g",
                           .secret = std::string(32, 's'),
                           .timing = {.lease = kTestTimeout},
                           .members = {{.name = "a"}, {.name = "b"}}};
  std::atomic<int> refusal_count = 0;
  std::atomic<int> heartbeat_count = 0;
  const PeerNetwork network(config, "a", std::move(listener),
                            {.receive_heartbeat = [&](const Heartbeat&) { ++heartbeat_count; },
                             .record_unsupported_member =
                                 [&](const std::string& name) { refusal_count += name == "b"; }});
  const auto context = TlsContext::create_with_shared_secret(TlsRole::kClient, config.secret);
  for (const std::string& hello :
       {absl::HexStringToBytes(kVersion1Hello), make_hello(kMinPeerProtocolVersion - 1),
        make_hello(kMinPeerProtocolVersion)}) {
    Channel channel(connect_to(address, kTestTimeout).value());
    ASSERT_TRUE(channel.start_tls(context, kTestTimeout));
    const int event_count = refusal_count + heartbeat_count;
    ASSERT_TRUE(channel.send_message(PeerMessageType::kHello, hello, kTestTimeout));
    // A refused connection may be closed already.
    static_cast<void>(
        channel.send_message(PeerMessageType::kHeartbeat, encode_heartbeat({}), kTestTimeout));
    ASSERT_TRUE(wait_until([&] { return refusal_count + heartbeat_count > event_count; }));
  }
  EXPECT_EQ(refusal_count, 2);
  EXPECT_EQ(heartbeat_count, 1);
}

TEST(UpgradeTest, SwapsAStateThatALaterVersionEncodedDifferently) {
  const TestEtcd etcd;
  const EtcdOptions options{.endpoints = {"http://" + etcd.get_address()}};
  auto later_state = nlohmann::json::parse(kVersion5State);
  later_state["later_field"] = 1;
  ASSERT_TRUE(
      EtcdClient(options, kTestTimeout).compare_and_swap("/g", std::nullopt, later_state.dump(2)));

  GroupStateClient client(options, "/g", kTestTimeout);
  const GroupState expected = decode_group_state(kVersion5State).value();
  GroupState desired = expected;
  ++desired.version;
  EXPECT_EQ(client.execute_request({desired, expected}).value().state, expected);
  EXPECT_EQ(client.execute_request({expected, desired}).value().state, desired);
}

/// Set RANGEFS_PREVIOUS_PROGRAM to start the group with the program of an earlier release.
class RollingUpgradeTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(StartsWithThePrimary, RollingUpgradeTest, testing::Bool());

TEST_P(RollingUpgradeTest, KeepsLocksAndWritesWhileEachMemberRestarts) {
  TestGroup group;
  // A failover from the last member of the earlier version would exclude that member.
  group.extend_primary_lease();
  if (const char* program = std::getenv("RANGEFS_PREVIOUS_PROGRAM")) group.program_path = program;
  group.start_all();
  const auto client = connect_client(group.get_nfs_addresses());
  const client::File file = open_ledger(*client, "held");
  get_value(file.lock({.range = get_record_range(0)}));
  write_counter(file, 42);
  CounterWorkload workload(group.get_nfs_addresses());

  group.program_path = get_program_path();
  std::vector<size_t> remaining = {0, 1, 2};
  while (!remaining.empty()) {
    const size_t primary = group.wait_until_in_sync();
    std::partition(remaining.begin(), remaining.end(),
                   [&](size_t index) { return (index == primary) != GetParam(); });
    const size_t index = remaining.back();
    remaining.pop_back();
    group.get_process(index).send_signal(SIGTERM);
    EXPECT_EQ(group.get_process(index).wait_for_exit(), 0);
    group.kill_member(index);
    // The first member to return also needs a snapshot from the earlier version.
    if (remaining.size() == 2 && GetParam()) remove_all(group.get_data_directory(index));
    workload.wait_for_increments();
    group.start_all();
    workload.wait_for_increments();
  }
  workload.stop_and_verify();
  EXPECT_EQ(read_counter(file), 42);
  EXPECT_EQ(client->get_statistics().lost_lock_count, 0);
}

}  // namespace
}  // namespace rangefs
