#include "state/protocol_fixture.h"
#include "storage/legacy_rows.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;
using GraceTest = ProtocolTest;

TEST_F(GraceTest, OnlyTheAbsentClientsFilesWait) {
  TestClient& absent = add_client("absent");
  TestClient& present = add_client("present");
  absent.open_file("absent ledger");
  const OpenFile held = present.open_file("present ledger");
  restart_server();

  present.establish_session();
  EXPECT_TRUE(present.get_opened_file(present.send_reclaim(held)).delegation);
  present.complete_reclaims();
  TestClient& clerk = add_client("clerk");
  EXPECT_EQ(clerk.get_reply(clerk.send_open("new ledger")).status, Status::kOk);
  EXPECT_EQ(server->get_grace_report().missing_clients.at(0).owner, "absent");

  const uint32_t early_xid = clerk.send_open("absent ledger");
  advance_time(kLease - 100ms, {&clerk});
  EXPECT_EQ(clerk.get_reply(early_xid).status, Status::kGrace);
  const uint32_t xid = clerk.send_open("absent ledger");
  advance_time(100ms);
  EXPECT_FALSE(clerk.has_reply(xid));
  advance_time(200ms);
  EXPECT_EQ(clerk.get_reply(xid).status, Status::kOk);
  EXPECT_FALSE(server->get_grace_report().is_active);
}

TEST_F(GraceTest, ReclaimedLockSurvivesASecondRestartDuringGrace) {
  TestClient& holder = add_client("holder");
  OpenFile file = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_server();
    holder.establish_session();
    file = holder.get_opened_file(holder.send_reclaim(file));
    EXPECT_EQ(holder.lock_record(file, 0, LockType::kWrite, true), Status::kOk);
  }
  TestClient& clerk = add_client("clerk");
  const uint32_t xid = clerk.send_open("ledger");
  EXPECT_FALSE(clerk.has_reply(xid));
  holder.complete_reclaims();
  EXPECT_EQ(clerk.lock_record(clerk.get_opened_file(xid), 0), Status::kDenied);
  EXPECT_EQ(holder.lock_record(file, 1, LockType::kWrite, true), Status::kNoGrace);
}

TEST_F(GraceTest, ReturnThatARestartInterruptedEndsTheReclaimedDelegation) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  restart_server();
  holder.establish_session();
  const OpenFile reclaimed = holder.get_opened_file(holder.send_reclaim(held));
  EXPECT_EQ(holder.lock_record(reclaimed, 0, LockType::kWrite, true), Status::kOk);
  holder.complete_reclaims();
  EXPECT_EQ(holder.return_delegation(held), Status::kOk);
  TestClient& clerk = add_client("clerk");
  EXPECT_EQ(clerk.lock_record(clerk.open_file("ledger"), 0), Status::kDenied);
}

TEST_F(GraceTest, RevocationIsDurableBeforeTheConflictingGrant) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  const OpenFile shared = clerk.open_file("ledger");
  holder.lock_record(held, 0);
  advance_time(2 * kLease, {&clerk});
  is_disk_stalled = true;
  const uint32_t xid = clerk.send_lock(shared, 0);
  EXPECT_FALSE(clerk.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(clerk.get_reply(xid).status, Status::kOk);
  restart_server();
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kNoGrace);
}

TEST_F(GraceTest, DestroyedClientIsNotAwaitedAfterACrash) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kShareBoth | kWantNoDelegation);
  is_disk_stalled = true;
  EXPECT_EQ(
      client.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid}).status,
      Status::kOk);
  client.send_without_sequence(DestroySessionArgs{client.session_id});
  const uint32_t xid = client.send_without_sequence(DestroyClientidArgs{client.client_id});
  EXPECT_FALSE(client.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(client.get_reply(xid).status, Status::kOk);
  restart_server();
  EXPECT_FALSE(server->get_grace_report().is_active);
}

TEST_F(GraceTest, ClientThatMissedAGracePeriodCannotReclaimInTheNext) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  restart_server();
  advance_time(kLease + 1s);
  add_client("clerk").open_file("ledger");
  restart_server();
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kNoGrace);
}

