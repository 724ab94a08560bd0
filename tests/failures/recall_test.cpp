// Recalls whose messages are late, fail, or compete with other requests.

#include <future>

#include "failures/failure_fixture.h"
#include "failures/record_proxy.h"
#include "simulation/model/messages.h"

namespace rangefs {
namespace {

using client::ErrorCode;
using client::Grantor;
using nfs::Status;
using simulation::summarize_compound;
using simulation::summarize_message;
using Verdict = RecordProxy::Verdict;

/// Opens the file and requests one record without waiting for its holder.
std::future<client::Result<client::File>> start_open_with_lock(client::Client& client,
                                                               const std::string& name,
                                                               uint64_t record_index) {
  const client::LockRequest request{.range = get_record_range(record_index),
                                    .timeout = client::kNoWait};
  auto promise = std::make_shared<std::promise<client::Result<client::File>>>();
  client.open_async(name, {.first_lock = request, .timeout = kTestTimeout},
                    [promise](auto result) { promise->set_value(std::move(result)); });
  return promise->get_future();
}

bool is_pending(const auto& future) {
  return future.wait_for(std::chrono::seconds{0}) == std::future_status::timeout;
}

TEST(RecallTest, RecallThatPrecedesItsGrantIdentifiesTheOpen) {
  ServerProcess server;
  std::optional<uint32_t> open_xid;
  nfs::SequenceArgs open_sequence;
  std::vector<nfs::ReferringCallList> referring_calls;
  std::atomic<bool> is_reply_held = false;
  std::atomic<bool> is_recall_forwarded = false;
  RecordProxy proxy{server.get_address()};
  const auto holder = connect_client(proxy.get_address());
  const auto second = connect_client(server.get_address());
  const auto third = connect_client(server.get_address());
  proxy.set_filter([&](Direction direction, std::string& record) {
    const auto message = summarize_message(record, direction == Direction::kToClient);
    if (direction == Direction::kToServer && message.is_call && !open_xid) {
      const auto compound = summarize_compound(record);
      if (compound.count_operations(nfs::Op::kOpen) > 0) open_xid = message.xid;
      open_sequence = compound.sequence;
    } else if (direction == Direction::kToClient && !message.is_call && message.xid == open_xid) {
      is_reply_held = true;
      return Verdict::kHold;
    } else if (!message.recalled_state.empty() && !is_recall_forwarded) {
      referring_calls = message.referring_calls;
      is_recall_forwarded = true;
    }
    return Verdict::kForward;
  });

  auto holder_open = std::async(std::launch::async, [&] { return open_file(*holder, "ledger"); });
  ASSERT_TRUE(wait_until([&] { return is_reply_held.load(); }));
  auto second_open = start_open_with_lock(*second, "ledger", 0);
  ASSERT_TRUE(wait_until([&] { return is_recall_forwarded.load(); }));
  auto third_open = start_open_with_lock(*third, "ledger", 1);
  ASSERT_TRUE(wait_until([&] { return get_statistic(server, "waiting_requests") == 2; }));
  EXPECT_TRUE(is_pending(second_open));
  EXPECT_TRUE(is_pending(third_open));
  proxy.set_filter({});
  proxy.release_records();

  const client::File holder_file = holder_open.get();
  const client::File second_file = get_value(second_open.get());
  EXPECT_FALSE(get_value(third_open.get()).is_delegated());
  EXPECT_EQ(get_error_code(lock_record(holder_file, 0, client::kNoWait)), ErrorCode::kWouldBlock);
  ASSERT_EQ(referring_calls.size(), 1);
  EXPECT_EQ(referring_calls[0].session_id, open_sequence.session_id);
  ASSERT_EQ(referring_calls[0].calls.size(), 1);
  EXPECT_EQ(referring_calls[0].calls[0].slot_id, open_sequence.slot_id);
  EXPECT_EQ(referring_calls[0].calls[0].sequence_id, open_sequence.sequence_id);
  EXPECT_EQ(holder->get_statistics().recall_race_count, 1);
  EXPECT_EQ(get_statistic(server, "delegations_granted"), 1);
  EXPECT_EQ(get_statistic(server, "delegations_returned"), 1);
}

/// The parameter tells whether callbacks are rejected, or else get no answer.
class BackchannelFailureTest : public testing::TestWithParam<bool> {};

TEST_P(BackchannelFailureTest, LeaksNoSlotAndStallsNoOtherClient) {
  constexpr int64_t kFileCount = 600;
  const bool rejects_callbacks = GetParam();
  ServerProcess server;
  RecordProxy proxy{server.get_address()};
  const auto holder = connect_client(proxy.get_address());
  std::vector<client::File> files;
  while (files.size() < kFileCount) {
    files.push_back(open_file(*holder, std::to_string(files.size())));
    ASSERT_EQ(get_value(lock_record(files.back(), 0)), Grantor::kLocal);
  }
  proxy.set_filter([=](Direction direction, std::string& record) {
    if (direction == Direction::kToServer || !summarize_message(record, true).is_call) {
      return Verdict::kForward;
    }
    constexpr size_t kProgramOffset = 12;
    if (rejects_callbacks) record[kProgramOffset] ^= 1;
    return rejects_callbacks ? Verdict::kForward : Verdict::kHold;
  });
  // The first creation can wait for the directory leases of an earlier server.
  const int64_t parked_count = get_statistic(server, "parked_requests");
  WireClient waiter{server.get_address()};
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(waiter.probe_lock(std::to_string(index), 0, kRecordSize), Status::kDelay);
  }
  if (rejects_callbacks) {
    ASSERT_TRUE(
        wait_until([&] { return get_statistic(server, "callbacks_sent") > 2 * kFileCount; }));
  } else {
    EXPECT_LT(get_statistic(server, "callbacks_sent"), kFileCount) << "expected a full slot table";
  }

