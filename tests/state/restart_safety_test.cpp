// What a client may conclude from a reply must still hold after a restart or a new client ID.

#include "state/protocol_fixture.h"
#include "wire/call_types.h"
#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

using RestartSafetyTest = ProtocolTest;

TEST_F(RestartSafetyTest, DelegationIsGrantedOnlyOnDurableData) {
  TestClient& holder = add_client("holder");
  TestClient& writer = add_client("writer");
  const OpenFile file = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  is_disk_stalled = true;
  writer.send_request(PutFhArgs{file.filehandle},
                      WriteArgs{kAnonymousStateid, 0, Stability::kFileSync, "x"});
  const uint32_t xid = holder.send_request(PutFhArgs{file.filehandle}, WantDelegationArgs{});
  EXPECT_FALSE(holder.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(holder.get_reply(xid).get_result<OpenDelegation>(Op::kWantDelegation).type,
            DelegationType::kWrite);
}

// The library of version 0.2.0 resends the writes to a delegated file after RECLAIM_COMPLETE.
TEST_F(RestartSafetyTest, ReadWaitsForAHolderThatMayStillResend) {
  TestClient holder{*this, "holder"};
  holder.is_library = true;
  holder.establish_session();
  holder.complete_reclaims();
  const OpenFile file = holder.open_file("ledger");
  const ReadArgs read{kAnonymousStateid, 0, 1};
  EXPECT_EQ(add_client("early reader").call_server(PutFhArgs{file.filehandle}, read).status,
            Status::kOk);

  restart_server();
  holder.establish_session();
  const OpenFile reclaimed = holder.get_opened_file(holder.send_reclaim(file));
  holder.complete_reclaims();
  TestClient& reader = add_client("reader");
  const uint32_t xid = reader.send_request(PutFhArgs{file.filehandle}, read);
  EXPECT_FALSE(reader.has_reply(xid));
  EXPECT_EQ(holder.return_delegation(reclaimed), Status::kOk);
  EXPECT_EQ(reader.get_reply(xid).status, Status::kOk);
}

TEST_F(RestartSafetyTest, ReadRecallsNothingFromAHolderThatHasResent) {
  TestClient holder{*this, "holder"};
  holder.is_library = true;
  holder.establish_session();
  holder.complete_reclaims();
  const OpenFile file = holder.open_file("ledger");

  restart_server();
  holder.establish_session();
  ASSERT_EQ(holder.call_server(ExtensionsArgs{kExtensionsVersion1}).status, Status::kOk);
  holder.get_opened_file(holder.send_reclaim(file));
  holder.complete_reclaims();
  TestClient& reader = add_client("reader");
  const uint32_t xid =
      reader.send_request(PutFhArgs{file.filehandle}, ReadArgs{kAnonymousStateid, 0, 1});
  ASSERT_TRUE(reader.has_reply(xid));
  EXPECT_EQ(reader.get_reply(xid).status, Status::kOk);
}

TEST_F(RestartSafetyTest, CallIsNotReportedMissingWhileItCanStillExecute) {
  TestClient& holder = add_client("holder");
  const OpenFile file = holder.open_file("ledger");
  TestClient& remover = add_client("remover");
  remover.send_request(TagCallArgs{7}, PutRootFhArgs{}, RemoveArgs{"ledger"});
  ASSERT_TRUE(server->revoke_client(remover.client_id));
  remover.establish_session();
  const FindCallArgs query{.slot_id = 0, .serial = 7};
  EXPECT_EQ(remover.call_server(query).status, Status::kDelay);

  EXPECT_EQ(holder.return_delegation(file), Status::kOk);
  holder.call_server();  // Lets the removal end. It fails, because its client ID is fenced.
  EXPECT_FALSE(remover.call_server(query).get_result<FindCallResult>(Op::kFindCall).is_found);
  EXPECT_EQ(holder.call_server(PutRootFhArgs{}, LookupArgs{"ledger"}).status, Status::kOk);
}

TEST_F(RestartSafetyTest, CallRecordsExpireByTheirAgeAndNotByTheWallClock) {
  // The wall clock is a year ahead of both records.
  const int64_t newest_seconds = store->get_current_time().seconds - 365 * 24 * 3600;
  store->put_row({1}, CallRecord{.record_id = 1, .time_seconds = newest_seconds});
  store->put_row(
      {2}, CallRecord{.record_id = 2, .time_seconds = newest_seconds - kCallRecordLifetimeSeconds});
  add_client("client").open_file("ledger");  // Makes the rows durable.
  restart_server();
  advance_time(std::chrono::minutes{11});
  EXPECT_TRUE(store->find_row<CallRecord>({1}));
  EXPECT_FALSE(store->find_row<CallRecord>({2}));
}

TEST_F(RestartSafetyTest, OnlyAReclaimingWriterChoosesTheTimesOfItsWrites) {
  TestClient& client = add_client("client");
  const OpenFile written = client.open_file("written");
  const OpenFile read = client.open_file("read", kShareRead | kWantNoDelegation);
  const auto begin_resend = [&](const OpenFile& file, uint32_t nanoseconds = 0) {
    return client
        .call_server(PutFhArgs{file.filehandle}, BeginResendArgs{UINT64_MAX, {0, nanoseconds}})
        .status;
  };
  restart_server();
  client.establish_session();
  EXPECT_EQ(begin_resend(written), Status::kOk);
  EXPECT_EQ(begin_resend(written, 1'000'000'000), Status::kInval);
  EXPECT_EQ(begin_resend(read), Status::kReclaimBad);
  client.complete_reclaims();
  EXPECT_EQ(begin_resend(written), Status::kNoGrace);
}

TEST_F(RestartSafetyTest, AQuotaRefusesEveryWriteButAResend) {
  TestClient& client = add_client("library", 1000, /*is_library=*/true);
  const OpenFile file = client.open_file("ledger", kShareBoth | kWantNoDelegation);
  ASSERT_TRUE(store->set_quota({QuotaTarget::Kind::kUser, 1000}, {.max_bytes = 1}));
  client.call_server(PutFhArgs{file.filehandle}, CommitArgs{});
  restart_server();
  client.establish_session();
  client.call_server(ExtensionsArgs{});
  const OpenFile reclaimed = client.get_opened_file(client.send_reclaim(file));
  const auto write_record = [&](uint64_t index) {
    const WriteArgs write{reclaimed.stateid, index * kRecordSize, Stability::kFileSync, "x"};
    return client.call_server(PutFhArgs{file.filehandle}, write).status;
  };
  EXPECT_EQ(write_record(0), Status::kOk);
  client.complete_reclaims();
  EXPECT_EQ(write_record(1), Status::kDQuot);
}

}  // namespace
}  // namespace rangefs::nfs
