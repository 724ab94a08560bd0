// The time for which the transport delays a client is not that client's silence.

#include "state/protocol_fixture.h"
#include "wire/call_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kUndelegated = kShareBoth | kWantNoDelegation;

class OverloadTest : public ProtocolTest {
 protected:
  OverloadTest() { EXPECT_EQ(holder_.lock_record(held_, 0), Status::kOk); }

  void advance_time_in_backlog(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      server->record_handshake_backlog();
      advance_time(NfsServer::kTickInterval);
    }
  }
  bool is_lock_free() {
    TestClient& other = add_client("other" + std::to_string(now.time_since_epoch().count()));
    return other.lock_record(other.open_file("ledger", kUndelegated), 0) == Status::kOk;
  }

  TestClient& holder_ = add_client("holder");
  const OpenFile held_ = holder_.open_file("ledger", kUndelegated);
};

TEST_F(OverloadTest, ADelayedRequestExtendsTheLease) {
  advance_time(kLease - 1s);
  server->record_delayed_request(*holder_.get_connection());
  advance_time(kLease - 1s);
  EXPECT_FALSE(is_lock_free());
  advance_time(2s);
  EXPECT_TRUE(is_lock_free());
}

TEST_F(OverloadTest, ADelayedRequestDoesNotPostponeARevocationByTheAdministrator) {
  ASSERT_TRUE(server->revoke_client(holder_.client_id));
  advance_time(kLease - 1s);
  server->record_delayed_request(*holder_.get_connection());
  advance_time(2s);
  EXPECT_TRUE(is_lock_free());
}

TEST_F(OverloadTest, AHandshakeBacklogExtendsTheLeaseOfADisconnectedClient) {
  server->handle_disconnect(holder_.get_connection());
  advance_time_in_backlog(2 * kLease);
  advance_time(kLease - 1s);
  EXPECT_FALSE(is_lock_free());
  advance_time(2s);
  EXPECT_TRUE(is_lock_free());
}

TEST_F(OverloadTest, AHandshakeBacklogDoesNotExtendTheLeaseOfAConnectedClient) {
  advance_time_in_backlog(kLease + 1s);
  EXPECT_TRUE(is_lock_free());
}

TEST_F(OverloadTest, AHandshakeBacklogExtendsTheGracePeriod) {
  restart_server();
  advance_time_in_backlog(3 * kLease);
  advance_time(kLease - 1s);
  holder_.establish_session();
  advance_time(100ms);
  const OpenFile file = holder_.get_opened_file(holder_.send_reclaim(held_));
  EXPECT_EQ(holder_.lock_record(file, 0, LockType::kWrite, /*is_reclaim=*/true), Status::kOk);
}

TEST_F(OverloadTest, TheGracePeriodEndsOneLeaseAfterTheBacklog) {
  restart_server();
  advance_time_in_backlog(kLease);
  advance_time(kLease + 1s);
  EXPECT_TRUE(is_lock_free());
}

class RefusedHostTest : public OverloadTest {
 protected:
  void advance_time_with_refusals(std::string_view peer_address) {
    for (const TimePoint end = now + 3 * kLease; now < end; advance_time(1s)) {
      server->record_refused_connection(peer_address);
    }
  }

  const std::string holder_address_ = holder_.get_connection()->peer_address;
};

TEST_F(RefusedHostTest, ADisconnectedClientKeepsItsLockForALeaseAfterTheLastRefusal) {
  server->handle_disconnect(holder_.get_connection());
  advance_time_with_refusals(holder_address_);
  EXPECT_FALSE(is_lock_free());
  advance_time(kLease);
  EXPECT_TRUE(is_lock_free());
}

TEST_F(RefusedHostTest, RefusalsOfAnotherHostExtendNoLease) {
  server->handle_disconnect(holder_.get_connection());
  advance_time_with_refusals("198.51.100.7:900");
  EXPECT_TRUE(is_lock_free());
}

TEST_F(RefusedHostTest, AClientReclaimsAfterTheGracePeriod) {
  restart_server();
  advance_time_with_refusals(holder_address_);
  holder_.establish_session();
  advance_time(500ms);
  const OpenFile file = holder_.get_opened_file(holder_.send_reclaim(held_));
  EXPECT_EQ(holder_.lock_record(file, 0, LockType::kWrite, /*is_reclaim=*/true), Status::kOk);
}

TEST_F(OverloadTest, AClientWithManyFilesMayReclaimForLongerThanTwoGracePeriods) {
  constexpr Duration kTimePerFile = 10ms;
  std::vector<OpenFile> files;
  while (std::ssize(files) * kTimePerFile < 3 * kLease) {
    files.push_back(holder_.open_file("file" + std::to_string(files.size()), kUndelegated));
  }
  restart_server();
  holder_.establish_session();
  for (const OpenFile& file : files) {
    ASSERT_EQ(holder_.get_reply(holder_.send_reclaim(file)).status, Status::kOk);
    advance_time(kTimePerFile);
  }
}

TEST_F(OverloadTest, AResendThatWaitsForASlowDiskDoesNotUseUpTheGracePeriod) {
  restart_server();
  holder_.establish_session();
  const OpenFile file = holder_.get_opened_file(holder_.send_reclaim(held_));
  TestClient& copier = add_client("copier");
  const OpenFile copy = copier.open_file("copy", kUndelegated);
  for (const TimePoint end = now + 4 * kLease; now < end;) {
    is_disk_stalled = true;
    copier.send_request(PutFhArgs{copy.filehandle}, WriteArgs{.data = "x"});
    const uint32_t xid =
        holder_.send_request(PutFhArgs{file.filehandle}, BeginResendArgs{UINT64_MAX}, CommitArgs{});
    advance_time(kMaxTickGap);
    is_disk_stalled = false;
    ASSERT_EQ(holder_.get_reply(xid).status, Status::kOk);
  }
  EXPECT_EQ(holder_.lock_record(file, 0, LockType::kWrite, /*is_reclaim=*/true), Status::kOk);
}

TEST_F(OverloadTest, TheCheckOfADurableWriteDoesNotWaitForOtherClientsWrites) {
  const LogPosition change = store->get_durable_position();
  restart_server();
  holder_.establish_session();
  TestClient& copier = add_client("copier");
  const OpenFile copy = copier.open_file("copy", kUndelegated);
  is_disk_stalled = true;
  copier.send_request(PutFhArgs{copy.filehandle}, WriteArgs{.data = "x"});
  EXPECT_EQ(holder_.call_server(PutFhArgs{held_.filehandle}, BeginResendArgs{change}).status,
            Status::kSame);
}

}  // namespace
}  // namespace rangefs::nfs
