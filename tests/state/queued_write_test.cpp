// Writes that the store has refused.

#include "state/model/write_retry_queue.h"
#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using QueuedWriteTest = ProtocolTest;

TEST_F(QueuedWriteTest, TheRetryIsATaskOfTheConnection) {
  constexpr uint32_t kUndelegated = kShareBoth | kWantNoDelegation;
  const std::string data(kRecordSize, 'd');
  TestClient& writer = add_client("writer");
  const OpenFile file = writer.open_file("ledger", kUndelegated);
  const FileId file_id = store->lookup_name(kRootFileId, "ledger").value();
  // Until the store refuses. Its tasks run only while the test waits for a reply.
  while (store->write_file(file_id, 0, data)) {
  }
  const uint32_t xid = writer.send_request(PutFhArgs{file.filehandle},
                                           WriteArgs{.offset = kRecordSize, .data = "x"});
  std::function<void()> task;
  writer.capture_next_task(task);
  EXPECT_FALSE(writer.has_reply(xid));
  EXPECT_EQ(store->get_metadata(file_id).value().size, kRecordSize);
  ASSERT_TRUE(task);
  task();
  EXPECT_EQ(writer.get_reply(xid).status, Status::kOk);
  EXPECT_EQ(store->get_metadata(file_id).value().size, kRecordSize + 1);
}

TEST_F(QueuedWriteTest, AFileThatItHasRecalledIsNotDelegatedBeforeItsTurn) {
  options.park_timeout = {};
  restart_server();
  TestClient& holder = add_client("holder");
  TestClient& writer = add_client("writer");
  const OpenFile file = holder.open_file("ledger");
  const FileId file_id = store->lookup_name(kRootFileId, "ledger").value();
  ASSERT_TRUE(store->write_file(file_id, 0, "d"));
  const auto request_delegation = [&] {
    return holder.call_server(PutFhArgs{file.filehandle}, WantDelegationArgs{})
        .get_result<OpenDelegation>(Op::kWantDelegation)
        .type;
  };
  const WriteArgs write{.data = "x"};
  ASSERT_EQ(writer.call_server(PutFhArgs{file.filehandle}, write).status, Status::kDelay);
  ASSERT_EQ(holder.return_delegation(file), Status::kOk);
  while (store->write_file(file_id, 0, std::string(kRecordSize, 'd'))) {
  }
  std::function<void()> retry;
  const uint32_t xid = writer.send_request(PutFhArgs{file.filehandle}, write);
  writer.capture_next_task(retry);
  ASSERT_FALSE(writer.has_reply(xid));
  writer.send_request(PutFhArgs{file.filehandle}, ReadArgs{.count = 1});
  advance_time(2 * options.max_delegation_holdoff);
  ASSERT_EQ(request_delegation(), DelegationType::kNoneExtended);
  ASSERT_TRUE(retry);
  retry();
  EXPECT_EQ(writer.get_reply(xid).status, Status::kOk);
  EXPECT_EQ(request_delegation(), DelegationType::kWrite);
}

TEST_F(QueuedWriteTest, TheRetriesOfOneFileRunInOrder) {
  constexpr uint32_t kUndelegated = kShareBoth | kWantNoDelegation;
  TestClient& first = add_client("first");
  TestClient& second = add_client("second");
  const OpenFile ledger = first.open_file("ledger", kUndelegated);
  const OpenFile journal = second.open_file("journal", kUndelegated);
  const FileId file_id = store->lookup_name(kRootFileId, "ledger").value();
  while (store->write_file(file_id, 0, std::string(kRecordSize, 'd'))) {
  }
  const auto send_write = [](TestClient& client, const OpenFile& file, std::string_view data) {
    return client.send_request(PutFhArgs{file.filehandle}, WriteArgs{.data = data});
  };
  const uint32_t first_xid = send_write(first, ledger, "1");
  const uint32_t second_xid = send_write(second, ledger, "2");
  const uint32_t journal_xid = send_write(second, journal, "3");
  std::function<void()> first_retry;
  first.capture_next_task(first_retry);
  EXPECT_EQ(second.get_reply(journal_xid).status, Status::kOk);
  EXPECT_FALSE(second.has_reply(second_xid));
  ASSERT_TRUE(first_retry);
  first_retry();
  EXPECT_EQ(first.get_reply(first_xid).status, Status::kOk);
  EXPECT_EQ(second.get_reply(second_xid).status, Status::kOk);
}

TEST(WriteRetryQueueTest, ATaskRunsManyRetriesOfItsFile) {
  struct DeferringConnection : Connection {
    void send_record(std::string_view /*record*/) override {}
    void close_connection() override {}
    void run_task(std::function<void()>&& task) override { tasks.push_back(std::move(task)); }
    std::deque<std::function<void()>> tasks;
  } connection;
  const auto queue = std::make_shared<WriteRetryQueue>();
  size_t retry_count = 0;
  for (size_t index = 0; index < 3 * WriteRetryQueue::kMaxRetriesPerTask; ++index) {
    queue->add_retry(1, connection, [&, index] { EXPECT_EQ(retry_count++, index); });
  }
  for (size_t task_count = 1; task_count <= 3; ++task_count) {
    ASSERT_EQ(connection.tasks.size(), task_count);
    connection.tasks.back()();
    EXPECT_EQ(retry_count, task_count * WriteRetryQueue::kMaxRetriesPerTask);
  }
}

}  // namespace
}  // namespace rangefs::nfs
