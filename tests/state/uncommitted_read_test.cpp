// A read returns nothing that a crash can undo, and waits for no unrelated commit.

#include "state/protocol_fixture.h"
#include "wire/sparse_types.h"

namespace rangefs::nfs {
namespace {

class UncommittedReadTest : public ProtocolTest {
 protected:
  static constexpr uint64_t kFileSize = 4 * kRecordSize;

  UncommittedReadTest() {
    writer_.call_server(put_file_, WriteArgs{.data = std::string(kFileSize, 'o')});
  }

  /// Whether the reply to `read` waits until `change`, which precedes it, is durable.
  bool is_read_delayed(const auto& change, const auto& read) {
    is_disk_stalled = true;
    const uint32_t change_xid = writer_.send_request(put_file_, change);
    const uint32_t read_xid = reader_.send_request(put_file_, read);
    const bool is_delayed = !reader_.has_reply(read_xid);
    is_disk_stalled = false;
    EXPECT_EQ(writer_.get_reply(change_xid).status, Status::kOk);
    EXPECT_EQ(reader_.get_reply(read_xid).status, Status::kOk);
    return is_delayed;
  }

  TestClient& writer_ = add_client("writer");
  TestClient& reader_ = add_client("reader");
  const OpenFile file_ = writer_.open_file("ledger", kShareBoth | kWantNoDelegation);
  const PutFhArgs put_file_{file_.filehandle};
};

TEST_F(UncommittedReadTest, WaitsOnlyForTheWritesThatItOverlaps) {
  const WriteArgs write{.offset = kRecordSize, .data = "n"};
  EXPECT_TRUE(is_read_delayed(write, ReadArgs{.offset = kRecordSize - 1, .count = 2}));
  EXPECT_FALSE(is_read_delayed(write, ReadArgs{.count = kRecordSize}));
  EXPECT_FALSE(is_read_delayed(write, ReadArgs{.offset = kRecordSize + 1, .count = kFileSize}));
  EXPECT_FALSE(is_read_delayed(write, ReadArgs{.offset = kFileSize, .count = 1}));
}

TEST_F(UncommittedReadTest, WaitsForATruncation) {
  const Attributes attributes{.mask = {Attr::kSize}, .size = kRecordSize};
  const std::string values = encode_attribute_values(attributes);
  EXPECT_TRUE(is_read_delayed(SetAttrArgs{.attributes = {attributes.mask, values}},
                              ReadArgs{.offset = kRecordSize, .count = 1}));
}

TEST_F(UncommittedReadTest, WaitsForTheHoleBeforeAWritePastTheEnd) {
  EXPECT_TRUE(is_read_delayed(WriteArgs{.offset = 2 * kFileSize, .data = "n"},
                              ReadArgs{.offset = kFileSize, .count = 1}));
}

TEST_F(UncommittedReadTest, WaitsForADeallocation) {
  writer_.minor_version = reader_.minor_version = 2;
  EXPECT_TRUE(is_read_delayed(DeallocateArgs{.length = kRecordSize}, ReadArgs{.count = 1}));
  EXPECT_TRUE(
      is_read_delayed(DeallocateArgs{.offset = kRecordSize, .length = kRecordSize}, SeekArgs{}));
  EXPECT_TRUE(is_read_delayed(DeallocateArgs{.length = kFileSize},
                              ReadArgs{.offset = kFileSize - 1, .count = 1}));
}

TEST_F(UncommittedReadTest, AClientWaitsForItsStableWritesButNotForItsUnstableOnes) {
  TestClient& library = add_client("library", 1000, /*is_library=*/true);
  const OpenFile file = library.open_file("delegated");
  ASSERT_TRUE(file.delegation);
  const PutFhArgs put_file{file.filehandle};
  const auto has_immediate_read = [&](Stability stability) {
    library.send_request(put_file, WriteArgs{*file.delegation, 0, stability, "n"});
    return library.has_reply(library.send_request(put_file, ReadArgs{*file.delegation, 0, 1}));
  };
  is_disk_stalled = true;
  EXPECT_TRUE(has_immediate_read(Stability::kUnstable));
  EXPECT_TRUE(has_immediate_read(Stability::kUnstable));
  EXPECT_FALSE(has_immediate_read(Stability::kFileSync));
  is_disk_stalled = false;
}

TEST_F(UncommittedReadTest, AttributesWaitForAChangeOfTheSizeOrMode) {
  const GetAttrArgs query{{Attr::kSize, Attr::kMode}};
  EXPECT_TRUE(is_read_delayed(WriteArgs{.offset = kFileSize, .data = "n"}, query));
  for (const Attr attribute : {Attr::kSize, Attr::kMode}) {
    const Attributes attributes{.mask = {attribute}, .size = kRecordSize, .mode = 0664};
    const std::string values = encode_attribute_values(attributes);
    EXPECT_TRUE(is_read_delayed(SetAttrArgs{.attributes = {attributes.mask, values}}, query));
  }
}

TEST_F(UncommittedReadTest, AttributesWaitForAnExtensionThatAnOverwriteFollows) {
  is_disk_stalled = true;
  writer_.send_request(put_file_, WriteArgs{.offset = kFileSize, .data = "n"});
  EXPECT_TRUE(is_read_delayed(WriteArgs{.data = "n"}, GetAttrArgs{{Attr::kSize}}));
}

TEST_F(UncommittedReadTest, AttributesLeaveOutPendingOverwritesWithoutAWait) {
  const GetAttrArgs query{{Attr::kSize, Attr::kTimeMetadata, Attr::kTimeModify}};
  const auto get_values = [](const Reply& reply) {
    return encode_attribute_values(reply.get_result<Attributes>(Op::kGetAttr));
  };
  const std::string durable_values = get_values(reader_.call_server(put_file_, query));
  is_disk_stalled = true;
  uint32_t write_xid = 0;
  for (const uint64_t offset : {0, 1}) {
    advance_time(std::chrono::milliseconds{20});
    write_xid = writer_.send_request(put_file_, WriteArgs{.offset = offset, .data = "n"}, query);
    const uint32_t query_xid = reader_.send_request(put_file_, query);
    ASSERT_TRUE(reader_.has_reply(query_xid));
    EXPECT_EQ(get_values(reader_.get_reply(query_xid)), durable_values);
  }
  is_disk_stalled = false;
  const std::string written_values = get_values(writer_.get_reply(write_xid));
  EXPECT_NE(written_values, durable_values);
  EXPECT_EQ(get_values(reader_.call_server(put_file_, query)), written_values);
}

TEST_F(UncommittedReadTest, AListingWaitsForTheSizesOfItsFiles) {
  is_disk_stalled = true;
  writer_.send_request(put_file_, WriteArgs{.offset = kFileSize, .data = "n"});
  const auto is_delayed = [&](Attr attribute) {
    return !reader_.has_reply(
        reader_.send_request(PutRootFhArgs{}, ReadDirArgs{.max_size = 4096, .mask = {attribute}}));
  };
  EXPECT_FALSE(is_delayed(Attr::kFileid));
  EXPECT_TRUE(is_delayed(Attr::kSize));
  is_disk_stalled = false;
}

TEST_F(UncommittedReadTest, OnlyOtherClientsWaitForTheAttributesOfAnUnstableWrite) {
  TestClient& library = add_client("library", 1000, /*is_library=*/true);
  const OpenFile file = library.open_file("delegated");
  ASSERT_TRUE(file.delegation);
  const PutFhArgs put_file{file.filehandle};
  const GetAttrArgs query{{Attr::kSize, Attr::kTimeModify}};
  is_disk_stalled = true;
  library.send_request(put_file, WriteArgs{*file.delegation, 0, Stability::kFileSync, "nn"});
  EXPECT_TRUE(library.has_reply(library.send_request(
      put_file, WriteArgs{*file.delegation, 2, Stability::kUnstable, "n"}, query)));
  EXPECT_FALSE(reader_.has_reply(reader_.send_request(put_file, query)));
  is_disk_stalled = false;
}

TEST_F(UncommittedReadTest, AnUnstableWriterWaitsForAnyOtherChangeOfTheAttributes) {
  TestClient& library = add_client("library", 1000, /*is_library=*/true);
  const OpenFile file = library.open_file("delegated");
  ASSERT_TRUE(file.delegation);
  const PutFhArgs put_file{file.filehandle};
  const WriteArgs write{*file.delegation, 0, Stability::kUnstable, "n"};
  const auto is_query_delayed = [&] {
    return !library.has_reply(library.send_request(put_file, GetAttrArgs{{Attr::kMode}}));
  };
  is_disk_stalled = true;
  library.call_server(put_file, write);
  EXPECT_FALSE(is_query_delayed());
  const Attributes attributes{.mask = {Attr::kMode}, .mode = 0600};
  const std::string values = encode_attribute_values(attributes);
  library.send_request(put_file, SetAttrArgs{.attributes = {attributes.mask, values}});
  EXPECT_TRUE(is_query_delayed());
  library.call_server(put_file, write);
  EXPECT_TRUE(is_query_delayed());
  is_disk_stalled = false;
}

TEST_F(UncommittedReadTest, AStaleFilehandleWaitsForTheRemoval) {
  writer_.call_server(PutRootFhArgs{}, CreateArgs{.type = FileKind::kDirectory, .name = "inbox"});
  const Reply found = writer_.call_server(PutRootFhArgs{}, LookupArgs{"inbox"}, GetFhArgs{});
  const PutFhArgs put_directory{found.get_result<std::string_view>(Op::kGetFh)};
  is_disk_stalled = true;
  writer_.send_request(PutRootFhArgs{}, RemoveArgs{"inbox"});
  const uint32_t xid = reader_.send_request(put_directory);
  EXPECT_FALSE(reader_.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(reader_.get_reply(xid).status, Status::kStale);
}

TEST_F(UncommittedReadTest, ADeallocationPastTheEndWaitsForTheTruncation) {
  reader_.minor_version = 2;
  const Attributes attributes{.mask = {Attr::kSize}, .size = kRecordSize};
  const std::string values = encode_attribute_values(attributes);
  EXPECT_TRUE(is_read_delayed(SetAttrArgs{.attributes = {attributes.mask, values}},
                              DeallocateArgs{.offset = kRecordSize, .length = kRecordSize}));
}

TEST_F(UncommittedReadTest, AccessWaitsForAChangeOfTheModeButNotForAnOverwrite) {
  const Attributes attributes{.mask = {Attr::kMode}, .mode = 0600};
  const std::string values = encode_attribute_values(attributes);
  EXPECT_TRUE(is_read_delayed(SetAttrArgs{.attributes = {attributes.mask, values}}, AccessArgs{}));
  EXPECT_FALSE(is_read_delayed(WriteArgs{.data = "n"}, AccessArgs{}));
}

TEST_F(UncommittedReadTest, LocksWaitForNoChangeOfTheFile) {
  const OpenFile file = reader_.open_file("ledger", kShareBoth | kWantNoDelegation);
  EXPECT_EQ(writer_.lock_record(file_, 0), Status::kOk);
  is_disk_stalled = true;
  writer_.send_request(put_file_, WriteArgs{.offset = kFileSize, .data = "n"});
  EXPECT_EQ(reader_.lock_record(file, 0), Status::kDenied);
  EXPECT_EQ(reader_.lock_record(file, 1), Status::kOk);
  is_disk_stalled = false;
}

TEST_F(UncommittedReadTest, AnErrorWaitsForAChangeOfAnotherFile) {
  const CreateArgs create{.type = FileKind::kDirectory, .name = "inbox"};
  writer_.call_server(PutRootFhArgs{}, create);
  is_disk_stalled = true;
  writer_.send_request(PutRootFhArgs{}, LookupArgs{"inbox"}, create);
  const uint32_t xid = reader_.send_request(PutRootFhArgs{}, RemoveArgs{"inbox"});
  EXPECT_FALSE(reader_.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(reader_.get_reply(xid).status, Status::kNotEmpty);
}

}  // namespace
}  // namespace rangefs::nfs
