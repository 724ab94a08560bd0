#include "state/protocol_fixture.h"
#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;
using LockTest = ProtocolTest;

constexpr uint32_t kUndelegated = kShareBoth | kWantNoDelegation;

TEST_F(LockTest, GrantsBlockingRequestsInArrivalOrderAcrossPolls) {
  TestClient& holder = add_client("holder");
  TestClient& first = add_client("first");
  TestClient& second = add_client("second");
  const OpenFile held = holder.open_file("ledger", kUndelegated);
  const OpenFile first_file = first.open_file("ledger");
  const OpenFile second_file = second.open_file("ledger");
  ASSERT_EQ(holder.lock_record(held, 0), Status::kOk);
  const uint32_t poll_xid = first.send_lock(first_file, 0, LockType::kBlockingWrite);
  advance_time(500ms);
  const uint32_t second_xid = second.send_lock(second_file, 0, LockType::kBlockingWrite);
  advance_time(550ms);
  EXPECT_EQ(first.get_reply(poll_xid).status, Status::kDenied);

  holder.unlock_record(held, 0);
  EXPECT_EQ(first.take_callbacks().at(0).op, CallbackOp::kNotifyLock);
  EXPECT_FALSE(second.has_reply(second_xid));
  EXPECT_EQ(first.lock_record(first_file, 0, LockType::kBlockingWrite), Status::kOk);
  first.unlock_record(first_file, 0);
  EXPECT_EQ(second.get_reply(second_xid).status, Status::kOk);
}

TEST_F(LockTest, AbandonedWaiterDelaysOthersOnlyBriefly) {
  TestClient& holder = add_client("holder");
  TestClient& first = add_client("first");
  TestClient& second = add_client("second");
  const OpenFile held = holder.open_file("ledger", kUndelegated);
  holder.lock_record(held, 0);
  first.send_lock(first.open_file("ledger"), 0, LockType::kBlockingWrite);
  advance_time(2s);
  const uint32_t xid = second.send_lock(second.open_file("ledger"), 0, LockType::kBlockingWrite);
  holder.unlock_record(held, 0);
  advance_time(600ms);
  EXPECT_EQ(second.get_reply(xid).status, Status::kOk);
}

TEST_F(LockTest, NewReaderWaitsBehindAWriterButATryLockGetsTheTrueAnswer) {
  TestClient& reader = add_client("reader");
  TestClient& writer = add_client("writer");
  TestClient& late_reader = add_client("late reader");
  const OpenFile read_file = reader.open_file("ledger", kUndelegated);
  const OpenFile write_file = writer.open_file("ledger");
  const OpenFile late_file = late_reader.open_file("ledger");
  reader.lock_record(read_file, 0, LockType::kRead);
  const uint32_t write_xid = writer.send_lock(write_file, 0, LockType::kBlockingWrite);
  EXPECT_EQ(late_reader.lock_record(late_file, 0, LockType::kRead), Status::kOk);
  late_reader.unlock_record(late_file, 0, LockType::kRead);

  const uint32_t read_xid = late_reader.send_lock(late_file, 0, LockType::kBlockingRead);
  reader.unlock_record(read_file, 0, LockType::kRead);
  EXPECT_EQ(writer.get_reply(write_xid).status, Status::kOk);
  EXPECT_FALSE(late_reader.has_reply(read_xid));
  EXPECT_EQ(writer.lock_record(write_file, 0, LockType::kRead), Status::kOk);
  EXPECT_EQ(late_reader.get_reply(read_xid).status, Status::kOk);
}

TEST_F(LockTest, WakesAnUpgradeAtTheLastOtherUnlockAndAReaderAtADowngrade) {
  std::vector<std::pair<TestClient*, OpenFile>> readers;
  for (const char* name : {"upgrader", "first", "second"}) {
    TestClient& client = add_client(name);
    readers.emplace_back(&client, client.open_file("ledger", kShareBoth | kWantNoDelegation));
    ASSERT_EQ(client.lock_record(readers.back().second, 0, LockType::kRead), Status::kOk);
  }
  const auto& [upgrader, upgraded_file] = readers.front();
  const uint32_t upgrade_xid = upgrader->send_lock(upgraded_file, 0, LockType::kBlockingWrite);
  for (const auto& [reader, file] : std::span{readers}.subspan(1)) {
    EXPECT_FALSE(upgrader->has_reply(upgrade_xid));
    reader->unlock_record(file, 0, LockType::kRead);
  }
  ASSERT_TRUE(upgrader->has_reply(upgrade_xid));

  const auto& [reader, file] = readers.back();
  const uint32_t read_xid = reader->send_lock(file, 0, LockType::kBlockingRead);
  EXPECT_FALSE(reader->has_reply(read_xid));
  ASSERT_EQ(upgrader->lock_record(upgraded_file, 0, LockType::kRead), Status::kOk);
  EXPECT_TRUE(reader->has_reply(read_xid));
  EXPECT_EQ(upgrader->lock_record(upgraded_file, 0), Status::kDenied);
}

