// A holder that is cut off for longer than its lease.

#include <future>

#include "failures/failure_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

using client::ErrorCode;
using client::Grantor;

/// A holder locks record 0 and writes 1. The parameter tells whether it has a delegation.
class RevocationTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_EQ(get_value(lock_record(file_, 0)), GetParam() ? Grantor::kLocal : Grantor::kServer);
    get_value(write_record(file_, 0, 1, client::Stability::kUnstable));
  }

  void cut_off_holder() {
    proxy_.set_refusing(true);
    proxy_.cut_connections();
  }

  /// Another client locks record 0, writes 2 and unlocks. Then the server restarts.
  void update_record_and_restart() {
    const auto successor = connect_client(server_.get_address());
    const client::File file = open_file(*successor, "ledger");
    get_value(lock_record(file, 0));
    EXPECT_GT(BootClock::now().time_since_epoch(), file_.get_lease_deadline());
    get_value(write_record(file, 0, 2));
    get_value(file.unlock(get_record_range(0)));
    server_.restart();
  }

  void expect_lock_loss() {
    ASSERT_TRUE(wait_until([&] { return file_.is_lost(); }));
    EXPECT_EQ(get_error_code(write_record(file_, 0, 3)), ErrorCode::kLockLost);
    EXPECT_EQ(get_error_code(lock_record(file_, 1)), ErrorCode::kLockLost);
    EXPECT_EQ(holder_->get_statistics().lost_lock_count, 1);
    EXPECT_EQ(read_record(open_file(*connect_client(server_.get_address()), "ledger"), 0), 2);
  }

  ServerProcess server_{{.lease_seconds = kShortLeaseSeconds}};
  TcpProxy proxy_{server_.get_address()};
  std::unique_ptr<client::Client> holder_ = connect_client(proxy_.get_address(), GetParam());
  client::File file_ = open_file(*holder_, "ledger");
};

TEST_P(RevocationTest, RefusesWritesThatWereSentBeforeOrAfterTheLoss) {
  proxy_.hold_traffic();
  auto delayed_write = std::async(std::launch::async, [&] { return write_record(file_, 0, 4); });
  const auto successor = connect_client(server_.get_address());
  const client::File file = open_file(*successor, "ledger");
  get_value(lock_record(file, 0));
  EXPECT_GT(BootClock::now().time_since_epoch(), file_.get_lease_deadline());
  get_value(write_record(file, 0, 2));

  proxy_.release_traffic();
  EXPECT_EQ(get_error_code(delayed_write.get()), ErrorCode::kLockLost);
  expect_lock_loss();
  EXPECT_EQ(wait_for_lock_answer(server_, "ledger", 0), nfs::Status::kDenied);
  EXPECT_FALSE(file.is_lost());
}

TEST_P(RevocationTest, RejectsTheReclaimOfAnExpiredClient) {
  cut_off_holder();
  update_record_and_restart();
  proxy_.set_refusing(false);
  expect_lock_loss();
}

TEST_P(RevocationTest, RejectsTheReclaimOfAClientThatMissedAGracePeriod) {
  cut_off_holder();
  server_.restart();
  update_record_and_restart();
  proxy_.set_refusing(false);
  expect_lock_loss();
}

TEST_P(RevocationTest, KeepsTheLocksOfAnExpiredClientThatNobodyConflictedWith) {
  cut_off_holder();
  std::this_thread::sleep_for(std::chrono::seconds{kShortLeaseSeconds + 1});
  proxy_.set_refusing(false);
  get_value(write_record(file_, 0, 3));
  EXPECT_EQ(wait_for_lock_answer(server_, "ledger", 0), nfs::Status::kDenied);
}

INSTANTIATE_TEST_SUITE_P(Locks, RevocationTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Delegated" : "AtServer"; });

}  // namespace
}  // namespace rangefs
