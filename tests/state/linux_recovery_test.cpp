// The requests that Linux sends after it has lost its client ID.

#include "state/protocol_fixture.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

class LinuxRecoveryTest : public ProtocolTest {
 protected:
  LinuxRecoveryTest() {
    options.delegates_to_all_clients = false;
    restart_server();
  }

  static Status write_record(TestClient& client, const OpenFile& file, uint64_t record_index) {
    return client
        .call_server(PutFhArgs{file.filehandle}, WriteArgs{file.stateid, record_index * kRecordSize,
                                                           Stability::kFileSync, "record"})
        .status;
  }

  static OpenFile reclaim_open(TestClient& client, const OpenFile& file) {
    client.establish_session();
    return client.get_opened_file(client.send_reclaim(file));
  }
};

TEST_F(LinuxRecoveryTest, OpensFailAfterALostLockEvenIfTheServerHasRestarted) {
  TestClient& kernel = add_client("Linux NFSv4.2 desktop");
  const OpenFile journal = kernel.open_file("journal");
  ASSERT_EQ(kernel.lock_record(kernel.open_file("ledger"), 0), Status::kOk);
  advance_time(4 * kLease);
  TestClient& clerk = add_client("clerk");
  ASSERT_EQ(clerk.lock_record(clerk.open_file("ledger"), 0), Status::kOk);
  advance_time(4 * kLease, {&clerk});
  restart_server();
  kernel.establish_session();
  EXPECT_EQ(kernel.get_reply(kernel.send_reclaim(journal)).status, Status::kIo);
}

TEST_F(LinuxRecoveryTest, ClientWithoutRecentLocksMayOpenItsFilesAgain) {
  TestClient& kernel = add_client("Linux NFSv4.2 desktop");
  const OpenFile file = kernel.open_file("ledger");
  kernel.unlock_record(file, 0);
  advance_time(3 * kLease, {&kernel});
  restart_server();
  advance_time(kLease + 1s);
  kernel.establish_session();
  EXPECT_EQ(kernel.get_reply(kernel.send_reclaim(file)).status, Status::kNoGrace);
}

TEST_F(LinuxRecoveryTest, WriteOfALockThatWasNotReclaimedHarmsNoOtherClient) {
  TestClient& kernel = add_client("Linux NFSv4.2 desktop");
  OpenFile file = kernel.open_file("ledger");
  ASSERT_EQ(kernel.lock_record(file, 0), Status::kOk);
  restart_server();
  file = reclaim_open(kernel, file);
  kernel.complete_reclaims();

  TestClient& clerk = add_client("clerk");
  const OpenFile other = clerk.open_file("ledger");
  ASSERT_EQ(clerk.lock_record(other, 0), Status::kOk);
  EXPECT_EQ(write_record(kernel, file, 0), Status::kIo);
  ASSERT_EQ(write_record(clerk, other, 0), Status::kOk);
  clerk.unlock_record(other, 0);
  advance_time(3 * kLease, {&clerk});
  EXPECT_EQ(write_record(kernel, file, 0), Status::kIo);
  EXPECT_EQ(write_record(kernel, file, 1), Status::kOk);

  ASSERT_EQ(kernel.lock_record(kernel.open_file("guard"), 0), Status::kOk);
  EXPECT_EQ(write_record(kernel, file, 0), Status::kOk);
}

TEST_F(LinuxRecoveryTest, DowngradeSurvivesTheLossOfItsReplyInEitherOrderOfReclaims) {
  TestClient& kernel = add_client("Linux NFSv4.2 desktop");
  TestClient& clerk = add_client("clerk");
  OpenFile file = kernel.open_file("ledger");
  OpenFile other = clerk.open_file("ledger");
  ASSERT_EQ(kernel.lock_record(file, 0), Status::kOk);
  ASSERT_EQ(kernel.lock_record(file, 0, LockType::kRead), Status::kOk);
  ASSERT_EQ(clerk.lock_record(other, 0, LockType::kRead), Status::kOk);
  for (const bool is_kernel_first : {false, true}) {
    restart_server();
    file = reclaim_open(kernel, file);
    other = reclaim_open(clerk, other);
    for (const bool is_kernel : {is_kernel_first, !is_kernel_first}) {
      EXPECT_EQ(is_kernel ? kernel.lock_record(file, 0, LockType::kWrite, true)
                          : clerk.lock_record(other, 0, LockType::kRead, true),
                Status::kOk);
    }
  }
}

TEST_F(LinuxRecoveryTest, UpgradeAfterADowngradeIsReclaimedAsExclusive) {
  TestClient& kernel = add_client("Linux NFSv4.2 desktop");
  const OpenFile file = kernel.open_file("ledger");
  for (const LockType type : {LockType::kWrite, LockType::kRead, LockType::kWrite}) {
    ASSERT_EQ(kernel.lock_record(file, 0, type), Status::kOk);
  }
  restart_server();
  ASSERT_EQ(kernel.lock_record(reclaim_open(kernel, file), 0, LockType::kWrite, true), Status::kOk);
  kernel.complete_reclaims();
  TestClient& clerk = add_client("clerk");
  EXPECT_EQ(clerk.lock_record(clerk.open_file("ledger"), 0, LockType::kRead), Status::kDenied);
}

}  // namespace
}  // namespace rangefs::nfs
