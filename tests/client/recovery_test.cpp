#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// The holder reaches the server through a proxy. The parameter enables delegations.
class RecoveryTest : public ClientFixture, public testing::WithParamInterface<bool> {
 protected:
  explicit RecoveryTest(int lease_seconds = 90) : ClientFixture({.lease_seconds = lease_seconds}) {}
  ~RecoveryTest() override { clients_.clear(); }

  TcpProxy proxy_{server_.get_address()};
  Client& holder_ = connect_client({.addresses = {proxy_.get_address()},
                                    .use_delegations = GetParam(),
                                    .on_event = events_.make_handler()});
  File file_ = open_file(holder_);
};

class ExpiryTest : public RecoveryTest {
 protected:
  ExpiryTest() : RecoveryTest(3) {}
};

const auto kNameArbiter = [](const auto& info) { return info.param ? "Local" : "Server"; };
INSTANTIATE_TEST_SUITE_P(Arbiters, RecoveryTest, testing::Bool(), kNameArbiter);
INSTANTIATE_TEST_SUITE_P(Arbiters, ExpiryTest, testing::Bool(), kNameArbiter);

TEST_P(RecoveryTest, ReclaimsEveryLockAfterARestart) {
  constexpr uint64_t kFileCount = 200;
  constexpr uint64_t kLargeLockCount = 1500;
  std::vector<File> files;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const File& file = files.emplace_back(open_file(holder_, std::to_string(index)));
    get_value(file.lock({get_record(0)}));
    get_value(file.lock({get_record(1), LockType::kShared, {2}}));
  }
  for (uint64_t index = 0; index < kLargeLockCount; ++index) {
    get_value(file_.lock({get_record(2 * index)}));
  }
  server_.restart();
  ASSERT_TRUE(events_.wait_for_event(EventType::kRecovered));
  EXPECT_THAT(events_.get_types(), ElementsAre(EventType::kDisconnected, EventType::kRecovered));
  EXPECT_EQ(holder_.get_statistics().reclaimed_lock_count, 2 * kFileCount + kLargeLockCount);
  EXPECT_EQ(file_.is_delegated(), GetParam());

  Client& other = connect_client();
  EXPECT_FALSE(open_file(other).lock(make_try_lock(get_record(2 * kLargeLockCount - 2))));
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const File file = open_file(other, std::to_string(index));
    EXPECT_EQ(get_error_code(file.lock(make_try_lock(get_record(0)))), ErrorCode::kWouldBlock);
    EXPECT_EQ(get_error_code(file.lock(make_try_lock(get_record(1)))), ErrorCode::kWouldBlock);
    EXPECT_TRUE(file.lock(make_try_lock(get_record(1), LockType::kShared)));
  }
}

TEST_P(RecoveryTest, RetransmitsACallWhoseReplyWasLost) {
  proxy_.hold_traffic(Direction::kToClient);
  PendingResult<File> open;
  holder_.open_async("new", {.creation = Creation::kCreateNew, .first_lock = LockRequest{}},
                     open.make_callback());
  ASSERT_TRUE(wait_until([&] { return proxy_.get_buffered_byte_count(Direction::kToClient) > 0; }));
  proxy_.cut_connections();
  proxy_.release_traffic();
  const File file = get_value(open.wait_for_result());
  EXPECT_GE(holder_.get_statistics().retransmission_count, 1);
  EXPECT_EQ(holder_.get_statistics().recovery_count, 0);
  // With a delegation, this also needs the backchannel on the new connection.
  EXPECT_EQ(get_error_code(open_undelegated("new").lock(make_try_lock({}))),
            ErrorCode::kWouldBlock);
}

TEST_P(RecoveryTest, RepeatsAnExclusiveCreationAcrossARestart) {
  proxy_.hold_traffic(Direction::kToClient);
  PendingResult<File> open;
  holder_.open_async("new", {.creation = Creation::kCreateNew}, open.make_callback());
  ASSERT_TRUE(wait_until([&] { return proxy_.get_buffered_byte_count(Direction::kToClient) > 0; }));
  server_.restart();
  proxy_.cut_connections();
  proxy_.release_traffic();
  EXPECT_TRUE(open.wait_for_result());
}

TEST_P(RecoveryTest, KeepsUnstableWritesInOrderAcrossARestart) {
  get_value(file_.lock({}));
  get_value(write_text(file_, 0, "aaaaaa", Stability::kUnstable));
  get_value(write_text(file_, 2, "bb"));
  get_value(write_text(file_, 3, "cc", Stability::kUnstable));
  server_.restart();
  EXPECT_EQ(read_text(file_, 0, 9), "aabcca");
  get_value(file_.unlock({}));
  EXPECT_EQ(read_text(open_undelegated(), 0, 9), "aabcca");
}

TEST_P(RecoveryTest, TimesOutWhileTheServerIsDown) {
  server_.kill();
  EXPECT_EQ(get_error_code(holder_.open("other", {.timeout = 20ms})), ErrorCode::kTimedOut);
  EXPECT_EQ(file_.lock({.range = get_record(0), .timeout = 20ms}).has_value(), GetParam());
  server_.start();
  EXPECT_EQ(open_undelegated().lock(make_try_lock(get_record(0))).has_value(), !GetParam());
}

TEST_P(ExpiryTest, ReportsLostLocksAndRefusesLaterWrites) {
  get_value(file_.lock({get_record(0)}));
  proxy_.hold_traffic();
  const File successor = open_undelegated();
  get_value(successor.lock({get_record(0)}));
  const std::chrono::nanoseconds grant_time = BootClock::now().time_since_epoch();
  get_value(write_text(successor, 0, "successor"));
  EXPECT_EQ(get_error_code(file_.lock({.range = get_record(1), .timeout = 20ms})),
            ErrorCode::kTimedOut);

  proxy_.release_traffic();
  EXPECT_EQ(get_error_code(write_text(file_, 0, "stale")), ErrorCode::kLockLost);
  EXPECT_EQ(get_error_code(file_.lock({get_record(1)})), ErrorCode::kLockLost);
  EXPECT_TRUE(file_.is_lost());
  EXPECT_EQ(read_text(open_file(holder_), 0, 9), "successor");
  EXPECT_LT(file_.get_lease_deadline(), grant_time);
  EXPECT_EQ(holder_.get_statistics().lost_lock_count, 1);
  ASSERT_TRUE(events_.wait_for_event(EventType::kLeaseRestored));
  const std::vector<EventType> types = events_.get_types();
  const auto find_event = [&](EventType type) {
    return std::find(types.begin(), types.end(), type);
  };
  EXPECT_LT(find_event(EventType::kLeaseExpired), find_event(EventType::kLocksLost));
  EXPECT_NE(find_event(EventType::kLocksLost), types.end());
}

TEST_P(ExpiryTest, KeepsLocksThatNobodyClaimedDuringThePartition) {
  get_value(file_.lock({get_record(0)}));
  proxy_.hold_traffic();
  ASSERT_TRUE(events_.wait_for_event(EventType::kLeaseExpired));
  PendingResult<Grantor> wait;
  file_.lock_async({get_record(1)}, wait.make_callback());
  EXPECT_FALSE(wait.is_ready());
  proxy_.release_traffic();
  EXPECT_TRUE(wait.wait_for_result());
  EXPECT_FALSE(open_undelegated().lock(make_try_lock(get_record(0))));
}

}  // namespace
}  // namespace rangefs::client
