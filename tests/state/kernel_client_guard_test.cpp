// A Linux client's changes never land after the lock that guarded them has passed on.

#include <boost/endian/conversion.hpp>

#include "state/protocol_fixture.h"
#include "storage/schema/tables.h"
#include "storage/schema/unknown_clients.h"
#include "wire/copy_types.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;

constexpr const char* kOwner = "Linux NFSv4.2 desktop";
/// For this long after a restart, a delayed rename can follow an identical one.
constexpr Duration kMaxRenamePause = 18s;

class KernelClientGuardTest : public ProtocolTest {
 protected:
  KernelClientGuardTest() {
    options.delegates_to_all_clients = false;
    restart_server();
    kernel_ = &add_client(kOwner);
    guard_ = kernel_->open_file("guard");
    ledger_ = kernel_->open_file("ledger");
    lock_stateid_ =
        kernel_->get_reply(kernel_->send_lock(guard_, 0)).get_result<Stateid>(Op::kLock);
  }

  static uint32_t send_write(TestClient& client, const OpenFile& file,
                             std::string_view data = "old") {
    return client.send_request(PutFhArgs{file.filehandle},
                               WriteArgs{file.stateid, 0, Stability::kFileSync, data});
  }
  Status write_ledger(std::string_view data = "old") {
    return kernel_->get_reply(send_write(*kernel_, ledger_, data)).status;
  }
  static uint32_t send_rename(TestClient& client) {
    return client.send_request(PutRootFhArgs{}, SaveFhArgs{}, RenameArgs{"ledger", "renamed"});
  }
  static Status create_directory(TestClient& client, std::string_view name) {
    return client
        .call_server(PutRootFhArgs{}, CreateArgs{.type = FileKind::kDirectory, .name = name})
        .status;
  }
  uint32_t send_unlock() {
    return kernel_->send_request(PutFhArgs{guard_.filehandle},
                                 LockUArgs{.stateid = lock_stateid_, .length = kRecordSize});
  }
  /// Returns the status at the park timeout, or before it.
  Status wait_for_status(TestClient& client, uint32_t xid) {
    while (!client.has_reply(xid)) advance_time(10ms);
    return client.get_reply(xid).status;
  }
  void reclaim_opens() {
    kernel_->establish_session();
    guard_ = kernel_->get_opened_file(kernel_->send_reclaim(guard_));
    ledger_ = kernel_->get_opened_file(kernel_->send_reclaim(ledger_));
  }

  TestClient* kernel_ = nullptr;
  OpenFile guard_;
  OpenFile ledger_;
  Stateid lock_stateid_;
};

/// The kernel client has its lock, and its changes of the ledger wait for an absent client.
class PendingChangeTest : public KernelClientGuardTest {
 protected:
  PendingChangeTest() {
    absent_.open_file("ledger");
    restart_server();
    reclaim_opens();
    lock_stateid_ = kernel_->get_reply(kernel_->send_lock(guard_, 0, LockType::kWrite, true))
                        .get_result<Stateid>(Op::kLock);
    kernel_->complete_reclaims();
    advance_time(4s, {kernel_});  // Closes the resend window.
  }

  void end_grace() {
    absent_.establish_session();
    absent_.complete_reclaims();
  }

  /// The lock's program has been killed, so Linux reclaims only the opens.
  void recover_without_lock() {
    reclaim_opens();
    kernel_->complete_reclaims();
    end_grace();
  }
  Status lock_guard() {
    TestClient& clerk = add_client("clerk " + std::to_string(++clerk_count_));
    const OpenFile guard = clerk.open_file("guard");
    const Status status = wait_for_status(clerk, clerk.send_lock(guard, 0));
    clerk.call_server(PutFhArgs{guard.filehandle}, CloseArgs{.stateid = guard.stateid});
    return status;
  }

  int clerk_count_ = 0;
  TestClient& absent_ = add_client("absent");
};

TEST_F(PendingChangeTest, UnlockWaitsForAParkedWrite) {
  const uint32_t write = send_write(*kernel_, ledger_);
  const uint32_t unlock = send_unlock();
  advance_time(500ms);
  EXPECT_FALSE(kernel_->has_reply(unlock));
  end_grace();
  EXPECT_EQ(kernel_->get_reply(write).status, Status::kOk);
  EXPECT_EQ(wait_for_status(*kernel_, unlock), Status::kOk);
}

TEST_F(PendingChangeTest, UnlockWaitsForAParkedRemoval) {
  kernel_->send_request(PutRootFhArgs{}, RemoveArgs{"ledger"});
  advance_time(500ms);
  const uint32_t unlock = send_unlock();
  advance_time(400ms);
  EXPECT_FALSE(kernel_->has_reply(unlock));
  // Linux does not retry it for a killed program.
  EXPECT_EQ(wait_for_status(*kernel_, unlock), Status::kOk);
}

TEST_F(PendingChangeTest, UnlockWaitsForAParkedOpenThatMayTruncateOrCreate) {
  for (const bool truncates : {true, false}) {
    const uint32_t open =
        truncates ? kernel_->send_truncating_open("ledger") : kernel_->send_open("ledger");
    const uint32_t unlock = send_unlock();
    advance_time(400ms);
    ASSERT_FALSE(kernel_->has_reply(open));
    EXPECT_FALSE(kernel_->has_reply(unlock));
    ASSERT_EQ(wait_for_status(*kernel_, open), Status::kGrace);
    wait_for_status(*kernel_, unlock);
    lock_stateid_ =
        kernel_->get_reply(kernel_->send_lock(guard_, 0)).get_result<Stateid>(Op::kLock);
  }
}

TEST_F(PendingChangeTest, AfterARestartNewLocksWaitForTheRetryOfARename) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  restart_server();
  recover_without_lock();
  EXPECT_EQ(lock_guard(), Status::kGrace);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kOk);
  EXPECT_EQ(lock_guard(), Status::kGrace);
  advance_time(kMaxRenamePause, {kernel_});
  EXPECT_EQ(lock_guard(), Status::kOk);
  EXPECT_TRUE(store->list_rows<PendingChangeRow>().empty());
}

TEST_F(PendingChangeTest, AfterARestartUnlockWaitsForTheRetryOfARename) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  restart_server();
  reclaim_opens();
  lock_stateid_ = kernel_->get_reply(kernel_->send_lock(guard_, 0, LockType::kWrite, true))
                      .get_result<Stateid>(Op::kLock);
  kernel_->complete_reclaims();
  end_grace();
  EXPECT_EQ(wait_for_status(*kernel_, send_unlock()), Status::kDelay);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kOk);
  advance_time(kMaxRenamePause, {kernel_});
  EXPECT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);
}

TEST_F(PendingChangeTest, SecondRestartDoesNotFreeAClosedGuard) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  restart_server();
  recover_without_lock();
  ASSERT_EQ(kernel_->call_server(PutFhArgs{guard_.filehandle}, CloseArgs{.stateid = guard_.stateid})
                .status,
            Status::kOk);
  restart_server();
  kernel_->establish_session();
  kernel_->complete_reclaims();
  EXPECT_EQ(lock_guard(), Status::kGrace);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kOk);
  advance_time(kMaxRenamePause, {kernel_});
  EXPECT_EQ(lock_guard(), Status::kOk);
  EXPECT_TRUE(store->list_rows<ClientFileRow>().empty());
}

TEST_F(PendingChangeTest, StoredRetryThatIsAlsoLostCountsOnce) {
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  restart_server();
  kernel_->replace_connection();
  ASSERT_EQ(write_ledger(), Status::kBadSession);
  recover_without_lock();
  EXPECT_EQ(write_ledger(), Status::kOk);
  EXPECT_EQ(lock_guard(), Status::kOk);
}

TEST_F(PendingChangeTest, StoredRetryOfAnEarlierBootIsNotAwaited) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  auto [key, row] = store->list_rows<ChangingClientRow>().at(0);
  ++row.verifier[0];
  store->put_row(key, row);
  kernel_->open_file("durable");
  restart_server();
  recover_without_lock();
  EXPECT_EQ(lock_guard(), Status::kOk);
  EXPECT_TRUE(store->list_rows<PendingChangeRow>().empty());
}

