#include "state/protocol_fixture.h"
#include "wire/call_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

/// Repeats a blocking request for `record_count` records from `record_index` on.
struct PollingClient {
  /// Returns true once the lock is granted. Linux polls again only after a notification.
  bool poll_lock(LockType type, bool awaits_notification = false) {
    bool is_notified = false;
    for (const ReceivedCallback& callback : client.take_callbacks()) {
      client.answer_callback(callback, Status::kOk);
      is_notified = true;
    }
    if (xid != 0 && !client.has_reply(xid)) return false;
    if (xid != 0 && client.get_reply(xid).status == Status::kOk) {
      xid = 0;
      return true;
    }
    if (xid != 0 && !is_notified && awaits_notification) return false;
    xid = client.send_request(
        PutFhArgs{file.filehandle},
        LockArgs{.type = type,
                 .offset = record_index * ProtocolTest::kRecordSize,
                 .length = record_count * ProtocolTest::kRecordSize,
                 .locker = {true, {0, file.stateid.other}, {.name = "process"}}});
    return false;
  }

  TestClient& client;
  uint64_t record_index = 0;
  uint64_t record_count = 1;
  OpenFile file = client.open_file("ledger", kShareBoth | kWantNoDelegation);
  uint32_t xid = 0;
  std::optional<TimePoint> release_time;
};

struct FairnessCase {
  const char* name;
  Duration hold_time;
  bool writer_awaits_notification = false;
  bool readers_hold_other_locks = false;
};

void PrintTo(const FairnessCase& test_case, std::ostream* output) { *output << test_case.name; }

class LockFairnessTest : public ProtocolTest, public testing::WithParamInterface<FairnessCase> {};

