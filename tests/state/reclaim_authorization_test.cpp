// Access that was granted at an open outlasts changes of permissions, and restarts.

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

class ReclaimAuthorizationTest : public ProtocolTest, public ServerObserver {
 protected:
  ReclaimAuthorizationTest() { options.observer = this; }
  ~ReclaimAuthorizationTest() override { server.reset(); }

  void record_refused_reclaim(const RefusedReclaim& refusal) override {
    refusals_.push_back(refusal);
  }

  /// Creates "ledger" for user 1000, or changes its mode, without an NFS client.
  void set_mode(uint32_t mode, uint32_t gid = 1000) {
    const MetadataUpdate update{.mode = mode, .uid = 1000, .gid = gid};
    static_cast<void>(store->create_file(kRootFileId, "ledger", {.metadata = update}));
    ASSERT_TRUE(store->update_metadata(store->lookup_name(kRootFileId, "ledger").value(), update));
    store->run_pending_tasks();
  }

  static Status reclaim_open(TestClient& client, const OpenFile& file, uint32_t access) {
    return client
        .call_server(PutFhArgs{file.filehandle}, OpenArgs{.share_access = access,
                                                          .owner = {.name = "opener"},
                                                          .claim = {.type = ClaimType::kPrevious}})
        .status;
  }

  static Status write_record(TestClient& client, const OpenFile& file) {
    return client
        .call_server(PutFhArgs{file.filehandle}, WriteArgs{.stateid = file.stateid, .data = "x"})
        .status;
  }

  std::vector<RefusedReclaim> refusals_;
};

TEST_F(ReclaimAuthorizationTest, LockIsReclaimedAfterItsUserLostPermission) {
  for (const uint32_t want : {uint32_t{0}, kWantNoDelegation}) {
    SCOPED_TRACE(want);
    set_mode(0664, 2000);
    TestClient& holder = add_client("holder", 2000);
    OpenFile file = holder.open_file("ledger", kShareBoth | want);
    ASSERT_EQ(holder.lock_record(file, 0), Status::kOk);
    set_mode(0400);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      restart_server();
      holder.establish_session();
      file = holder.get_opened_file(holder.send_reclaim(file));
      EXPECT_EQ(file.delegation.has_value(), want == 0);
      EXPECT_EQ(holder.lock_record(file, 0, LockType::kWrite, true), Status::kOk);
      holder.complete_reclaims();
      EXPECT_EQ(write_record(holder, file), Status::kOk);
    }
    if (file.delegation) {
      EXPECT_EQ(holder.return_delegation(file), Status::kOk);
    }
    ++holder.verifier[0];
    holder.establish_session();
    restart_server();
  }
  EXPECT_TRUE(refusals_.empty());
}

TEST_F(ReclaimAuthorizationTest, OpenThatAWriterAndAReaderShareIsReclaimed) {
  set_mode(0624, 2000);
  TestClient& mount = add_client("mount", 2000);
  mount.open_file("ledger", kShareWrite);
  mount.uid = 3000;
  OpenFile file = mount.open_file("ledger", kShareRead);
  restart_server();
  mount.uid = 2000;
  mount.establish_session();
  mount.uid = 3000;
  file = mount.get_opened_file(mount.send_reclaim(file));
  mount.complete_reclaims();
  mount.uid = 2000;
  EXPECT_EQ(write_record(mount, file), Status::kOk);
}

TEST_F(ReclaimAuthorizationTest, SecondUserOfAnOpenWritesAfterAModeChange) {
  set_mode(0666);
  TestClient& mount = add_client("mount", 2000);
  mount.open_file("ledger", kShareBoth | kWantNoDelegation);
  mount.uid = 3000;
  const OpenFile file = mount.open_file("ledger", kShareBoth | kWantNoDelegation);
  set_mode(0444);
  EXPECT_EQ(write_record(mount, file), Status::kOk);
  EXPECT_EQ(write_record(mount, {file.filehandle, kAnonymousStateid}), Status::kAccess);
}

TEST_F(ReclaimAuthorizationTest, ReclaimGainsNoAccessAndItsRefusalIsReported) {
  set_mode(0644);
  TestClient& reader = add_client("reader", 2000);
  OpenFile file = reader.open_file("ledger", kShareRead | kWantNoDelegation);
  restart_server();
  reader.establish_session();
  EXPECT_EQ(reclaim_open(reader, file, kShareBoth), Status::kReclaimBad);
  const OpenArgs delegated_open{
      .share_access = kShareRead,
      .owner = {.name = "opener"},
      .claim = {.type = ClaimType::kPrevious, .previous_delegation = DelegationType::kWrite}};
  EXPECT_EQ(reader.call_server(PutFhArgs{file.filehandle}, delegated_open).status,
            Status::kReclaimBad);
  EXPECT_EQ(reclaim_open(reader, file, kShareRead), Status::kOk);
  reader.complete_reclaims();
  EXPECT_EQ(reclaim_open(reader, file, kShareRead), Status::kNoGrace);

  ASSERT_EQ(refusals_.size(), 3);
  EXPECT_EQ(refusals_[0].client.owner, "reader");
  EXPECT_EQ(refusals_[0].file_id, store->lookup_name(kRootFileId, "ledger").value());
  EXPECT_EQ(refusals_[0].status, format_status(Status::kReclaimBad));
  EXPECT_EQ(refusals_[2].status, format_status(Status::kNoGrace));
}

TEST_F(ReclaimAuthorizationTest, CloseErasesEveryRecordOfAWidenedOpen) {
  set_mode(0666);
  TestClient& holder = add_client("holder");
  holder.open_file("ledger", kShareRead | kWantNoDelegation);
  const OpenFile file = holder.open_file("ledger", kShareWrite | kWantNoDelegation);
  holder.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid});
  restart_server();
  EXPECT_FALSE(server->get_grace_report().is_active);
}

}  // namespace
}  // namespace rangefs::nfs
