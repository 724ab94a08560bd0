// The recovery record entries that are logged ahead of a client which opens files in order.

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

/// The files "0" to "99" exist, and `job_` has opened and closed the first 40.
class AdvanceRecordTest : public ProtocolTest {
 protected:
  AdvanceRecordTest() {
    TestClient& creator = add_client("creator");
    for (int index = 0; index < 100; ++index) files_.push_back(visit_file(creator, index));
    EXPECT_TRUE(
        store->update_metadata(*store->lookup_name(kRootFileId, std::to_string(kPrivateIndex)),
                               {.mode = 0600, .uid = 2000}));
    advance_time(2s);
    for (int index = 0; index < 40; ++index) visit_file(job_, index);
    advance_time(20ms);
    clerk_.open_file("other");  // Syncs the log.
  }

  static OpenFile visit_file(TestClient& client, int index) {
    OpenFile file = client.open_file(std::to_string(index), kShareBoth | kWantNoDelegation);
    client.call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid});
    return file;
  }

  static constexpr int kPrivateIndex = 50;
  TestClient& job_ = add_client("job");
  TestClient& clerk_ = add_client("clerk");
  std::vector<OpenFile> files_;
};

TEST_F(AdvanceRecordTest, NextOpenWaitsForNoSyncAndItsLockSurvivesAPowerLoss) {
  is_disk_stalled = true;
  OpenFile file = job_.open_file("40", kShareBoth | kWantNoDelegation);
  ASSERT_EQ(job_.lock_record(file, 0), Status::kOk);
  restart_server();
  is_disk_stalled = false;
  job_.establish_session();
  file = job_.get_opened_file(job_.send_reclaim(file));
  EXPECT_EQ(job_.lock_record(file, 0, LockType::kWrite, true), Status::kOk);
}

TEST_F(AdvanceRecordTest, FileThatAnotherClientHasOpenedDoesNotWaitForTheJob) {
  const OpenFile file = clerk_.open_file("41", kShareBoth | kWantNoDelegation);
  restart_server();
  clerk_.establish_session();
  const OpenFile reclaimed = clerk_.get_opened_file(clerk_.send_reclaim(file));
  clerk_.complete_reclaims();
  EXPECT_EQ(clerk_.lock_record(reclaimed, 0), Status::kOk);
}

TEST_F(AdvanceRecordTest, UnusedEntryExpires) {
  advance_time(2s);
  clerk_.open_file("later");
  restart_server();
  TestClient& other = add_client("other");
  EXPECT_EQ(other.get_reply(other.send_open("41")).status, Status::kOk);
}

TEST_F(AdvanceRecordTest, ForbiddenFileCannotBeReclaimed) {
  restart_server();
  job_.establish_session();
  EXPECT_EQ(job_.get_reply(job_.send_reclaim(files_[kPrivateIndex])).status, Status::kNoGrace);
}

}  // namespace
}  // namespace rangefs::nfs
