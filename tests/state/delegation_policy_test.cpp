// Who is delegated a file, and when.

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

class DelegationPolicyTest : public ProtocolTest {
 protected:
  static void close_file(TestClient& client, const OpenFile& file) {
    ASSERT_EQ(
        client.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid}).status,
        Status::kOk);
  }
  static OpenDelegation get_delegation(TestClient& client, uint32_t xid) {
    return client.get_reply(xid).get_result<OpenResult>(Op::kOpen).delegation;
  }
  /// Opens the file for reading, and expects a read delegation.
  static OpenFile open_as_reader(TestClient& client) {
    const uint32_t xid = client.send_open("ledger", kShareRead);
    OpenFile file = client.get_opened_file(xid);
    const OpenDelegation delegation = get_delegation(client, xid);
    EXPECT_EQ(delegation.type, DelegationType::kRead);
    file.delegation = delegation.stateid;
    return file;
  }
  /// Whether `holder`, which keeps a lock from before a handoff, is delegated the file again.
  bool is_delegated_again_beside_its_lock(TestClient& holder) {
    TestClient& clerk = add_client("clerk");
    const OpenFile held = holder.open_file("ledger");
    const uint32_t xid = clerk.send_open("ledger");
    EXPECT_EQ(holder.lock_record(held, 0), Status::kOk);
    EXPECT_EQ(holder.return_delegation(held), Status::kOk);
    close_file(clerk, clerk.get_opened_file(xid));
    advance_time(5s, {&holder});
    return holder.open_file("ledger").delegation.has_value();
  }
};

TEST_F(DelegationPolicyTest, ByDefaultOtherClientsGetNoDelegation) {
  options.delegates_to_all_clients = NfsServerOptions{}.delegates_to_all_clients;
  restart_server();
  TestClient& client = add_client("Linux NFSv4.1 desktop");
  EXPECT_EQ(get_delegation(client, client.send_open("read", kShareRead)).type,
            DelegationType::kNone);
  const OpenFile file = client.open_file("ledger", kShareBoth | kWantWriteDelegation);
  EXPECT_FALSE(file.delegation);
  EXPECT_EQ(client.call_server(PutFhArgs{file.filehandle}, WantDelegationArgs{})
                .get_result<OpenDelegation>(Op::kWantDelegation)
                .type,
            DelegationType::kNoneExtended);
}

TEST_F(DelegationPolicyTest, ADelegationFromBeforeTheRestartIsRestoredAndRecalled) {
  TestClient& client = add_client("Linux NFSv4.1 desktop");
  const OpenFile file = client.open_file("ledger");
  options.delegates_to_all_clients = false;
  restart_server();
  client.establish_session();
  const OpenDelegation delegation = get_delegation(client, client.send_reclaim(file));
  EXPECT_EQ(delegation.type, DelegationType::kWrite);
  EXPECT_TRUE(delegation.is_recalled);
}

TEST_F(DelegationPolicyTest, TheHoldoffOutlastsTheLastClose) {
  TestClient& first = add_client("first");
  TestClient& second = add_client("second");
  const OpenFile delegated = first.open_file("ledger");
  close_file(first, delegated);
  const uint32_t xid = second.send_open("ledger");
  ASSERT_EQ(first.return_delegation(delegated), Status::kOk);
  close_file(second, second.get_opened_file(xid));
  for (TestClient* client : {&first, &second, &first}) {
    advance_time(100ms);
    const OpenFile file = client->open_file("ledger");
    EXPECT_FALSE(file.delegation);
    close_file(*client, file);
  }
  advance_time(options.min_delegation_holdoff);
  EXPECT_TRUE(second.open_file("ledger").delegation);
}

TEST_F(DelegationPolicyTest, AHeldLockDoesNotPreventANewDelegation) {
  EXPECT_TRUE(is_delegated_again_beside_its_lock(add_client("holder")));
}

TEST_F(DelegationPolicyTest, AHeldLockPreventsANewDelegationToLinux) {
  EXPECT_FALSE(is_delegated_again_beside_its_lock(add_client("Linux NFSv4.1 holder")));
}

TEST_F(DelegationPolicyTest, ARecallIsOverdueOnlyAfterAFullLease) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  holder.open_file("ledger");
  now += 9ms;  // Just before a tick.
  const TimePoint recall_time = now;
  clerk.send_open("ledger");
  now -= 9ms;
  advance_time(kLease - 1s, {&holder, &clerk});
  while (server->get_statistics().overdue_recalls == 0) advance_time(10ms);
  EXPECT_GE(now - recall_time, kLease);
  EXPECT_LE(now - recall_time, kLease + 20ms);
}

TEST_F(DelegationPolicyTest, ReadersShareDelegationsUntilAWriterOpens) {
  TestClient& first = add_client("first");
  TestClient& second = add_client("second");
  TestClient& writer = add_client("writer");
  const OpenFile first_file = open_as_reader(first);
  const OpenFile second_file = open_as_reader(second);
  EXPECT_EQ(second.lock_record(second_file, 1, LockType::kRead), Status::kOk);
  EXPECT_TRUE(first.take_callbacks().empty());
  const WriteArgs write{.stateid = *first_file.delegation, .data = "text"};
  EXPECT_EQ(first.call_server(PutFhArgs{first_file.filehandle}, write).status, Status::kOpenMode);

  const uint32_t xid = writer.send_open("ledger");
  EXPECT_EQ(first.take_callbacks().size(), 1);
  EXPECT_EQ(second.take_callbacks().size(), 1);
  EXPECT_EQ(first.lock_record(first_file, 0, LockType::kRead), Status::kOk);
  EXPECT_EQ(first.return_delegation(first_file), Status::kOk);
  EXPECT_FALSE(writer.has_reply(xid));
  EXPECT_EQ(second.return_delegation(second_file), Status::kOk);
  EXPECT_EQ(writer.lock_record(writer.get_opened_file(xid), 0), Status::kDenied);
}

TEST_F(DelegationPolicyTest, AReadDelegationIsReclaimed) {
  TestClient& reader = add_client("reader");
  const OpenFile file = open_as_reader(reader);
  restart_server();
  reader.establish_session();
  const OpenClaim claim{.type = ClaimType::kPrevious, .previous_delegation = DelegationType::kRead};
  const OpenDelegation delegation = get_delegation(
      reader, reader.send_request(PutFhArgs{file.filehandle}, OpenArgs{.share_access = kShareRead,
                                                                       .owner = {.name = "opener"},
                                                                       .claim = claim}));
  EXPECT_EQ(delegation.type, DelegationType::kRead);
  EXPECT_FALSE(delegation.is_recalled);
}

TEST_F(DelegationPolicyTest, TheOpenersRecordIsLoggedDuringTheRecall) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  const uint32_t xid = clerk.send_open("ledger");
  ASSERT_FALSE(clerk.has_reply(xid));
  is_disk_stalled = true;
  ASSERT_EQ(holder.return_delegation(held), Status::kOk);
  EXPECT_TRUE(clerk.has_reply(xid));
}

TEST_F(DelegationPolicyTest, AnOpenThatGivesUpLeavesNoState) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  holder.open_file("ledger");
  const uint32_t xid = clerk.send_open("ledger");
  advance_time(2 * options.park_timeout, {&holder});
  ASSERT_EQ(clerk.get_reply(xid).status, Status::kDelay);
  for (const ClientReport& client : server->list_clients()) {
    EXPECT_EQ(client.file_count, client.name.owner == "holder" ? 1 : 0);
  }
}

}  // namespace
}  // namespace rangefs::nfs