TEST_F(PendingChangeTest, RevocationErasesTheStoredRetries) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  ASSERT_EQ(store->list_rows<PendingChangeRow>().size(), 1);
  ASSERT_TRUE(server->revoke_client(kernel_->client_id));
  advance_time(3 * kLease);
  EXPECT_TRUE(store->list_rows<ChangingClientRow>().empty());
}

TEST_F(PendingChangeTest, OverdueRetryFailsAfterARestart) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  end_grace();
  while (wait_for_status(*kernel_, send_unlock()) == Status::kDelay) continue;
  restart_server();
  recover_without_lock();
  EXPECT_EQ(lock_guard(), Status::kOk);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kIo);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kIo);
}

TEST_F(PendingChangeTest, OverdueRetryFailsAfterIdenticalRequestsUntilTheHostUnmounts) {
  for (const uint32_t xid : {send_write(*kernel_, ledger_), send_rename(*kernel_)}) {
    ASSERT_EQ(wait_for_status(*kernel_, xid), Status::kGrace);
  }
  end_grace();
  while (wait_for_status(*kernel_, send_unlock()) == Status::kDelay) continue;
  // Any one of these can be the retry.
  for (int request_count = 0; request_count < 3; ++request_count) {
    EXPECT_EQ(write_ledger(), Status::kIo);
    EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kIo);
    EXPECT_EQ(write_ledger("other"), Status::kOk);
    advance_time(2 * kLease, {kernel_});
  }
  lock_stateid_ = kernel_->get_reply(kernel_->send_lock(guard_, 0)).get_result<Stateid>(Op::kLock);
  EXPECT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);

  for (const OpenFile& file : {guard_, ledger_}) {
    kernel_->call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid});
  }
  kernel_->send_without_sequence(DestroySessionArgs{kernel_->session_id});
  const uint32_t xid = kernel_->send_without_sequence(DestroyClientidArgs{kernel_->client_id});
  ASSERT_EQ(kernel_->get_reply(xid).status, Status::kOk);
  kernel_->establish_session();
  kernel_->complete_reclaims();
  ledger_ = kernel_->open_file("ledger");
  EXPECT_EQ(write_ledger(), Status::kOk);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kOk);
  EXPECT_TRUE(store->list_rows<PendingChangeRow>().empty());
}

/// The lock has passed on without the retry of a rename, and the host has had no lock since.
class OverdueRetryTest : public PendingChangeTest {
 protected:
  OverdueRetryTest() {
    EXPECT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
    end_grace();
    while (wait_for_status(*kernel_, send_unlock()) == Status::kDelay) continue;
    advance_time(4 * kLease, {kernel_});
  }

  Status rename_with_new_client_id() {
    kernel_->establish_session();
    kernel_->complete_reclaims();
    return wait_for_status(*kernel_, send_rename(*kernel_));
  }
};

TEST_F(OverdueRetryTest, FailsAfterTheClientIdHasExpired) {
  for (const OpenFile& file : {guard_, ledger_}) {
    kernel_->call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid});
  }
  advance_time(20 * kLease);
  EXPECT_EQ(rename_with_new_client_id(), Status::kIo);
}

TEST_F(OverdueRetryTest, FailsAfterAMissedGracePeriod) {
  restart_server();
  advance_time(3 * kLease);
  EXPECT_EQ(rename_with_new_client_id(), Status::kIo);
}

TEST_F(PendingChangeTest, OverdueRetryFailsAgainIfARestartLosesItsReply) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  end_grace();
  while (wait_for_status(*kernel_, send_unlock()) == Status::kDelay) continue;
  ASSERT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kIo);
  restart_server();
  ASSERT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kBadSession);
  recover_without_lock();
  EXPECT_EQ(lock_guard(), Status::kOk);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kIo);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kIo);
}

TEST_F(PendingChangeTest, InAClusterASupersededRetryFailsAgainIfARestartLosesItsReply) {
  server->set_has_peer_groups(true);
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  end_grace();
  ASSERT_EQ(write_ledger("next holder"), Status::kOk);
  ASSERT_EQ(write_ledger(), Status::kIo);
  restart_server();
  server->set_has_peer_groups(true);
  recover_without_lock();
  EXPECT_EQ(write_ledger(), Status::kIo);
  EXPECT_EQ(write_ledger(), Status::kOk);
}

TEST_F(PendingChangeTest, RefusalIsStoredUntilItsSlotIsReusedOrFree) {
  server->set_has_peer_groups(true);
  for (const uint32_t xid : {send_write(*kernel_, ledger_), send_write(*kernel_, ledger_, "two")}) {
    ASSERT_EQ(wait_for_status(*kernel_, xid), Status::kGrace);
  }
  end_grace();
  ASSERT_EQ(write_ledger("next holder"), Status::kOk);
  constexpr uint32_t kUnusedSlotId = 9;
  const uint32_t write = kernel_->send_without_sequence(
      SequenceArgs{kernel_->session_id, 1, kUnusedSlotId, kUnusedSlotId},
      PutFhArgs{ledger_.filehandle}, WriteArgs{ledger_.stateid, 0, Stability::kFileSync, "two"});
  ASSERT_EQ(kernel_->get_reply(write).status, Status::kIo);
  ASSERT_EQ(write_ledger(), Status::kIo);
  EXPECT_EQ(store->list_rows<PendingChangeRow>().size(), 2);
  kernel_->highest_slot_id = kUnusedSlotId;
  kernel_->call_server();
  EXPECT_EQ(store->list_rows<PendingChangeRow>().size(), 1);
  kernel_->highest_slot_id = 0;
  kernel_->call_server();
  EXPECT_EQ(store->list_rows<PendingChangeRow>().size(), 0);
}

TEST_F(PendingChangeTest, InAClusterASupersededRetryFailsAfterARestart) {
  server->set_has_peer_groups(true);
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  end_grace();
  ASSERT_EQ(write_ledger("next holder"), Status::kOk);
  restart_server();
  server->set_has_peer_groups(true);
  recover_without_lock();
  EXPECT_EQ(write_ledger(), Status::kIo);
  EXPECT_EQ(write_ledger(), Status::kOk);
}

TEST_F(PendingChangeTest, UnlockWaitsForEachRetryOfIdenticalWrites) {
  for (const uint32_t xid : {send_write(*kernel_, ledger_), send_write(*kernel_, ledger_)}) {
    ASSERT_EQ(wait_for_status(*kernel_, xid), Status::kGrace);
  }
  end_grace();
  for (int retry_count = 0; retry_count < 2; ++retry_count) {
    EXPECT_EQ(wait_for_status(*kernel_, send_unlock()), Status::kDelay);
    EXPECT_EQ(write_ledger(), Status::kOk);
  }
  EXPECT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);
}

TEST_F(PendingChangeTest, UnlockWaitsForARetryThatAnIdenticalWriteWasTakenFor) {
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  end_grace();
  ASSERT_EQ(write_ledger(), Status::kOk);
  const uint32_t unlock = send_unlock();
  advance_time(200ms);
  EXPECT_FALSE(kernel_->has_reply(unlock));
  EXPECT_EQ(wait_for_status(*kernel_, unlock), Status::kOk);
}

TEST_F(PendingChangeTest, UnlockWaitsForTheRetryOfARename) {
  ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  end_grace();
  EXPECT_EQ(wait_for_status(*kernel_, send_unlock()), Status::kDelay);
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kOk);
  EXPECT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);
}

TEST_F(PendingChangeTest, UnlockWaitsForThePauseOfARenameThatAnIdenticalOneWasTakenFor) {
  // Linux pauses for 1.6 s after the fifth attempt.
  for (int attempt_count = 0; attempt_count < 5; ++attempt_count) {
    ASSERT_EQ(wait_for_status(*kernel_, send_rename(*kernel_)), Status::kGrace);
  }
  const TimePoint reply_time = now;
  end_grace();
  ASSERT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kOk);
  while (wait_for_status(*kernel_, send_unlock()) == Status::kDelay) continue;
  EXPECT_GT(now - reply_time, 1800ms);
  EXPECT_LT(now - reply_time, 3s);
}

