#include <random>

#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kCounterCount = 3;

uint64_t read_counter(const File& file, uint64_t index) {
  uint64_t value = 0;
  get_value(file.read(get_record(index).offset, std::as_writable_bytes(std::span{&value, 1})));
  return value;
}

/// Returns false if the lock was not granted.
bool increment_counter(const File& file, std::minstd_rand& random) {
  constexpr std::array<Timeout, 3> kTimeouts{kNoWait, 1ms, kWaitForever};
  const uint64_t index = random() % kCounterCount;
  const auto lock = file.lock({.range = get_record(index), .timeout = kTimeouts[random() % 3]});
  if (!lock) {
    if (random() % 2 == 0) file.unlock_all_async({}, nullptr);
    EXPECT_THAT(lock.error().code, testing::AnyOf(ErrorCode::kWouldBlock, ErrorCode::kTimedOut,
                                                  ErrorCode::kRetryLater));
    return false;
  }
  const uint64_t value = read_counter(file, index) + 1;
  get_value(file.write(get_record(index).offset, std::as_bytes(std::span{&value, 1}),
                       random() % 2 == 0 ? Stability::kStable : Stability::kUnstable));
  const auto unlock_kind = random() % 3;
  if (unlock_kind == 0) {
    file.unlock_async(get_record(index), {}, nullptr);
  } else if (unlock_kind == 1) {
    file.unlock_all_async({}, nullptr);
  } else {
    get_value(file.unlock(get_record(index)));
  }
  return true;
}

class StressTest : public ClientFixture {
 protected:
  StressTest()
      : ClientFixture({.extra_arguments = {"--min-delegation-holdoff-ms", "1",
                                           "--max-delegation-holdoff-ms", "1"}}) {}
};

TEST_F(StressTest, LosesNoUpdateAcrossThreadsHandoffsDisconnectsAndRestarts) {
  TcpProxy proxy{server_.get_address()};
  const std::array clients{&connect_client({{proxy.get_address()}}),
                           &connect_client({{proxy.get_address()}})};
  get_value(open_file(*clients[0]).close());
  std::atomic<uint64_t> update_count = 0;
  std::vector<std::jthread> threads(4);
  for (size_t index = 0; index < threads.size(); ++index) {
    // One thread uses the second client, with pauses in which the first gets the delegation.
    threads[index] = std::jthread([&, index](const std::stop_token& stop_token) {
      std::minstd_rand random(index + 1);
      while (!stop_token.stop_requested()) {
        if (index == 0) std::this_thread::sleep_for(50ms);
        const File file = open_file(*clients[index == 0 ? 1 : 0]);
        for (int count = 0; count < 10; ++count) update_count += increment_counter(file, random);
        get_value(file.close());
      }
    });
  }
  for (int round = 1; round <= 16; ++round) {
    const uint64_t target_count = update_count + 150;
    ASSERT_TRUE(wait_until([&] { return update_count >= target_count; }));
    round % 4 == 0 ? server_.restart() : proxy.cut_connections();
  }
  EXPECT_TRUE(wait_until([&] {
    const Statistics statistics = clients[0]->get_statistics();
    return statistics.local_lock_count > 0 && statistics.handoff_count > 0;
  }));
  threads.clear();

  const File file = open_undelegated();
  uint64_t sum = 0;
  for (uint64_t index = 0; index < kCounterCount; ++index) sum += read_counter(file, index);
  EXPECT_EQ(sum, update_count);

  clients_.clear();
}

}  // namespace
}  // namespace rangefs::client
