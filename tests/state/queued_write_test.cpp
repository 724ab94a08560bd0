// Writes that the store has refused.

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

}  // namespace
}  // namespace rangefs::nfs
