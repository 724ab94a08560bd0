#include "state/protocol_fixture.h"
#include "wire/process_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;
using SessionTest = ProtocolTest;

TEST_F(SessionTest, RetransmissionGetsTheCachedReplyAndDoesNotExecuteAgain) {
  TestClient& client = add_client("client");
  const Reply original = client.get_reply(client.send_open("ledger"));
  EXPECT_EQ(client.get_reply(client.retransmit_request()).record, original.record);
  EXPECT_EQ(server->get_statistics().opens, 1);
}

TEST_F(SessionTest, RetransmissionOfAnExecutingRequestGetsDelay) {
  TestClient& client = add_client("client");
  is_disk_stalled = true;
  client.send_open("ledger");
  EXPECT_EQ(client.get_reply(client.retransmit_request()).status, Status::kDelay);
}

TEST_F(SessionTest, RetransmissionOfAnUncachedReplyIsReported) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger");
  const std::string data(kRecordSize, 'x');
  client.call_server(PutFhArgs{file.filehandle}, WriteArgs{.data = data});
  const Reply reply =
      client.call_server(PutFhArgs{file.filehandle}, ReadArgs{.count = 2 * kRecordSize});
  EXPECT_EQ(reply.get_result<ReadResult>(Op::kRead).data, data);
  EXPECT_EQ(client.get_reply(client.retransmit_request()).status, Status::kRetryUncachedRep);
}

TEST_F(SessionTest, RejectsMisorderedSequenceAndOperationsWithoutOne) {
  TestClient& client = add_client("client");
  const auto get_status = [&](const auto& args) {
    return client.get_reply(client.send_without_sequence(args)).status;
  };
  EXPECT_EQ(get_status(SequenceArgs{client.session_id, 5}), Status::kSeqMisordered);
  EXPECT_EQ(get_status(SequenceArgs{client.session_id, 1, 16}), Status::kBadSlot);
  EXPECT_EQ(get_status(PutRootFhArgs{}), Status::kOpNotInSession);
}

TEST_F(SessionTest, ChecksStateidSequenceNumbers) {
  TestClient& client = add_client("client");
  client.open_file("ledger");
  const OpenFile file = client.open_file("ledger");
  const auto read_with_seqid = [&](uint32_t seqid) {
    return client.call_server(PutFhArgs{file.filehandle}, ReadArgs{{seqid, file.stateid.other}})
        .status;
  };
  EXPECT_EQ(read_with_seqid(0), Status::kOk);
  EXPECT_EQ(read_with_seqid(1), Status::kOldStateid);
  EXPECT_EQ(read_with_seqid(2), Status::kOk);
  EXPECT_EQ(read_with_seqid(3), Status::kBadStateid);
}

TEST_F(SessionTest, StableWriteIsAnsweredOnlyWhenDurable) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger");
  is_disk_stalled = true;
  const PutFhArgs put_file{file.filehandle};
  // A plain client would resend an unstable write over later changes, so it gets a stable one.
  EXPECT_FALSE(client.has_reply(
      client.send_request(put_file, WriteArgs{.stability = Stability::kUnstable, .data = "x"})));
  EXPECT_FALSE(client.has_reply(client.send_request(put_file, CommitArgs{})));
  const uint32_t xid = client.send_request(put_file, WriteArgs{.data = "y"});
  EXPECT_FALSE(client.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(client.get_reply(xid).status, Status::kOk);
}