TEST_F(KernelClientGuardTest, UnlockWaitsForADrainIfTheClientHasSeveralConnections) {
  TestClient other_connection{*this, kOwner};
  const auto use_slot = [&](uint32_t sequence_id) {
    const SequenceArgs sequence{kernel_->session_id, sequence_id, 2, 2};
    ASSERT_EQ(other_connection.get_reply(other_connection.send_without_sequence(sequence)).status,
              Status::kOk);
  };
  use_slot(1);
  // Slot 2 has a request that has yet to arrive.
  kernel_->highest_slot_id = 2;
  EXPECT_EQ(wait_for_status(*kernel_, send_unlock()), Status::kDelay);
  use_slot(2);
  EXPECT_EQ(wait_for_status(*kernel_, send_unlock()), Status::kOk);
}

TEST_F(KernelClientGuardTest, ExclusiveCreateFailsForTheSameVerifierOfAnotherHost) {
  const auto create_file = [](TestClient& client) {
    const CreateHow create{.mode = CreateMode::kExclusive, .verifier = {1}};
    return client
        .call_server(PutRootFhArgs{}, OpenArgs{.share_access = kShareBoth,
                                               .owner = {.name = "creator"},
                                               .create = create,
                                               .claim = {.type = ClaimType::kName, .name = "lock"}})
        .status;
  };
  ASSERT_EQ(create_file(*kernel_), Status::kOk);
  EXPECT_EQ(create_file(*kernel_), Status::kOk);
  EXPECT_EQ(create_file(add_client("Linux NFSv4.2 laptop")), Status::kExist);
}

TEST_F(KernelClientGuardTest, CopyPastTheSourcesEndMakesLinuxCopyTheDataItself) {
  kernel_->minor_version = 2;
  const CopyArgs copy{.source_stateid = guard_.stateid, .stateid = ledger_.stateid, .count = 1};
  EXPECT_EQ(kernel_
                ->call_server(PutFhArgs{guard_.filehandle}, SaveFhArgs{},
                              PutFhArgs{ledger_.filehandle}, copy)
                .status,
            Status::kXDev);
}

TEST_F(KernelClientGuardTest, SecondOpenOfASnapshotFileAdvancesTheSameStateid) {
  store->create_named_snapshot("sunday").value();
  const auto open_copy = [&] {
    return kernel_->get_opened_file(
        kernel_->send_request(PutRootFhArgs{}, LookupArgs{".snapshot"}, LookupArgs{"sunday"},
                              OpenArgs{.share_access = kShareRead,
                                       .owner = {.name = "reader"},
                                       .claim = {.type = ClaimType::kName, .name = "ledger"}},
                              GetFhArgs{}));
  };
  const auto close_copy = [&](const OpenFile& file) {
    return kernel_->call_server(PutFhArgs{file.filehandle}, CloseArgs{.stateid = file.stateid})
        .status;
  };
  const OpenFile first = open_copy();
  const OpenFile second = open_copy();
  EXPECT_EQ(second.stateid, (Stateid{2, first.stateid.other}));
  EXPECT_EQ(close_copy(first), Status::kOldStateid);
  EXPECT_EQ(close_copy(second), Status::kOk);
  EXPECT_EQ(open_copy().stateid.seqid, 1);
}

TEST_F(KernelClientGuardTest, CurrentPermissionsChangeTheAttributesOfASnapshotsDirectory) {
  store->create_named_snapshot("sunday").value();
  const auto get_change = [&] {
    const Reply reply = kernel_->call_server(PutRootFhArgs{}, LookupArgs{".snapshot"},
                                             LookupArgs{"sunday"}, GetAttrArgs{{Attr::kChange}});
    return reply.record.substr(reply.result_offsets.at(Op::kGetAttr));
  };
  const std::string previous_change = get_change();
  store->update_metadata(kRootFileId, {.mode = 0755}).value();
  EXPECT_NE(get_change(), previous_change);
}

TEST_F(KernelClientGuardTest, LinuxIsToldOfAShorterLeaseThanOtherClients) {
  const auto get_lease_seconds = [](TestClient& client) {
    const Reply reply = client.call_server(PutRootFhArgs{}, GetAttrArgs{{Attr::kLeaseTime}});
    return XdrReader{std::string_view{reply.record}.substr(reply.record.size() - 4)}
        .read_value<uint32_t>();
  };
  EXPECT_EQ(get_lease_seconds(*kernel_), 8);
  EXPECT_EQ(get_lease_seconds(add_client("clerk")), kLease.count());
}

TEST_F(PendingChangeTest, UnlockDoesNotWaitForALaterWrite) {
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  ASSERT_EQ(wait_for_status(*kernel_, send_unlock()), Status::kDelay);
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_, "later")), Status::kGrace);
  end_grace();
  ASSERT_EQ(write_ledger(), Status::kOk);
  EXPECT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);
  EXPECT_EQ(write_ledger("later"), Status::kOk);
}

TEST_F(PendingChangeTest, OverdueRetryFailsOnceTheLockHasPassedOn) {
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  end_grace();
  advance_time(2 * kLease, {kernel_});
  const TimePoint start_time = now;
  while (wait_for_status(*kernel_, send_unlock()) == Status::kDelay) {
    ASSERT_LT(now, start_time + 2 * kLease);
  }
  EXPECT_GE(now, start_time + kLease);
  advance_time(10 * kLease, {kernel_});
  EXPECT_EQ(write_ledger("other"), Status::kOk);
  EXPECT_EQ(write_ledger(), Status::kIo);
  EXPECT_EQ(write_ledger(), Status::kIo);
}

TEST_F(PendingChangeTest, InAClusterARetryFailsIfItsBytesHaveChangedSince) {
  server->set_has_peer_groups(true);
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  end_grace();
  EXPECT_EQ(write_ledger("next holder"), Status::kOk);
  EXPECT_EQ(write_ledger(), Status::kIo);
  advance_time(1s);
  EXPECT_EQ(write_ledger(), Status::kOk);
}

TEST_F(PendingChangeTest, InAClusterAnEarlierWriteDoesNotSupersedeALaterOne) {
  server->set_has_peer_groups(true);
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_)), Status::kGrace);
  ASSERT_EQ(wait_for_status(*kernel_, send_write(*kernel_, ledger_, "later")), Status::kGrace);
  end_grace();
  EXPECT_EQ(write_ledger(), Status::kOk);
  EXPECT_EQ(write_ledger("later"), Status::kOk);
}

TEST_F(KernelClientGuardTest, InAClusterAClientWithoutLocalLocksHasAResendWindow) {
  ASSERT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);
  advance_time(3 * kLease, {kernel_});
  kernel_->open_file("durable");
  restart_server();
  server->set_has_peer_groups(true);
  reclaim_opens();
  kernel_->complete_reclaims();
  TestClient& clerk = add_client("clerk");
  ASSERT_EQ(clerk.get_reply(send_write(clerk, clerk.open_file("ledger"), "new")).status,
            Status::kOk);
  EXPECT_EQ(write_ledger(), Status::kIo);
}

/// The lock's program was killed during a restart, so Linux reclaims only the opens.
class ResendTest : public KernelClientGuardTest {
 protected:
  ResendTest() {
    restart_server();
    kernel_->replace_connection();
    clerk_ = &add_client("clerk");
  }

  void recover_state() {
    reclaim_opens();
    kernel_->complete_reclaims();
  }
  Status lock_guard() {
    return wait_for_status(*clerk_, clerk_->send_lock(clerk_->open_file("guard"), 0));
  }
  void overwrite_ledger() {
    const uint32_t xid = send_write(*clerk_, clerk_->open_file("ledger"), "new");
    ASSERT_EQ(clerk_->get_reply(xid).status, Status::kOk);
  }

  TestClient* clerk_ = nullptr;
};