TEST_F(LockTest, ASharedLockThatBlocksANotifiedWriterWakesTheReaderThatYieldedToIt) {
  TestClient& holder = add_client("holder");
  TestClient& writer = add_client("writer");
  TestClient& reader = add_client("reader");
  const OpenFile held = holder.open_file("ledger", kUndelegated);
  const OpenFile read_file = reader.open_file("ledger");
  ASSERT_EQ(holder.lock_record(held, 0), Status::kOk);
  // An owner that blocks a waiter yields only to waiters that can be granted.
  ASSERT_EQ(reader.lock_record(read_file, 5), Status::kOk);
  holder.send_lock(held, 5, LockType::kBlockingWrite);
  writer.send_lock(writer.open_file("ledger"), 0, LockType::kBlockingWrite);
  advance_time(2s);
  const uint32_t read_xid = reader.send_lock(read_file, 0, LockType::kBlockingRead);
  holder.unlock_record(held, 0);
  ASSERT_EQ(writer.take_callbacks().at(0).op, CallbackOp::kNotifyLock);
  ASSERT_FALSE(reader.has_reply(read_xid));

  ASSERT_EQ(holder.lock_record(held, 0, LockType::kRead), Status::kOk);
  ASSERT_TRUE(reader.has_reply(read_xid));
  EXPECT_EQ(reader.get_reply(read_xid).status, Status::kOk);
}

TEST_F(LockTest, CloseReleasesLocksAndWakesTheWaiter) {
  TestClient& holder = add_client("holder");
  TestClient& waiter = add_client("waiter");
  const OpenFile held = holder.open_file("ledger", kUndelegated);
  holder.lock_record(held, 0);
  const uint32_t xid = waiter.send_lock(waiter.open_file("ledger"), 0, LockType::kBlockingWrite);
  holder.call_server(PutFhArgs{held.filehandle}, CloseArgs{.stateid = held.stateid});
  EXPECT_EQ(waiter.get_reply(xid).status, Status::kOk);
  EXPECT_EQ(server->get_statistics().locks, 1);
}

TEST_F(LockTest, ExpiredClientKeepsItsLockUntilAConflict) {
  TestClient& holder = add_client("holder");
  TestClient& other = add_client("other");
  const OpenFile held = holder.open_file("ledger", kUndelegated);
  const OpenFile other_file = other.open_file("ledger");
  holder.lock_record(held, 0);
  advance_time(2 * kLease, {&other});
  EXPECT_EQ(holder.call_server().status, Status::kOk);
  EXPECT_EQ(other.lock_record(other_file, 0), Status::kDenied);
  advance_time(2 * kLease, {&other});
  EXPECT_EQ(other.lock_record(other_file, 0), Status::kOk);
  EXPECT_EQ(holder.call_server().status, Status::kBadSession);
}

TEST_F(LockTest, WriteOnlyOpenAllowsASharedLock) {
  TestClient& writer = add_client("writer");
  TestClient& reader = add_client("reader");
  const OpenFile written = writer.open_file("ledger", kShareWrite | kWantNoDelegation);
  const OpenFile file = reader.open_file("ledger");
  EXPECT_EQ(writer.lock_record(written, 0, LockType::kRead), Status::kOk);
  EXPECT_EQ(reader.lock_record(file, 0, LockType::kWrite), Status::kDenied);
  EXPECT_EQ(reader.lock_record(file, 0, LockType::kRead), Status::kOk);
}

TEST_F(LockTest, RejectsInvalidRangesAndModes) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kShareRead);
  EXPECT_EQ(client.lock_record(file, 0, LockType::kWrite), Status::kOpenMode);
  for (const uint64_t length : {uint64_t{0}, UINT64_MAX - 1}) {
    EXPECT_EQ(
        client.call_server(PutFhArgs{file.filehandle}, LockTArgs{.offset = 5, .length = length})
            .status,
        Status::kInval);
  }
}