  const auto bystander = connect_client(server.get_address(), false);
  const client::File unrelated_file = open_file(*bystander, "unrelated");
  for (int round = 0; round < 200; ++round) {
    ASSERT_EQ(get_value(lock_record(unrelated_file, 0)), Grantor::kServer);
    get_value(unrelated_file.unlock(get_record_range(0)));
  }
  EXPECT_EQ(get_statistic(server, "active_recalls"), kFileCount);
  EXPECT_EQ(get_statistic(server, "parked_requests"), parked_count);

  proxy.set_filter({});
  proxy.release_records();
  ASSERT_TRUE(wait_until([&] { return get_statistic(server, "recalls_completed") == kFileCount; }));
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(waiter.probe_lock(std::to_string(index), 0, kRecordSize), Status::kDenied);
  }
  EXPECT_EQ(holder->get_statistics().lost_lock_count, 0);
  EXPECT_TRUE(wait_until([&] {
    const nlohmann::json clients = run_admin_command(server, "clients").at("clients");
    return std::all_of(clients.begin(), clients.end(),
                       [](const auto& client) { return client.at("callbacks") == 0; });
  }));
}

INSTANTIATE_TEST_SUITE_P(Callbacks, BackchannelFailureTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Rejected" : "Unanswered"; });

TEST(RecallTest, ReturnProceedsWhileMoreRequestsWaitThanThreadsExist) {
  constexpr int kWaiterCount = 16;
  ServerProcess server{{.thread_count = 2, .extra_arguments = {"--delegate-to-all-clients"}}};
  const auto waiter = connect_client(server.get_address(), false);
  get_value(open_file(*waiter, "ledger").close());
  WireClient holder{server.get_address(), 4};
  const nfs::OpenResult open = holder.open_file("ledger", nfs::kWantWriteDelegation);
  ASSERT_EQ(open.delegation.type, nfs::DelegationType::kWrite);
  std::vector<std::unique_ptr<client::Client>> clients;
  std::vector<std::future<client::Result<client::File>>> opens;
  for (int index = 0; index < kWaiterCount; ++index) {
    clients.push_back(connect_client(server.get_address()));
    opens.push_back(start_open_with_lock(*clients.back(), "ledger", index));
  }
  ASSERT_TRUE(
      wait_until([&] { return get_statistic(server, "waiting_requests") == kWaiterCount; }));

  const nfs::GetAttrArgs get_attributes{{nfs::Attr::kChange, nfs::Attr::kSize}};
  holder.send_request(0, "ledger", get_attributes);
  holder.send_request(1, "ledger", WireClient::make_lock(open.stateid, 0, kRecordSize));
  holder.send_request(2, "ledger", WireClient::make_lock(open.stateid, kRecordSize, kRecordSize));
  holder.send_request(3, "ledger", get_attributes, nfs::DelegReturnArgs{open.delegation.stateid});
  for (int index = 0; index < 4; ++index) EXPECT_EQ(holder.receive_reply().status, Status::kOk);
  for (int index = 0; index < kWaiterCount; ++index) {
    EXPECT_EQ(get_error_code(opens[index].get()),
              index < 2 ? std::optional{ErrorCode::kWouldBlock} : std::nullopt);
  }
  EXPECT_EQ(get_statistic(server, "revocations"), 0);
}

TEST(RecallTest, WaiterGetsAnErrorAfterOneLeaseIfTheHolderRenewsButDoesNotReturn) {
  ServerProcess server{{.lease_seconds = kShortLeaseSeconds}};
  RecordProxy proxy{server.get_address()};
  const auto holder = connect_client(proxy.get_address());
  const client::File file = open_file(*holder, "ledger");
  ASSERT_EQ(get_value(lock_record(file, 0)), Grantor::kLocal);
  proxy.set_filter([](Direction direction, std::string& record) {
    const bool is_callback =
        direction == Direction::kToClient && summarize_message(record, true).is_call;
    return is_callback ? Verdict::kHold : Verdict::kForward;
  });

  const TimePoint start_time = BootClock::now();
  EXPECT_EQ(wait_for_lock_answer(server, "ledger", 0), Status::kIo);
  EXPECT_GT(BootClock::now() - start_time, std::chrono::seconds{kShortLeaseSeconds - 1});
  const CommandResult health = run_command(
      {get_program_path(), "admin", "--data-dir", server.get_data_directory(), "health"});
  EXPECT_EQ(health.exit_code, 1);
  EXPECT_NE(health.output.find("recalls unanswered"), std::string::npos) << health.output;

  proxy.set_filter({});
  proxy.release_records();
  EXPECT_TRUE(wait_until([&] { return probe_record(server, "ledger", 0) == Status::kDenied; }));
  EXPECT_FALSE(file.is_lost());
}

/// Appends records under the lock of record 0, which holds the number of records after it.
void append_records(const client::File& file, uint64_t first_value, uint64_t count,
                    const std::function<void()>& in_first_transaction) {
  for (uint64_t value = first_value; value < first_value + count; ++value) {
    get_value(lock_record(file, 0));
    const uint64_t record_count = read_record(file, 0);
    ASSERT_EQ(get_value(file.get_attributes()).size, (record_count + 1) * kRecordSize);
    if (value == first_value) in_first_transaction();
    get_value(write_record(file, record_count + 1, value, client::Stability::kUnstable));
    get_value(write_record(file, 0, record_count + 1, client::Stability::kUnstable));
    get_value(file.unlock(get_record_range(0)));
  }
}

TEST(RecallTest, SecondUserOfARecordFileSeesEveryAppend) {
  constexpr uint64_t kTransactionCount = 1000;
  ServerProcess server;
  const auto first = connect_client(server.get_address());
  const auto second = connect_client(server.get_address());
  const client::File file = open_file(*first, "table");
  get_value(write_record(file, 0, 0));
  append_records(file, 1, 10, [] {});
  ASSERT_TRUE(file.is_delegated());

  std::future<void> second_user;
  append_records(file, 11, kTransactionCount - 10, [&] {
    second_user = std::async(std::launch::async, [&] {
      append_records(open_file(*second, "table"), kTransactionCount + 1, kTransactionCount, [] {});
    });
    EXPECT_TRUE(wait_until([&] { return !file.is_delegated(); }));
  });
  second_user.get();

  get_value(lock_record(file, 0));
  ASSERT_EQ(read_record(file, 0), 2 * kTransactionCount);
  EXPECT_EQ(get_value(file.get_attributes()).size, (2 * kTransactionCount + 1) * kRecordSize);
  std::set<uint64_t> values;
  for (uint64_t index = 1; index <= 2 * kTransactionCount; ++index) {
    values.insert(read_record(file, index));
  }
  EXPECT_EQ(values.size(), 2 * kTransactionCount);
  EXPECT_EQ(*values.begin(), 1);
  EXPECT_EQ(*values.rbegin(), 2 * kTransactionCount);
}

}  // namespace
}  // namespace rangefs
