// One call waits for one lease in all, however many recalls it needs.

#include "state/protocol_fixture.h"
#include "wire/call_types.h"
#include "wire/extensions.h"
#include "wire/range_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

class WaitBoundTest : public ProtocolTest {
 protected:
  static constexpr Duration kStep = 50ms;
  /// One lease, the margin of 1%, and the resolution of `retry_call`.
  static constexpr Duration kMaxWait = kLease + 100ms + 2 * kStep;

  static LockTArgs make_probe() {
    return {.type = LockType::kWrite, .length = kRecordSize, .owner = {.name = "process"}};
  }

  /// Sends the clerk's compound again after each NFS4ERR_DELAY, and calls `on_step` whenever
  /// `wait_` has advanced. Returns the final status.
  Status retry_call(const std::function<void()>& on_step, const auto&... operations) {
    uint32_t xid = clerk_.send_request(operations...);
    for (wait_ = {}; wait_ < 3 * kLease; wait_ += kStep) {
      on_step();
      if (clerk_.has_reply(xid)) {
        const Status status = clerk_.get_reply(xid).status;
        if (status != Status::kDelay) return status;
        xid = clerk_.send_request(operations...);
      }
      advance_time(kStep);
    }
    return Status::kDelay;
  }

  /// The holder renews its lease, and returns `file` at `return_time`.
  void run_holder(TestClient& holder, const OpenFile& file, Duration return_time) const {
    holder.call_server();
    if (wait_ == return_time) holder.return_delegation(file);
  }

  TestClient& first_holder_ = add_client("first");
  TestClient& second_holder_ = add_client("second");
  TestClient& clerk_ = add_client("clerk");
  OpenFile first_ = first_holder_.open_file("first");
  OpenFile second_ = second_holder_.open_file("second");
  Duration wait_{};
};

TEST_F(WaitBoundTest, SuccessiveRecallsOfOneCompoundShareOneLease) {
  const auto run_holders = [&] {
    run_holder(first_holder_, first_, 7s);
    run_holder(second_holder_, second_, 14s);
  };
  EXPECT_EQ(retry_call(run_holders, PutFhArgs{first_.filehandle}, make_probe(),
                       PutFhArgs{second_.filehandle}, make_probe()),
            Status::kLockRange);
  EXPECT_GE(wait_, kLease);
  EXPECT_LE(wait_, kMaxWait);
  EXPECT_EQ(second_holder_.return_delegation(second_), Status::kOk);
}

TEST_F(WaitBoundTest, ARenameRecallsBothFilesConcurrently) {
  std::optional<Duration> second_recall_time;
  const auto run_holders = [&] {
    if (!second_holder_.take_callbacks().empty() && !second_recall_time) second_recall_time = wait_;
    run_holder(first_holder_, first_, 7s);
    run_holder(second_holder_, second_, second_recall_time.value_or(wait_) + 7s);
  };
  EXPECT_EQ(retry_call(run_holders, PutRootFhArgs{}, SaveFhArgs{}, RenameArgs{"first", "second"}),
            Status::kOk);
  EXPECT_LE(wait_, 7s + kStep);
}

TEST_F(WaitBoundTest, AllHoldersOfSharedRangesShareOneLease) {
  const OpenFile visited = clerk_.open_file("ledger", kShareBoth | kWantNoDelegation);
  uint64_t sequence = 0;
  const auto request_ranges = [&](TestClient& reader) {
    reader.call_server(ExtensionsArgs{});
    const RangeGetArgs args{.open_stateid = reader.open_file("ledger", kShareRead).stateid,
                            .sequence = ++sequence,
                            .max_foreign_access_count = UINT32_MAX};
    const Reply reply = reader.call_server(PutFhArgs{visited.filehandle}, args);
    return !reply.get_result<RangeGetResult>(Op::kRangeGet).extents.empty();
  };
  TestClient& silent_reader = add_client("silent");
  for (TestClient* reader : {&first_holder_, &second_holder_, &silent_reader}) {
    ASSERT_TRUE(request_ranges(*reader));
  }
  // Each reader that has returned its ranges keeps asking for them.
  const auto run_readers = [&] {
    for (const auto& [reader, time] : {std::pair{&first_holder_, 4s}, {&second_holder_, 8s}}) {
      EXPECT_EQ(reader->take_callbacks().size(), wait_ == Duration{} ? 1 : 0);
      reader->call_server();
      if (wait_ == time) {
        reader->call_server(PutFhArgs{visited.filehandle},
                            RangeReturnArgs{++sequence, {{0, UINT64_MAX}}});
      }
      EXPECT_FALSE(wait_ > time && wait_ < kLease && request_ranges(*reader));
    }
  };
  EXPECT_EQ(retry_call(run_readers, PutFhArgs{visited.filehandle}, make_probe()), Status::kOk);
  EXPECT_GE(wait_, kLease);
  EXPECT_LE(wait_, kMaxWait);
}