TEST_F(ResendTest, NewLocksWaitForAWriteFromThePreviousSession) {
  ASSERT_EQ(write_ledger(), Status::kBadSession);
  ASSERT_EQ(kernel_->get_reply(kernel_->retransmit_request()).status, Status::kBadSession);
  recover_state();
  EXPECT_EQ(lock_guard(), Status::kGrace);
  EXPECT_EQ(write_ledger(), Status::kOk);
  EXPECT_EQ(lock_guard(), Status::kOk);
  EXPECT_EQ(server->get_statistics().files_in_grace, 0);
}

TEST_F(ResendTest, NewLocksWaitForARenameFromThePreviousSession) {
  const std::string root = std::string{
      clerk_->call_server(PutRootFhArgs{}, GetFhArgs{}).get_result<std::string>(Op::kGetFh)};
  const auto rename_ledger = [&] {
    return kernel_
        ->call_server(PutFhArgs{root}, SaveFhArgs{}, PutFhArgs{root},
                      RenameArgs{"ledger", "renamed"})
        .status;
  };
  ASSERT_EQ(rename_ledger(), Status::kBadSession);
  recover_state();
  EXPECT_EQ(lock_guard(), Status::kGrace);
  EXPECT_EQ(rename_ledger(), Status::kOk);
  EXPECT_EQ(lock_guard(), Status::kOk);
}

TEST_F(ResendTest, NewLocksWaitForATruncatingOpenFromThePreviousSession) {
  const std::string root = std::string{
      clerk_->call_server(PutRootFhArgs{}, GetFhArgs{}).get_result<std::string>(Op::kGetFh)};
  const Attributes attributes{.mask = {Attr::kSize}, .size = 0};
  const std::string values = encode_attribute_values(attributes);
  const OpenArgs open{.share_access = kShareBoth,
                      .owner = {.name = "truncator"},
                      .create = CreateHow{.attributes = {attributes.mask, values}},
                      .claim = {.type = ClaimType::kName, .name = "ledger"}};
  ASSERT_EQ(kernel_->call_server(PutFhArgs{root}, open).status, Status::kBadSession);
  recover_state();
  EXPECT_EQ(lock_guard(), Status::kGrace);
  EXPECT_EQ(kernel_->call_server(PutFhArgs{root}, open).status, Status::kOk);
  EXPECT_EQ(lock_guard(), Status::kOk);
}

TEST_F(ResendTest, OverdueWriteFromThePreviousSessionFails) {
  ASSERT_EQ(write_ledger(), Status::kBadSession);
  recover_state();
  advance_time(kLease + 1s, {kernel_, clerk_});
  EXPECT_EQ(lock_guard(), Status::kOk);
  EXPECT_EQ(write_ledger(), Status::kIo);
}

TEST_F(ResendTest, NewLocksWaitBrieflyForAWriteThatHadNoSlot) {
  recover_state();
  const uint32_t lock = clerk_->send_lock(clerk_->open_file("guard"), 0);
  advance_time(200ms);
  EXPECT_FALSE(clerk_->has_reply(lock));
  EXPECT_EQ(write_ledger(), Status::kOk);
  EXPECT_EQ(wait_for_status(*clerk_, lock), Status::kOk);
}

/// The kernel client has yet to answer a probe, so it can still have a write to send.
class UndrainedResendTest : public ResendTest {
 protected:
  UndrainedResendTest() { kernel_->answers_probes = false; }
};

TEST_F(UndrainedResendTest, UnseenWriteFailsAfterATruncatingOpen) {
  recover_state();
  advance_time(3s);
  ASSERT_EQ(clerk_->get_reply(clerk_->send_truncating_open("ledger")).status, Status::kOk);
  EXPECT_EQ(write_ledger(), Status::kIo);
}

TEST_F(UndrainedResendTest, LockThatWasQueuedAheadOfAnUnseenWriteDoesNotAdmitIt) {
  recover_state();
  advance_time(1s);
  overwrite_ledger();
  const OpenFile guard = kernel_->open_file("new guard");
  EXPECT_EQ(kernel_->lock_record(guard, 0), Status::kGrace);
  EXPECT_EQ(write_ledger(), Status::kIo);
  EXPECT_EQ(kernel_->lock_record(guard, 0), Status::kOk);
  EXPECT_EQ(write_ledger(), Status::kIo);
  kernel_->answers_probes = true;
  advance_time(500ms);
  EXPECT_EQ(write_ledger("guarded"), Status::kOk);
}

TEST_F(UndrainedResendTest, WindowClosesOnceTheQueueHasBeenEmpty) {
  recover_state();
  advance_time(3s);
  overwrite_ledger();
  for (uint32_t sequence_id = 1; sequence_id <= 10; ++sequence_id) {
    const uint32_t xid = kernel_->send_without_sequence(
        SequenceArgs{kernel_->session_id, sequence_id, /*slot_id=*/1, /*highest_slot_id=*/1});
    ASSERT_EQ(kernel_->get_reply(xid).status, Status::kOk);
  }
  EXPECT_EQ(write_ledger(), Status::kIo);
  kernel_->call_server();
  EXPECT_EQ(write_ledger(), Status::kOk);
}

/// The kernel client's LOCKU overtakes the writes of another process.
class ArrivalOrderTest : public KernelClientGuardTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint32_t kLastSlotId = 15;

  ArrivalOrderTest() { send_renewal(0, 0); }

  /// Numbers the next request as a host of either byte order does.
  void set_next_counter(uint32_t counter) {
    counter += 0x1234'56fe;
    kernel_->set_next_xid(GetParam() ? boost::endian::endian_reverse(counter) : counter);
  }
  /// Sends the first request of `slot_id`.
  void use_slot(uint32_t slot_id, uint32_t counter, uint32_t highest_slot_id) {
    set_next_counter(counter);
    const SequenceArgs sequence{kernel_->session_id, 1, slot_id, highest_slot_id};
    ASSERT_EQ(kernel_->get_reply(kernel_->send_without_sequence(sequence)).status, Status::kOk);
  }
  template <typename... Args>
  Status call_server(uint32_t counter, uint32_t highest_slot_id, const Args&... args) {
    set_next_counter(counter);
    kernel_->highest_slot_id = highest_slot_id;
    return wait_for_status(*kernel_, kernel_->send_request(args...));
  }
  void send_renewal(uint32_t counter, uint32_t highest_slot_id) {
    ASSERT_EQ(call_server(counter, highest_slot_id), Status::kOk);
  }
  Status unlock_guard(uint32_t counter, uint32_t highest_slot_id) {
    return call_server(counter, highest_slot_id, PutFhArgs{guard_.filehandle},
                       LockUArgs{.stateid = lock_stateid_, .length = kRecordSize});
  }
};

INSTANTIATE_TEST_SUITE_P(IsLittleEndian, ArrivalOrderTest, testing::Bool());

TEST_P(ArrivalOrderTest, UnlockWaitsWhileRequestsMayWaitForASlot) {
  EXPECT_EQ(unlock_guard(1, kLastSlotId), Status::kDelay);
  EXPECT_EQ(unlock_guard(2, 0), Status::kOk);
}

TEST_P(ArrivalOrderTest, UnlockWaitsForARequestThatGotItsSlotFromTheQueueAndHasNoXid) {
  send_renewal(1, kLastSlotId);
  EXPECT_EQ(unlock_guard(2, 1), Status::kDelay);
  use_slot(1, 3, 1);
  EXPECT_EQ(unlock_guard(4, 1), Status::kOk);
}

TEST_P(ArrivalOrderTest, RequestFromBeforeTheFullTableDoesNotAccountForItsSlot) {
  send_renewal(2, kLastSlotId);
  use_slot(1, 1, 1);
  EXPECT_EQ(unlock_guard(3, 1), Status::kDelay);
}

TEST_P(ArrivalOrderTest, OvertakenRequestThatReportsAFullTableDelaysTheUnlock) {
  EXPECT_EQ(unlock_guard(2, 1), Status::kDelay);
  send_renewal(1, kLastSlotId);
  EXPECT_EQ(unlock_guard(3, 1), Status::kDelay);
  EXPECT_EQ(unlock_guard(4, 0), Status::kOk);
}

