// More waiters for one record in one client than it keeps at the server.

#include <deque>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

class WaitGroupTest : public ClientFixture {
 protected:
  static constexpr uint64_t kWaiterCount = 700;

  /// Owner `index + 1` waits for record 0.
  void start_waiters(const File& file) {
    for (uint64_t index = 0; index < kWaiterCount; ++index) {
      request_ids_.push_back(file.lock_async({get_record(0), LockType::kExclusive, {index + 1}},
                                             results_.emplace_back().make_callback()));
    }
  }

  std::deque<PendingResult<Grantor>> results_;
  std::vector<RequestId> request_ids_;
};

TEST_F(WaitGroupTest, ServesDeferredCallsInOrderOfArrival) {
  const File file = open_file(connect_client());
  get_value(file.lock({get_record(0)}));
  start_waiters(file);
  get_value(file.unlock(get_record(0)));
  for (uint64_t index = 0; index < kWaiterCount; ++index) {
    get_value(results_[index].wait_for_result());
    get_value(file.unlock(get_record(0), {index + 1}));
  }
}

TEST_F(WaitGroupTest, DeferredCallsEndWithACancellationOrAClose) {
  const File holder = open_undelegated();
  get_value(holder.lock({get_record(0)}));
  Client& client = connect_client();
  const File file = open_file(client);
  start_waiters(file);
  client.cancel(request_ids_.back());
  EXPECT_EQ(get_error_code(results_.back().wait_for_result()), ErrorCode::kCancelled);
  results_.pop_back();
  get_value(file.close());
  for (auto& result : results_) {
    EXPECT_EQ(get_error_code(result.wait_for_result()), ErrorCode::kCancelled);
  }
}

TEST_F(WaitGroupTest, AnOwnerThatBlocksTheFirstCallsIsNotDeferred) {
  const File file = open_file(connect_client());
  const LockOwner last_owner{kWaiterCount};
  get_value(file.lock({{0, 1}}));
  start_waiters(file);
  get_value(file.lock(make_try_lock({1, 1}, LockType::kExclusive, last_owner.id)));
  get_value(file.unlock({0, 1}));
  get_value(results_.back().wait_for_result());
}

}  // namespace
}  // namespace rangefs::client
