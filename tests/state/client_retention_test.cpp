// Which client IDs the server keeps, and for how long.

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

class ClientRetentionTest : public ProtocolTest {
 protected:
  static constexpr size_t kMaxClientCount = 50;

  ClientRetentionTest() {
    options.limits.max_clients = kMaxClientCount;
    restart_server();
  }

  /// Advances time in the largest steps that count as lease time.
  void skip_time(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      server->advance_time(now += NfsServer::kMaxTickGap);
    }
  }

  /// Creates client IDs on one connection, and a session for each if `confirms`.
  void flood_server(bool confirms) {
    TestClient flooder{*this, "flooder"};
    for (size_t index = 0; index < 3 * kMaxClientCount; ++index) {
      const std::string owner = "flood " + std::to_string(index);
      const Reply reply =
          flooder.get_reply(flooder.send_without_sequence(ExchangeIdArgs{.owner = owner}));
      if (!confirms || reply.status != Status::kOk) continue;
      const auto result = reply.get_result<ExchangeIdResult>(Op::kExchangeId);
      const ChannelAttributes channel{0, 4096, 4096, 0, 2, 2};
      flooder.send_without_sequence(
          CreateSessionArgs{result.client_id, result.sequence_id, 0, channel, channel});
    }
  }
};

TEST_F(ClientRetentionTest, FloodOfClientIdsDisplacesOnlyItsOwn) {
  TestClient& idle = add_client("idle");
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  holder.lock_record(held, 0);
  holder.replace_connection();
  for (const bool confirms : {false, true}) {
    SCOPED_TRACE(confirms);
    flood_server(confirms);
    TestClient& clerk = add_client(confirms ? "second clerk" : "first clerk");
    EXPECT_EQ(clerk.lock_record(clerk.open_file("ledger"), 0), Status::kDenied);
    EXPECT_EQ(idle.call_server().status, Status::kOk);
    EXPECT_LE(server->list_clients().size(), kMaxClientCount);
  }
}

TEST_F(ClientRetentionTest, RestartAtAnotherAddressWaitsForTheLease) {
  TestClient& laptop = add_client("laptop");
  laptop.lock_record(laptop.open_file("ledger", kShareBoth | kWantNoDelegation), 0);
  laptop.peer_address = "192.0.2.7:700";
  laptop.replace_connection();
  ++laptop.verifier[0];
  const ExchangeIdArgs exchange{.verifier = laptop.verifier, .owner = "laptop"};
  EXPECT_EQ(laptop.get_reply(laptop.send_without_sequence(exchange)).status, Status::kDelay);
  EXPECT_EQ(server->get_statistics().revocations, 0);
  skip_time(2 * kLease);
  laptop.establish_session();
  EXPECT_EQ(server->get_statistics().revocations, 1);
}

TEST_F(ClientRetentionTest, LostCreateSessionRepliesDoNotExhaustTheSessionLimit) {
  TestClient& laptop = add_client("laptop");
  const OpenFile held = laptop.open_file("ledger", kShareBoth | kWantNoDelegation);
  laptop.lock_record(held, 0);
  for (size_t count = 0; count < 2 * options.limits.max_sessions_per_client; ++count) {
    ASSERT_NO_FATAL_FAILURE(laptop.establish_session());
  }
  EXPECT_EQ(laptop.lock_record(held, 1), Status::kOk);
  EXPECT_EQ(server->get_statistics().sessions, options.limits.max_sessions_per_client);
}

TEST_F(ClientRetentionTest, SessionWithAReplyCacheIsNotEvicted) {
  TestClient& laptop = add_client("laptop");
  for (size_t count = 1; count < options.limits.max_sessions_per_client; ++count) {
    laptop.establish_session();
    ASSERT_EQ(laptop.call_server().status, Status::kOk);
  }
  const auto exchange = laptop
                            .get_reply(laptop.send_without_sequence(
                                ExchangeIdArgs{.verifier = laptop.verifier, .owner = "laptop"}))
                            .get_result<ExchangeIdResult>(Op::kExchangeId);
  const ChannelAttributes channel{0, 4096, 4096, 0, 2, 2};
  const CreateSessionArgs create{exchange.client_id, exchange.sequence_id, 0, channel, channel};
  EXPECT_EQ(laptop.get_reply(laptop.send_without_sequence(create)).status, Status::kNoSpc);
}

