// Threads of three clients work on unaligned records of one file, through a cache that is smaller
// than the file. A model in this process has what each record must contain and who has locked it.

#include <random>

#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kUnalignedSize = 1500;
constexpr uint64_t kRecordCount = 400;
constexpr uint64_t kMaxScanCount = 80;
constexpr size_t kCacheSize = 256 << 10;
constexpr int kExclusiveWeight = 1000;

/// The parameter is the offset of the first record.
class RecordStressTest : public ClientFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  RecordStressTest()
      : ClientFixture({.extra_arguments = {"--min-delegation-holdoff-ms", "1",
                                           "--max-delegation-holdoff-ms", "1"}}) {}

  static Range get_records(uint64_t first_index, uint64_t count = 1) {
    return {GetParam() + first_index * kUnalignedSize, count * kUnalignedSize};
  }

  void run_random_call(const File& file, std::minstd_rand& random) {
    const uint64_t index = random() % kRecordCount;
    const uint64_t choice = random() % 200;
    if (choice == 0) {
      truncate_records(file, kRecordCount - 1 - index % 16);
    } else if (choice < 10) {
      scan_records(file, index, std::min(kMaxScanCount, kRecordCount - index));
    } else if (choice < 140) {
      scan_records(file, index, 1);
    } else {
      update_record(file, index, random);
    }
    ++call_count_;
  }

  void scan_records(const File& file, uint64_t first_index, uint64_t count) {
    get_value(file.lock({get_records(first_index, count), LockType::kShared}));
    add_holders(first_index, count, 1);
    for (uint64_t index = first_index; index < first_index + count; ++index) {
      check_record(index, read_text(file, get_records(index).offset, kUnalignedSize));
    }
    add_holders(first_index, count, -1);
    get_value(file.unlock(get_records(first_index, count)));
  }

  std::atomic<uint64_t> call_count_ = 0;

 private:
  void update_record(const File& file, uint64_t index, std::minstd_rand& random) {
    const Range range = get_records(index);
    std::string text(kUnalignedSize, '?');
    text.resize(
        get_value(file.lock_and_read({range}, std::as_writable_bytes(std::span{text}))).byte_count);
    add_holders(index, 1, kExclusiveWeight);
    check_record(index, text);
    const uint64_t choice = random() % 16;
    values_[index] = static_cast<char>(choice == 0 ? 0 : 1 + random() % 100);
    text.assign(kUnalignedSize, values_[index]);
    const Stability stability = random() % 2 == 0 ? Stability::kStable : Stability::kUnstable;
    if (choice >= 8) {
      add_holders(index, 1, -kExclusiveWeight);
      return get_value(file.write_and_unlock(range, std::as_bytes(std::span{text}), stability));
    }
    get_value(choice == 0 ? file.deallocate(range)
                          : write_text(file, range.offset, text, stability));
    add_holders(index, 1, -kExclusiveWeight);
    get_value(file.unlock(range));
  }

  void truncate_records(const File& file, uint64_t first_index) {
    const Range range{get_records(first_index).offset, kToEndOfFile};
    get_value(file.lock({range}));
    add_holders(first_index, kRecordCount - first_index, kExclusiveWeight);
    get_value(file.set_size(range.offset));
    for (uint64_t index = first_index; index < kRecordCount; ++index) values_[index] = 0;
    add_holders(first_index, kRecordCount - first_index, -kExclusiveWeight);
    get_value(file.unlock(range));
  }

  void add_holders(uint64_t first_index, uint64_t count, int weight) {
    for (uint64_t index = first_index; index < first_index + count; ++index) {
      const int previous_weight = holder_weights_[index].fetch_add(weight);
      if (weight < 0) continue;
      EXPECT_LT(previous_weight, weight == 1 ? kExclusiveWeight : 1) << "index=" << index;
    }
  }

  /// A record past the end of the file has the value 0.
  void check_record(uint64_t index, const std::string& text) {
    const char expected = values_[index];
    EXPECT_EQ(std::ranges::count(text, expected),
              text.empty() && expected == 0 ? 0 : kUnalignedSize)
        << "index=" << index << " size=" << text.size();
  }

  std::array<std::atomic<char>, kRecordCount> values_{};
  std::array<std::atomic<int>, kRecordCount> holder_weights_{};
};

TEST_P(RecordStressTest, EachHolderIsAloneAndReadsTheLatestData) {
  TcpProxy proxy{server_.get_address()};
  const auto connect = [&]() -> Client& {
    return connect_client({.addresses = {proxy.get_address()}, .cache_size = kCacheSize});
  };
  Client& desktop = connect();
  get_value(open_file(desktop).close());
  std::vector<std::jthread> threads;
  for (uint32_t seed = 1; seed <= 3; ++seed) {
    threads.emplace_back([&, seed](const std::stop_token& stop_token) {
      std::minstd_rand random(seed + 100 * testing::UnitTest::GetInstance()->random_seed());
      while (!stop_token.stop_requested()) {
        const File file = open_file(desktop);
        for (int count = 0; count < 300; ++count) run_random_call(file, random);
      }
    });
  }
  threads.emplace_back([&, &visitor = connect()](const std::stop_token& stop_token) {
    std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed() + 4);
    while (!stop_token.stop_requested()) {
      const File file = open_file(visitor);
      for (uint64_t count = random() % 40; count > 0; --count) {
        run_random_call(file, random);
        std::this_thread::sleep_for(2ms);
      }
      get_value(file.close());
      std::this_thread::sleep_for(random() % 4 * 60ms);
    }
  });
  threads.emplace_back([&, &reader = connect()](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const File file = get_value(reader.open("ledger", {.access = Access::kRead}));
      for (uint64_t index = 0; index < 2 * kRecordCount; index += kMaxScanCount) {
        scan_records(file, index % kRecordCount, kMaxScanCount);
      }
      get_value(file.close());
      std::this_thread::sleep_for(200ms);
    }
  });
  for (int round = 1; round <= 4; ++round) {
    const uint64_t target_count = call_count_ + 500;
    ASSERT_TRUE(wait_until([&] { return call_count_ >= target_count; }));
    round % 2 == 0 ? server_.restart() : proxy.cut_connections();
  }
  EXPECT_TRUE(wait_until([&] {
    const Statistics statistics = desktop.get_statistics();
    return statistics.range_recall_count > 0 && statistics.cached_read_count > 0;
  }));
  threads.clear();
  scan_records(open_undelegated(), 0, kRecordCount);
  clients_.clear();
}

INSTANTIATE_TEST_SUITE_P(Offsets, RecordStressTest,
                         testing::Values(0, (uint64_t{1} << 40) - 300'001));

}  // namespace
}  // namespace rangefs::client
