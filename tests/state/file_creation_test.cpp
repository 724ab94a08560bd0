// The log entries and syncs of the calls with which tar and rsync create a file.

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

class FileCreationTest : public ProtocolTest {
 protected:
  uint32_t send_mode(TestClient& client, uint32_t mode) {
    const Attributes attributes{.mask = {Attr::kMode}, .mode = mode};
    const std::string values = encode_attribute_values(attributes);
    return client.send_request(put_file_, SetAttrArgs{.attributes = {attributes.mask, values}});
  }
  [[nodiscard]] FileMetadata get_metadata() const {
    return *store->get_metadata(*store->lookup_name(kRootFileId, "ledger"));
  }

  TestClient& creator_ = add_client("creator");
  const OpenFile file_ = creator_.open_file("ledger", kShareBoth | kWantNoDelegation);
  const PutFhArgs put_file_{file_.filehandle};
};

TEST_F(FileCreationTest, WriteOnlyCreationLogsNoMoreThanAReadWriteOne) {
  const auto count_entries = [&](std::string_view name, uint32_t access) {
    const LogPosition start_position = store->get_last_position();
    EXPECT_TRUE(creator_.open_file(name, access | kWantWriteDelegation).delegation);
    return store->get_last_position() - start_position;
  };
  const uint64_t expected_count = count_entries("read-write", kShareBoth);
  EXPECT_EQ(count_entries("write-only", kShareWrite), expected_count);
}

TEST_F(FileCreationTest, SameModeWithinAClockTickNeedsNoSync) {
  const FileMetadata created = get_metadata();
  is_disk_stalled = true;
  EXPECT_EQ(creator_.get_reply(send_mode(creator_, created.mode)).status, Status::kOk);
  EXPECT_EQ(get_metadata().change, created.change);
  is_disk_stalled = false;
  TestClient& stranger = add_client("stranger", 2000);
  EXPECT_EQ(stranger.get_reply(send_mode(stranger, created.mode)).status, Status::kPerm);
}

TEST_F(FileCreationTest, SameModeAfterAClockTickAdvancesTheChangeTime) {
  const FileMetadata created = get_metadata();
  // The store's clock advances by 1 us at each call.
  for (int count = 0; count < 10'000; ++count) static_cast<void>(store->get_current_time());
  EXPECT_EQ(creator_.get_reply(send_mode(creator_, created.mode)).status, Status::kOk);
  EXPECT_GT(get_metadata().change_time, created.change_time);
}

TEST_F(FileCreationTest, SameModeWaitsUntilThatModeIsDurable) {
  is_disk_stalled = true;
  send_mode(creator_, 0600);
  const uint32_t xid = send_mode(creator_, 0600);
  EXPECT_FALSE(creator_.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(creator_.get_reply(xid).status, Status::kOk);
  restart_server();
  EXPECT_EQ(get_metadata().mode, 0600);
}

}  // namespace
}  // namespace rangefs::nfs
