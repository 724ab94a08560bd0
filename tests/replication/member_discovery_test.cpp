// Clients that find a primary whose address they were not given.

#include <gmock/gmock.h>

#include <csignal>

#include "client/driver/group_addresses.h"
#include "net/socket.h"
#include "net/stream.h"
#include "replication/ledger_clients.h"
#include "replication/test_group.h"
#include "support/certificates.h"
#include "wire/rpc.h"

namespace rangefs {
namespace {

using testing::ElementsAre;

/// Returns the reply to a cleartext LIST_MEMBERS call, or nothing if the server closes the
/// connection.
std::string call_list_members(const std::string& address) {
  Stream stream{connect_to(parse_endpoint(address).value(), kTestTimeout).value()};
  const TimePoint deadline = BootClock::now() + kTestTimeout;
  XdrWriter writer;
  begin_record(writer, 1, MessageType::kCall);
  writer(CallHeader{.procedure = kListMembersProcedure});
  EXPECT_TRUE(stream.write_all(finish_record(writer), deadline));
  std::string reply(kRecordMarkerSize, '\0');
  if (!stream.read_exactly(reply, deadline)) return {};
  reply.resize(XdrReader{reply}.read_value<uint32_t>() & INT32_MAX);
  EXPECT_TRUE(stream.read_exactly(reply, deadline));
  return reply;
}

/// The parameter says whether the members require TLS.
class MemberDiscoveryTest : public testing::TestWithParam<bool> {
 protected:
  MemberDiscoveryTest() {
    if (!GetParam()) return;
    const TlsFiles files = authority_.issue_certificate("ledger");
    group_.extra_arguments = {"--require-tls", "--tls-certificate=" + files.certificate_file,
                              "--tls-key=" + files.key_file, "--tls-ca=" + files.ca_file};
    tls_ = {files.ca_file, files.certificate_file, files.key_file};
  }

  std::unique_ptr<client::Client> connect_to_members(const std::vector<size_t>& indexes) {
    client::ClientOptions options{.connect_timeout = kTestTimeout};
    options.tls = tls_;
    for (const size_t index : indexes) options.addresses.push_back(group_.get_nfs_address(index));
    return get_value(client::Client::connect(options));
  }

  void restart_member(size_t index, const std::vector<size_t>& member_indexes) {
    group_.kill_member(index);
    group_.write_config(index, member_indexes);
    group_.start_member(index);
  }

  TestCertificateAuthority authority_;
  std::optional<client::TlsOptions> tls_;
  TestGroup group_;
};
INSTANTIATE_TEST_SUITE_P(RequiresTls, MemberDiscoveryTest, testing::Bool());

TEST_P(MemberDiscoveryTest, LocksSurviveTheReplacementOfAMember) {
  for (const size_t index : {0, 1}) restart_member(index, {0, 1});
  const auto client = connect_to_members({0, 1});
  const client::File file = open_ledger(*client, "held");
  get_value(file.lock({.range = get_record_range(0)}));
  write_counter(file, 1);

  for (const size_t index : {2, 0, 1}) restart_member(index, {0, 1, 2});
  group_.wait_until_in_sync();
  group_.kill_member(0);
  // Restarted members would wait for a voter, whether or not it is configured.
  ASSERT_TRUE(wait_until([&] {
    return group_.get_status(group_.wait_for_primary())["members"][0]["voter"] == false;
  }));
  for (const size_t index : {1, 2}) restart_member(index, {1, 2});
  group_.make_primary(2);

  auto write = std::async(std::launch::async, [&] { write_counter(file, 2); });
  if (write.wait_for(kTestTimeout) != std::future_status::ready) client->shut_down();
  write.get();
  EXPECT_EQ(client->get_statistics().lost_lock_count, 0);
  const auto other_client = connect_to_members({2});
  EXPECT_TRUE(
      get_value(open_ledger(*other_client, "held").test_lock({.range = get_record_range(0)})));
}

TEST_P(MemberDiscoveryTest, AStandbyNamesThePrimaryButDoesNotAnswerNull) {
  const size_t primary = group_.start_all();
  const size_t standby = (primary + 1) % 3;
  const auto client = connect_to_members({standby});
  write_counter(open_ledger(*client, "ledger"), 1);
  EXPECT_TRUE(!is_nfs_server_responding(group_.get_nfs_address(standby)) ||
              group_.wait_for_primary() != primary);
}

TEST_P(MemberDiscoveryTest, AnswersACleartextListOfMembersOnlyIfTlsIsOptional) {
  group_.start_all();
  for (const size_t index : {0, 1, 2}) {
    connect_to_members({index});  // Waits until that member listens.
    const std::string reply = call_list_members(group_.get_nfs_address(index));
    const bool names_member = reply.find(group_.get_nfs_address(0)) != std::string::npos;
    EXPECT_EQ(names_member, !GetParam()) << "member " << index;
  }
}

class GroupAddressesTest : public testing::Test {
 protected:
  bool record_answer(const std::string& host, const MemberList& list) {
    return addresses_.record_answer({host, kNfsPort}, &list);
  }
  std::vector<std::string> list_hosts() {
    std::vector<std::string> hosts;
    for (const Endpoint& endpoint : addresses_.list_endpoints()) hosts.push_back(endpoint.host);
    return hosts;
  }

  client::GroupAddresses addresses_{{{"a", kNfsPort}}};
};

TEST_F(GroupAddressesTest, KeepsTheConfiguredAddressesAndTheNewestList) {
  EXPECT_TRUE(record_answer("a", {false, "store", 5, {"b", "c"}}));
  EXPECT_TRUE(record_answer("b", {false, "store", 4, {"a", "old"}}));
  EXPECT_THAT(list_hosts(), ElementsAre("a", "b", "c"));
  EXPECT_TRUE(record_answer("c", {false, "store", 5, {"a", "c", "d"}}));
  EXPECT_THAT(list_hosts(), ElementsAre("a", "b", "c", "d"));
  EXPECT_TRUE(record_answer("d", {false, "store", 6, {"d", "e"}}));
  EXPECT_THAT(list_hosts(), ElementsAre("a", "d", "e"));
}

TEST_F(GroupAddressesTest, RefusesAnotherServerAtALearnedAddress) {
  EXPECT_TRUE(record_answer("a", {true, "store", 5, {"b"}}));
  EXPECT_FALSE(record_answer("b", {true, "other store", 9, {"c"}}));
  EXPECT_FALSE(addresses_.record_answer({"b", kNfsPort}, nullptr));
  EXPECT_TRUE(addresses_.record_answer({"a", kNfsPort}, nullptr));
  EXPECT_THAT(list_hosts(), ElementsAre("a", "b"));
}

TEST_F(GroupAddressesTest, LearnsABoundedNumberOfTcpAddresses) {
  MemberList list{true, "store", 1, {"unix:/socket", "host:port"}};
  for (int index = 0; index < 100; ++index) list.addresses.push_back("m" + std::to_string(index));
  EXPECT_TRUE(record_answer("a", list));
  EXPECT_EQ(list_hosts().size(), 1 + client::GroupAddresses::kMaxLearnedCount);
  EXPECT_EQ(list_hosts()[1], "m0");
}

TEST_F(GroupAddressesTest, AClientOfOnlyAUnixSocketStaysOnIt) {
  const Endpoint socket{.unix_path = "/socket"};
  const MemberList list{true, "store", 1, {"b"}};
  addresses_.replace_configured({socket});
  EXPECT_TRUE(addresses_.record_answer(socket, &list));
  EXPECT_THAT(addresses_.list_endpoints(), ElementsAre(socket));
}

}  // namespace
}  // namespace rangefs
