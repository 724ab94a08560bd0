#pragma once

#include <array>
#include <atomic>

#include "state/model/inspection.h"

namespace rangefs {

/// ServerStatistics in shards, so that threads do not write to one cache line. Thread-safe.
class ShardedStatistics {
 public:
  using Field = int64_t ServerStatistics::*;

  void add(Field field, int64_t amount = 1) {
    static std::atomic<size_t> thread_count;
    thread_local const size_t shard_index = thread_count++ % kShardCount;
    std::atomic_ref{shards_[shard_index].values.*field}.fetch_add(amount,
                                                                  std::memory_order_relaxed);
  }

  ServerStatistics compute_totals() {
    ServerStatistics totals;
    for (Shard& shard : shards_) {
#define RANGEFS_ADD_FIELD(name, description) \
  totals.name += std::atomic_ref{shard.values.name}.load(std::memory_order_relaxed);
      RANGEFS_SERVER_COUNTERS(RANGEFS_ADD_FIELD)
      RANGEFS_SERVER_GAUGES(RANGEFS_ADD_FIELD)
#undef RANGEFS_ADD_FIELD
    }
    return totals;
  }

 private:
  static constexpr size_t kShardCount = 64;
  struct alignas(64) Shard {
    ServerStatistics values;
  };
  std::array<Shard, kShardCount> shards_;
};

}  // namespace rangefs
