#include <benchmark/benchmark.h>

#include <random>

#include "locks/lock_table.h"

namespace rangefs {
namespace {

constexpr uint64_t kRecordSize = 4096;

LockRange get_record_range(uint64_t index) {
  return {index * kRecordSize, (index + 1) * kRecordSize - 1};
}

/// Locks and unlocks a random free record while `state.range(0)` other records stay locked.
void lock_and_unlock_record(benchmark::State& state) {
  const uint64_t held_count = state.range(0);
  LockTable table;
  for (uint64_t index = 0; index < held_count; ++index) {
    (void)table.acquire_lock({OwnerId{index % 8}, get_record_range(4 * index), LockKind::kShared});
  }
  std::minstd_rand random(1);
  for ([[maybe_unused]] auto iteration : state) {
    const LockRange range = get_record_range(4 * (random() % (held_count + 1)) + 2);
    benchmark::DoNotOptimize(table.acquire_lock({OwnerId{0}, range, LockKind::kExclusive}));
    table.release_lock(OwnerId{0}, range);
  }
}

/// Takes and releases a shared lock that overlaps the shared locks of `state.range(0)` owners.
void lock_and_unlock_shared_range(benchmark::State& state) {
  LockTable table;
  for (uint64_t owner = 1; owner <= static_cast<uint64_t>(state.range(0)); ++owner) {
    (void)table.acquire_lock({OwnerId{owner}, {owner, LockRange::kLastOffset}, LockKind::kShared});
  }
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(table.acquire_lock({OwnerId{0}, {}, LockKind::kShared}));
    table.release_owner(OwnerId{0});
  }
}

/// Tests the whole file for an owner that holds all of its `state.range(0)` locks.
void test_range_of_own_locks(benchmark::State& state) {
  LockTable table;
  for (int64_t index = 0; index < state.range(0); ++index) {
    (void)table.acquire_lock({OwnerId{0}, get_record_range(2 * index), LockKind::kExclusive});
  }
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(table.find_conflict({OwnerId{0}, {}, LockKind::kExclusive}));
  }
}

/// Fills a table with `state.range(0)` locks, as a handoff does.
void insert_exclusive_locks(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    LockTable table;
    for (int64_t index = 0; index < state.range(0); ++index) {
      (void)table.acquire_lock({OwnerId{0}, get_record_range(2 * index), LockKind::kExclusive});
    }
  }
}

void add_lock_counts(benchmark::internal::Benchmark* benchmark) {
  for (const int lock_count : {0, 4, 50, 63, 66, 130, 10'000, 100'000}) benchmark->Arg(lock_count);
}

BENCHMARK(lock_and_unlock_record)->Apply(add_lock_counts);
BENCHMARK(lock_and_unlock_shared_range)->Apply(add_lock_counts);
BENCHMARK(insert_exclusive_locks)->Apply(add_lock_counts);
BENCHMARK(test_range_of_own_locks)->Apply(add_lock_counts);

}  // namespace
}  // namespace rangefs

BENCHMARK_MAIN();
