// What a client may still do after it was cut off, or asleep, for longer than its lease.

#include <thread>

#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

class FencingTest : public ClientFixture {
 protected:
  explicit FencingTest(int lease_seconds = 2) : ClientFixture({.lease_seconds = lease_seconds}) {}
  ~FencingTest() override { clients_.clear(); }

  /// Cuts the laptop off until another client has had it revoked and has written to "ledger".
  void revoke_laptop() {
    proxy_.hold_traffic();
    const File successor = open_undelegated();
    get_value(successor.lock({}));
    get_value(write_text(successor, 0, "new"));
    get_value(successor.close());
    proxy_.release_traffic();
  }

  TcpProxy proxy_{server_.get_address()};
  Client& laptop_ =
      connect_client({.addresses = {proxy_.get_address()}, .on_event = events_.make_handler()});
  File ledger_ = open_file(laptop_);
  File notes_ = open_file(laptop_, "notes");
};

TEST_F(FencingTest, ClientThatLostNoLockContinuesWithItsCachesDropped) {
  get_value(ledger_.lock({get_record(0)}));
  get_value(write_text(ledger_, 0, "old"));
  EXPECT_EQ(read_text(ledger_, 0, 3), "old");
  get_value(ledger_.unlock(get_record(0)));
  revoke_laptop();
  EXPECT_EQ(read_text(ledger_, 0, 3), "new");
  EXPECT_TRUE(write_text(notes_, 0, "note"));
  get_value(ledger_.lock({get_record(0)}));
  EXPECT_FALSE(open_undelegated().lock(make_try_lock(get_record(0))));
  EXPECT_THAT(events_.get_types(), testing::Not(testing::Contains(EventType::kLocksLost)));
}

class LongLeaseFencingTest : public FencingTest {
 protected:
  LongLeaseFencingTest() : FencingTest(8) {}
};

TEST_F(LongLeaseFencingTest, ReopenThatWaitsForARecallDelaysNoOtherFile) {
  proxy_.hold_traffic();
  TcpProxy holder_proxy{server_.get_address()};
  Client& holder = connect_client({.addresses = {holder_proxy.get_address()}});
  File held = open_file(holder, "notes");
  ASSERT_TRUE(wait_until([&] {
    get_value(held.lock({get_record(0)}));
    get_value(held.unlock(get_record(0)));
    return held.is_delegated();
  }));
  get_value(held.lock({get_record(0)}));
  holder_proxy.hold_traffic();
  proxy_.release_traffic();

  // If this waited for "notes", it would end only with the revocation of the holder.
  get_value(ledger_.lock({get_record(0)}));
  holder_proxy.release_traffic();
  EXPECT_EQ(get_error_code(notes_.lock(make_try_lock(get_record(0)))), ErrorCode::kWouldBlock);
  get_value(held.close());
  holder.shut_down();
}

TEST_F(FencingTest, FileThatCannotBeOpenedAgainIsLostAlone) {
  proxy_.hold_traffic();
  Client& other = connect_client();
  get_value(other.remove(get_value(other.resolve_path("/")).handle, "notes"));
  const Handle handle{notes_.get_node().handle};
  ASSERT_TRUE(wait_until([&] { return !other.get_attributes(handle); }));
  revoke_laptop();
  EXPECT_EQ(read_text(ledger_, 0, 3), "new");
  EXPECT_EQ(get_error_code(write_text(notes_, 0, "note")), ErrorCode::kLockLost);
}

TEST_F(FencingTest, LossOfALockFencesFilesWithoutLocks) {
  get_value(ledger_.lock({get_record(0)}));
  revoke_laptop();
  EXPECT_EQ(get_error_code(write_text(notes_, 0, "stale")), ErrorCode::kLockLost);
  EXPECT_TRUE(ledger_.is_lost());
}

TEST_F(FencingTest, LockThatWasReleasedOnlyAfterItsLossFencesTheClient) {
  get_value(ledger_.lock({get_record(0)}));
  proxy_.hold_traffic();
  get_value(open_undelegated().lock({get_record(0)}));
  get_value(ledger_.unlock(get_record(0)));
  proxy_.release_traffic();
  EXPECT_EQ(get_error_code(write_text(notes_, 0, "stale")), ErrorCode::kLockLost);
}

TEST_F(FencingTest, LossOfAnUnstableWriteFencesTheClient) {
  get_value(write_text(notes_, 0, "note", Stability::kUnstable));
  proxy_.hold_traffic(Direction::kToServer);
  revoke_laptop();
  EXPECT_EQ(get_error_code(write_text(ledger_, 0, "stale")), ErrorCode::kLockLost);
}

TEST_F(FencingTest, SuspendedClientDelaysNobodyAndKeepsItsLocks) {
  get_value(ledger_.lock({get_record(0)}));
  get_value(write_text(notes_, 0, "note", Stability::kUnstable));
  get_value(laptop_.prepare_for_suspend(kTestTimeout));
  EXPECT_FALSE(open_file(laptop_, "opened late").is_delegated());
  proxy_.hold_traffic();

  Client& clerk = connect_client();
  const File shared = open_file(clerk);
  EXPECT_EQ(read_text(open_file(clerk, "notes"), 0, 4), "note");
  ASSERT_TRUE(events_.wait_for_event(EventType::kLeaseExpired));
  for (const auto end = BootClock::now() + 1500ms; BootClock::now() < end;) {
    get_value(shared.lock({get_record(1)}));
    get_value(shared.unlock(get_record(1)));
  }

  proxy_.release_traffic();
  laptop_.resume();
  EXPECT_TRUE(write_text(ledger_, 0, "awake"));
  EXPECT_FALSE(shared.lock(make_try_lock(get_record(0))));
  EXPECT_TRUE(open_file(laptop_, "opened awake").is_delegated());
}

TEST_F(FencingTest, OpenOfASuspendedClientPreventsNoDelegation) {
  get_value(ledger_.lock({get_record(0)}));
  get_value(laptop_.prepare_for_suspend(kTestTimeout));
  proxy_.hold_traffic();
  Client& clerk = connect_client();
  File notes = open_file(clerk, "notes");
  ASSERT_TRUE(wait_until([&] {
    get_value(notes.close());
    std::this_thread::sleep_for(1200ms);  // A close beside another holder starts a hold-off of 1 s.
    notes = open_file(clerk, "notes");
    return notes.is_delegated();
  }));
  get_value(notes.lock({get_record(0)}));

  proxy_.release_traffic();
  laptop_.resume();
  EXPECT_EQ(get_error_code(notes_.lock(make_try_lock(get_record(0)))), ErrorCode::kWouldBlock);
  EXPECT_TRUE(write_text(ledger_, 0, "awake"));
}

TEST_F(FencingTest, PreparationForSuspendTimesOutWithoutAServer) {
  proxy_.hold_traffic();
  EXPECT_EQ(get_error_code(laptop_.prepare_for_suspend(50ms)), ErrorCode::kTimedOut);
  proxy_.release_traffic();
}

}  // namespace
}  // namespace rangefs::client
