#include "state/protocol_fixture.h"
#include "wire/extensions.h"
#include "wire/prefetch_types.h"
#include "wire/range_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

constexpr ByteRange kWholeFile{0, UINT64_MAX};

/// `desktop_` and `clerk_` have one file open, and nobody has its write delegation.
class RangeDelegationTest : public ProtocolTest {
 protected:
  RangeDelegationTest() {
    desktop_.call_server(ExtensionsArgs{kExtensionsVersion1});
    held_ = desktop_.open_file("ledger", kShareBoth | kWantNoDelegation);
    visited_ = clerk_.open_file("ledger");
    const WriteArgs write{.stateid = held_.stateid, .offset = 8 * kRecordSize, .data = "end"};
    desktop_.call_server(PutFhArgs{held_.filehandle}, write);
  }

  static ByteRange get_record(uint64_t index) {
    return {index * kRecordSize, (index + 1) * kRecordSize - 1};
  }
  RangeGetResult request_ranges(bool requests_file_delegation = false) {
    const RangeGetArgs args{.open_stateid = held_.stateid,
                            .sequence = ++sequence_,
                            .is_exclusive = true,
                            .requests_file_delegation = requests_file_delegation,
                            .max_foreign_access_count = UINT32_MAX};
    return desktop_.call_server(PutFhArgs{held_.filehandle}, args)
        .get_result<RangeGetResult>(Op::kRangeGet);
  }
  Status return_ranges(uint64_t sequence, ByteRange range) {
    return desktop_.call_server(PutFhArgs{held_.filehandle}, RangeReturnArgs{sequence, {range}})
        .status;
  }
  ReceivedCallback take_recall() {
    const auto callbacks = desktop_.take_callbacks();
    EXPECT_EQ(callbacks.size(), 1);
    EXPECT_EQ(callbacks.at(0).op, CallbackOp::kRecallRange);
    return callbacks.at(0);
  }
  void return_in_reply(const ReceivedCallback& recall, uint64_t sequence, ByteRange range) {
    desktop_.answer_callback(recall, Status::kOk, CallbackRecallRangeResult{sequence, {range}});
  }

  TestClient& desktop_ = add_client("desktop");
  TestClient& clerk_ = add_client("clerk");
  OpenFile held_;
  OpenFile visited_;
  uint64_t sequence_ = 0;
};

TEST_F(RangeDelegationTest, AWindowIsBoundedAndRefusedOnceOvertaken) {
  const auto request_window = [&](uint64_t sequence, uint64_t size) {
    return desktop_.call_server(PutFhArgs{held_.filehandle},
                                WindowGetArgs{held_.stateid, sequence, {0, size - 1}, kRecordSize});
  };
  ASSERT_EQ(return_ranges(2, kWholeFile), Status::kOk);
  EXPECT_EQ(request_window(1, kMaxWindowSize).status, Status::kOldStateid);
  EXPECT_EQ(request_window(3, kMaxWindowSize + 1).status, Status::kInval);
  const auto result = request_window(4, kMaxWindowSize).get_result<WindowGetResult>(Op::kWindowGet);
  ASSERT_EQ(result.extents.size(), 1);
  EXPECT_EQ(result.extents[0].range.last, 8 * kRecordSize + 2);
}

TEST_F(RangeDelegationTest, AWindowNeitherWaitsForASilentHolderNorRevokesIt) {
  request_ranges();
  ASSERT_EQ(return_ranges(++sequence_, get_record(0)), Status::kOk);
  clerk_.call_server(ExtensionsArgs{});
  for (const uint64_t sequence : {1, 2}) {
    const uint32_t xid = clerk_.send_request(
        PutFhArgs{visited_.filehandle},
        WindowGetArgs{visited_.stateid, sequence, {0, 4 * kRecordSize - 1}, kRecordSize, true});
    advance_time(100ms);
    const auto result = clerk_.get_reply(xid).get_result<WindowGetResult>(Op::kWindowGet);
    ASSERT_EQ(result.extents.size(), 1);
    EXPECT_EQ(result.extents[0].range.last, kRecordSize - 1);
    advance_time(2 * kLease, {&clerk_});
  }
  EXPECT_EQ(return_ranges(++sequence_, kWholeFile), Status::kOk);
}