TEST_F(SessionTest, AWriteThatAnotherServerGuardsIsReadOnlyOnceItIsDurable) {
  TestClient& writer = add_client("writer");
  TestClient& reader = add_client("reader");
  const OpenFile file = writer.open_file("ledger", kShareBoth | kWantNoDelegation);
  const PutFhArgs put_file{file.filehandle};
  is_disk_stalled = true;
  writer.send_request(SetDeadlineArgs{INT64_MAX / 2}, put_file, WriteArgs{.data = "x"});
  const uint32_t xid = reader.send_request(put_file, ReadArgs{.count = 1});
  EXPECT_FALSE(reader.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(reader.get_reply(xid).status, Status::kOk);
}

TEST_F(SessionTest, BoundsTheBytesOfWaitingRequests) {
  options.limits.max_waiting_bytes_per_client = 50'000;
  restart_server();
  TestClient& holder = add_client("holder");
  TestClient& writer = add_client("writer");
  const OpenFile file = holder.open_file("ledger");
  const std::string data(30'000, 'x');
  const auto send_write = [&] {
    return writer.send_request(PutFhArgs{file.filehandle}, WriteArgs{.data = data});
  };
  const uint32_t parked_xid = send_write();
  EXPECT_EQ(writer.get_reply(send_write()).status, Status::kDelay);
  advance_time(2s);
  EXPECT_EQ(writer.get_reply(parked_xid).status, Status::kDelay);
  EXPECT_FALSE(writer.has_reply(send_write()));
}

TEST_F(SessionTest, ParkedWritesLeaveMemoryForReadsOfOtherFiles) {
  options.limits.max_waiting_bytes = 100'000;
  restart_server();
  const OpenFile delegated = add_client("holder").open_file("ledger");
  TestClient& reader = add_client("reader");
  const OpenFile report = reader.open_file("report");
  const std::string data(30'000, 'x');
  reader.call_server(PutFhArgs{report.filehandle}, WriteArgs{.data = data});
  TestClient& writer = add_client("writer");
  for (int count = 0; count < 4; ++count) {
    writer.send_request(PutFhArgs{delegated.filehandle}, WriteArgs{.data = data});
  }
  EXPECT_EQ(
      reader.call_server(PutFhArgs{report.filehandle}, ReadArgs{report.stateid, 0, 30'000}).status,
      Status::kOk);
}

TEST_F(SessionTest, ParkedWritesLeaveMemoryForTheSameClientsReads) {
  options.limits.max_waiting_bytes_per_client = 200'000;
  restart_server();
  const OpenFile delegated = add_client("holder").open_file("ledger");
  TestClient& client = add_client("client");
  const OpenFile report = client.open_file("report");
  const PutFhArgs put_report{report.filehandle};
  const std::string data(30'000, 'x');
  client.call_server(put_report, WriteArgs{.data = data});
  for (int count = 0; count < 8; ++count) {
    client.send_request(PutFhArgs{delegated.filehandle}, WriteArgs{.data = data});
  }
  EXPECT_EQ(client.call_server(put_report, ReadArgs{.count = 30'000}).status, Status::kOk);
}

TEST_F(SessionTest, QueuedWritesLeaveMemoryForReads) {
  options.limits.max_waiting_bytes = 600'000;
  restart_server();
  TestClient& reader = add_client("reader");
  const OpenFile report = reader.open_file("report");
  const PutFhArgs put_report{report.filehandle};
  const std::string data(30'000, 'x');
  reader.call_server(put_report, WriteArgs{.data = data});
  TestClient& writer = add_client("writer");
  writer.establish_session(128);
  const OpenFile copy = writer.open_file("copy");
  const PutFhArgs put_copy{copy.filehandle};
  is_disk_stalled = true;
  uint32_t last_xid = 0;
  for (int count = 0; count < 120; ++count) {
    last_xid = writer.send_request(put_copy, WriteArgs{.data = data});
  }
  ASSERT_EQ(writer.get_reply(last_xid).status, Status::kDelay);
  EXPECT_EQ(reader.call_server(put_report, ReadArgs{.count = 30'000}).status, Status::kOk);
}

TEST_F(SessionTest, AWokenReadNeedsRoomForItsReply) {
  TestClient& holder = add_client("holder");
  const OpenFile file = holder.open_file("ledger");
  const PutFhArgs put_file{file.filehandle};
  ASSERT_EQ(holder.call_server(put_file, WriteArgs{.data = std::string(30'000, 'x')}).status,
            Status::kOk);
  TestClient& reader = add_client("reader");
  const uint32_t large_xid = reader.send_request(put_file, ReadArgs{.count = 30'000});
  const uint32_t small_xid = reader.send_request(put_file, ReadArgs{.count = kRecordSize});
  ASSERT_FALSE(reader.has_reply(large_xid));
  reader.fill_reply_buffer();
  ASSERT_EQ(holder.return_delegation(file), Status::kOk);
  EXPECT_EQ(reader.get_reply(large_xid).status, Status::kDelay);
  EXPECT_EQ(reader.get_reply(small_xid).status, Status::kOk);
}

TEST_F(SessionTest, BoundsTheRequestsThatAreParkedOnOneFile) {
  const OpenFile file = add_client("holder").open_file("ledger");
  for (int index = 0; index < 300; ++index) {
    TestClient& writer = add_client(std::to_string(index));
    for (int count = 0; count < 8; ++count) {
      writer.send_request(PutFhArgs{file.filehandle}, WriteArgs{.data = "record"});
    }
  }
  EXPECT_EQ(server->get_statistics().waiting_requests, 2048);
}

TEST_F(SessionTest, RestartedClientReleasesItsPreviousState) {
  TestClient& client = add_client("client");
  client.open_file("ledger");
  client.verifier = {1};
  client.establish_session();
  EXPECT_TRUE(add_client("other").open_file("ledger").delegation);
}

TEST_F(SessionTest, AbandonedClientsAreRemoved) {
  options.retention_period = 20 * kLease;
  restart_server();
  add_client("idle");
  add_client("client").open_file("ledger");
  advance_time(12 * kLease);
  EXPECT_EQ(server->get_statistics().clients, 1);
  advance_time(10 * kLease);
  EXPECT_EQ(server->get_statistics().clients, 0);
  EXPECT_EQ(server->get_statistics().delegations, 0);
}

TEST_F(SessionTest, SendsNoReplyWithoutPermissionToServe) {
  bool may_reply = true;
  options.may_reply = [&] { return may_reply; };
  restart_server();
  TestClient& client = add_client("client");
  may_reply = false;
  EXPECT_FALSE(client.has_reply(client.send_request()));
  advance_time(2 * kLease);
  EXPECT_FALSE(server->list_clients().at(0).is_lease_expired);
}

}  // namespace
}  // namespace rangefs::nfs