TEST_P(LockFairnessTest, StaggeredReadersDoNotStarveAWriter) {
  const FairnessCase& test_case = GetParam();
  std::deque<PollingClient> readers;
  for (int index = 0; index < 4; ++index) {
    PollingClient& reader =
        readers.emplace_back(PollingClient{add_client("reader " + std::to_string(index))});
    reader.client.lock_record(reader.file, 0, LockType::kRead);
    if (test_case.readers_hold_other_locks) reader.client.lock_record(reader.file, 1 + index);
    reader.release_time = now + test_case.hold_time * (index + 1) / 4;
  }
  PollingClient writer{add_client("writer")};
  const TimePoint deadline = now + 3 * test_case.hold_time;
  while (!writer.poll_lock(LockType::kBlockingWrite, test_case.writer_awaits_notification)) {
    ASSERT_LT(now, deadline);
    for (PollingClient& reader : readers) {
      reader.client.call_server();
      if (reader.release_time && now >= *reader.release_time) {
        reader.client.unlock_record(reader.file, 0, LockType::kRead);
        reader.release_time.reset();
      }
      if (!reader.release_time && reader.poll_lock(LockType::kBlockingRead)) {
        reader.release_time = now + test_case.hold_time;
      }
    }
    writer.client.call_server();
    advance_time(50ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Readers, LockFairnessTest,
                         testing::Values(FairnessCase{"Short", 1500ms}, FairnessCase{"Long", 20s},
                                         FairnessCase{"NotifiedWriter", 3s, true},
                                         FairnessCase{"WithOtherLocks", 1500ms, false, true}),
                         testing::PrintToStringParamName());

using LockYieldTest = ProtocolTest;

TEST_F(LockYieldTest, ReaderDoesNotYieldToACancelledWriter) {
  PollingClient holder{add_client("holder")};
  holder.client.lock_record(holder.file, 0, LockType::kRead);
  PollingClient writer{add_client("writer")};
  const auto sequence = writer.client.call_server().get_result<SequenceResult>(Op::kSequence);
  ASSERT_FALSE(writer.poll_lock(LockType::kBlockingWrite));
  writer.client.call_server(CancelCallArgs{sequence.slot_id, sequence.sequence_id + 1});
  EXPECT_EQ(writer.client.get_reply(writer.xid).status, Status::kDelay);
  PollingClient reader{add_client("reader")};
  EXPECT_EQ(reader.client.lock_record(reader.file, 0, LockType::kBlockingRead), Status::kOk);
}

TEST_F(LockYieldTest, ReaderEventuallyPassesAWriterThatStaysBlocked) {
  PollingClient holder{add_client("holder")};
  holder.client.lock_record(holder.file, 0, LockType::kRead);
  PollingClient writer{add_client("writer")};
  PollingClient reader{add_client("reader")};
  const TimePoint start_time = now;
  while (now < start_time + 3s || !reader.poll_lock(LockType::kBlockingRead)) {
    ASSERT_FALSE(writer.poll_lock(LockType::kBlockingWrite));
    ASSERT_LT(now, start_time + 8s);
    advance_time(50ms);
  }
}

TEST_F(LockYieldTest, FreeRecordIsGrantedAtOnceWhileAnOldLockBlocksTheWaiter) {
  PollingClient holder{add_client("holder")};
  holder.client.lock_record(holder.file, 5);
  PollingClient waiter{add_client("waiter"), 0, 100};
  PollingClient clerk{add_client("clerk")};
  for (const TimePoint end = now + 8500ms; now < end; advance_time(50ms)) {
    ASSERT_FALSE(waiter.poll_lock(LockType::kBlockingWrite));
  }
  EXPECT_TRUE(
      clerk.client.has_reply(clerk.client.send_lock(clerk.file, 1, LockType::kBlockingWrite)));
  EXPECT_EQ(server->get_statistics().locks, 2);
}

/// Four clients lock one record each for `hold_time`, staggered, while another waits for them all.
class WholeFileWaiterTest : public ProtocolTest {
 protected:
  /// Returns whether the waiter got its lock within `timeout`.
  bool run_holders(Duration hold_time, Duration timeout) {
    std::deque<PollingClient> holders;
    for (int index = 0; index < 4; ++index) {
      PollingClient& holder = holders.emplace_back(PollingClient{
          add_client("holder " + std::to_string(index)), static_cast<uint64_t>(index)});
      holder.client.lock_record(holder.file, index);
      holder.release_time = now + hold_time * (index + 1) / 4;
    }
    std::array<TimePoint, 4> request_times;
    PollingClient waiter{add_client("waiter"), 0, 100};
    for (const TimePoint end = now + timeout; now < end; advance_time(50ms)) {
      if (waiter.poll_lock(LockType::kBlockingWrite)) return true;
      for (PollingClient& holder : holders) {
        holder.client.call_server();
        if (holder.release_time && now < *holder.release_time) continue;
        if (std::exchange(holder.release_time, std::nullopt)) {
          holder.client.unlock_record(holder.file, holder.record_index);
          request_times.at(holder.record_index) = now;
        }
        longest_wait_ = std::max(longest_wait_, now - request_times.at(holder.record_index));
        if (holder.poll_lock(LockType::kBlockingWrite)) holder.release_time = now + hold_time;
      }
    }
    return false;
  }

  Duration longest_wait_{};
};

TEST_F(WholeFileWaiterTest, ShortLocksDoNotStarveIt) { EXPECT_TRUE(run_holders(1500ms, 4500ms)); }

TEST_F(WholeFileWaiterTest, LongLocksWaitForItAtMostTwoSeconds) {
  run_holders(20s, 120s);
  EXPECT_LE(longest_wait_, 2400ms);  // With the server's check interval and this test's polling.
}

TEST_F(LockYieldTest, OwnerThatBlocksAWaiterDoesNotYieldToIt) {
  PollingClient holder{add_client("holder")};
  holder.client.lock_record(holder.file, 0, LockType::kRead);
  PollingClient writer{add_client("writer")};
  for (const TimePoint end = now + 3s; now < end; advance_time(50ms)) {
    ASSERT_FALSE(writer.poll_lock(LockType::kBlockingWrite));
  }
  EXPECT_EQ(holder.client.lock_record(holder.file, 0, LockType::kBlockingWrite), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
