// The flags kNameConfirmSize and kNameConfirmEntry.

#include "state/protocol_fixture.h"
#include "wire/name_types.h"

namespace rangefs::nfs {
namespace {

class ConfirmationTest : public ProtocolTest {
 protected:
  Status confirm_size(uint64_t size) {
    const Attributes attributes{.mask = {Attr::kSize}, .size = size};
    const std::string values = encode_attribute_values(attributes);
    return client_
        .call_server(SetNameFlagsArgs{kNameConfirmSize}, PutFhArgs{file_.filehandle},
                     SetAttrArgs{file_.stateid, {attributes.mask, values}})
        .status;
  }
  FileMetadata get_metadata() {
    return store->get_metadata(store->lookup_name(kRootFileId, "ledger").value()).value();
  }

  TestClient& client_ = add_client("client");
  const OpenFile file_ = client_.open_file("ledger", kShareBoth | kWantNoDelegation);
};

TEST_F(ConfirmationTest, ASizeIsConfirmedOnlyIfTheFileHasIt) {
  client_.call_server(PutFhArgs{file_.filehandle}, WriteArgs{.data = "record"});
  const FileMetadata written = get_metadata();
  advance_time(std::chrono::milliseconds{20});
  EXPECT_EQ(confirm_size(5), Status::kNotSame);
  EXPECT_EQ(confirm_size(7), Status::kNotSame);
  EXPECT_EQ(get_metadata().change, written.change);
  EXPECT_EQ(confirm_size(6), Status::kOk);
  EXPECT_GT(get_metadata().modify_time, written.modify_time);
}

TEST_F(ConfirmationTest, AnEntryIsConfirmedOnlyForTheSavedFile) {
  client_.open_file("other", kShareBoth | kWantNoDelegation);
  ASSERT_TRUE(store->update_metadata(kRootFileId, {.mode = 0}));
  const auto look_up = [&](std::string_view name, uint32_t flags) {
    return client_
        .call_server(SetNameFlagsArgs{flags}, PutFhArgs{file_.filehandle}, SaveFhArgs{},
                     PutRootFhArgs{}, LookupArgs{name})
        .status;
  };
  EXPECT_EQ(look_up("ledger", kNameConfirmEntry), Status::kOk);
  EXPECT_EQ(look_up("ledger", 0), Status::kAccess);
  EXPECT_EQ(look_up("other", kNameConfirmEntry), Status::kAccess);
  EXPECT_EQ(look_up("absent", kNameConfirmEntry), Status::kAccess);
  EXPECT_EQ(
      client_
          .call_server(SetNameFlagsArgs{kNameConfirmEntry}, PutRootFhArgs{}, LookupArgs{"ledger"})
          .status,
      Status::kAccess);
}

}  // namespace
}  // namespace rangefs::nfs
