#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;
using DelegationTest = ProtocolTest;

TEST_F(DelegationTest, HandsOverLocksBeforeTheWaiterProceeds) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  ASSERT_TRUE(held.delegation);

  const uint32_t open_xid = clerk.send_open("ledger");
  const auto callbacks = holder.take_callbacks();
  ASSERT_EQ(callbacks.size(), 1);
  EXPECT_EQ(callbacks[0].op, CallbackOp::kRecall);
  holder.answer_callback(callbacks[0], Status::kOk);
  EXPECT_EQ(holder.lock_record(held, 0), Status::kOk);
  EXPECT_FALSE(clerk.has_reply(open_xid));

  EXPECT_EQ(holder.return_delegation(held), Status::kOk);
  const OpenFile shared = clerk.get_opened_file(open_xid);
  EXPECT_FALSE(shared.delegation);
  EXPECT_EQ(clerk.lock_record(shared, 0), Status::kDenied);
  EXPECT_EQ(clerk.lock_record(shared, 1), Status::kOk);
}

TEST_F(DelegationTest, RecallNamesTheGrantThatIsStillInFlight) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  is_disk_stalled = true;
  const uint32_t grant_xid = holder.send_open("ledger");
  clerk.send_open("ledger");
  EXPECT_FALSE(holder.has_reply(grant_xid));
  const auto callbacks = holder.take_callbacks();
  ASSERT_EQ(callbacks.size(), 1);
  const ReferringCallList& referring = callbacks[0].sequence.referring_calls.at(0);
  EXPECT_EQ(referring.session_id, holder.session_id);
  EXPECT_EQ(referring.calls.at(0).slot_id, 0);
  EXPECT_EQ(referring.calls.at(0).sequence_id, 2);  // After RECLAIM_COMPLETE.
  EXPECT_EQ(server->get_statistics().recalls_racing_grant, 1);
}

TEST_F(DelegationTest, RecallErrorIsRetriedAndIsNotAReturn) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  holder.open_file("ledger");
  const uint32_t open_xid = clerk.send_open("ledger");
  holder.answer_callback(holder.take_callbacks().at(0), Status::kBadHandle);
  advance_time(100ms);
  EXPECT_EQ(holder.take_callbacks().size(), 1);
  EXPECT_FALSE(clerk.has_reply(open_xid));
  advance_time(1s);
  EXPECT_EQ(clerk.get_reply(open_xid).status, Status::kDelay);
}

TEST_F(DelegationTest, UnansweredRecallIsResentAfterRebinding) {
  TestClient& holder = add_client("holder");
  holder.open_file("ledger");
  add_client("clerk").send_open("ledger");
  const ReceivedCallback first = holder.take_callbacks().at(0);
  holder.replace_connection();
  EXPECT_NE(holder.call_server().status_flags & kSequenceCbPathDown, 0);
  holder.send_without_sequence(BindConnToSessionArgs{holder.session_id});
  advance_time(20ms);
  const ReceivedCallback second = holder.take_callbacks().at(0);
  EXPECT_EQ(second.sequence.slot_id, first.sequence.slot_id);
  EXPECT_EQ(second.sequence.sequence_id, first.sequence.sequence_id);
}

TEST_F(DelegationTest, SilentHolderIsRevokedOnlyAfterAFullLease) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  clerk.send_open("ledger");
  advance_time(kLease - 100ms, {&clerk});
  const uint32_t open_xid = clerk.send_open("ledger");
  advance_time(100ms);
  EXPECT_FALSE(clerk.has_reply(open_xid));
  advance_time(200ms);
  EXPECT_EQ(clerk.get_reply(open_xid).status, Status::kOk);
  EXPECT_EQ(holder.lock_record(held, 0), Status::kBadSession);
}

TEST_F(DelegationTest, HolderThatFailsDuringItsReturnIsRevokedAndWaitersContinue) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  holder.open_file("ledger");
  clerk.send_open("ledger");
  advance_time(50ms);
  holder.answer_callback(holder.take_callbacks().at(0), Status::kOk);
  advance_time(kLease - 100ms, {&clerk});
  const uint32_t open_xid = clerk.send_open("ledger");
  advance_time(150ms);
  EXPECT_FALSE(clerk.has_reply(open_xid));
  advance_time(150ms);
  EXPECT_EQ(clerk.get_reply(open_xid).status, Status::kOk);
}

