#include "storage/random_workload.h"

namespace rangefs {
namespace {

/// Runs one store through random crashes. After each one the store must equal, byte for byte, its
/// own earlier state at a position that is no older than the last durable one.
/// Returns whether that held each time.
bool survives_crashes(uint64_t seed, bool ignores_log_sync) {
  RandomWorkload workload{seed};
  const auto disk = std::make_shared<MemoryDisk>();
  disk->set_ignores_log_sync(ignores_log_sync);
  StoreOptions options = make_stepped_options(seed);
  options.log_bytes = uint64_t{64} << (10 + workload.draw(3));
  options.on_failure = [](const IoError&) {};
  auto store = unwrap(LogStore::open(disk, options));
  for (int crash_count = 0; crash_count < 6; ++crash_count) {
    std::map<LogPosition, std::string> states{{store->get_last_position(), describe_store(*store)}};
    if (workload.draw(2) == 0) disk->fail_after_operations(workload.draw(150));
    for (uint64_t count = workload.draw(150); count > 0; --count) {
      workload.mutate(*store);
      states[store->get_last_position()] = describe_store(*store);
      workload.run_random_tasks(*store);
      EXPECT_EQ(describe_store(*store), states.rbegin()->second);
    }
    const LogPosition durable_position = store->get_durable_position();
    store.reset();
    disk->clear_failures();
    if (workload.draw(4) != 0) disk->crash(workload.draw(1'000'000));
    if (workload.draw(2) == 0) {
      // A second power loss, during recovery or the replay that follows it.
      disk->fail_after_operations(workload.draw(8));
      if (const auto opened = LogStore::open(disk, options)) (*opened)->run_pending_tasks();
      disk->crash(workload.draw(1'000'000));
    }
    auto opened = LogStore::open(disk, options);
    if (!opened) return false;
    store = std::move(*opened);
    const std::string state = describe_store(*store);
    if (std::none_of(states.lower_bound(durable_position), states.end(),
                     [&](const auto& entry) { return entry.second == state; })) {
      return false;
    }
    EXPECT_TRUE(ignores_log_sync || store->get_last_position() > states.rbegin()->first);
  }
  return true;
}

TEST(CrashTest, RecoversAPrefixThatIncludesEveryDurableMutation) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ASSERT_TRUE(survives_crashes(seed, false));
  }
}

TEST(CrashTest, DetectsADiskThatIgnoresSyncs) {
  int violation_count = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) violation_count += !survives_crashes(seed, true);
  EXPECT_GT(violation_count, 0);
}

}  // namespace
}  // namespace rangefs
