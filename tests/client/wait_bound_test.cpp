// One call waits for one lease in all, also if it is queued behind other calls.

#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// `desktop_` has the delegation of `ledger_`, and `proxy_` can cut it off.
class CallWaitBoundTest : public ClientFixture {
 protected:
  static constexpr Duration kLease = 3s;

  CallWaitBoundTest() : ClientFixture({.lease_seconds = 3}) { use_ledger({}); }

  /// Keeps the desktop's ranges from becoming idle, and its lease fresh.
  void use_ledger(Duration duration) {
    const TimePoint end = BootClock::now() + duration;
    for (int count = 0; count < 16 || BootClock::now() < end; ++count) {
      get_value(ledger_.lock({get_record(8)}));
      get_value(ledger_.unlock(get_record(8)));
      get_value(desktop_.resolve_path("/"));
      std::this_thread::sleep_for(duration / 100);
    }
  }

  TcpProxy proxy_{server_.get_address()};
  TcpProxy data_proxy_{server_.get_address()};
  Client& desktop_ = connect_client({.addresses = {proxy_.get_address()}});
  Client& clerk_ = connect_client({.use_delegations = false});
  File ledger_ = open_file(desktop_);
  File visited_ = open_file(clerk_);

  void TearDown() override {
    proxy_.release_traffic();
    data_proxy_.release_traffic();
    clients_.clear();
  }
};

TEST_F(CallWaitBoundTest, ALockBehindAnUnlockThatWaitsForARecallGetsNoSecondLease) {
  const File held = open_file(connect_client({.addresses = {data_proxy_.get_address()}}), "data");
  const File data = open_file(clerk_, "data");
  get_value(visited_.lock({get_record(0)}));
  data_proxy_.hold_traffic();
  data.write_async(0, std::as_bytes(std::span{"new"}), Stability::kStable, [](const auto&) {});
  visited_.unlock_all_async({}, [](const auto&) {});
  PendingResult<Grantor> lock;
  visited_.lock_async({get_record(2)}, lock.make_callback());
  // The desktop's lease then ends long after the lock has waited for a lease.
  use_ledger(kLease / 3);
  proxy_.hold_traffic();
  EXPECT_EQ(get_result_errno(lock.wait_for_result()), EIO);
}

}  // namespace
}  // namespace rangefs::client
