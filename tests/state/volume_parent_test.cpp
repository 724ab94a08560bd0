#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kOwnerUid = 1000;

/// The directory /clients belongs to `owner_`, and has mode 0755.
class VolumeParentTest : public ProtocolTest {
 protected:
  uint32_t send_chmod(uint32_t mode) {
    const Attributes attributes{.mask = {Attr::kMode}, .mode = mode};
    return owner_.send_request(
        PutRootFhArgs{}, LookupArgs{"clients"},
        SetAttrArgs{.attributes = {attributes.mask, encode_attribute_values(attributes)}});
  }
  /// Repeats the request after each NFS4ERR_DELAY, for up to a minute.
  Status run_chmod(uint32_t mode) {
    Status status = Status::kDelay;
    for (int attempt_count = 0; status == Status::kDelay && attempt_count < 50; ++attempt_count) {
      const uint32_t xid = send_chmod(mode);
      advance_time(1100ms);
      status = owner_.get_reply(xid).status;
    }
    return status;
  }
  void add_remote_volume(const std::vector<std::string>& path) {
    server->set_remote_volumes({{kReferralVolumeFlag | 1, path, path, {"192.0.2.1"}}});
  }
  [[nodiscard]] uint32_t get_mode() const { return store->get_metadata(directory_id_)->mode; }
  static Status search_directory(TestClient& client) {
    return client.call_server(PutRootFhArgs{}, LookupArgs{"clients"}, LookupArgs{"absent"}).status;
  }

  TestClient& owner_ = add_client("owner", kOwnerUid);
  FileId directory_id_ = store
                             ->create_file(kRootFileId, "clients",
                                           {.type = FileType::kDirectory,
                                            .metadata = {.mode = 0755, .uid = kOwnerUid}})
                             ->metadata.file_id;
};

TEST_F(VolumeParentTest, ARestrictionTakesEffectOnlyAfterItsConfirmation) {
  add_remote_volume({"clients", "east"});
  const uint32_t xid = send_chmod(0700);
  advance_time(500ms);
  EXPECT_FALSE(owner_.has_reply(xid));
  EXPECT_EQ(get_mode(), 0755);
  const auto restrictions = server->list_parent_restrictions();
  ASSERT_EQ(restrictions.size(), 1);
  EXPECT_EQ(restrictions[0].path, "/clients");
  EXPECT_EQ(restrictions[0].security, (FileSecurity{0700, kOwnerUid, 0}));

  server->confirm_parent_restriction(restrictions[0].id);
  EXPECT_EQ(server->list_parent_restrictions(), restrictions);
  advance_time(100ms);
  EXPECT_EQ(owner_.get_reply(xid).status, Status::kOk);
  EXPECT_EQ(get_mode(), 0700);
  EXPECT_TRUE(server->list_parent_restrictions().empty());
}

TEST_F(VolumeParentTest, AnUnconfirmedRestrictionFailsAndChangesNothing) {
  add_remote_volume({"clients", "east"});
  EXPECT_EQ(run_chmod(0700), Status::kIo);
  EXPECT_EQ(get_mode(), 0755);
  EXPECT_TRUE(server->list_parent_restrictions().empty());
}

TEST_F(VolumeParentTest, TheWithdrawalOfReadAccessNeedsConfirmationToo) {
  add_remote_volume({"clients", "east"});
  EXPECT_EQ(run_chmod(0711), Status::kIo);
}

TEST_F(VolumeParentTest, ARefusedRestrictionFailsAtOnce) {
  add_remote_volume({"clients", "east"});
  const uint32_t xid = send_chmod(0700);
  server->refuse_parent_restriction(server->list_parent_restrictions().at(0).id);
  EXPECT_TRUE(server->list_parent_restrictions().empty());
  advance_time(100ms);
  EXPECT_EQ(owner_.get_reply(xid).status, Status::kNoSpc);
  EXPECT_EQ(get_mode(), 0755);
}

TEST_F(VolumeParentTest, TheParentOfALostVolumeIsNeitherRestrictedAloneNorRemoved) {
  server->set_remote_volumes({}, {}, {{"clients", "east"}});
  EXPECT_EQ(run_chmod(0700), Status::kIo);
  EXPECT_EQ(add_client("root").call_server(PutRootFhArgs{}, RemoveArgs{"clients"}).status,
            Status::kPerm);
}

TEST_F(VolumeParentTest, AnAbandonedRestrictionIsWithdrawn) {
  add_remote_volume({"clients", "east"});
  send_chmod(0700);
  advance_time(ParentRestrictionTable::kRetention + 2s);
  EXPECT_TRUE(server->list_parent_restrictions().empty());
}

TEST_F(VolumeParentTest, OtherChangesDoNotWait) {
  add_remote_volume({"clients", "east"});
  EXPECT_EQ(owner_.get_reply(send_chmod(0555)).status, Status::kOk);
  add_remote_volume({"clients-2", "east"});
  EXPECT_EQ(owner_.get_reply(send_chmod(0700)).status, Status::kOk);
  add_remote_volume({"clients", "east"});
  EXPECT_EQ(owner_.get_reply(send_chmod(0750)).status, Status::kOk);
}

TEST_F(VolumeParentTest, AVolumesGroupEnforcesBothTheCurrentAndThePendingOwner) {
  TestClient& next_owner = add_client("next owner", 2000);
  const std::vector<std::string> path{"clients"};
  server->set_volume_parents(VolumeParents{{path, {0700, kOwnerUid, 0}}});
  EXPECT_EQ(search_directory(owner_), Status::kNoEnt);
  server->set_volume_parents(VolumeParents{{path, {0700, kOwnerUid, 0}}, {path, {0700, 2000, 0}}});
  EXPECT_EQ(search_directory(owner_), Status::kAccess);
  EXPECT_EQ(search_directory(next_owner), Status::kAccess);
}

TEST_F(VolumeParentTest, ANewPrimaryDelaysSearchesUntilItKnowsTheParents) {
  server->set_volume_parents(std::nullopt);
  EXPECT_EQ(search_directory(owner_), Status::kDelay);
  server->set_volume_parents(VolumeParents{});
  EXPECT_EQ(search_directory(owner_), Status::kNoEnt);
}

}  // namespace
}  // namespace rangefs::nfs
