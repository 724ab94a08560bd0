// SIGKILL of the server while clients hold or transfer locks.

#include <future>

#include "failures/failure_fixture.h"
#include "failures/record_proxy.h"
#include "simulation/model/messages.h"
#include "wire/handoff_types.h"

namespace rangefs {
namespace {

using client::Grantor;
using nfs::Status;
using Verdict = RecordProxy::Verdict;

/// Too many for a callback reply.
constexpr size_t kLockCount = nfs::kMaxHandOverLockCount + 1;

/// The operations of a handoff: SEQUENCE, PUTFH, LOCK_TRANSFER, LIST_CHANGES and DELEGRETURN. A
/// request for ranges may follow.
constexpr size_t kTransferIndex = 2;
constexpr size_t kReturnIndex = 4;

void expect_even_records_locked(ServerProcess& server, size_t lock_count) {
  for (size_t index = 0; index < 2 * lock_count; ++index) {
    EXPECT_EQ(wait_for_lock_answer(server, "ledger", index),
              index % 2 == 0 ? Status::kDenied : Status::kOk)
        << "record " << index;
  }
}

/// The parameter is the number of those operations that the server has executed when it is killed.
class InterruptedReturnTest : public testing::TestWithParam<size_t> {};

TEST_P(InterruptedReturnTest, HolderKeepsEveryLock) {
  const uint32_t executed_count = GetParam();
  ServerProcess server;
  std::optional<uint32_t> transfer_xid;
  std::atomic<bool> is_acknowledged = false;
  TcpProxy partition{server.get_address()};
  RecordProxy proxy{partition.get_address()};
  const auto holder = connect_client(proxy.get_address());
  const client::File file = open_file(*holder, "ledger");
  // Adjacent locks would be merged into one.
  for (size_t index = 0; index < kLockCount; ++index) {
    ASSERT_EQ(get_value(lock_record(file, 2 * index)), Grantor::kLocal);
  }
  proxy.set_filter([&](Direction direction, std::string& record) {
    const auto message = simulation::summarize_message(record, direction == Direction::kToClient);
    if (direction == Direction::kToClient) {
      if (!message.is_call && message.xid == transfer_xid) is_acknowledged = true;
      return is_acknowledged ? Verdict::kDrop : Verdict::kForward;
    }
    if (!message.is_call) return Verdict::kForward;
    const auto compound = simulation::summarize_compound(record);
    if (compound.count_operations(nfs::Op::kLockTransfer) == 1) {
      transfer_xid = message.xid;
      EXPECT_EQ(compound.operations.at(kReturnIndex).op, nfs::Op::kDelegReturn);
      record.replace(compound.operation_count_offset, sizeof executed_count,
                     encode_xdr(executed_count));
    }
    return Verdict::kForward;
  });
  ASSERT_EQ(probe_record(server, "ledger", 0), Status::kDelay);
  ASSERT_TRUE(wait_until([&] { return is_acknowledged.load(); }));
  ASSERT_EQ(get_statistic(server, "locks"), executed_count > kTransferIndex ? kLockCount : 0);
  ASSERT_EQ(get_statistic(server, "delegations"), executed_count <= kReturnIndex ? 1 : 0);

  partition.set_refusing(true);
  server.restart();
  EXPECT_EQ(probe_record(server, "ledger", 0), Status::kGrace);
  proxy.set_filter({});
  partition.set_refusing(false);
  expect_even_records_locked(server, kLockCount);
  get_value(write_record(file, 0, 1));
  EXPECT_EQ(holder->get_statistics().lost_lock_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ExecutedCount, InterruptedReturnTest,
                         testing::Range<size_t>(kTransferIndex, kReturnIndex + 2));

/// The parameter says whether the server gets the callback reply, which has the holder's locks,
/// before it is killed.
class InterruptedHandoffReplyTest : public testing::TestWithParam<bool> {};

TEST_P(InterruptedHandoffReplyTest, HolderKeepsEveryLock) {
  constexpr uint32_t kReplyLockCount = 10;
  const bool is_delivered = GetParam();
  ServerProcess server;
  std::atomic<bool> has_replied = false;
  TcpProxy partition{server.get_address()};
  RecordProxy proxy{partition.get_address()};
  const auto holder = connect_client(proxy.get_address());
  const client::File file = open_file(*holder, "ledger");
  for (size_t index = 0; index < kReplyLockCount; ++index) {
    ASSERT_EQ(get_value(lock_record(file, 2 * index)), Grantor::kLocal);
  }
  proxy.set_filter([&](Direction direction, const std::string& record) {
    if (has_replied) return Verdict::kDrop;
    if (direction == Direction::kToClient || simulation::summarize_message(record, false).is_call) {
      return Verdict::kForward;
    }
    has_replied = true;
    return is_delivered ? Verdict::kForward : Verdict::kDrop;
  });
  ASSERT_NE(probe_record(server, "ledger", 0), Status::kOk);
  const int64_t expected_count = is_delivered ? kReplyLockCount : 0;
  ASSERT_TRUE(
      wait_until([&] { return has_replied && get_statistic(server, "locks") == expected_count; }));

  partition.set_refusing(true);
  server.restart();
  EXPECT_EQ(probe_record(server, "ledger", 0), Status::kGrace);
  proxy.set_filter({});
  partition.set_refusing(false);
  expect_even_records_locked(server, kReplyLockCount);
  get_value(write_record(file, 0, 1));
  EXPECT_EQ(holder->get_statistics().lost_lock_count, 0);
}

INSTANTIATE_TEST_SUITE_P(IsDelivered, InterruptedHandoffReplyTest, testing::Bool());

/// Holds record 0 of its own file, behind a proxy that can keep it from reclaiming.
struct Desktop {
  Desktop(const std::string& server_address, const std::string& name, bool use_delegations)
      : proxy(server_address),
        client(connect_client(proxy.get_address(), use_delegations)),
        file(open_file(*client, name)) {
    EXPECT_EQ(get_value(lock_record(file, 0)),
              use_delegations ? Grantor::kLocal : Grantor::kServer);
  }

  TcpProxy proxy;
  std::unique_ptr<client::Client> client;
  client::File file;
};

TEST(RestartTest, ServerLocalRequestsWaitForReclaims) {
  ServerProcess server;
  std::array<Desktop, 2> desktops{
      {{server.get_address(), "0", true}, {server.get_address(), "1", false}}};
  const auto batch_job = connect_client(server.get_unix_address());
  for (Desktop& desktop : desktops) desktop.proxy.set_refusing(true);
  server.kill();

  std::array<std::future<client::File>, 2> requests;
  for (size_t index = 0; index < requests.size(); ++index) {
    requests[index] = std::async(std::launch::async, [&, index] {
      client::File file = open_file(*batch_job, std::to_string(index));
      get_value(lock_record(file, 0));
      return file;
    });
  }
  server.start();
  ASSERT_TRUE(wait_until([&] { return get_statistic(server, "retry_replies") >= 2; }));
  for (size_t index = 0; index < requests.size(); ++index) {
    const std::string name = std::to_string(index);
    EXPECT_EQ(WireClient{server.get_unix_address()}.probe_lock(name, 0, kRecordSize),
              Status::kGrace);
    desktops[index].proxy.set_refusing(false);
    EXPECT_EQ(wait_for_lock_answer(server, name, 0), Status::kDenied);
    get_value(write_record(desktops[index].file, 0, 7));
    EXPECT_EQ(requests[index].wait_for(std::chrono::seconds{0}), std::future_status::timeout);
    get_value(desktops[index].file.unlock(get_record_range(0)));
    EXPECT_EQ(read_record(requests[index].get(), 0), 7);
  }
}

TEST(RestartTest, ServerLocalHolderKeepsItsLocks) {
  ServerProcess server;
  for (const bool use_delegations : {true, false}) {
    const std::string name = use_delegations ? "delegated" : "shared";
    Desktop batch_job{server.get_unix_address(), name, use_delegations};
    batch_job.proxy.set_refusing(true);
    server.restart();
    EXPECT_EQ(probe_record(server, name, 0), Status::kGrace);
    batch_job.proxy.set_refusing(false);
    EXPECT_EQ(wait_for_lock_answer(server, name, 0), Status::kDenied);
    get_value(write_record(batch_job.file, 0, 1));
  }
}

TEST(RestartTest, OnlyTheFilesOfAnAbsentDesktopWait) {
  ServerProcess server;
  Desktop absent{server.get_address(), "absent", true};
  Desktop present{server.get_address(), "present", true};
  get_value(open_file(*absent.client, "closed").close());
  get_value(write_record(absent.file, 0, 1));  // Makes the close durable too.
  absent.proxy.set_refusing(true);

  // The second restart falls inside the first grace period.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    server.restart();
    EXPECT_EQ(wait_for_lock_answer(server, "present", 0), Status::kDenied);
    EXPECT_EQ(wait_for_lock_answer(server, "present", 1), Status::kOk);
    EXPECT_EQ(probe_record(server, "closed", 0), Status::kOk);
    get_value(lock_record(open_file(*present.client, "new"), 0));
    EXPECT_EQ(probe_record(server, "absent", 0), Status::kGrace);
    EXPECT_EQ(probe_record(server, "absent", 1), Status::kGrace);
    EXPECT_EQ(get_statistic(server, "files_in_grace"), 1);
  }

  absent.proxy.set_refusing(false);
  EXPECT_EQ(wait_for_lock_answer(server, "absent", 0), Status::kDenied);
  EXPECT_EQ(wait_for_lock_answer(server, "absent", 1), Status::kOk);
  EXPECT_EQ(get_statistic(server, "revocations"), 0);
}

TEST(RestartTest, DowntimeLongerThanTheLeaseLosesNoLock) {
  ServerProcess server{{.lease_seconds = kShortLeaseSeconds}};
  const Desktop desktop{server.get_address(), "ledger", true};
  server.kill();
  std::this_thread::sleep_for(std::chrono::seconds{kShortLeaseSeconds + 1});
  EXPECT_FALSE(lock_record(desktop.file, 1, std::chrono::milliseconds{100}))
      << "a local grant after the lease deadline";
  server.start();
  EXPECT_EQ(wait_for_lock_answer(server, "ledger", 0), Status::kDenied);
  get_value(write_record(desktop.file, 0, 1));
}

TEST(RestartTest, ServerPauseLongerThanTheLeaseLosesNoLock) {
  ServerProcess server{{.lease_seconds = kShortLeaseSeconds}};
  const Desktop desktop{server.get_address(), "ledger", false};
  const auto waiter = connect_client(server.get_address());
  const client::File file = open_file(*waiter, "ledger");
  auto request = std::async(std::launch::async, [&] { return lock_record(file, 0); });
  ASSERT_TRUE(wait_until([&] { return get_statistic(server, "waiting_requests") == 1; }));
  server.pause();
  std::this_thread::sleep_for(std::chrono::seconds{kShortLeaseSeconds + 1});
  server.resume();
  get_value(write_record(desktop.file, 0, 1));
  get_value(desktop.file.unlock(get_record_range(0)));
  get_value(request.get());
  EXPECT_EQ(get_statistic(server, "revocations"), 0);
}

}  // namespace
}  // namespace rangefs