TEST_F(GraceTest, LastsThePreviousLeaseAfterTheLeaseIsShortened) {
  add_client("holder").open_file("ledger");
  options.lease = 2s;
  restart_server();
  advance_time(1s);
  store->run_pending_tasks();
  restart_server();
  advance_time(kLease);
  EXPECT_TRUE(server->get_grace_report().is_active);
  advance_time(1s);
  EXPECT_FALSE(server->get_grace_report().is_active);
}

TEST_F(GraceTest, ClientThatReclaimsForEverIsFencedAndThenRevoked) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  restart_server();
  holder.establish_session();
  for (const TimePoint end = now + 2 * kLease; now < end; advance_time(500ms)) {
    ASSERT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kOk);
  }
  advance_time(1s);
  EXPECT_EQ(holder.call_server().status, Status::kBadSession);
  EXPECT_TRUE(server->get_grace_report().is_active);
  advance_time(kLease);
  EXPECT_FALSE(server->get_grace_report().is_active);
}

TEST_F(GraceTest, ClientThatWasRevokedTwiceReclaimsOnlyItsNewState) {
  TestClient& holder = add_client("holder");
  const OpenFile revoked = holder.open_file("revoked");
  for (int revocation_count = 0; revocation_count < 2; ++revocation_count) {
    server->revoke_client(holder.client_id);
    holder.establish_session();
  }
  EXPECT_EQ(server->get_statistics().delegations, 1);
  holder.complete_reclaims();
  const OpenFile held = holder.open_file("held");
  restart_server();
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kOk);
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(revoked)).status, Status::kNoGrace);
}

TEST_F(GraceTest, ClientLimitDoesNotPreventAReclaim) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  options.limits.max_clients = 1;
  restart_server();
  TestClient& other = add_client("other");
  EXPECT_EQ(other.get_reply(other.send_without_sequence(ExchangeIdArgs{.owner = "new"})).status,
            Status::kDelay);
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kOk);
}

TEST_F(GraceTest, AnotherPrincipalCannotReclaim) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  restart_server();
  holder.uid = 2000;
  EXPECT_EQ(
      holder.get_reply(holder.send_without_sequence(ExchangeIdArgs{.owner = "holder"})).status,
      Status::kClidInUse);
  advance_time(2 * kLease, {});
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kNoGrace);
}

TEST_F(GraceTest, UnlinkedOpenFileSurvivesARestartUntilItIsClosed) {
  TestClient& holder = add_client("holder");
  OpenFile file = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  ASSERT_EQ(holder.call_server(PutRootFhArgs{}, RemoveArgs{"ledger"}).status, Status::kOk);
  restart_server();
  holder.establish_session();
  file = holder.get_opened_file(holder.send_reclaim(file));
  holder.complete_reclaims();
  EXPECT_EQ(
      holder.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid}).status,
      Status::kOk);
  EXPECT_EQ(holder.call_server(PutFhArgs{file.filehandle}).status, Status::kStale);
}

TEST_F(GraceTest, LoadsTheRecordsOfTheFirstRelease) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  const uint64_t record_id = store->list_rows<ClientRow>().at(0).key.id;
  const FileId file_id = store->list_rows<ClientFileRow>().at(0).key.child_id;
  store->erase_row<ClientRow>({record_id});
  const LegacyClientRecord identity{.owner = "holder", .uid = 1000, .host = "host"};
  store->put_row({record_id}, identity);
  store->put_row({record_id, file_id + 1}, LegacyFileEntry{});
  store->put_row({record_id + 1}, identity);  // A client without files.
  store->run_pending_tasks();
  restart_server();
  EXPECT_EQ(store->list_rows<ClientRow>().size(), 1);
  EXPECT_EQ(server->get_grace_report().missing_clients.at(0).host, "host");
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kOk);
}

class ServerWideGraceTest : public ProtocolTest {
 protected:
  ServerWideGraceTest() {
    options.has_server_wide_grace = true;
    restart_server();
  }

