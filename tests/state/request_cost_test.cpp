// Bounds on the work that one request causes.

#include <ctime>

#include "state/protocol_fixture.h"
#include "wire/extensions.h"
#include "wire/range_types.h"

namespace rangefs::nfs {
namespace {

class RequestCostTest : public ProtocolTest {
 protected:
  /// Transfers `owner_count` new owners without locks.
  Reply transfer_owners(TestClient& client, const OpenFile& file, size_t owner_count) {
    std::deque<std::string> names;
    LockTransferArgs args{file.stateid, ++sequence_};
    while (names.size() < owner_count) {
      args.owners.push_back({names.emplace_back(std::to_string(++owner_count_))});
    }
    return client.call_server(PutFhArgs{file.filehandle}, args);
  }

  uint64_t sequence_ = 0;
  uint64_t owner_count_ = 0;
};

TEST_F(RequestCostTest, ParkedRequestRunsAgainOnlyAfterTheLastReturn) {
  for (const bool is_reversed : {false, true}) {
    const std::string name = is_reversed ? "reversed" : "ordered";
    std::vector<std::pair<TestClient*, OpenFile>> readers;
    for (int index = 0; index < 100; ++index) {
      TestClient& reader = add_client(name + std::to_string(index));
      const uint32_t xid = reader.send_open(name, kShareRead | kWantReadDelegation);
      OpenFile file = reader.get_opened_file(xid);
      file.delegation = reader.get_reply(xid).get_result<OpenResult>(Op::kOpen).delegation.stateid;
      readers.emplace_back(&reader, file);
    }
    if (is_reversed) std::ranges::reverse(readers);
    TestClient& writer = add_client(name);
    const int64_t initial_count = server->get_statistics().lock_requests;
    const uint32_t xid = writer.send_request(PutFhArgs{readers[0].second.filehandle},
                                             LockTArgs{.type = LockType::kWrite, .length = 1});
    for (const auto& [reader, file] : readers) {
      ASSERT_FALSE(writer.has_reply(xid));
      ASSERT_EQ(reader->return_delegation(file), Status::kOk);
    }
    EXPECT_EQ(writer.get_reply(xid).status, Status::kOk);
    EXPECT_EQ(server->get_statistics().lock_requests - initial_count, 2);
  }
}

TEST_F(RequestCostTest, OversizedTransferIsRefused) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger");
  EXPECT_EQ(transfer_owners(client, file, kMaxTransferLockCount + 1).status, Status::kInval);
  EXPECT_EQ(transfer_owners(client, file, kMaxTransferLockCount).status, Status::kOk);
}

TEST_F(RequestCostTest, TransferWithoutADelegationHasTheOrdinaryStateidLimit) {
  options.limits.max_stateids_per_client = 100;
  restart_server();
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kShareRead | kWantNoDelegation);
  const auto stateids =
      transfer_owners(client, file, 99).get_result<std::vector<Stateid>>(Op::kLockTransfer);
  EXPECT_EQ(transfer_owners(client, file, 1).status, Status::kNoSpc);
  for (const Stateid& stateid : stateids) {
    ASSERT_EQ(client.call_server(FreeStateidArgs{stateid}).status, Status::kOk);
  }
  EXPECT_EQ(transfer_owners(client, file, 99).status, Status::kOk);
}

TEST_F(RequestCostTest, ChangesAreListedOnlyForAClientWithADelegation) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kShareBoth | kWantNoDelegation);
  const PutFhArgs put_file{file.filehandle};
  const auto list_changes = [&](uint64_t since_change) {
    return client.call_server(put_file, ListChangesArgs{since_change})
        .get_result<ListChangesResult>(Op::kListChanges);
  };
  client.call_server(put_file, WriteArgs{.offset = 9 * kRecordSize, .data = "n"});
  const uint64_t change = list_changes(0).change;
  client.call_server(put_file, WriteArgs{.offset = kRecordSize, .data = "n"});
  const auto ranges = list_changes(change).ranges;
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].first, 0);
  EXPECT_EQ(ranges[0].last, UINT64_MAX);
  client.call_server(put_file, WantDelegationArgs{});
  EXPECT_EQ(list_changes(change).ranges.at(0).first, kRecordSize);
}

