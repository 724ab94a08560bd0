#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;
using AccessTest = ProtocolTest;

Status set_attributes(TestClient& client, const OpenFile& file, const Attributes& attributes) {
  return client
      .call_server(
          PutFhArgs{file.filehandle},
          SetAttrArgs{.attributes = {attributes.mask, encode_attribute_values(attributes)}})
      .status;
}

TEST_F(AccessTest, ChecksPermissionsOnEveryOperation) {
  TestClient& owner = add_client("owner");
  const OpenFile file = owner.open_file("ledger", kShareBoth | kWantNoDelegation);
  ASSERT_EQ(set_attributes(owner, file, {.mask = {Attr::kMode}, .mode = 0600}), Status::kOk);
  EXPECT_EQ(set_attributes(owner, file, {.mask = {Attr::kOwner}, .owner = "0"}), Status::kPerm);
  for (const uint32_t uid : {2000, 0}) {
    SCOPED_TRACE(uid);
    TestClient& other = add_client(std::to_string(uid), uid);
    const PutFhArgs put_file{file.filehandle};
    const PutRootFhArgs root;
    EXPECT_EQ(other.get_reply(other.send_open("ledger", kShareRead)).status, Status::kAccess);
    EXPECT_EQ(other.call_server(put_file, ReadArgs{.count = 1}).status, Status::kAccess);
    EXPECT_EQ(other.call_server(put_file, WriteArgs{.data = "x"}).status, Status::kAccess);
    EXPECT_EQ(other.call_server(put_file, LockTArgs{.length = 1}).status, Status::kAccess);
    EXPECT_EQ(other.call_server(put_file, WantDelegationArgs{}).status, Status::kAccess);
    EXPECT_EQ(other.call_server(put_file, SaveFhArgs{}, root, LinkArgs{"link"}).status,
              Status::kAccess);
    EXPECT_EQ(other.call_server(root, RemoveArgs{"ledger"}).status, Status::kPerm);
    EXPECT_EQ(other.call_server(root, SaveFhArgs{}, RenameArgs{"ledger", "mine"}).status,
              Status::kPerm);
    EXPECT_EQ(set_attributes(other, file, {.mask = {Attr::kMode}, .mode = 0666}), Status::kPerm);
    EXPECT_EQ(set_attributes(other, file, {.mask = {Attr::kSize}}), Status::kAccess);
  }
}

TEST_F(AccessTest, EmptySetAttrRecallsNoDelegation) {
  TestClient& owner = add_client("owner");
  const OpenFile file = owner.open_file("ledger");
  ASSERT_TRUE(file.delegation);
  ASSERT_EQ(set_attributes(owner, file, {.mask = {Attr::kMode}, .mode = 0600}), Status::kOk);
  EXPECT_EQ(set_attributes(add_client("other", 2000), file, {}), Status::kOk);
  EXPECT_EQ(server->get_statistics().recalls, 0);
}

TEST_F(AccessTest, ClientCannotUseAnothersState) {
  TestClient& holder = add_client("holder");
  TestClient& other = add_client("other");
  const OpenFile held = holder.open_file("ledger", kShareBoth | kWantNoDelegation);
  const OpenFile own = other.open_file("ledger");
  holder.lock_record(held, 0);
  EXPECT_EQ(other.lock_record(held, 1), Status::kBadStateid);
  EXPECT_EQ(
      other.call_server(PutFhArgs{held.filehandle}, CloseArgs{.stateid = held.stateid}).status,
      Status::kBadStateid);
  const Reply denial = other.get_reply(other.send_lock(own, 0));
  EXPECT_NE(denial.get_result<LockDenied>(Op::kLock).owner.client_id, holder.client_id);

  holder.peer_identity = "CN=another machine";
  holder.replace_connection();
  EXPECT_EQ(holder.call_server().status, Status::kBadSession);
}

TEST_F(AccessTest, AlteredFilehandleReachesNothing) {
  TestClient& client = add_client("client");
  const OpenFile file = client.open_file("first");
  client.open_file("second");
  for (size_t bit_index = 0; bit_index < 8 * file.filehandle.size(); ++bit_index) {
    std::string altered = file.filehandle;
    altered[bit_index / 8] ^= 1 << bit_index % 8;
    const Status status = client.call_server(PutFhArgs{altered}).status;
    EXPECT_TRUE(status == Status::kStale || status == Status::kBadHandle) << bit_index;
  }
}

TEST_F(AccessTest, RejectsInvalidNames) {
  TestClient& client = add_client("client");
  const std::pair<std::string, Status> test_cases[] = {
      {"", Status::kInval},
      {"..", Status::kBadName},
      {"a/b", Status::kBadName},
      {std::string{"a\0b", 3}, Status::kBadChar},
      {std::string(256, 'a'), Status::kNameTooLong}};
  for (const auto& [name, expected_status] : test_cases) {
    EXPECT_EQ(client.get_reply(client.send_open(name)).status, expected_status) << name;
  }
}

TEST_F(AccessTest, EnforcesShareReservations) {
  TestClient& holder = add_client("holder");
  TestClient& other = add_client("other");
  const OpenFile held = holder.open_file("ledger", kShareBoth | kWantNoDelegation, kShareWrite);
  EXPECT_EQ(other.get_reply(other.send_open("ledger")).status, Status::kShareDenied);
  EXPECT_EQ(other.call_server(PutFhArgs{held.filehandle}, WriteArgs{.data = "x"}).status,
            Status::kLocked);
  EXPECT_EQ(other.get_reply(other.send_open("ledger", kShareRead)).status, Status::kOk);
}

TEST_F(AccessTest, RefersToTheServerOfARemoteVolume) {
  constexpr uint32_t kVolumeId = 7 | kReferralVolumeFlag;
  ASSERT_TRUE(store->create_file(kRootFileId, "east",
                                 {.type = FileType::kDirectory, .volume_id = kVolumeId}));
  TestClient& client = add_client("client");
  EXPECT_EQ(
      client.call_server(PutRootFhArgs{}, LookupArgs{"east"}, GetAttrArgs{{Attr::kFsLocations}})
          .status,
      Status::kDelay);
  server->set_remote_volumes({{kVolumeId, {"east"}, {"east"}, {"192.0.2.1"}}});
  EXPECT_EQ(client.call_server(PutRootFhArgs{}, LookupArgs{"east"}, GetFhArgs{}).status,
            Status::kMoved);
  const auto attributes = client
                              .call_server(PutRootFhArgs{}, LookupArgs{"east"},
                                           GetAttrArgs{{Attr::kFsid, Attr::kFsLocations}})
                              .get_result<Attributes>(Op::kGetAttr);
  EXPECT_EQ(attributes.fsid.minor_id, kVolumeId);
  EXPECT_EQ(attributes.fs_locations.locations.at(0).servers.at(0), "192.0.2.1");
}

}  // namespace
}  // namespace rangefs::nfs