TEST_F(WaitBoundTest, TheErrorOfAnOverdueRecallDoesNotWaitForAStalledDisk) {
  is_disk_stalled = true;
  second_holder_.send_request(PutFhArgs{second_.filehandle}, WriteArgs{.data = "n"});
  const auto run_holders = [&] { run_holder(first_holder_, first_, kNever); };
  EXPECT_EQ(retry_call(run_holders, PutFhArgs{first_.filehandle}, make_probe()),
            Status::kLockRange);
  is_disk_stalled = false;
}

TEST_F(WaitBoundTest, TheReportedAgeOfACallCountsTowardItsWait) {
  const uint32_t xid =
      clerk_.send_request(SetCallAgeArgs{9500}, PutFhArgs{first_.filehandle}, make_probe());
  advance_time(500ms);
  EXPECT_FALSE(clerk_.has_reply(xid));
  advance_time(150ms);
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kLockRange);
  EXPECT_EQ(server->get_statistics().overdue_recalls, 0);
}

TEST_F(WaitBoundTest, APauseOfTheServerDoesNotFailTheWaiterOfASilentHolder) {
  clerk_.call_server(ExtensionsArgs{});
  const TimePoint start_time = now;
  Status status = Status::kDelay;
  while (status == Status::kDelay && now < start_time + 3 * kLease) {
    const auto age_ms = static_cast<uint32_t>((now - start_time) / 1ms);
    const uint32_t xid =
        clerk_.send_request(SetCallAgeArgs{age_ms}, PutFhArgs{first_.filehandle}, make_probe());
    if (age_ms == 0) now += 1s;  // Without a tick.
    while (!clerk_.has_reply(xid)) advance_time(kStep);
    status = clerk_.get_reply(xid).status;
  }
  EXPECT_EQ(status, Status::kOk);
  EXPECT_GE(now - start_time, kLease + 1s);
  EXPECT_LE(now - start_time, kMaxWait + 1s);
}

TEST_F(WaitBoundTest, APauseOfTheServerDoesNotCountTowardTheBoundOfALateCall) {
  clerk_.call_server(ExtensionsArgs{});
  const TimePoint start_time = now;
  advance_time(500ms);  // The client is slow to send its first attempt.
  Status status = Status::kDelay;
  for (int attempt = 0; status == Status::kDelay && now < start_time + 3 * kLease; ++attempt) {
    const auto age_ms = static_cast<uint32_t>((now - start_time) / 1ms);
    const uint32_t xid =
        clerk_.send_request(SetCallAgeArgs{age_ms}, PutFhArgs{first_.filehandle}, make_probe());
    if (attempt == 0) now += 1s;  // Without a tick.
    while (!clerk_.has_reply(xid)) advance_time(kStep);
    status = clerk_.get_reply(xid).status;
  }
  EXPECT_EQ(status, Status::kOk);
  EXPECT_LE(now - start_time, kMaxWait + 1s);
}

TEST_F(WaitBoundTest, APauseBeforeTheRecallDoesNotCountTowardTheBoundOfACall) {
  clerk_.call_server(ExtensionsArgs{});
  const TimePoint start_time = now;
  now += 3s;  // Without a tick.
  Status status = Status::kDelay;
  while (status == Status::kDelay && now < start_time + 3 * kLease) {
    const auto age_ms = static_cast<uint32_t>((now - start_time) / 1ms);
    const uint32_t xid =
        clerk_.send_request(SetCallAgeArgs{age_ms}, PutFhArgs{first_.filehandle}, make_probe());
    while (!clerk_.has_reply(xid)) advance_time(kStep);
    status = clerk_.get_reply(xid).status;
  }
  EXPECT_EQ(status, Status::kOk);
  EXPECT_LE(now - start_time, kMaxWait + 3s);
}

TEST_F(WaitBoundTest, ACallOfAnyAgeGetsTheAnswerOfAResponsiveHolder) {
  const uint32_t xid =
      clerk_.send_request(SetCallAgeArgs{UINT32_MAX}, PutFhArgs{first_.filehandle}, make_probe());
  advance_time(50ms);
  ASSERT_EQ(first_holder_.return_delegation(first_), Status::kOk);
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
