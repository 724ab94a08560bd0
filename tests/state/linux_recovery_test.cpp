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
  kernel.answers_probes = false;
  kernel.complete_reclaims();
  advance_time(500ms);

  TestClient& clerk = add_client("clerk");
  const OpenFile other = clerk.open_file("ledger");
  const uint32_t lock = clerk.send_lock(other, 0);
  ASSERT_EQ(write_record(clerk, other, 0), Status::kOk);
  ASSERT_EQ(write_record(clerk, other, 2), Status::kOk);
  EXPECT_EQ(write_record(kernel, file, 0), Status::kIo);
  EXPECT_EQ(write_record(kernel, file, 1), Status::kOk);
  EXPECT_EQ(write_record(kernel, file, 2), Status::kIo);

  // Only a drain tells a write under the new lock from one of the killed program.
  const OpenFile guard = kernel.open_file("guard");
  ASSERT_EQ(kernel.lock_record(guard, 0), Status::kGrace);
  ASSERT_EQ(kernel.lock_record(guard, 0), Status::kOk);
  EXPECT_EQ(write_record(kernel, file, 2), Status::kIo);
  EXPECT_EQ(write_record(kernel, file, 0), Status::kIo);
  EXPECT_FALSE(clerk.has_reply(lock));
  kernel.answers_probes = true;
  advance_time(200ms);
  EXPECT_EQ(clerk.get_reply(lock).status, Status::kOk);
  EXPECT_EQ(write_record(kernel, file, 2), Status::kOk);
  clerk.unlock_record(other, 0);
  ASSERT_EQ(kernel.lock_record(file, 0), Status::kOk);
  EXPECT_EQ(write_record(kernel, file, 0), Status::kOk);
}

TEST_F(LinuxRecoveryTest, NewVerifierAtTheSameAddressWaitsForALockUsersLease) {
  constexpr const char* kOwner = "Linux NFSv4.2 desktop";
  TestClient& kernel = add_client(kOwner);
  const OpenFile file = kernel.open_file("ledger");
  TestClient other{*this, kOwner};
  other.verifier = kernel.verifier;
  ++other.verifier[0];
  const auto exchange_id = [&] {
    other.replace_connection();
    return other.get_reply(
        other.send_without_sequence(ExchangeIdArgs{.verifier = other.verifier, .owner = kOwner}));
  };
  const auto unconfirmed = exchange_id().get_result<ExchangeIdResult>(Op::kExchangeId);
  ASSERT_EQ(kernel.lock_record(file, 0), Status::kOk);
  const CreateSessionArgs create{
      .client_id = unconfirmed.client_id,
      .sequence_id = unconfirmed.sequence_id,
      .fore_channel = {.max_request_size = 4096,
                       .max_response_size = 4096,
                       .max_operations = 8,
                       .max_requests = 1},
      .back_channel = {.max_request_size = 4096, .max_response_size = 4096}};
  EXPECT_EQ(other.get_reply(other.send_without_sequence(create)).status, Status::kDelay);
  EXPECT_EQ(exchange_id().status, Status::kDelay);

  restart_server();
  EXPECT_EQ(exchange_id().status, Status::kDelay);
  EXPECT_EQ(kernel.lock_record(reclaim_open(kernel, file), 0, LockType::kWrite, true), Status::kOk);
  kernel.complete_reclaims();
  advance_time(kLease + 1s);
  EXPECT_EQ(exchange_id().status, Status::kOk);
}

TEST_F(LinuxRecoveryTest, ClientThatRebootsDuringGraceReclaimsAfterTheNextRestart) {
  TestClient& kernel = add_client("Linux NFSv4.2 desktop");
  kernel.open_file("ledger");
  restart_server();
  ++kernel.verifier[0];
  kernel.establish_session();
  kernel.complete_reclaims();
  const OpenFile file = kernel.open_file("ledger");
  ASSERT_EQ(kernel.lock_record(file, 0), Status::kOk);
  restart_server();
  EXPECT_EQ(kernel.lock_record(reclaim_open(kernel, file), 0, LockType::kWrite, true), Status::kOk);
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
  advance_time(1s);
  TestClient& clerk = add_client("clerk");
  EXPECT_EQ(clerk.lock_record(clerk.open_file("ledger"), 0, LockType::kRead), Status::kDenied);
}

}  // namespace
}  // namespace rangefs::nfs