TEST_F(LockTest, LimitRefusesNewLocksButNotAHandoff) {
  options.limits.max_locks_per_client = 2;
  restart_server();
  TestClient& client = add_client("client");
  const OpenFile delegated = client.open_file("delegated");
  const OpenFile shared = client.open_file("shared", kUndelegated);
  EXPECT_EQ(client.lock_record(shared, 0), Status::kOk);
  EXPECT_EQ(client.lock_record(shared, 2), Status::kOk);
  EXPECT_EQ(client.lock_record(shared, 4), Status::kLockRange);
  ASSERT_EQ(client.call_server(ExtensionsArgs{}).status, Status::kOk);
  EXPECT_EQ(client.lock_record(shared, 4), Status::kNoSpc);
  EXPECT_EQ(client.lock_record(delegated, 0), Status::kOk);
}

TEST_F(LockTest, LimitAppliesToUnlocksThatSplitARange) {
  options.limits.max_locks_per_client = 2;
  restart_server();
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kUndelegated);
  auto stateid = client.get_reply(client.send_lock(file, 0)).get_result<Stateid>(Op::kLock);
  stateid.seqid = 0;
  const auto unlock_byte = [&](uint64_t offset) {
    const LockUArgs unlock{.stateid = stateid, .offset = offset, .length = 1};
    return client.call_server(PutFhArgs{file.filehandle}, unlock).status;
  };
  const int64_t max_lock_count = 2 * StateLimits::kTransferFactor;
  for (int64_t index = 1; index < max_lock_count; ++index) {
    ASSERT_EQ(unlock_byte(10 * index), Status::kOk);
  }
  EXPECT_EQ(unlock_byte(1000), Status::kLockRange);
  EXPECT_EQ(server->get_statistics().locks, max_lock_count);
  for (const uint64_t offset : {0, 9, 10, 11}) {
    EXPECT_EQ(unlock_byte(offset), Status::kOk) << offset;
  }
}

TEST_F(LockTest, LimitBoundsTheWaitersOfOneClient) {
  options.limits.max_lock_waiters_per_client = 1;
  restart_server();
  TestClient& holder = add_client("holder");
  TestClient& waiter = add_client("waiter");
  const OpenFile held = holder.open_file("ledger", kUndelegated);
  const OpenFile file = waiter.open_file("ledger");
  ASSERT_EQ(holder.lock_record(held, 0), Status::kOk);
  ASSERT_EQ(holder.lock_record(held, 2), Status::kOk);
  const uint32_t first_xid = waiter.send_lock(file, 0, LockType::kBlockingWrite);
  EXPECT_EQ(waiter.lock_record(file, 2, LockType::kBlockingWrite), Status::kDenied);

  holder.unlock_record(held, 0);
  EXPECT_EQ(waiter.get_reply(first_xid).status, Status::kOk);
  EXPECT_FALSE(waiter.has_reply(waiter.send_lock(file, 2, LockType::kBlockingWrite)));
}

TEST_F(LockTest, CloseReleasesOnlyTheLockOwnersOfItsOpen) {
  constexpr int64_t kOwnerCount = 100;
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kUndelegated);
  const PutFhArgs put_file{file.filehandle};
  const OpenArgs open{.share_access = kUndelegated,
                      .owner = {.name = "second opener"},
                      .claim = {.type = ClaimType::kFilehandle}};
  const std::array open_stateids = {
      file.stateid, client.call_server(put_file, open).get_result<OpenResult>(Op::kOpen).stateid};
  std::vector<Stateid> lock_stateids;
  for (uint64_t index = 0; index < 2 * kOwnerCount; ++index) {
    const std::string owner = std::to_string(index);
    const LockArgs lock{
        LockType::kWrite,
        false,
        index,
        1,
        {.is_new_owner = true, .stateid = open_stateids[index % 2], .owner = {.name = owner}}};
    lock_stateids.push_back(client.call_server(put_file, lock).get_result<Stateid>(Op::kLock));
  }
  ASSERT_EQ(client.call_server(put_file, CloseArgs{.stateid = file.stateid}).status, Status::kOk);
  EXPECT_EQ(server->get_statistics().locks, kOwnerCount);
  const auto statuses = client.call_server(TestStateidArgs{lock_stateids})
                            .get_result<std::vector<Status>>(Op::kTestStateid);
  ASSERT_EQ(statuses.size(), lock_stateids.size());
  for (size_t index = 0; index < statuses.size(); ++index) {
    EXPECT_EQ(statuses[index], index % 2 == 0 ? Status::kBadStateid : Status::kOk) << index;
  }
}

}  // namespace
}  // namespace rangefs::nfs