TEST_F(RangeDelegationTest, ATruncatingOpenWaitsForALeasedRecord) {
  const LockArgs lock{.type = LockType::kWrite,
                      .length = kRecordSize,
                      .locker = {true, {0, held_.stateid.other}, {.name = "process"}}};
  const Reply reply =
      desktop_.call_server(PutFhArgs{held_.filehandle}, lock, LeaseRecordArgs{get_record(0)});
  ASSERT_EQ(reply.get_result<std::string>(Op::kLeaseRecord).size(), kRecordSize);
  const uint32_t xid = clerk_.send_truncating_open("ledger");
  advance_time(kRecordLease / 2);
  EXPECT_FALSE(clerk_.has_reply(xid));
  desktop_.unlock_record(held_, 0);
  advance_time(kRecordLease / 4);
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

TEST_F(RangeDelegationTest, AGrantLeavesOutOthersLocksAndTakesInOwnLocks) {
  ASSERT_EQ(clerk_.lock_record(visited_, 1, LockType::kRead), Status::kOk);
  ASSERT_EQ(desktop_.lock_record(held_, 3), Status::kOk);
  const RangeGetResult result = request_ranges();
  ASSERT_EQ(result.extents.size(), 2);
  EXPECT_EQ(result.extents[0].range.last, kRecordSize - 1);
  EXPECT_EQ(result.extents[1].range.first, 2 * kRecordSize);
  EXPECT_EQ(server->get_statistics().locks, 1);
}

TEST_F(RangeDelegationTest, TheReplyToARecallReturnsTheRange) {
  request_ranges();
  const uint32_t xid = clerk_.send_lock(visited_, 2);
  EXPECT_FALSE(clerk_.has_reply(xid));
  return_in_reply(take_recall(), sequence_, get_record(2));
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

TEST_F(RangeDelegationTest, AReplyThatAGrantOvertookReturnsNothing) {
  request_ranges();
  const uint32_t xid = clerk_.send_lock(visited_, 2);
  const ReceivedCallback recall = take_recall();
  EXPECT_GT(request_ranges().retry_milliseconds, 0);
  return_in_reply(recall, sequence_ - 1, get_record(2));
  EXPECT_FALSE(clerk_.has_reply(xid));
  advance_time(50ms);
  return_in_reply(take_recall(), sequence_, get_record(2));
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

TEST_F(RangeDelegationTest, AnOvertakenReturnIsRefused) {
  const uint64_t delayed_sequence = ++sequence_;
  request_ranges();
  EXPECT_EQ(return_ranges(delayed_sequence, kWholeFile), Status::kOldStateid);
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_lock(visited_, 2)));
}

TEST_F(RangeDelegationTest, ATransferTakesOnlyDelegatedBytes) {
  ASSERT_EQ(clerk_.lock_record(visited_, 1), Status::kOk);
  request_ranges();
  const LockTransferArgs transfer{
      held_.stateid, ++sequence_, {{"owner", {{{0, 3 * kRecordSize - 1}, true}}}}};
  ASSERT_EQ(desktop_.call_server(PutFhArgs{held_.filehandle}, transfer).status, Status::kOk);
  ASSERT_EQ(return_ranges(++sequence_, kWholeFile), Status::kOk);
  EXPECT_EQ(clerk_.lock_record(visited_, 1), Status::kOk);
  EXPECT_EQ(clerk_.lock_record(visited_, 2), Status::kDenied);
  EXPECT_EQ(clerk_.lock_record(visited_, 3), Status::kOk);
}

TEST_F(RangeDelegationTest, ReturnsCannotFragmentADelegationWithoutBound) {
  request_ranges();
  Status status = Status::kOk;
  for (uint64_t index = 0; status == Status::kOk && index < 8 * kMaxExtentCount; ++index) {
    status = return_ranges(++sequence_, get_record(2 * index));
  }
  EXPECT_EQ(status, Status::kNoSpc);
  return_in_reply(take_recall(), sequence_, get_record(100 * kMaxExtentCount));
  const uint32_t lock = clerk_.send_lock(visited_, 100 * kMaxExtentCount);
  EXPECT_FALSE(clerk_.has_reply(lock));
  EXPECT_EQ(return_ranges(++sequence_, kWholeFile), Status::kOk);
  EXPECT_EQ(clerk_.get_reply(lock).status, Status::kOk);
}

TEST_F(RangeDelegationTest, TheWorkOfOneTransferIsBounded) {
  request_ranges();
  for (uint64_t index = 0; index < kMaxExtentCount; ++index) {
    ASSERT_EQ(return_ranges(++sequence_, get_record(2 * index)), Status::kOk);
  }
  const LockTransferArgs transfer{
      held_.stateid, ++sequence_, {{"owner", std::vector<Extent>(16384, {kWholeFile, true})}}};
  EXPECT_EQ(desktop_.call_server(PutFhArgs{held_.filehandle}, transfer).status, Status::kInval);
}

TEST_F(RangeDelegationTest, AFileWithManyLocksIsNotSearchedForFreeBytes) {
  request_ranges();
  LockTransferArgs transfer{held_.stateid, 0, {{"owner"}}};
  for (uint64_t index = 0; index < 20'000; ++index) {
    transfer.owners[0].locks.push_back({get_record(2 * index), true});
  }
  transfer.sequence = ++sequence_;
  ASSERT_EQ(desktop_.call_server(PutFhArgs{held_.filehandle}, transfer).status, Status::kOk);
  ASSERT_EQ(return_ranges(++sequence_, kWholeFile), Status::kOk);
  EXPECT_TRUE(request_ranges().extents.empty());
}

TEST_F(RangeDelegationTest, AChainOfWaitersThatRequestRangesDoesNotOverflowTheStack) {
  constexpr uint32_t kCallCount = 250;
  constexpr int kClientCount = 100;
  const auto make_lock = [](const OpenFile& file, std::string_view owner) {
    return LockArgs{LockType::kBlockingWrite, false, 0, 1, {true, file.stateid, {0, owner}}};
  };
  const LockUArgs unlock{.stateid = kCurrentStateid, .length = 1};
  // Each compound waits for a byte, then unlocks it and so wakes the next. The last compound of a
  // client also unlocks the file that the previous client waits for.
  TestClient* last_client = nullptr;
  uint32_t last_xid = 0;
  TestClient* client = &add_client("waiter");
  OpenFile previous_file = client->open_file("ledger", kShareBoth | kWantNoDelegation);
  for (int client_index = 0; client_index < kClientCount; ++client_index) {
    const std::string name = std::to_string(client_index);
    client->establish_session(2 * kCallCount);
    client->call_server(ExtensionsArgs{});
    const OpenFile file = client->open_file(name, kShareBoth | kWantNoDelegation);
    TestClient& next_client = add_client("waiter" + name);
    const OpenFile next_file = next_client.open_file(name, kShareBoth | kWantNoDelegation);
    next_client.call_server(PutFhArgs{file.filehandle}, make_lock(next_file, "first"));
    for (uint32_t index = 1; index < kCallCount; ++index) {
      client->send_request(PutFhArgs{file.filehandle}, make_lock(file, std::to_string(index)),
                           unlock, RangeGetArgs{});
    }
    const uint32_t xid = client->send_request(
        PutFhArgs{file.filehandle}, make_lock(file, "last"), PutFhArgs{previous_file.filehandle},
        make_lock(previous_file, "first"), unlock, RangeGetArgs{});
    if (last_client == nullptr) std::tie(last_client, last_xid) = std::pair{client, xid};
    client = &next_client;
    previous_file = next_file;
  }
  client->call_server(PutFhArgs{previous_file.filehandle}, make_lock(previous_file, "first"),
                      unlock);
  EXPECT_EQ(last_client->get_reply(last_xid).status, Status::kBadStateid);
}

TEST_F(RangeDelegationTest, ASilentHolderKeepsItsRangesForAFullLease) {
  request_ranges();
  clerk_.send_lock(visited_, 2);
  advance_time(kLease - 100ms, {&clerk_});
  const uint32_t xid = clerk_.send_lock(visited_, 2);
  EXPECT_FALSE(clerk_.has_reply(xid));
  advance_time(300ms);
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

TEST_F(RangeDelegationTest, ALateHolderLosesItsRangesForAWhile) {
  request_ranges();
  clerk_.send_lock(visited_, 2);
  advance_time(700ms);
  return_in_reply(take_recall(), sequence_, get_record(2));
  advance_time(20ms);
  return_in_reply(take_recall(), sequence_, kWholeFile);
  EXPECT_TRUE(request_ranges().extents.empty());
  advance_time(11s, {&desktop_, &clerk_});
  EXPECT_FALSE(request_ranges().extents.empty());
}

TEST_F(RangeDelegationTest, UpgradesOfManyFilesAreSpreadOverTime) {
  constexpr int64_t kClientCount = 10;
  for (int64_t index = 0; index < kClientCount; ++index) {
    TestClient& client = add_client(std::to_string(index));
    client.call_server(ExtensionsArgs{kExtensionsVersion1});
    const OpenFile file = client.open_file(std::to_string(index), kShareBoth | kWantNoDelegation);
    client.call_server(PutFhArgs{file.filehandle}, RangeGetArgs{.open_stateid = file.stateid,
                                                                .sequence = 1,
                                                                .is_exclusive = true,
                                                                .requests_file_delegation = true});
  }
  const auto get_callback_count = [&] { return server->get_statistics().callbacks_sent; };
  for (int tick = 0; tick < 200 && get_callback_count() == 0; ++tick) advance_time(10ms);
  EXPECT_GT(get_callback_count(), 0);
  EXPECT_LT(get_callback_count(), kClientCount);
  for (int tick = 0; tick < 200; ++tick) advance_time(10ms);
  EXPECT_EQ(get_callback_count(), kClientCount);
}

TEST_F(RangeDelegationTest, ReadsAndWritesPastTheEndRecallNothing) {
  request_ranges();
  const PutFhArgs put{visited_.filehandle};
  const auto make_write = [&](uint64_t index) {
    return WriteArgs{.stateid = visited_.stateid, .offset = index * kRecordSize, .data = "text"};
  };
  EXPECT_EQ(clerk_.call_server(put, ReadArgs{visited_.stateid, 0, 10}).status, Status::kOk);
  EXPECT_EQ(clerk_.call_server(put, make_write(9)).status, Status::kOk);
  EXPECT_TRUE(desktop_.take_callbacks().empty());
  EXPECT_FALSE(clerk_.has_reply(clerk_.send_request(put, make_write(1))));
}

TEST_F(RangeDelegationTest, AHolderReadsAWritePastTheEndOnlyOnceItIsDurable) {
  request_ranges();
  is_disk_stalled = true;
  clerk_.send_request(
      PutFhArgs{visited_.filehandle},
      WriteArgs{.stateid = visited_.stateid, .offset = 9 * kRecordSize, .data = "x"});
  const uint32_t xid = desktop_.send_request(PutFhArgs{held_.filehandle},
                                             ReadArgs{held_.stateid, 9 * kRecordSize, 1});
  EXPECT_FALSE(desktop_.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(desktop_.get_reply(xid).status, Status::kOk);
}

TEST_F(RangeDelegationTest, AnUnlockedWriteWaitsForAnAbsentHolderAfterARestart) {
  ASSERT_EQ(clerk_.lock_record(visited_, 1), Status::kOk);
  request_ranges();
  restart_server();
  clerk_.establish_session();
  visited_ = clerk_.get_opened_file(clerk_.send_reclaim(visited_));
  ASSERT_EQ(clerk_.lock_record(visited_, 1, LockType::kWrite, true), Status::kOk);
  clerk_.complete_reclaims();
  const auto send_write = [&](uint64_t index) {
    return clerk_.send_request(
        PutFhArgs{visited_.filehandle},
        WriteArgs{.stateid = visited_.stateid, .offset = index * kRecordSize, .data = "text"});
  };
  EXPECT_EQ(clerk_.get_reply(send_write(1)).status, Status::kOk);
  const uint32_t xid = send_write(2);
  EXPECT_FALSE(clerk_.has_reply(xid));
  desktop_.establish_session();
  desktop_.complete_reclaims();
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

/// `desktop_` also has a lock in a file that no other client uses.
class UncontestedRecallTest : public RangeDelegationTest {
 protected:
  UncontestedRecallTest() { EXPECT_EQ(desktop_.lock_record(private_, 0), Status::kOk); }

  void expect_lock_survives_silence() {
    advance_time(3 * kLease, {&clerk_});
    ASSERT_GT(server->get_statistics().active_recalls, 0);
    EXPECT_EQ(server->get_statistics().revocations, 0);
    EXPECT_EQ(desktop_.call_server().status, Status::kOk);
    EXPECT_EQ(clerk_.lock_record(clerk_.open_file("private"), 0), Status::kDenied);
  }

  OpenFile private_ = desktop_.open_file("private", kShareBoth | kWantNoDelegation);
};

TEST_F(UncontestedRecallTest, TheRecallAfterALateReturnRevokesNothing) {
  request_ranges();
  clerk_.send_lock(visited_, 2);
  advance_time(700ms);
  return_in_reply(take_recall(), sequence_, get_record(2));
  expect_lock_survives_silence();
}

TEST_F(UncontestedRecallTest, AnAbandonedRequestRevokesNothing) {
  request_ranges();
  clerk_.send_lock(visited_, 2);
  ASSERT_TRUE(desktop_.open_file("delegated").delegation);
  clerk_.send_open("delegated");
  expect_lock_survives_silence();
}

TEST_F(UncontestedRecallTest, AHolderThatResumesHasTimeToReturn) {
  request_ranges();
  clerk_.send_lock(visited_, 2);
  advance_time(3 * kLease, {&clerk_});
  advance_time(kLease / 2, {&desktop_, &clerk_});
  const uint32_t xid = clerk_.send_lock(visited_, 2);
  return_in_reply(take_recall(), sequence_, get_record(2));
  EXPECT_EQ(clerk_.get_reply(xid).status, Status::kOk);
}

TEST_F(RangeDelegationTest, ALateReplyCountsAfterARetransmission) {
  request_ranges();
  clerk_.send_lock(visited_, 2);
  const ReceivedCallback original = take_recall();
  advance_time(kLease / 2, {&desktop_, &clerk_});
  desktop_.send_without_sequence(BindConnToSessionArgs{.session_id = desktop_.session_id});
  advance_time(20ms);
  take_recall();
  return_in_reply(original, sequence_, get_record(2));
  EXPECT_TRUE(clerk_.has_reply(clerk_.send_lock(visited_, 2)));
}

TEST_F(RangeDelegationTest, ALateReplyCountsAfterTheRecallMovedToAnotherSession) {
  request_ranges();
  clerk_.send_lock(visited_, 2);
  const ReceivedCallback original = take_recall();
  TestClient second_session{*this, "desktop"};
  second_session.establish_session();
  advance_time(kLease / 2, {&desktop_, &clerk_});
  ASSERT_EQ(second_session.take_callbacks().size(), 1);
  return_in_reply(original, sequence_, get_record(2));
  EXPECT_TRUE(clerk_.has_reply(clerk_.send_lock(visited_, 2)));
}

// Otherwise a holder that answers after 0.6 leases makes the second request wait for 1.2.
TEST_F(RangeDelegationTest, ARecallDoesNotWaitForTheReplyToAnEarlierOne) {
  request_ranges();
  const uint32_t first_xid = clerk_.send_lock(visited_, 2);
  const ReceivedCallback first_recall = take_recall();
  const uint32_t second_xid = clerk_.send_lock(visited_, 4);
  const ReceivedCallback second_recall = take_recall();
  return_in_reply(first_recall, sequence_, get_record(2));
  EXPECT_EQ(clerk_.get_reply(first_xid).status, Status::kOk);
  EXPECT_FALSE(clerk_.has_reply(second_xid));
  return_in_reply(second_recall, sequence_, get_record(4));
  EXPECT_EQ(clerk_.get_reply(second_xid).status, Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