TEST_P(ArrivalOrderTest, UnlockWaitsForEachEarlierXidButNoLaterOne) {
  EXPECT_EQ(unlock_guard(3, 2), Status::kDelay);
  send_renewal(1, 2);
  EXPECT_EQ(unlock_guard(4, 2), Status::kDelay);
  send_renewal(2, 2);
  EXPECT_EQ(unlock_guard(9, kLastSlotId), Status::kOk);
}

TEST_P(ArrivalOrderTest, UnlockDoesNotWaitForAnXidThatWasNeverSent) {
  EXPECT_EQ(unlock_guard(2, 1), Status::kDelay);
  EXPECT_EQ(unlock_guard(3, 0), Status::kOk);
}

TEST_P(ArrivalOrderTest, RequestThatFailsInSequenceIsNoGap) {
  set_next_counter(1);
  const uint32_t xid = kernel_->send_without_sequence(SequenceArgs{kernel_->session_id, 9, 1, 1});
  ASSERT_EQ(kernel_->get_reply(xid).status, Status::kSeqMisordered);
  EXPECT_EQ(unlock_guard(2, 1), Status::kOk);
}

TEST_P(ArrivalOrderTest, UnlockWaitsForTheRetryOfAWriteThatFailsInSequence) {
  const PutFhArgs file{ledger_.filehandle};
  const WriteArgs write{ledger_.stateid, 0, Stability::kFileSync, "old"};
  set_next_counter(1);
  const uint32_t xid =
      kernel_->send_without_sequence(SequenceArgs{kernel_->session_id, 9, 1, 1}, file, write);
  ASSERT_EQ(kernel_->get_reply(xid).status, Status::kSeqMisordered);
  EXPECT_EQ(unlock_guard(2, 1), Status::kDelay);
  ASSERT_EQ(call_server(3, 1, file, write), Status::kOk);
  EXPECT_EQ(unlock_guard(4, 1), Status::kOk);
}

TEST_F(KernelClientGuardTest, OneWriteOfEachFileIsDelayedWhileAnUnlockWaitsForTheQueue) {
  kernel_->highest_slot_id = 15;
  ASSERT_EQ(kernel_->get_reply(send_unlock()).status, Status::kDelay);
  EXPECT_EQ(write_ledger("first"), Status::kOk);
  advance_time(1100ms);
  EXPECT_EQ(write_ledger("second"), Status::kDelay);
  EXPECT_EQ(write_ledger("third"), Status::kOk);
  EXPECT_EQ(write_ledger("second"), Status::kDelay);
  kernel_->highest_slot_id = 0;
  const uint32_t unlock = send_unlock();
  EXPECT_FALSE(kernel_->has_reply(unlock));
  EXPECT_EQ(write_ledger("second"), Status::kOk);
  EXPECT_EQ(wait_for_status(*kernel_, unlock), Status::kOk);
}

TEST_F(KernelClientGuardTest, MoreFilesThanSlotsAreThrottled) {
  std::vector<OpenFile> files;
  files.reserve(40);
  for (int index = 0; index < 40; ++index) {
    files.push_back(kernel_->open_file(std::to_string(index), kShareBoth | kWantNoDelegation));
  }
  kernel_->highest_slot_id = 15;
  ASSERT_EQ(kernel_->get_reply(send_unlock()).status, Status::kDelay);
  advance_time(1100ms);
  for (const OpenFile& file : files) {
    EXPECT_EQ(kernel_->call_server(PutFhArgs{file.filehandle}, ReadArgs{file.stateid, 0, 1}).status,
              Status::kDelay);
  }
}

TEST_P(ArrivalOrderTest, GapExpiresOnAHostThatIsNeverIdle) {
  EXPECT_EQ(unlock_guard(2, 1), Status::kDelay);
  uint32_t counter = 3;
  while (counter < 8200) send_renewal(counter++, 1);
  EXPECT_EQ(unlock_guard(counter, 1), Status::kOk);
}

TEST_F(UndrainedResendTest, RetryOfTheFirstLockWaitsForTheWritesThatItOvertook) {
  recover_state();
  advance_time(1s);
  overwrite_ledger();
  const OpenFile guard = kernel_->open_file("new guard");
  kernel_->highest_slot_id = 15;
  for (int attempt_count = 0; attempt_count < 3; ++attempt_count) {
    EXPECT_EQ(kernel_->lock_record(guard, 0), Status::kGrace);
  }
  EXPECT_EQ(write_ledger(), Status::kIo);
  kernel_->highest_slot_id = 1;
  EXPECT_EQ(kernel_->lock_record(guard, 0), Status::kGrace);
  kernel_->highest_slot_id = 0;
  EXPECT_EQ(kernel_->lock_record(guard, 0), Status::kOk);
}

/// The lock's program was killed during a restart, and the test answers the probes.
class QueueDrainTest : public UndrainedResendTest {
 protected:
  QueueDrainTest() {
    recover_state();
    lock_xid_ = clerk_->send_lock(clerk_->open_file("guard"), 0);
  }

  /// Answers each probe for `duration` with a SEQUENCE that reports `highest_slot_id`.
  void answer_probes(uint32_t highest_slot_id, Duration duration = 400ms) {
    kernel_->highest_slot_id = highest_slot_id;
    kernel_->answers_probes = true;
    advance_time(duration);
    kernel_->answers_probes = false;
  }
  Status write_on_slot(uint32_t slot_id) {
    return kernel_
        ->get_reply(kernel_->send_without_sequence(
            SequenceArgs{kernel_->session_id, ++sequence_ids_[slot_id], slot_id, slot_id},
            PutFhArgs{ledger_.filehandle},
            WriteArgs{ledger_.stateid, 0, Stability::kFileSync, "old"}))
        .status;
  }
  bool has_lock_passed_on() { return clerk_->has_reply(lock_xid_); }

  uint32_t lock_xid_ = 0;
  std::map<uint32_t, uint32_t> sequence_ids_;
};

TEST_F(QueueDrainTest, WaitsWhileRequestsMayWaitForASlot) {
  answer_probes(15, 100ms);
  for (uint32_t slot_id = 1; slot_id <= 15; ++slot_id) {
    ASSERT_EQ(kernel_
                  ->get_reply(kernel_->send_without_sequence(
                      SequenceArgs{kernel_->session_id, 1, slot_id, 15}))
                  .status,
              Status::kOk);
  }
  answer_probes(15);
  EXPECT_FALSE(has_lock_passed_on());
  answer_probes(0);
  EXPECT_TRUE(has_lock_passed_on());
}

TEST_F(QueueDrainTest, WaitsForTheRequestOfABusySlotAndForItsReply) {
  answer_probes(1);
  EXPECT_FALSE(has_lock_passed_on());
  ASSERT_EQ(write_on_slot(1), Status::kOk);
  answer_probes(1, 200ms);
  EXPECT_FALSE(has_lock_passed_on());
  ASSERT_EQ(write_on_slot(1), Status::kOk);  // Begun after the drain.
  answer_probes(1, 200ms);
  EXPECT_TRUE(has_lock_passed_on());
}

TEST_F(QueueDrainTest, SequencesOfARecoveryShowNothing) {
  for (int request_count = 0; request_count < 8; ++request_count) {
    advance_time(50ms);
    for (const ReceivedCallback& probe : kernel_->take_callbacks()) {
      kernel_->refuse_callback(probe, Status::kDelay);
    }
    ASSERT_EQ(kernel_->call_server().status, Status::kOk);
  }
  EXPECT_FALSE(has_lock_passed_on());
  answer_probes(0);
  EXPECT_TRUE(has_lock_passed_on());
}

TEST_F(QueueDrainTest, SequenceThatMayPredateTheProbeShowsNothing) {
  advance_time(20ms);
  kernel_->answer_probes();
  advance_time(500ms);
  EXPECT_FALSE(has_lock_passed_on());
}

TEST_F(QueueDrainTest, StartsAgainWhenLinuxBindsAConnection) {
  answer_probes(1, 100ms);
  const uint32_t xid = kernel_->send_without_sequence(BindConnToSessionArgs{
      .session_id = kernel_->session_id, .direction = ChannelDirection::kBoth});
  ASSERT_EQ(kernel_->get_reply(xid).status, Status::kOk);
  kernel_->highest_slot_id = 0;
  for (int request_count = 0; request_count < 3; ++request_count) kernel_->call_server();
  advance_time(500ms);
  EXPECT_FALSE(has_lock_passed_on());
}

