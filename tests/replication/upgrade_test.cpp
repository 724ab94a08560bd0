// Compatibility with the members of earlier versions.

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <csignal>

#include "replication/ledger_clients.h"
#include "replication/membership/group_state_client.h"
#include "replication/test_group.h"
#include "replication/transport/messages.h"
#include "wire/xdr.h"

namespace rangefs {
namespace {

// As protocol version 1 writes them.
constexpr std::string_view kVersion1State =
    R"({"epoch":3,"format_version":1,"in_sync":[{"disk_id":11,"name":"a"},{"disk_id":12,"name":"b"}],)"
    R"("primary":"a","primary_process_id":77,"store_id":"00ff","version":5})";
constexpr std::string_view kVersion1Heartbeat =
    R"({"disk":{"disk_id":12,"durable_position":9,"is_ready":true,"is_standalone":false,)"
    R"("store_id":"00ff","tail":{"epoch":3,"position":9}},"echo_process_id":77,"echo_time":1,)"
    R"("format_version":1,"is_etcd_available":true,"is_primary":false,"lease_epoch":3,)"
    R"("lease_expiry":2,"process_id":78,"recipient":"a","released_epoch":0,"send_time":3,)"
    R"("sender":"b","sequence":4,"state":null,"successor":""})";
constexpr const char* kVersion1Hello =
    "0000000100000001670000000000000162000000000000000000000c00000001610000000000000000000003";

TEST(UpgradeTest, WritesTheStateExactlyAsVersion1ComparesIt) {
  EXPECT_EQ(encode_group_state(decode_group_state(kVersion1State).value()), kVersion1State);
}

TEST(UpgradeTest, ReadsTheMessagesOfVersion1AndOnlyExtendsThem) {
  const Heartbeat heartbeat = decode_heartbeat(kVersion1Heartbeat).value();
  EXPECT_EQ(heartbeat.protocol_version, 1);
  const auto original = nlohmann::json::parse(kVersion1Heartbeat);
  for (const auto& change :
       nlohmann::json::diff(original, nlohmann::json::parse(encode_heartbeat(heartbeat)))) {
    EXPECT_EQ(change["op"], "add") << change;
  }

  const std::string bytes = absl::HexStringToBytes(kVersion1Hello);
  const Hello hello = decode_hello(bytes).value();
  EXPECT_EQ(std::tie(hello.sender.name, hello.epoch, hello.protocol_version),
            std::tuple("b", 3, 1));
  XdrWriter writer;
  writer(hello);
  EXPECT_TRUE(writer.get_bytes().starts_with(bytes));
}

TEST(UpgradeTest, ReadsABatchOfVersion3AsAStreamWithOneChannel) {
  const std::string bytes = absl::HexStringToBytes("00000000000000070000000261620000");
  const StreamBatch batch = decode_batch(bytes).value();
  EXPECT_EQ(std::tie(batch.commit_position, batch.bytes, batch.stream_id, batch.next_channel_index),
            std::tuple(7, "ab", 0, 0));
  XdrWriter writer;
  writer(batch);
  EXPECT_TRUE(writer.get_bytes().starts_with(bytes));
}

TEST(UpgradeTest, SwapsAStateThatALaterVersionEncodedDifferently) {
  const TestEtcd etcd;
  const EtcdOptions options{.endpoints = {"http://" + etcd.get_address()}};
  auto later_state = nlohmann::json::parse(kVersion1State);
  later_state["later_field"] = 1;
  ASSERT_TRUE(
      EtcdClient(options, kTestTimeout).compare_and_swap("/g", std::nullopt, later_state.dump(2)));

  GroupStateClient client(options, "/g", kTestTimeout);
  const GroupState expected = decode_group_state(kVersion1State).value();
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
