// A live holder gets its recall, or a SEQUENCE flag, whatever happens to its connections and
// sessions (RFC 8881 sections 2.10.6.2 and 18.46.3).

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

class CallbackDeliveryTest : public ProtocolTest {
 protected:
  /// Starts the recall of `held_`, and returns the callback.
  ReceivedCallback start_recall() {
    add_client("clerk").send_open("ledger");
    return holder_.take_callbacks().at(0);
  }

  /// A second session of the holder's client ID, on its own connection.
  TestClient& add_session() {
    second_session_.establish_session();
    return second_session_;
  }

  static void bind_connection(TestClient& client) {
    const BindConnToSessionArgs bind{.session_id = client.session_id};
    ASSERT_EQ(client.get_reply(client.send_without_sequence(bind)).status, Status::kOk);
  }

  TestClient& holder_ = add_client("holder");
  OpenFile held_ = holder_.open_file("ledger");
  TestClient second_session_{*this, "holder"};
};

TEST_F(CallbackDeliveryTest, RetransmitsOnTheSameSlotAfterAReconnect) {
  const ReceivedCallback original = start_recall();
  holder_.replace_connection();
  EXPECT_NE(holder_.call_server().status_flags & kSequenceCbPathDown, 0);
  bind_connection(holder_);
  advance_time(20ms);
  const std::vector<ReceivedCallback> callbacks = holder_.take_callbacks();
  ASSERT_EQ(callbacks.size(), 1);
  EXPECT_EQ(callbacks[0].sequence.slot_id, original.sequence.slot_id);
  EXPECT_EQ(callbacks[0].sequence.sequence_id, original.sequence.sequence_id);
  EXPECT_EQ(holder_.call_server().status_flags, 0);
}

TEST_F(CallbackDeliveryTest, RecallOfAnAbandonedSessionReachesALaterOne) {
  start_recall();
  holder_.replace_connection();
  TestClient& session = add_session();
  advance_time(20ms);
  EXPECT_EQ(session.take_callbacks().at(0).op, CallbackOp::kRecall);
}

TEST_F(CallbackDeliveryTest, RecallMovesToAnotherSessionWhenItsConnectionBreaks) {
  start_recall();
  TestClient& session = add_session();
  advance_time(20ms);
  EXPECT_TRUE(session.take_callbacks().empty());
  holder_.replace_connection();
  EXPECT_EQ(session.take_callbacks().at(0).op, CallbackOp::kRecall);
  EXPECT_EQ(holder_.call_server().status_flags, kSequenceCbPathDownSession);
}

TEST_F(CallbackDeliveryTest, RecallMovesToAnotherSessionIfTheClientHasForgottenTheFirst) {
  const ReceivedCallback callback = start_recall();
  TestClient& session = add_session();
  holder_.refuse_callback(callback, Status::kBadSession);
  advance_time(100ms);
  EXPECT_EQ(session.take_callbacks().at(0).op, CallbackOp::kRecall);
}

TEST_F(CallbackDeliveryTest, RecallMovesToAnotherSessionIfItIsNotAnswered) {
  start_recall();
  TestClient& session = add_session();
  advance_time(kLease / 2, {&session});
  EXPECT_EQ(session.take_callbacks().at(0).op, CallbackOp::kRecall);
}

// As on a half-open connection, which the server cannot tell from a working one.
TEST_F(CallbackDeliveryTest, UnansweredRecallRaisesAFlagUntilItIsAnswered) {
  const ReceivedCallback callback = start_recall();
  EXPECT_EQ(holder_.call_server().status_flags, 0);
  advance_time(kLease / 2, {&holder_});
  EXPECT_NE(holder_.call_server().status_flags & kSequenceCbPathDown, 0);
  EXPECT_TRUE(holder_.take_callbacks().empty());
  holder_.answer_callback(callback, Status::kOk);
  EXPECT_EQ(holder_.call_server().status_flags, 0);
}

TEST_F(CallbackDeliveryTest, BindingTheSameConnectionAgainRepeatsAnUnansweredRecall) {
  const ReceivedCallback original = start_recall();
  advance_time(kLease / 2, {&holder_});
  bind_connection(holder_);
  advance_time(20ms);
  EXPECT_EQ(holder_.take_callbacks().at(0).sequence.sequence_id, original.sequence.sequence_id);
}

TEST_F(CallbackDeliveryTest, RefusedRecallRaisesAFlagAndIsRepeated) {
  holder_.refuse_callback(start_recall(), Status::kServerFault);
  EXPECT_NE(holder_.call_server().status_flags & kSequenceCbPathDown, 0);
  advance_time(100ms);
  holder_.answer_callback(holder_.take_callbacks().at(0), Status::kOk);
  EXPECT_EQ(holder_.call_server().status_flags, 0);
}

TEST_F(CallbackDeliveryTest, FalseRetryIsABackchannelFault) {
  holder_.refuse_callback(start_recall(), Status::kSeqFalseRetry);
  EXPECT_NE(holder_.call_server().status_flags & kSequenceBackchannelFault, 0);
  TestClient& session = add_session();
  advance_time(100ms);
  EXPECT_EQ(session.take_callbacks().at(0).op, CallbackOp::kRecall);
}

// The client may still be executing the original, so the sequence ID is not free for another call.
TEST_F(CallbackDeliveryTest, DelayedCallbackKeepsItsSlot) {
  holder_.open_file("second ledger");
  const ReceivedCallback original = start_recall();
  holder_.refuse_callback(original, Status::kDelay);
  add_client("second clerk").send_open("second ledger");
  EXPECT_NE(holder_.take_callbacks().at(0).sequence.slot_id, original.sequence.slot_id);
  advance_time(100ms);
  const ReceivedCallback repeated = holder_.take_callbacks().at(0);
  EXPECT_EQ(repeated.sequence.slot_id, original.sequence.slot_id);
  EXPECT_EQ(repeated.sequence.sequence_id, original.sequence.sequence_id);
}

}  // namespace
}  // namespace rangefs::nfs
