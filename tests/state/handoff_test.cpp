#include "state/protocol_fixture.h"
#include "wire/extensions.h"
#include "wire/handoff_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

/// `desktop_` has the write delegation of a file that `clerk_` has open, and a lock on record 0.
class HandoffInReplyTest : public ProtocolTest {
 protected:
  HandoffInReplyTest() {
    for (TestClient* client : {&desktop_, &clerk_}) client->call_server(ExtensionsArgs{});
    held_ = desktop_.open_file("ledger");
    visited_ = clerk_.open_file("ledger");
  }

  /// Keeps the records from `first_kept_index` on.
  HandOverArgs make_handoff(uint64_t first_kept_index) {
    return {held_.delegation.value(),
            {held_.stateid, ++sequence_, {{"owner", {{{0, kRecordSize - 1}, true}}}}},
            {{{first_kept_index * kRecordSize, UINT64_MAX}, true}}};
  }
  ReceivedCallback take_callback(CallbackOp expected_op) {
    const auto callbacks = desktop_.take_callbacks();
    EXPECT_EQ(callbacks.size(), 1);
    EXPECT_EQ(callbacks.at(0).op, expected_op);
    return callbacks.at(0);
  }
  void reply_with(const ReceivedCallback& callback, const HandOverArgs& handoff) {
    desktop_.answer_callback(callback, Status::kOk, std::optional{handoff});
  }
  /// The clerk locks record 1, and closes the file.
  HandOverArgs visit_file() {
    const uint32_t xid = clerk_.send_lock(visited_, 1);
    HandOverArgs handoff = make_handoff(2);
    reply_with(take_callback(CallbackOp::kHandOver), handoff);
    EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
    EXPECT_EQ(clerk_.lock_record(visited_, 0), Status::kDenied);
    clerk_.call_server(PutFhArgs{visited_.filehandle}, CloseArgs{.stateid = visited_.stateid});
    return handoff;
  }
  std::optional<Stateid> request_file() {
    return desktop_
        .call_server(PutFhArgs{held_.filehandle}, FileGetArgs{held_.stateid, ++sequence_})
        .get_result<std::optional<Stateid>>(Op::kFileGet);
  }

  TestClient& desktop_ = add_client("desktop", 1000, true);
  TestClient& clerk_ = add_client("clerk");
  OpenFile held_;
  OpenFile visited_;
  uint64_t sequence_ = 0;
};

TEST_F(HandoffInReplyTest, KeptRangesShrinkOnlyByAnotherRecall) {
  const uint32_t first_xid = clerk_.send_lock(visited_, 1);
  const ReceivedCallback recall = take_callback(CallbackOp::kHandOver);
  const uint32_t second_xid = clerk_.send_lock(visited_, 5);
  take_callback(CallbackOp::kRecallRange);
  reply_with(recall, make_handoff(2));
  EXPECT_EQ(clerk_.get_reply(first_xid).status, Status::kOk);
  EXPECT_FALSE(clerk_.has_reply(second_xid));
  desktop_.answer_callback(
      take_callback(CallbackOp::kRecallRange), Status::kOk,
      CallbackRecallRangeResult{sequence_, {{5 * kRecordSize, 6 * kRecordSize - 1}}});
  EXPECT_EQ(clerk_.get_reply(second_xid).status, Status::kOk);
}

