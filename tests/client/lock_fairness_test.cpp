#include <thread>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// The parameter enables delegations.
class LockFairnessTest : public ClientFixture, public testing::WithParamInterface<bool> {};

TEST_P(LockFairnessTest, StaggeredReadersDoNotStarveAWriter) {
  constexpr auto kHoldTime = 1500ms;
  const File file = open_file(connect_client({.use_delegations = GetParam()}));
  std::vector<std::jthread> readers;
  for (uint64_t owner_id = 1; owner_id <= 4; ++owner_id) {
    readers.emplace_back([&, owner_id](const std::stop_token& stop_token) {
      while (file.lock({get_record(0), LockType::kShared, {owner_id}}) &&
             !stop_token.stop_requested()) {
        std::this_thread::sleep_for(kHoldTime);
        get_value(file.unlock_all({owner_id}));
      }
    });
    std::this_thread::sleep_for(kHoldTime / 4);
  }
  EXPECT_TRUE(file.lock({.range = get_record(0), .timeout = 20s}));
  for (std::jthread& reader : readers) reader.request_stop();
  get_value(file.unlock_all());
}

TEST_P(LockFairnessTest, FreeRecordIsGrantedWhileAnOldLockBlocksAWholeFileWaiter) {
  const File file = open_file(connect_client({.use_delegations = GetParam()}));
  get_value(file.lock({get_record(5), LockType::kExclusive, {1}}));
  const std::jthread waiter{[&] { EXPECT_TRUE(file.lock({.owner = {2}})); }};
  // A request that yielded now would do so until the waiter's age is 16 s.
  std::this_thread::sleep_for(8500ms);
  EXPECT_TRUE(file.lock({.range = get_record(1), .owner = {3}, .timeout = 6s}));
  for (const uint64_t owner_id : {1, 3}) get_value(file.unlock_all({owner_id}));
}

INSTANTIATE_TEST_SUITE_P(Arbiters, LockFairnessTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Local" : "Server"; });

}  // namespace
}  // namespace rangefs::client