TEST_F(QueueDrainTest, ClosesTheResendWindow) {
  overwrite_ledger();
  answer_probes(0);
  EXPECT_EQ(write_ledger(), Status::kOk);
}

TEST_F(QueueDrainTest, ChangesOfASilentHostFailUntilItIsDrainedEvenAfterARestart) {
  while (lock_guard() != Status::kOk) continue;
  restart_server();
  kernel_->establish_session();
  kernel_->complete_reclaims();
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kIo);
  answer_probes(0);
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kOk);
}

TEST_F(QueueDrainTest, OverdueHostCreatesAFileOnlyInTheRetryOfALiveProgram) {
  while (lock_guard() != Status::kOk) continue;
  EXPECT_EQ(kernel_->get_reply(kernel_->send_truncating_open("ledger")).status, Status::kIo);
  EXPECT_EQ(kernel_->get_reply(kernel_->send_open("new")).status, Status::kDelay);
  advance_time(100ms);
  EXPECT_EQ(kernel_->get_reply(kernel_->send_open("new")).status, Status::kOk);
}

TEST_F(UndrainedResendTest, ChangesOfASilentHostSucceedIfNoLockHasWaited) {
  recover_state();
  advance_time(kLease - 1s);
  EXPECT_EQ(write_ledger(), Status::kOk);
}

/// The server is one group of a cluster, and the test is the others.
class PeerDrainTest : public KernelClientGuardTest {
 protected:
  PeerDrainTest() { server->set_has_peer_groups(true); }

  void restart_group() {
    restart_server();
    server->set_has_peer_groups(true);
  }
  void confirm_request() { server->confirm_peer_drain(server->list_peer_drains().at(0)); }
  /// Serves another group's request, and returns whether that ends within `duration`.
  bool drain_host(Duration duration) {
    const uint64_t serial = server->request_drain(fence_id_);
    for (const TimePoint end = now + duration; now < end; advance_time(10ms)) {
      store->run_pending_tasks();
      if (server->settle_drain(fence_id_, serial)) return true;
    }
    return false;
  }

  const uint64_t fence_id_ = store->list_rows<KernelHostRow>().at(0).key.id;
};

TEST_F(PeerDrainTest, UnlockWaitsForTheOtherGroups) {
  EXPECT_EQ(wait_for_status(*kernel_, send_unlock()), Status::kDelay);
  EXPECT_EQ(server->list_peer_drains().at(0).fence_id, fence_id_);
  confirm_request();
  EXPECT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);
  EXPECT_TRUE(server->list_peer_drains().empty());
}

TEST_F(PeerDrainTest, NewHostGetsNoFilehandleBeforeItIsRegistered) {
  server->set_peer_work_handler([] {}, /*registers_hosts=*/true);
  const std::vector<uint64_t> earlier_ids = server->list_hosts();
  TestClient& laptop = add_client("Linux NFSv4.1 laptop");
  const uint32_t open = laptop.send_open("guard");
  server->confirm_hosts(earlier_ids);
  advance_time(100ms);
  EXPECT_FALSE(laptop.has_reply(open));
  EXPECT_EQ(kernel_->call_server(PutRootFhArgs{}).status, Status::kOk);
  server->confirm_hosts(server->list_hosts());
  EXPECT_EQ(wait_for_status(laptop, open), Status::kOk);
}

TEST_F(PeerDrainTest, ReclaimDoesNotWaitForARegistration) {
  restart_group();
  server->set_peer_work_handler([] {}, /*registers_hosts=*/true);
  reclaim_opens();
  EXPECT_FALSE(server->has_unregistered_hosts());
}

TEST_F(PeerDrainTest, DowngradeWaitsForTheOtherGroups) {
  const uint32_t downgrade = kernel_->send_lock(guard_, 0, LockType::kRead);
  advance_time(500ms);
  EXPECT_FALSE(kernel_->has_reply(downgrade));
  confirm_request();
  EXPECT_EQ(wait_for_status(*kernel_, downgrade), Status::kOk);
}

TEST_F(PeerDrainTest, EarlierRequestDoesNotServeALaterUnlock) {
  const uint32_t downgrade = kernel_->send_lock(guard_, 0, LockType::kRead);
  const DrainRequest request = server->list_peer_drains().at(0);
  const uint32_t unlock = send_unlock();
  server->confirm_peer_drain(request);
  EXPECT_EQ(wait_for_status(*kernel_, downgrade), Status::kOk);
  EXPECT_EQ(wait_for_status(*kernel_, unlock), Status::kDelay);
}

TEST_F(PeerDrainTest, OtherClientsUnlockWithoutARequest) {
  TestClient& clerk = add_client("clerk");
  clerk.unlock_record(clerk.open_file("guard"), 1);
  EXPECT_TRUE(server->list_peer_drains().empty());
}

TEST_F(PeerDrainTest, UnreclaimedLockWaitsForTheOtherGroups) {
  restart_group();
  reclaim_opens();
  kernel_->complete_reclaims();
  TestClient& clerk = add_client("clerk");
  const OpenFile guard = clerk.open_file("guard");
  EXPECT_EQ(wait_for_status(clerk, clerk.send_lock(guard, 0)), Status::kGrace);
  confirm_request();
  EXPECT_EQ(wait_for_status(clerk, clerk.send_lock(guard, 0)), Status::kOk);
}

TEST_F(PeerDrainTest, HostWithoutASessionIsDrained) {
  EXPECT_TRUE(server->settle_drain(fence_id_ + 1, server->request_drain(fence_id_ + 1)));
}

TEST_F(PeerDrainTest, HostThatHasYetToReturnAfterARestartIsAwaitedForALease) {
  restart_group();
  EXPECT_FALSE(drain_host(kLease - 1s));
  EXPECT_TRUE(drain_host(2s));
}

TEST_F(PeerDrainTest, DrainByBootIdCoversEachHostName) {
  const uint64_t boot_id = store->list_rows<KernelBootRow>().at(0).row.boot_id;
  TestClient& job = add_client("Linux NFSv4.2 job-17");
  job.answers_probes = false;
  const uint64_t serial = server->request_drain(boot_id);
  advance_time(1s);
  EXPECT_FALSE(server->settle_drain(boot_id, serial));
  job.answers_probes = true;
  advance_time(1s);
  EXPECT_TRUE(server->settle_drain(boot_id, serial));
}

TEST_F(PeerDrainTest, EarlierBootOfAHostDelaysNoDrain) {
  advance_time(kLease + 1s);
  server->set_has_peer_groups(false);
  ++kernel_->verifier[0];
  kernel_->establish_session();
  EXPECT_TRUE(drain_host(20ms));
  // It was another network namespace.
  --kernel_->verifier[0];
  kernel_->establish_session();
  kernel_->complete_reclaims();
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kIo);
}

TEST_F(PeerDrainTest, RestartKeepsTheDelayedRenameOfAHostWithoutOpenFiles) {
  TestClient& renamer = add_client("Linux NFSv4.2 renamer");
  restart_group();
  renamer.establish_session();
  renamer.complete_reclaims();
  ASSERT_EQ(wait_for_status(renamer, send_rename(renamer)), Status::kGrace);
  restart_group();
  reclaim_opens();
  kernel_->complete_reclaims();
  renamer.establish_session();
  renamer.complete_reclaims();
  const auto hosts = store->list_rows<KernelHostRow>();
  const uint64_t fence_id = hosts.at(hosts.at(0).key.id == fence_id_ ? 1 : 0).key.id;
  const uint64_t serial = server->request_drain(fence_id);
  advance_time(2s);
  EXPECT_FALSE(server->settle_drain(fence_id, serial));
  ASSERT_EQ(renamer.get_reply(send_rename(renamer)).status, Status::kOk);
  advance_time(kMaxRenamePause, {&renamer});
  EXPECT_TRUE(server->settle_drain(fence_id, serial));
}

