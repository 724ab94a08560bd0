// A revocation lasts, and only a live request causes one.

#include "state/protocol_fixture.h"
#include "wire/extensions.h"

namespace rangefs::nfs {
namespace {

using namespace std::chrono_literals;
using LastingRevocationTest = ProtocolTest;

constexpr uint32_t kUndelegated = kShareBoth | kWantNoDelegation;

TEST_F(LastingRevocationTest, FencedClientBlocksItsFilesAfterARestartUntilItKnowsOfTheLoss) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  ASSERT_TRUE(server->revoke_client(holder.client_id));
  add_client("earlier");
  restart_server();

  TestClient& clerk = add_client("clerk");
  const uint32_t xid = clerk.send_open("ledger");
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(held)).status, Status::kNoGrace);
  EXPECT_FALSE(clerk.has_reply(xid));
  holder.complete_reclaims();
  EXPECT_EQ(clerk.get_reply(xid).status, Status::kOk);

  const OpenFile later = holder.open_file("later");
  restart_server();
  holder.establish_session();
  EXPECT_EQ(holder.get_reply(holder.send_reclaim(later)).status, Status::kOk);
}

TEST_F(LastingRevocationTest, RestartRevokesOnlyAMountThatHasNotConfirmedAProcessRevocation) {
  for (const bool is_confirmed : {false, true}) {
    const std::string name = is_confirmed ? "responsive" : "stopped";
    TestClient& mount = add_client(name);
    mount.call_server(ExtensionsArgs{kExtensionsVersion1 | kFeatureProcessRevocation});
    const OpenFile held = mount.open_file(name);
    ASSERT_TRUE(server->revoke_process(mount.client_id, 7));
    const ReceivedCallback callback = mount.take_callbacks().at(0);
    if (is_confirmed) mount.answer_callback(callback, Status::kOk);
    EXPECT_EQ(server->is_revocation_unconfirmed(mount.client_id, 7), !is_confirmed);
    mount.call_server();
    restart_server();
    mount.establish_session();
    EXPECT_EQ(mount.get_reply(mount.send_reclaim(held)).status,
              is_confirmed ? Status::kOk : Status::kNoGrace);
  }
}

TEST_F(LastingRevocationTest, ParkedTruncationOfAFencedClientFails) {
  TestClient& holder = add_client("holder");
  const OpenFile held = holder.open_file("ledger");
  TestClient& writer = add_client("writer");
  const uint32_t xid = writer.send_truncating_open("ledger");
  ASSERT_FALSE(writer.has_reply(xid));
  ASSERT_TRUE(server->revoke_client(writer.client_id));
  ASSERT_EQ(holder.return_delegation(held), Status::kOk);
  EXPECT_EQ(writer.get_reply(xid).status, Status::kExpired);
}

TEST_F(LastingRevocationTest, WaiterRevokesASilentHolderOnlyByAskingAgain) {
  TestClient& holder = add_client("holder");
  ASSERT_EQ(holder.lock_record(holder.open_file("ledger", kUndelegated), 0), Status::kOk);
  TestClient& waiter = add_client("waiter");
  const OpenFile file = waiter.open_file("ledger");
  const uint32_t xid = waiter.send_lock(file, 0, LockType::kBlockingWrite);
  advance_time(kLease + 1s, {&waiter});
  EXPECT_EQ(waiter.get_reply(xid).status, Status::kDenied);
  EXPECT_EQ(server->get_statistics().revocations, 0);
  EXPECT_EQ(waiter.take_callbacks().at(0).op, CallbackOp::kNotifyLock);
  EXPECT_EQ(waiter.lock_record(file, 0, LockType::kBlockingWrite), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
