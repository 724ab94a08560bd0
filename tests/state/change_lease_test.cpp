#include "state/protocol_fixture.h"
#include "wire/change_types.h"
#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

/// The server is one group of a cluster, and the test is the others. `mount_` has the ledger open
/// for writing only, so that no change waits for its acknowledgement.
class ChangeLeaseTest : public ProtocolTest {
 protected:
  ChangeLeaseTest() {
    server->set_has_peer_groups(true);
    ledger_ = clerk_.open_file("ledger", kShareBoth | kWantNoDelegation);
    EXPECT_EQ(clerk_.get_reply(send_write(0)).status, Status::kOk);
    mount_.call_server(ExtensionsArgs{});
    mount_.open_file("ledger", kShareWrite | kWantNoDelegation);
  }

  uint32_t send_write(uint64_t record_index) {
    return clerk_.send_request(
        PutFhArgs{ledger_.filehandle},
        WriteArgs{ledger_.stateid, record_index * kRecordSize, Stability::kFileSync, "posted"});
  }
  bool is_served(uint32_t xid) {
    return clerk_.has_reply(xid) && clerk_.get_reply(xid).status == Status::kOk;
  }
  bool has_flag(uint32_t flag) { return (mount_.call_server().status_flags & flag) != 0; }
  /// Acknowledges the previous list, as the library does.
  void list_changes() {
    listed_serial_ = mount_.call_server(ListChangedFilesArgs{++list_count_, listed_serial_})
                         .get_result<ListChangedFilesResult>(Op::kListChangedFiles)
                         .serial;
  }
  void answer_recall() { mount_.answer_callback(mount_.take_callbacks().at(0), Status::kOk); }

  TestClient& mount_ = add_client("mount.1", 1000, /*is_library=*/true);
  TestClient& clerk_ = add_client("clerk", 1000, /*is_library=*/true);
  OpenFile ledger_;
  uint64_t list_count_ = 0;
  uint64_t listed_serial_ = 0;
};

TEST_F(ChangeLeaseTest, OverwriteKeepsTheLease) {
  EXPECT_TRUE(is_served(send_write(0)));
  EXPECT_TRUE(has_flag(kSequenceHasChangeLease));
}

TEST_F(ChangeLeaseTest, ResizeWaitsForTheAnswerToOneRecall) {
  const uint32_t write = send_write(1);
  EXPECT_FALSE(clerk_.has_reply(write));
  EXPECT_FALSE(has_flag(kSequenceHasChangeLease));
  answer_recall();
  EXPECT_TRUE(is_served(write));
  EXPECT_TRUE(is_served(send_write(2)));
  EXPECT_TRUE(mount_.take_callbacks().empty());
}

TEST_F(ChangeLeaseTest, ServerOutsideAClusterGrantsAndRecallsNone) {
  server->set_has_peer_groups(false);
  EXPECT_FALSE(has_flag(kSequenceHasChangeLease));
  EXPECT_TRUE(is_served(send_write(1)));
}

TEST_F(ChangeLeaseTest, LeaseReturnsOnceAllChangesAreAcknowledgedAndNoneIsRecent) {
  send_write(1);
  answer_recall();
  advance_time(1s);
  list_changes();
  EXPECT_FALSE(has_flag(kSequenceHasChangeLease));
  EXPECT_TRUE(is_served(send_write(2)));
  list_changes();
  list_changes();
  EXPECT_FALSE(has_flag(kSequenceHasChangeLease));
  advance_time(1s);
  list_changes();
  EXPECT_TRUE(has_flag(kSequenceHasChangeLease));
}

TEST_F(ChangeLeaseTest, AcknowledgedListEndsAnUnansweredRecall) {
  const uint32_t write = send_write(1);
  list_changes();
  EXPECT_FALSE(clerk_.has_reply(write));
  list_changes();
  EXPECT_TRUE(is_served(write));
}

TEST_F(ChangeLeaseTest, ConfirmedNoticeEndsTheRecallOfASilentMount) {
  const uint32_t write = send_write(1);
  EXPECT_TRUE(server->list_lease_notices().empty());
  advance_time(500ms);
  EXPECT_FALSE(clerk_.has_reply(write));
  server->confirm_lease_notice(server->list_lease_notices().at(0).id);
  advance_time(20ms);
  EXPECT_TRUE(is_served(write));
  EXPECT_TRUE(server->list_lease_notices().empty());
}

TEST_F(ChangeLeaseTest, WithoutAConfirmationTheRecallLastsForTheMountsLease) {
  send_write(1);
  advance_time(kLease - 1s, {&clerk_});
  const uint32_t write = send_write(1);
  advance_time(900ms);
  EXPECT_FALSE(clerk_.has_reply(write));
  advance_time(1s);
  EXPECT_TRUE(is_served(send_write(1)));
}

TEST_F(ChangeLeaseTest, NoticeFlagsTheSameMountInAnotherGroupUntilItAcknowledges) {
  TestClient& same_mount = add_client("mount", 1000, /*is_library=*/true);
  TestClient& other_mount = add_client("other mount.1", 1000, /*is_library=*/true);
  for (TestClient* client : {&same_mount, &other_mount}) client->call_server(ExtensionsArgs{});
  send_write(1);
  advance_time(500ms);
  server->apply_lease_notice(server->list_lease_notices().at(0));
  EXPECT_EQ(same_mount.call_server().status_flags & kSequenceHasNoNotice, 0);
  EXPECT_NE(other_mount.call_server().status_flags & kSequenceHasNoNotice, 0);
  list_changes();
  EXPECT_FALSE(has_flag(kSequenceHasNoNotice));
  list_changes();
  EXPECT_TRUE(has_flag(kSequenceHasNoNotice));
}

TEST_F(ChangeLeaseTest, RestartedGroupRecallsTheLeaseOfAnAbsentMount) {
  advance_time(200ms);
  clerk_.call_server(PutFhArgs{ledger_.filehandle}, CommitArgs{});
  restart_server();
  server->set_has_peer_groups(true);
  clerk_.establish_session();
  ledger_ = clerk_.get_opened_file(clerk_.send_reclaim(ledger_));
  clerk_.complete_reclaims();
  advance_time(2s, {&clerk_});
  EXPECT_TRUE(is_served(send_write(0)));
  EXPECT_TRUE(server->list_lease_notices().empty());
  const uint32_t write = send_write(1);
  EXPECT_FALSE(clerk_.has_reply(write));
  server->confirm_lease_notice(server->list_lease_notices().at(0).id);
  advance_time(20ms);
  EXPECT_TRUE(is_served(write));
}

}  // namespace
}  // namespace rangefs::nfs