class KernelFenceTest : public KernelClientGuardTest {
 protected:
  /// Another client asks for the lock after the kernel client has been silent for a lease.
  Status take_lock() {
    advance_time(kLease + 1s);
    TestClient& clerk = add_client("clerk " + std::to_string(++clerk_count_));
    return clerk.lock_record(clerk.open_file("guard"), 0);
  }
  void lose_lock() {
    ASSERT_EQ(take_lock(), Status::kOk);
    kernel_->establish_session();
    ASSERT_EQ(reclaim_guard(), Status::kIo);
    kernel_->complete_reclaims();
  }
  Status reclaim_guard() { return kernel_->get_reply(kernel_->send_reclaim(guard_)).status; }
  Status reconnect_and_change() {
    kernel_->establish_session();
    kernel_->complete_reclaims();
    return create_directory(*kernel_, "directory");
  }
  /// As Linux after NFS4ERR_BADSESSION, presents the stale client ID before a CREATE_SESSION.
  void recover_session() {
    kernel_->replace_connection();
    const uint32_t xid = kernel_->send_without_sequence(CreateSessionArgs{kernel_->client_id});
    ASSERT_EQ(kernel_->get_reply(xid).status, Status::kStaleClientid);
    kernel_->create_session();
  }
  static void unmount_server(TestClient& client) {
    for (const uint32_t xid :
         {client.send_without_sequence(DestroySessionArgs{client.session_id}),
          client.send_without_sequence(DestroyClientidArgs{client.client_id})}) {
      ASSERT_EQ(client.get_reply(xid).status, Status::kOk);
    }
  }
  void confirm_fences() { server->confirm_fences(std::array{server->get_own_fences().version}); }

  int clerk_count_ = 0;
};

TEST_F(KernelFenceTest, EveryChangeFailsButReadsContinue) {
  lose_lock();
  const WriteArgs write{kAnonymousStateid, 0, Stability::kFileSync, "old"};
  EXPECT_EQ(kernel_->get_reply(send_rename(*kernel_)).status, Status::kIo);
  EXPECT_EQ(kernel_->call_server(PutRootFhArgs{}, RemoveArgs{"ledger"}).status, Status::kIo);
  EXPECT_EQ(kernel_->call_server(PutFhArgs{ledger_.filehandle}, write).status, Status::kIo);
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kIo);
  EXPECT_EQ(kernel_->get_reply(kernel_->send_open("ledger")).status, Status::kIo);
  EXPECT_EQ(kernel_->get_reply(kernel_->send_open("new", kShareRead)).status, Status::kIo);
  EXPECT_EQ(kernel_->get_reply(kernel_->send_open("ledger", kShareRead)).status, Status::kOk);
}

TEST_F(KernelFenceTest, OutlastsRestartsTimeAndANewCertificate) {
  lose_lock();
  advance_time(4 * kLease, {kernel_});
  restart_server();
  kernel_->peer_identity = "CN=renewed";
  EXPECT_EQ(reconnect_and_change(), Status::kIo);
}

TEST_F(KernelFenceTest, NewCertificateDoesNotHideAMissedGracePeriod) {
  restart_server();
  advance_time(kLease + 1s);
  kernel_->peer_identity = "CN=renewed";
  kernel_->establish_session();
  EXPECT_EQ(reclaim_guard(), Status::kIo);
}

TEST_F(KernelFenceTest, RefusedReclaimOfALockFences) {
  TestClient& clerk = add_client("clerk");
  const OpenFile other = clerk.open_file("guard");
  restart_server();
  clerk.establish_session();
  ASSERT_EQ(clerk.lock_record(clerk.get_opened_file(clerk.send_reclaim(other)), 0, LockType::kWrite,
                              true),
            Status::kOk);
  reclaim_opens();
  EXPECT_EQ(kernel_->lock_record(guard_, 0, LockType::kWrite, true), Status::kReclaimConflict);
  kernel_->complete_reclaims();
  EXPECT_EQ(write_ledger(), Status::kIo);
}

TEST_F(KernelFenceTest, EndsAtAnUnmount) {
  lose_lock();
  for (const uint32_t xid :
       {kernel_->send_without_sequence(DestroySessionArgs{kernel_->session_id}),
        kernel_->send_without_sequence(DestroyClientidArgs{kernel_->client_id})}) {
    ASSERT_EQ(kernel_->get_reply(xid).status, Status::kOk);
  }
  restart_server();
  EXPECT_EQ(reconnect_and_change(), Status::kOk);
}

TEST_F(KernelFenceTest, EndsAtARebootButNotWhenLinuxPurgesItsState) {
  lose_lock();
  const Verifier boot_verifier = kernel_->verifier;
  kernel_->verifier.fill(0xff);
  advance_time(kLease + 1s);
  kernel_->establish_session();
  kernel_->verifier = boot_verifier;
  EXPECT_EQ(reconnect_and_change(), Status::kIo);

  advance_time(kLease + 1s);
  ++kernel_->verifier[0];
  EXPECT_EQ(reconnect_and_change(), Status::kOk);
  const std::vector<FenceReport> fences = server->list_fences();
  ASSERT_EQ(fences.size(), 1) << "that of the earlier boot";
  EXPECT_EQ(fences[0].client.client_id, 0);
}

TEST_F(KernelFenceTest, OutlastsAMountFromAnotherNetworkNamespace) {
  ASSERT_EQ(take_lock(), Status::kOk);
  TestClient container{*this, kOwner};
  ++container.verifier[0];
  container.establish_session();
  unmount_server(container);
  EXPECT_EQ(reconnect_and_change(), Status::kIo);
}

TEST_F(KernelFenceTest, AnotherVerifierWithTheCertificateFencesTheLockHolder) {
  kernel_ = &add_client("Linux NFSv4.1 laptop");
  unmount_server(*kernel_);
  kernel_->peer_identity = "CN=laptop";
  ASSERT_EQ(reconnect_and_change(), Status::kOk);
  ASSERT_EQ(kernel_->lock_record(kernel_->open_file("guard"), 1), Status::kOk);
  ++kernel_->verifier[0];
  kernel_->establish_session();
  --kernel_->verifier[0];
  kernel_->establish_session();
  kernel_->complete_reclaims();
  EXPECT_EQ(create_directory(*kernel_, "other"), Status::kIo);
}

TEST_F(KernelFenceTest, KeepsOnlyTheLatestEarlierBootsOfAHost) {
  for (int boot_count = 0; boot_count < 8; ++boot_count) {
    advance_time(kLease + 1s);
    ++kernel_->verifier[0];
    kernel_->establish_session();
    kernel_->complete_reclaims();
    ASSERT_EQ(kernel_->lock_record(kernel_->open_file("guard"), 0), Status::kOk);
  }
  EXPECT_EQ(server->list_fences().size(), 4);
  EXPECT_EQ(store->list_rows<KernelHostRow>().size(), 4);
}

TEST_F(KernelFenceTest, EndsOnlyAtTheUnmountOfTheMountThatHadTheLock) {
  ASSERT_EQ(take_lock(), Status::kOk);
  restart_server();
  TestClient second_mount{*this, kOwner};
  second_mount.establish_session();
  unmount_server(second_mount);
  ASSERT_EQ(server->list_fences().size(), 1);
  recover_session();
  restart_server();
  recover_session();
  unmount_server(*kernel_);
  EXPECT_TRUE(server->list_fences().empty());
}

TEST_F(KernelFenceTest, EndsAtAnUnmountWithTheClientIdFromBeforeARestart) {
  lose_lock();
  restart_server();
  const auto destroy_client_id = [&](ClientId client_id) {
    kernel_->replace_connection();
    return kernel_->get_reply(kernel_->send_without_sequence(DestroyClientidArgs{client_id}))
        .status;
  };
  EXPECT_EQ(destroy_client_id(kernel_->client_id + 1), Status::kStaleClientid);
  ASSERT_EQ(server->list_fences().size(), 1);
  EXPECT_EQ(destroy_client_id(kernel_->client_id), Status::kStaleClientid);
  EXPECT_TRUE(server->list_fences().empty());
}

