// COPY makes the checks of a READ on its source, and those of a WRITE on its destination.

#include "state/protocol_fixture.h"
#include "wire/copy_types.h"

namespace rangefs::nfs {
namespace {

class CopyTest : public ProtocolTest {
 protected:
  CopyTest() {
    copier_.minor_version = 2;
    copier_.call_server(PutFhArgs{source_.filehandle}, WriteArgs{.data = "0123456789"});
  }

  uint32_t send_copy(const CopyArgs& args, const OpenFile& source, const OpenFile& destination) {
    return copier_.send_request(PutFhArgs{source.filehandle}, SaveFhArgs{},
                                PutFhArgs{destination.filehandle}, args);
  }
  Reply copy_range(const CopyArgs& args) {
    return copier_.get_reply(send_copy(args, source_, destination_));
  }
  std::string read_destination() {
    std::string data(32, '?');
    const FileId file_id = *store->lookup_name(kRootFileId, "destination");
    while (true) {
      if (const auto outcome = store->read_file(file_id, 0, data))
        return data.substr(0, outcome->byte_count);
      store->prefetch_range(file_id, 0, data.size(), [](bool) {});
      advance_time(std::chrono::milliseconds{10});
    }
  }

  TestClient& copier_ = add_client("copier");
  const OpenFile source_ = copier_.open_file("source", kShareBoth | kWantNoDelegation);
  const OpenFile destination_ = copier_.open_file("destination", kShareBoth | kWantNoDelegation);
};

TEST_F(CopyTest, CopiesARangeOrTheRestAndIsStable) {
  const Reply reply = copy_range({source_.stateid, destination_.stateid, 2, 0, 3});
  const auto result = reply.get_result<CopyResult>(Op::kCopy);
  EXPECT_EQ(std::pair(result.count, result.committed),
            std::pair(uint64_t{3}, Stability::kFileSync));
  is_disk_stalled = true;
  const uint32_t xid = send_copy({.source_offset = 8, .offset = 3}, source_, destination_);
  EXPECT_FALSE(copier_.has_reply(xid));
  is_disk_stalled = false;
  EXPECT_EQ(copier_.get_reply(xid).get_result<CopyResult>(Op::kCopy).count, 2);
  restart_server();
  EXPECT_EQ(read_destination(), "23489");
}

TEST_F(CopyTest, RefusesInvalidArgumentsAndChangesNothing) {
  const OpenFile read_only =
      add_client("other").open_file("destination", kShareRead | kWantNoDelegation);
  const struct {
    const char* name;
    CopyArgs args;
    Status expected_status;
  } test_cases[] = {
      {"past the source's end", {.source_offset = 8, .count = 3}, Status::kInval},
      {"after the source's end", {.source_offset = 11}, Status::kInval},
      {"count overflow", {.source_offset = 1, .count = UINT64_MAX}, Status::kInval},
      {"offset overflow", {.offset = UINT64_MAX - 1, .count = 3}, Status::kFBig},
      {"another server", {.count = 1, .source_server_count = 1}, Status::kNotSupp},
      {"source stateid", {.source_stateid = destination_.stateid, .count = 1}, Status::kBadStateid},
      {"another client's stateid", {.stateid = read_only.stateid, .count = 1}, Status::kBadStateid},
  };
  for (const auto& [name, args, expected_status] : test_cases) {
    EXPECT_EQ(copy_range(args).status, expected_status) << name;
  }
  EXPECT_EQ(copier_.get_reply(send_copy({}, source_, source_)).status, Status::kInval);
  const PutFhArgs put_destination{destination_.filehandle};
  EXPECT_EQ(copier_.call_server(put_destination, CopyArgs{}).status, Status::kNoFileHandle);
  EXPECT_EQ(copier_.call_server(PutRootFhArgs{}, SaveFhArgs{}, put_destination, CopyArgs{}).status,
            Status::kWrongType);
  EXPECT_EQ(read_destination(), "");
}

TEST_F(CopyTest, NeedsTheFilePermissionsOfBothFiles) {
  for (const char* name : {"source", "destination"}) {
    const FileId file_id = *store->lookup_name(kRootFileId, name);
    ASSERT_TRUE(store->update_metadata(file_id, {.mode = 0600, .uid = 2000}));
    EXPECT_EQ(copy_range({.count = 1}).status, Status::kAccess) << name;
    ASSERT_TRUE(store->update_metadata(file_id, {.mode = 0666}));
  }
  EXPECT_EQ(read_destination(), "");
}

TEST_F(CopyTest, NeedsAClientRuleForBothFiles) {
  const auto copy_with_rule = [&](decltype(ClientAccess::subtrees) subtrees) {
    copier_.access.subtrees = std::move(subtrees);
    copier_.replace_connection();
    return copy_range({source_.stateid, destination_.stateid}).status;
  };
  EXPECT_EQ(copy_with_rule({{"/destination", AccessLevel::kWrite}}), Status::kAccess);
  EXPECT_EQ(copy_with_rule({{"", AccessLevel::kRead}}), Status::kRoFs);
  EXPECT_EQ(read_destination(), "");
  EXPECT_EQ(copy_with_rule({{"", AccessLevel::kRead}, {"/destination", AccessLevel::kWrite}}),
            Status::kOk);
}

TEST_F(CopyTest, WaitsForTheDelegationsOfBothFiles) {
  TestClient& holder = add_client("holder");
  const OpenFile source = holder.open_file("delegated source");
  const OpenFile destination = holder.open_file("delegated destination");
  ASSERT_TRUE(source.delegation && destination.delegation);
  holder.call_server(PutFhArgs{source.filehandle}, WriteArgs{.data = "data"});
  const uint32_t xid = send_copy({}, source, destination);
  for (const OpenFile& file : {source, destination}) {
    EXPECT_FALSE(copier_.has_reply(xid));
    const auto callbacks = holder.take_callbacks();
    ASSERT_EQ(callbacks.size(), 1);
    holder.answer_callback(callbacks.front(), Status::kOk);
    ASSERT_EQ(holder.return_delegation(file), Status::kOk);
  }
  EXPECT_EQ(copier_.get_reply(xid).get_result<CopyResult>(Op::kCopy).count, 4);
}

}  // namespace
}  // namespace rangefs::nfs
