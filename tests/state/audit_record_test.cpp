#include <gmock/gmock.h>

#include "state/protocol_fixture.h"
#include "storage/schema/tables.h"

namespace rangefs::nfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// An audit log that never syncs, so it erases no row.
class AuditRecordTest : public ProtocolTest, public ServerObserver {
 protected:
  AuditRecordTest() {
    options.observer = this;
    restart_server();
  }
  ~AuditRecordTest() override { server.reset(); }

  std::string format_file_change(uint64_t /*id*/, const FileChange& change) override {
    return change.path;
  }
  void record_file_change(AuditRecord&& record) override { recorded_lines_.push_back(record.line); }
  void recover_file_changes(std::vector<AuditRecord>&& records) override {
    for (const AuditRecord& record : records) recovered_lines_.push_back(record.line);
  }

  static void create_file(TestClient& client, std::string_view name) {
    const OpenFile file = client.open_file(name, kShareBoth | kWantNoDelegation);
    client.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid});
  }

  std::vector<std::string> recorded_lines_;
  std::vector<std::string> recovered_lines_;
};

TEST_F(AuditRecordTest, TheEventsOfAcknowledgedChangesSurviveAPowerLossInOrder) {
  TestClient& client = add_client("client");
  create_file(client, "first");
  ASSERT_EQ(client.call_server(PutRootFhArgs{}, SaveFhArgs{}, RenameArgs{"first", "second"}).status,
            Status::kOk);
  ASSERT_EQ(client.call_server(PutRootFhArgs{}, RemoveArgs{"second"}).status, Status::kOk);
  restart_server();
  EXPECT_THAT(recovered_lines_, ElementsAre("/first", "/second"));
}

TEST_F(AuditRecordTest, AnEventReachesTheObserverOnlyOnceItsChangeIsDurable) {
  TestClient& client = add_client("client");
  create_file(client, "ledger");
  is_disk_stalled = true;
  const uint32_t xid = client.send_request(PutRootFhArgs{}, RemoveArgs{"ledger"});
  ASSERT_FALSE(client.has_reply(xid));
  EXPECT_THAT(recorded_lines_, IsEmpty());
  is_disk_stalled = false;
  ASSERT_EQ(client.get_reply(xid).status, Status::kOk);
  EXPECT_THAT(recorded_lines_, ElementsAre("/ledger"));
}

TEST_F(AuditRecordTest, AChangeThatTheStoreRefusesLeavesNoEvent) {
  TestClient& client = add_client("client");
  const auto make_directory = [](std::string_view name) {
    return CreateArgs{.type = FileKind::kDirectory, .name = name};
  };
  ASSERT_EQ(client.call_server(PutRootFhArgs{}, make_directory("year")).status, Status::kOk);
  ASSERT_EQ(client.call_server(PutRootFhArgs{}, LookupArgs{"year"}, make_directory("month")).status,
            Status::kOk);
  ASSERT_EQ(client.call_server(PutRootFhArgs{}, RemoveArgs{"year"}).status, Status::kNotEmpty);
  create_file(client, "later");
  restart_server();
  EXPECT_THAT(recovered_lines_, IsEmpty());
}

TEST_F(AuditRecordTest, AnEventWhoseChangeWasLostInTheCrashIsErased) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("ledger", kShareBoth | kWantNoDelegation);
  const uint64_t change = store->get_metadata(kRootFileId)->change;
  store->put_row({1}, AuditEventRow{kRootFileId, change, "/ledger"});
  ASSERT_EQ(client.call_server(PutFhArgs{file.filehandle}, CommitArgs{}).status, Status::kOk);
  restart_server();
  EXPECT_THAT(recovered_lines_, IsEmpty());
  EXPECT_THAT(store->list_rows<AuditEventRow>(), IsEmpty());
}

}  // namespace
}  // namespace rangefs::nfs