TEST_F(KernelFenceTest, OutlastsTheStaleUnmountOfAMountThatSharedItsClientId) {
  lose_lock();
  TestClient second_mount{*this, kOwner};
  second_mount.establish_session();
  ASSERT_EQ(second_mount.client_id, kernel_->client_id);
  restart_server();
  second_mount.replace_connection();
  const uint32_t xid =
      second_mount.send_without_sequence(DestroyClientidArgs{second_mount.client_id});
  EXPECT_EQ(second_mount.get_reply(xid).status, Status::kStaleClientid);
  EXPECT_EQ(server->list_fences().size(), 1);
}

TEST_F(KernelFenceTest, ClientIdIsSharedBeforeItsFirstSessionIsUsed) {
  lose_lock();
  restart_server();
  recover_session();
  TestClient second_mount{*this, kOwner};
  second_mount.establish_session();
  ASSERT_EQ(second_mount.client_id, kernel_->client_id);
  second_mount.complete_reclaims();
  restart_server();
  second_mount.replace_connection();
  const uint32_t xid =
      second_mount.send_without_sequence(DestroyClientidArgs{second_mount.client_id});
  EXPECT_EQ(second_mount.get_reply(xid).status, Status::kStaleClientid);
  EXPECT_EQ(server->list_fences().size(), 1);
}

TEST_F(KernelFenceTest, FenceWithoutAStoredMountStaysUntilARecoveredMountEnds) {
  ASSERT_EQ(take_lock(), Status::kOk);
  for (const auto& [key, row] : store->list_rows<KernelMountRow>())
    store->erase_row<KernelMountRow>(key);
  add_client("other").open_file("durable");
  restart_server();
  TestClient second_mount{*this, kOwner};
  second_mount.establish_session();
  unmount_server(second_mount);
  recover_session();
  kernel_->complete_reclaims();
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kIo);
  unmount_server(*kernel_);
  EXPECT_TRUE(server->list_fences().empty());
}

TEST_F(KernelFenceTest, CoversTheOtherHostNamesOfOneBoot) {
  lose_lock();
  EXPECT_EQ(create_directory(add_client("Linux NFSv4.2 job-17"), "directory"), Status::kIo);
  TestClient laptop{*this, "Linux NFSv4.2 laptop"};
  ++laptop.verifier[0];
  laptop.establish_session();
  laptop.complete_reclaims();
  EXPECT_EQ(create_directory(laptop, "directory"), Status::kOk);
}

/// The group has been restored without its lock users, and the others have named its hosts.
class FormerHostTest : public KernelFenceTest {
 protected:
  FormerHostTest() {
    for (const auto& [key, row] : store->list_rows<KernelClientRow>())
      store->erase_row<KernelClientRow>(key);
    TestClient& other = add_client("other");
    for (const auto& [key, row] : store->list_rows<ClientRow>()) store->erase_row<ClientRow>(key);
    record_unknown_clients(*store);
    EXPECT_EQ(create_directory(other, "durable"), Status::kOk);
    restart_server();
    server->set_has_peer_groups(true);
  }

  bool has_grace_ended() {
    advance_time(1s);
    return !server->get_grace_report().is_active;
  }

  const std::vector<uint64_t> host_ids_ = server->list_hosts();
};

TEST_F(FormerHostTest, GracePeriodEndsOnlyAfterEveryGroupHasTheFence) {
  advance_time(kLease);
  EXPECT_FALSE(has_grace_ended());
  server->set_former_hosts(host_ids_);
  EXPECT_FALSE(has_grace_ended());
  EXPECT_EQ(server->get_own_fences().fence_ids, host_ids_);
  confirm_fences();
  EXPECT_TRUE(has_grace_ended());

  add_client("clerk").open_file("durable file");
  restart_server();
  recover_session();
  kernel_->complete_reclaims();
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kIo);
  unmount_server(*kernel_);
  EXPECT_TRUE(server->list_fences().empty());
}

TEST_F(FormerHostTest, HostThatReturnsWithoutOpenFilesIsNotFenced) {
  recover_session();
  kernel_->complete_reclaims();
  server->set_former_hosts(host_ids_);
  advance_time(kLease);
  EXPECT_TRUE(has_grace_ended());
  EXPECT_TRUE(server->list_fences().empty());
}

TEST_F(KernelFenceTest, EndsWhenAnAdministratorClearsIt) {
  lose_lock();
  const std::vector<FenceReport> fences = server->list_fences();
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].client.client_id, kernel_->client_id);
  EXPECT_FALSE(server->clear_fence(fences[0].fence_id + 1));
  EXPECT_TRUE(server->clear_fence(fences[0].fence_id));
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kOk);
}

TEST_F(KernelFenceTest, ExpiryWithoutALockDoesNotFence) {
  ASSERT_EQ(kernel_->get_reply(send_unlock()).status, Status::kOk);
  ASSERT_EQ(take_lock(), Status::kOk);
  EXPECT_EQ(write_ledger(), Status::kOk);
}

TEST_F(KernelFenceTest, EveryClientMayBeALockUserAfterAnUpgrade) {
  for (const auto& [key, row] : store->list_rows<KernelClientRow>()) {
    store->erase_row<KernelClientRow>(key);
  }
  store->erase_row<LockUsersRecordedRow>({});
  add_client("clerk").open_file("durable");
  restart_server();
  advance_time(kLease + 1s);
  add_client("other").open_file("durable");
  restart_server();
  kernel_->establish_session();
  EXPECT_EQ(reclaim_guard(), Status::kIo);
}

TEST_F(KernelFenceTest, ExpiredLockPassesOnOnlyAfterEveryGroupHasTheFence) {
  server->set_has_peer_groups(true);
  const uint64_t previous_version = server->get_own_fences().version;
  EXPECT_EQ(take_lock(), Status::kDenied);
  server->confirm_fences(std::array{server->get_own_fences().version, previous_version});
  EXPECT_EQ(take_lock(), Status::kDenied);
  confirm_fences();
  EXPECT_EQ(take_lock(), Status::kOk);
}

TEST_F(KernelFenceTest, GracePeriodEndsOnlyAfterEveryGroupHasTheFence) {
  server->set_has_peer_groups(true);
  advance_time(12 * kLease);  // Without peer groups, a restart would no longer wait for it.
  const uint64_t previous_version = server->get_own_fences().version;
  restart_server();
  server->set_has_peer_groups(true);
  advance_time(kLease + 1s);
  server->confirm_fences(std::array{previous_version + 1});
  advance_time(1s);
  EXPECT_EQ(server->get_statistics().files_in_grace, 2);
  confirm_fences();
  advance_time(1s);
  EXPECT_EQ(server->get_statistics().files_in_grace, 0);
}

TEST_F(KernelFenceTest, RevokedClientRecoversOnlyAfterEveryGroupHasTheFence) {
  server->set_has_peer_groups(true);
  ASSERT_TRUE(server->revoke_client(kernel_->client_id));
  kernel_->establish_session();
  EXPECT_EQ(reclaim_guard(), Status::kDelay);
  confirm_fences();
  EXPECT_EQ(reclaim_guard(), Status::kIo);
}

TEST_F(KernelFenceTest, ImportedFenceLastsUntilItsGroupWithdrawsIt) {
  lose_lock();
  const std::vector<uint64_t> fence_ids = server->get_own_fences().fence_ids;
  ASSERT_TRUE(server->clear_fence(server->list_fences().at(0).fence_id));
  server->import_fences("east", fence_ids, 0);
  add_client("other").open_file("durable");
  restart_server();
  const uint64_t previous_version = server->get_own_fences().version;
  // As from a restored etcd.
  for (const uint64_t version : {previous_version, previous_version, uint64_t{0}, UINT64_MAX}) {
    server->import_fences("east", {}, version);
  }
  server->import_fences("west", {}, server->get_own_fences().version);
  EXPECT_EQ(reconnect_and_change(), Status::kIo);
  server->import_fences("east", {}, server->get_own_fences().version);
  EXPECT_EQ(create_directory(*kernel_, "directory"), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