TEST_F(DelegationTest, ParkedRequestOfAFailedHolderDoesNotMakeItsRecallOverdue) {
  for (const bool is_disconnected : {false, true}) {
    const std::string name = is_disconnected ? "killed" : "paused";
    SCOPED_TRACE(name);
    TestClient& holder = add_client(name);
    TestClient& clerk = add_client("clerk of " + name);
    ASSERT_TRUE(holder.open_file(name).delegation);
    const OpenFile locked = clerk.open_file(name + ".shared", kShareBoth | kWantNoDelegation);
    ASSERT_EQ(clerk.lock_record(locked, 0), Status::kOk);
    holder.send_lock(holder.open_file(name + ".shared"), 0, LockType::kBlockingWrite);
    if (is_disconnected) holder.replace_connection();
    clerk.send_open(name);

    // The reply to the parked request starts a new lease.
    advance_time(kLease + options.park_timeout, {&clerk});
    const uint32_t open_xid = clerk.send_open(name);
    EXPECT_FALSE(clerk.has_reply(open_xid));
    advance_time(200ms);
    EXPECT_EQ(clerk.get_reply(open_xid).status, Status::kOk);
  }
}

TEST_F(DelegationTest, RenewingHolderKeepsItsDelegationAndWaitersGetAnError) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  clerk.send_open("ledger");
  advance_time(kLease + 100ms, {&holder, &clerk});
  EXPECT_EQ(clerk.get_reply(clerk.send_open("ledger")).status, Status::kIo);
  EXPECT_EQ(server->get_statistics().overdue_recalls, 1);
  EXPECT_FALSE(holder.open_file("other").delegation);
  EXPECT_EQ(holder.return_delegation(held), Status::kOk);
  EXPECT_EQ(clerk.get_reply(clerk.send_open("ledger")).status, Status::kOk);
}

TEST_F(DelegationTest, ServerStallConsumesNoLease) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  now += 5 * kLease;
  advance_time(20ms);
  EXPECT_FALSE(clerk.has_reply(clerk.send_open("ledger")));
  EXPECT_EQ(holder.return_delegation(held), Status::kOk);
}

TEST_F(DelegationTest, ReturnsAfterTheHoldoffButNotPastAWaiterThatIsBackingOff) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  const auto request_delegation = [&] {
    return holder.call_server(PutFhArgs{held.filehandle}, WantDelegationArgs{})
        .get_result<OpenDelegation>(Op::kWantDelegation)
        .type;
  };
  clerk.send_open("ledger");
  advance_time(2s);
  holder.return_delegation(held);
  advance_time(15s, {&holder, &clerk});
  EXPECT_EQ(request_delegation(), DelegationType::kNoneExtended);

  const OpenFile shared = clerk.open_file("ledger");
  clerk.call_server(PutFhArgs{shared.filehandle}, CloseArgs{.stateid = shared.stateid});
  EXPECT_EQ(request_delegation(), DelegationType::kNoneExtended);
  advance_time(options.min_delegation_holdoff);
  EXPECT_EQ(request_delegation(), DelegationType::kWrite);
}

TEST_F(DelegationTest, ParkingLeavesASlotFree) {
  add_client("holder").open_file("ledger");
  TestClient& clerk = add_client("clerk");
  clerk.establish_session(3);
  EXPECT_FALSE(clerk.has_reply(clerk.send_open("ledger")));
  EXPECT_FALSE(clerk.has_reply(clerk.send_open("ledger")));
  EXPECT_EQ(clerk.get_reply(clerk.send_open("ledger")).status, Status::kDelay);
}

TEST_F(DelegationTest, LongWaitsLeaveSlotsForOtherHandoffs) {
  TestClient& holder = add_client("holder");
  for (const char* name : {"slow", "other"}) holder.open_file(name);
  TestClient& mount = add_client("mount");
  for (int round = 0; round < 2; ++round) {
    advance_time(options.park_timeout + 100ms);
    int parked_count = 0;
    for (int count = 0; count < 15; ++count) {
      parked_count += mount.has_reply(mount.send_open("slow")) ? 0 : 1;
    }
    EXPECT_GE(parked_count, 12);
  }
  EXPECT_FALSE(mount.has_reply(mount.send_open("other")));
}