class MixedWaiterCostTest : public ProtocolTest {
 protected:
  /// The CPU time of an unlock that grants a record to the readers among `waiter_count` waiters,
  /// which are alternately readers and writers.
  std::clock_t measure_unlock(int waiter_count) {
    constexpr int kClientCount = 8;
    constexpr uint32_t kUndelegated = kShareBoth | kWantNoDelegation;
    const std::string name = std::to_string(waiter_count);
    TestClient& holder = add_client(name);
    const OpenFile held = holder.open_file(name, kUndelegated);
    EXPECT_EQ(holder.lock_record(held, 0), Status::kOk);
    for (int client_index = 0; client_index < kClientCount; ++client_index) {
      TestClient& client = add_client(name + "." + std::to_string(client_index));
      client.establish_session(1024);
      const OpenFile file = client.open_file(name, kUndelegated);
      for (int index = 0; index < waiter_count / kClientCount; ++index) {
        const std::string owner = std::to_string(index);
        client.send_request(
            PutFhArgs{file.filehandle},
            LockArgs{.type = index % 2 == 0 ? LockType::kBlockingRead : LockType::kBlockingWrite,
                     .length = kRecordSize,
                     .locker = {
                         .is_new_owner = true, .stateid = file.stateid, .owner = {.name = owner}}});
      }
    }
    advance_time(std::chrono::milliseconds{1100});  // The readers then pass the writers.
    const int64_t initial_count = server->get_statistics().locks_granted;
    const std::clock_t start_time = std::clock();
    holder.unlock_record(held, 0);
    const std::clock_t duration = std::clock() - start_time;
    EXPECT_GE(server->get_statistics().locks_granted - initial_count, waiter_count / 2);
    return duration;
  }
};

// The factor is about 10. A cubic cost would give 1,000, and a noisy host must not fail the test.
TEST_F(MixedWaiterCostTest, TenTimesTheWaitersCostFarLessThanTheCube) {
  options.park_timeout = kLease;
  restart_server();
  const std::clock_t small_duration = measure_unlock(400);
  const std::clock_t large_duration = measure_unlock(4000);
  RecordProperty("microseconds",
                 std::to_string(small_duration) + " " + std::to_string(large_duration));
  EXPECT_LT(large_duration, 250 * small_duration);
}

class FragmentedRangeCostTest : public ProtocolTest {
 protected:
  /// The CPU time of the shared ranges of `reader_count` readers, between 120 record locks.
  std::clock_t measure_grants(int reader_count) {
    constexpr size_t kLockCount = 120;
    const std::string name = std::to_string(reader_count);
    TestClient& clerk = add_client(name);
    const OpenFile held = clerk.open_file(name, kShareBoth | kWantNoDelegation);
    for (uint64_t index = 1; index <= kLockCount; ++index) clerk.lock_record(held, 10 * index);
    const std::clock_t start_time = std::clock();
    for (int index = 0; index < reader_count; ++index) {
      TestClient& reader = add_client(name + "." + std::to_string(index));
      reader.call_server(ExtensionsArgs{kExtensionsVersion1});
      const OpenFile file = reader.open_file(name, kShareRead | kWantNoDelegation);
      const Reply reply = reader.call_server(
          PutFhArgs{file.filehandle},
          RangeGetArgs{file.stateid, 1, /*is_exclusive=*/false, false, UINT32_MAX});
      EXPECT_EQ(reply.get_result<RangeGetResult>(Op::kRangeGet).extents.size(), kLockCount + 1);
    }
    return std::clock() - start_time;
  }
};

// A quadratic cost would give a factor of 900, and a noisy host must not fail the test.
TEST_F(FragmentedRangeCostTest, ThirtyTimesTheReadersCostFarLessThanTheSquare) {
  const std::clock_t small_duration = measure_grants(100);
  const std::clock_t large_duration = measure_grants(3000);
  RecordProperty("microseconds",
                 std::to_string(small_duration) + " " + std::to_string(large_duration));
  EXPECT_LT(large_duration, 300 * small_duration);
}

}  // namespace
}  // namespace rangefs::nfs