TEST_F(ClientRetentionTest, SleepingClientKeepsItsLockOvernightAndAcrossALaterRestart) {
  TestClient& laptop = add_client("laptop");
  OpenFile file = laptop.open_file("ledger", kShareBoth | kWantNoDelegation);
  laptop.lock_record(file, 0);
  skip_time(16h);
  ASSERT_EQ(laptop.call_server().status, Status::kOk);
  restart_server();
  laptop.establish_session();
  file = laptop.get_opened_file(laptop.send_reclaim(file));
  EXPECT_EQ(laptop.lock_record(file, 0, LockType::kWrite, true), Status::kOk);
}

TEST_F(ClientRetentionTest, ClientIsNotAnsweredOnWakingUntilItsRecordIsDurable) {
  TestClient& laptop = add_client("laptop");
  laptop.open_file("ledger");
  skip_time(20 * kLease);
  is_disk_stalled = true;
  const uint32_t xid = laptop.send_request();
  EXPECT_FALSE(laptop.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(laptop.get_reply(xid).status, Status::kOk);
}

TEST_F(ClientRetentionTest, RestartDoesNotWaitForAClientThatHasLongBeenSilent) {
  add_client("switched off").open_file("ledger");
  skip_time(20 * kLease);
  store->run_pending_tasks();
  restart_server();
  EXPECT_FALSE(server->get_grace_report().is_active);
}

TEST_F(ClientRetentionTest, DelegationForAnotherClientDoesNotCostASleeperItsLocks) {
  TestClient& laptop = add_client("laptop");
  const OpenFile held = laptop.open_file("ledger", kShareBoth | kWantNoDelegation);
  laptop.lock_record(held, 0);
  skip_time(2 * kLease);
  TestClient& clerk = add_client("clerk");
  const OpenFile shared = clerk.open_file("ledger");
  EXPECT_EQ(clerk.lock_record(shared, 1), Status::kOk);
  EXPECT_EQ(clerk.call_server(PutFhArgs{shared.filehandle}, WantDelegationArgs{}).status,
            Status::kOk);
  EXPECT_EQ(laptop.lock_record(held, 2), Status::kOk);
}

TEST_F(ClientRetentionTest, ExpiredClientsMakeRoomForNewOnes) {
  for (size_t index = 0; index < kMaxClientCount; ++index) {
    TestClient client{*this, std::to_string(index)};
    client.peer_address = std::to_string(index);  // One host cannot fill the table.
    client.establish_session();
    client.complete_reclaims();
    client.open_file(std::to_string(index));
  }
  TestClient refused{*this, "refused"};
  EXPECT_EQ(refused.get_reply(refused.send_without_sequence(ExchangeIdArgs{.owner = "new"})).status,
            Status::kDelay);
  skip_time(2 * kLease);
  add_client("new");
  EXPECT_EQ(server->get_statistics().revocations, 1);
}

TEST_F(ClientRetentionTest, UnfinishedReclaimDelaysOthersByOneGracePeriodAndOneLease) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  holder.lock_record(held, 0);
  restart_server();
  holder.establish_session();
  holder.get_opened_file(holder.send_reclaim(held));
  const TimePoint start_time = now;
  TimePoint renewal_time = now;
  while (server->get_grace_report().is_active) {
    if (holder.call_server().status == Status::kOk) renewal_time = now;
    advance_time(100ms);
  }
  EXPECT_LE(now - start_time, 2 * kLease + 300ms);
  EXPECT_GE(now - renewal_time, kLease);
  TestClient& clerk = add_client("clerk");
  EXPECT_EQ(clerk.lock_record(clerk.open_file("ledger"), 0), Status::kOk);
}

TEST_F(ClientRetentionTest, ClientThatIsCutOffDuringItsReclaimHasAFullLease) {
  TestClient& holder = add_client("holder");
  OpenFile held = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  restart_server();
  advance_time(kLease / 2);
  holder.establish_session();
  held = holder.get_opened_file(holder.send_reclaim(held));
  advance_time(kLease - 100ms);
  EXPECT_EQ(holder.lock_record(held, 0, LockType::kWrite, true), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