TEST_F(DelegationTest, WaitingWritesLeaveSlotsForOtherWrites) {
  const OpenFile slow_file = add_client("holder").open_file("slow");
  TestClient& mount = add_client("mount", 1000, /*is_library=*/true);
  // The library uses at most half of a session's 16 slots for writes.
  int parked_count = 0;
  for (int count = 0; count < 8; ++count) {
    const uint32_t xid =
        mount.send_request(PutFhArgs{slow_file.filehandle}, WriteArgs{.data = "x"});
    parked_count += mount.has_reply(xid) ? 0 : 1;
  }
  EXPECT_EQ(parked_count, 6);
}

TEST_F(DelegationTest, EveryConflictingOperationRecalls) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  int file_count = 0;
  const auto expect_recall = [&](const auto& send_request) {
    const std::string name = std::to_string(file_count++);
    SCOPED_TRACE(name);
    const OpenFile held = holder.open_file(name);
    const uint32_t xid = send_request(name, PutFhArgs{held.filehandle});
    EXPECT_FALSE(clerk.has_reply(xid));
    holder.answer_callback(holder.take_callbacks().at(0), Status::kOk);
    holder.return_delegation(held);
    EXPECT_EQ(clerk.get_reply(xid).status, Status::kOk);
  };
  const PutRootFhArgs root;
  expect_recall([&](auto&, auto file) { return clerk.send_request(file, ReadArgs{.count = 1}); });
  expect_recall([&](auto&, auto file) { return clerk.send_request(file, WriteArgs{.data = "x"}); });
  expect_recall([&](auto&, auto file) {
    const Attributes attributes{.mask = {Attr::kMode}, .mode = 0664};
    return clerk.send_request(
        file, SetAttrArgs{.attributes = {attributes.mask, encode_attribute_values(attributes)}});
  });
  expect_recall([&](auto&, auto file) { return clerk.send_request(file, LockTArgs{.length = 1}); });
  expect_recall([&](auto&, auto file) {
    return clerk.send_request(file, SaveFhArgs{}, root, LinkArgs{"link"});
  });
  expect_recall([&](auto& name, auto) { return clerk.send_request(root, RemoveArgs{name}); });
  expect_recall([&](auto& name, auto) {
    return clerk.send_request(root, SaveFhArgs{}, RenameArgs{name, "renamed"});
  });
  expect_recall([&](auto& name, auto) {
    return clerk.send_request(root, SaveFhArgs{}, RenameArgs{"renamed", name});
  });
}

TEST_F(DelegationTest, GetAttrReportsTheHoldersSizeWithoutARecall) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  const uint32_t xid = clerk.send_request(PutFhArgs{held.filehandle}, GetAttrArgs{{Attr::kSize}});
  const ReceivedCallback callback = holder.take_callbacks().at(0);
  EXPECT_EQ(callback.op, CallbackOp::kGetAttr);
  holder.answer_callback(callback, Status::kOk,
                         Attributes{.mask = {Attr::kChange, Attr::kSize}, .size = 777});
  EXPECT_EQ(clerk.get_reply(xid).get_result<Attributes>(Op::kGetAttr).size, 777);
  EXPECT_EQ(server->get_statistics().recalls, 0);
}

TEST_F(DelegationTest, AdministrativeRevocationWaitsForTheLeaseOrAnAcknowledgement) {
  TestClient& holder = add_client("holder");
  TestClient& clerk = add_client("clerk");
  const OpenFile held = holder.open_file("ledger");
  ASSERT_TRUE(server->revoke_client(holder.client_id));
  EXPECT_EQ(holder.call_server().status, Status::kBadSession);
  const uint32_t open_xid = clerk.send_open("ledger");
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kNoGrace);
  EXPECT_FALSE(clerk.has_reply(open_xid));
  holder.complete_reclaims();
  EXPECT_EQ(clerk.get_reply(open_xid).status, Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
