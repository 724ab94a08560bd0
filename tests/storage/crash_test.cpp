#include "storage/random_workload.h"

namespace rangefs {
namespace {

struct CrashOptions {
  bool ignores_log_sync = false;
  bool grows_log = false;
};

/// Runs one store through random crashes. After each one the store must equal, byte for byte, its
/// own earlier state at a position that is no older than the last durable one.
/// Returns the final size of the log if that held each time, and otherwise 0.
uint64_t run_crashes(uint64_t seed, CrashOptions crash_options = {}) {
  const auto [ignores_log_sync, grows_log] = crash_options;
  RandomWorkload workload{seed};
  const auto disk = std::make_shared<MemoryDisk>();
  disk->set_ignores_log_sync(ignores_log_sync);
  StoreOptions options = make_stepped_options(seed);
  options.log_bytes = uint64_t{64} << (10 + workload.draw(3));
  if (grows_log) {
    options.log_bytes = 64 << 10;
    options.max_log_bytes = 512 << 10;
  }
  options.on_failure = [](const IoError&) {};
  auto store = unwrap(LogStore::open(disk, options));
  for (int crash_count = 0; crash_count < 6; ++crash_count) {
    std::map<LogPosition, std::string> states{{store->get_last_position(), describe_store(*store)}};
    if (workload.draw(2) == 0) disk->fail_after_operations(workload.draw(150));
    for (uint64_t count = workload.draw(150); count > 0; --count) {
      if (grows_log && workload.draw(10) == 0) {
        std::ignore = store->create_file(kRootFileId, fmt::format("{}-{}", crash_count, count), {});
      } else {
        workload.mutate(*store);
      }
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
    if (!opened) return 0;
    store = std::move(*opened);
    const std::string state = describe_store(*store);
    if (std::none_of(states.lower_bound(durable_position), states.end(),
                     [&](const auto& entry) { return entry.second == state; })) {
      return 0;
    }
    EXPECT_EQ(unwrap(store->check_allocation()), std::vector<std::string>{});
    EXPECT_TRUE(ignores_log_sync || store->get_last_position() > states.rbegin()->first);
  }
  return store->get_statistics().log_capacity_bytes;
}

TEST(CrashTest, RecoversAPrefixThatIncludesEveryDurableMutation) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ASSERT_GT(run_crashes(seed), 0);
  }
}

TEST(CrashTest, RecoversEveryDurableMutationWhileTheLogGrows) {
  int full_size_count = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const uint64_t log_size = run_crashes(seed, {.grows_log = true});
    ASSERT_GT(log_size, 0);
    full_size_count += log_size == 512 << 10;
  }
  EXPECT_GT(full_size_count, 10);
}

TEST(CrashTest, DetectsADiskThatIgnoresSyncs) {
  int violation_count = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    violation_count += run_crashes(seed, {.ignores_log_sync = true}) == 0;
  }
  EXPECT_GT(violation_count, 0);
}

}  // namespace
}  // namespace rangefs