  static Status try_open(TestClient& client, std::string_view name) {
    return client.get_reply(client.send_open(name)).status;
  }

  static OpenFile reclaim_and_complete(TestClient& client, const OpenFile& file) {
    client.establish_session();
    OpenFile reclaimed = client.get_opened_file(client.send_reclaim(file));
    client.complete_reclaims();
    return reclaimed;
  }

  static void close_file(TestClient& client, const OpenFile& file) {
    EXPECT_EQ(
        client.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid}).status,
        Status::kOk);
  }
};

TEST_F(ServerWideGraceTest, ClientWithoutOpensHoldsEveryFileUntilItCompletes) {
  TestClient& idle = add_client("idle");
  TestClient& holder = add_client("holder");
  OpenFile file = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  restart_server();
  file = reclaim_and_complete(holder, file);
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(file)).status, Status::kNoGrace);
  EXPECT_EQ(holder.lock_record(file, 0), Status::kGrace);
  EXPECT_EQ(try_open(holder, "new ledger"), Status::kGrace);
  EXPECT_FALSE(store->lookup_name(kRootFileId, "new ledger"));
  ASSERT_EQ(server->get_grace_report().missing_clients.size(), 1);
  EXPECT_EQ(server->get_grace_report().missing_clients[0].owner, "idle");

  idle.establish_session();
  EXPECT_EQ(try_open(holder, "new ledger"), Status::kGrace);
  idle.complete_reclaims();
  EXPECT_EQ(try_open(holder, "new ledger"), Status::kOk);
  EXPECT_EQ(holder.lock_record(file, 0), Status::kOk);
  EXPECT_FALSE(server->get_grace_report().is_active);
}

TEST_F(ServerWideGraceTest, EndsAfterOneLeaseAndForgetsTheAbsentClient) {
  add_client("absent");
  TestClient& holder = add_client("holder");
  OpenFile file = holder.open_file("ledger");
  restart_server();
  file = reclaim_and_complete(holder, file);
  advance_time(kLease, {&holder});
  EXPECT_EQ(try_open(holder, "new ledger"), Status::kGrace);
  advance_time(1s, {&holder});
  EXPECT_EQ(try_open(holder, "new ledger"), Status::kOk);
  restart_server();
  reclaim_and_complete(holder, file);
  EXPECT_FALSE(server->get_grace_report().is_active);
}

TEST_F(ServerWideGraceTest, ClosedOpenIsReclaimableOnlyUntilTheGracePeriodEnds) {
  TestClient& idle = add_client("idle");
  TestClient& holder = add_client("holder");
  const OpenFile file = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_server();
    close_file(holder, reclaim_and_complete(holder, file));
    store->run_pending_tasks();
  }
  idle.establish_session();
  idle.complete_reclaims();
  EXPECT_EQ(idle.lock_record(idle.open_file("ledger"), 0), Status::kOk);
  restart_server();
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(file)).status, Status::kNoGrace);
}

TEST_F(ServerWideGraceTest, RevokingACompletedClientDoesNotEndIt) {
  TestClient& absent = add_client("absent");
  TestClient& holder = add_client("holder");
  const OpenFile file = holder.open_file("ledger");
  restart_server();
  reclaim_and_complete(holder, file);
  holder.verifier[0] = 1;  // The client restarts.
  holder.establish_session();
  holder.complete_reclaims();
  EXPECT_EQ(try_open(holder, "ledger"), Status::kGrace);
  absent.establish_session();
  absent.complete_reclaims();
  EXPECT_EQ(try_open(holder, "ledger"), Status::kOk);
}

TEST_F(ServerWideGraceTest, PerFileGraceIgnoresItsRecordsOfIdleClients) {
  add_client("idle");
  options.has_server_wide_grace = false;
  restart_server();
  EXPECT_FALSE(server->get_grace_report().is_active);
  EXPECT_TRUE(store->list_rows<ClientRow>().empty());
}

}  // namespace
}  // namespace rangefs::nfs
