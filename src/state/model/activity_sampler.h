#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "state/model/inspection.h"

namespace rangefs {

struct Client;

struct ActivityTotals {
  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  Duration total_latency{};
  Duration max_latency{};

  void add_totals(const ActivityTotals& other);
};

struct ActivityReport {
  ActivityTotals totals;
  absl::flat_hash_map<uint64_t, ActivityTotals> clients;  ///< By client ID.
  absl::flat_hash_map<uint64_t, ClientName> client_names;
  absl::flat_hash_map<uint32_t, ActivityTotals> users;
  absl::flat_hash_map<FileId, ActivityTotals> files;
};

/// Sums the requests that complete while it exists. Thread-safe.
class ActivitySample {
 public:
  /// `file_id` is 0 for a request without a file. The client's mutex must not be held.
  void record_request(Client& client, uint32_t uid, FileId file_id, const ActivityTotals& request);
  [[nodiscard]] ActivityReport get_report();

 private:
  static constexpr size_t kShardCount = 16;
  struct alignas(64) Shard {
    std::mutex mutex;
    ActivityReport report;
  };
  std::array<Shard, kShardCount> shards_;
};

/// The samples that administrators are taking. Without one, a request pays one load. Thread-safe.
class ActivitySampler {
 public:
  /// Each sample adds work to every request.
  static constexpr size_t kMaxSampleCount = 4;

  /// The sample ends with its last reference, which may outlive this object. Null at the limit.
  std::shared_ptr<ActivitySample> start_sample();
  [[nodiscard]] bool is_sampling() const { return is_sampling_.load(std::memory_order_relaxed); }
  void record_request(Client& client, uint32_t uid, FileId file_id, const ActivityTotals& request);

 private:
  /// Precondition: `mutex_` is held exclusively.
  void erase_ended_samples();

  std::atomic<bool> is_sampling_ = false;
  alignas(64) std::shared_mutex mutex_;
  std::vector<std::weak_ptr<ActivitySample>> samples_;
};

}  // namespace rangefs