TEST_F(HandoffInReplyTest, ASecondWaiterNeedsOnlyTheCallbackThatItCaused) {
  clerk_.send_lock(visited_, 1);
  const ReceivedCallback recall = take_callback(CallbackOp::kHandOver);
  const uint32_t xid = clerk_.send_lock(visited_, 5);
  const ReceivedCallback range_recall = take_callback(CallbackOp::kRecallRange);
  reply_with(recall, make_handoff(2));
  desktop_.answer_callback(
      range_recall, Status::kOk,
      CallbackRecallRangeResult{sequence_, {{5 * kRecordSize, 6 * kRecordSize - 1}}});
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

TEST_F(HandoffInReplyTest, AWaiterBetweenRetriesKeepsTheFileWhenAnotherOfItsClientSucceeds) {
  const uint32_t first_xid = clerk_.send_lock(visited_, 1);
  advance_time(1100ms);
  EXPECT_EQ(clerk_.get_reply(first_xid).status, Status::kDelay);
  EXPECT_EQ(desktop_.return_delegation(held_), Status::kOk);
  EXPECT_EQ(clerk_.lock_record(visited_, 5), Status::kOk);
  const RangeGetArgs request{.open_stateid = held_.stateid,
                             .sequence = ++sequence_,
                             .is_exclusive = true,
                             .max_foreign_access_count = 100};
  const Reply reply = desktop_.call_server(PutFhArgs{held_.filehandle}, request);
  EXPECT_TRUE(reply.get_result<RangeGetResult>(Op::kRangeGet).extents.empty());
}

TEST_F(HandoffInReplyTest, AnAdministratorsRecallOutlastsAHandoffInFlight) {
  clerk_.send_lock(visited_, 1);
  const ReceivedCallback recall = take_callback(CallbackOp::kHandOver);
  server->recall_file(store->lookup_name(kRootFileId, "ledger").value(), 1s, now);
  desktop_.take_callbacks();
  reply_with(recall, make_handoff(2));
  take_callback(CallbackOp::kRecallRange);
}

TEST_F(HandoffInReplyTest, AReplyThatItsConfirmationOvertookChangesNothing) {
  clerk_.send_lock(visited_, 1);
  const ReceivedCallback recall = take_callback(CallbackOp::kHandOver);
  const HandOverArgs handoff = make_handoff(2);
  const auto stateids = desktop_.call_server(PutFhArgs{held_.filehandle}, handoff)
                            .get_result<std::vector<std::optional<Stateid>>>(Op::kHandOver);
  desktop_.call_server(PutFhArgs{held_.filehandle},
                       LockUArgs{.stateid = stateids.at(0).value(), .length = kRecordSize});
  reply_with(recall, handoff);
  EXPECT_EQ(clerk_.lock_record(visited_, 0), Status::kOk);
}

TEST_F(HandoffInReplyTest, ARepeatedHandoffLeavesALaterDelegation) {
  const HandOverArgs handoff = visit_file();
  advance_time(2s);
  ASSERT_TRUE(request_file());
  EXPECT_EQ(desktop_.call_server(PutFhArgs{held_.filehandle}, handoff).status, Status::kOk);
  EXPECT_EQ(server->get_statistics().delegations, 1);
  EXPECT_EQ(server->get_statistics().locks, 0);
}

TEST_F(HandoffInReplyTest, AReturnFromBeforeTheHandoffLeavesTheKeptRanges) {
  const uint64_t earlier_sequence = ++sequence_;
  visit_file();
  const uint32_t xid = clerk_.send_lock(clerk_.open_file("ledger"), 5);
  desktop_.answer_callback(take_callback(CallbackOp::kRecallRange), Status::kOk,
                           CallbackRecallRangeResult{earlier_sequence, {{0, UINT64_MAX}}});
  EXPECT_FALSE(clerk_.has_reply(xid));
}

TEST_F(HandoffInReplyTest, AnInvalidReplyIsNoReturn) {
  const uint32_t xid = clerk_.send_lock(visited_, 1);
  HandOverArgs handoff = make_handoff(2);
  handoff.transfer.open_stateid = kInvalidStateid;
  reply_with(take_callback(CallbackOp::kHandOver), handoff);
  EXPECT_FALSE(clerk_.has_reply(xid));
  advance_time(50ms);
  reply_with(take_callback(CallbackOp::kHandOver), make_handoff(2));
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

TEST_F(HandoffInReplyTest, AnUpgradeWaitsForTheHoldoffAndCanBeRepeated) {
  visit_file();
  EXPECT_FALSE(request_file());
  advance_time(2s);
  take_callback(CallbackOp::kOfferFile);
  const std::optional<Stateid> stateid = request_file();
  ASSERT_TRUE(stateid);
  EXPECT_EQ(request_file(), stateid);
}

TEST_F(HandoffInReplyTest, ASilentHolderGetsOneOfferAndKeepsItsLocks) {
  visit_file();
  advance_time(3 * kLease);
  take_callback(CallbackOp::kOfferFile);
  EXPECT_EQ(server->get_statistics().locks, 1);
}

TEST_F(HandoffInReplyTest, ARangeReadFailsOutsideTheRanges) {
  visit_file();
  const auto read_record = [&](uint64_t index) {
    return desktop_
        .call_server(PutFhArgs{held_.filehandle},
                     RangeReadArgs{{held_.stateid, index * kRecordSize, 1}})
        .status;
  };
  EXPECT_EQ(read_record(1), Status::kLocked);
  EXPECT_EQ(read_record(2), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
