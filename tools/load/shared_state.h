#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/time.h"

namespace rangefs::load {

/// Latencies. All but kWrite count from the scheduled arrival.
enum class Metric : uint8_t {
  kLocalLock,      ///< A responsive desktop's lock, granted under a delegation.
  kServerLock,     ///< A responsive desktop's lock, granted by the server.
  kHandoff,        ///< The first conflicting request on a responsive desktop's file.
  kClerkLock,      ///< A later lock of a clerk.
  kBatchLock,      ///< A later lock of a batch job.
  kWrite,          ///< The call that writes a record durably.
  kBystanderLock,  ///< Open and lock.
  kBystander,      ///< Open, lock, read, durable write, unlock and close.
  kOperation,      ///< One operation of a throughput process.
  kWakeLag,        ///< How late a sleeping clerk, bystander or throughput thread woke.
};
inline constexpr std::array kMetricNames = {
    "desktop_local_lock", "desktop_server_lock", "handoff",   "clerk_lock", "batch_lock",
    "durable_write",      "bystander_lock",      "bystander", "operation",  "generator_wake_lag"};

enum class Counter : uint8_t {
  kErrors,
  kHeldLocks,
  kDelegatedAtStart,
  kDelegatedAtEnd,
  kDeniedProbes,
  kAuditedRecords,
  kMessages,
  kLockMessages,
  kDelegations,
  kRecalls,
  kRecallRaces,
  kTransferredLocks,
  kRecoveries,
  kReclaimedLocks,
  kLostLocks,
};
inline constexpr std::array kCounterNames = {
    "errors",        "held_locks",      "delegated_at_start", "delegated_at_end",
    "denied_probes", "audited_records", "messages",           "lock_messages",
    "delegations",   "recalls",         "recall_races",       "transferred_locks",
    "recoveries",    "reclaimed_locks", "lost_locks"};

/// Buckets of nanoseconds: 16 for each power of two, up to 73 minutes.
inline constexpr size_t kBucketCount = 624;
size_t get_bucket(Duration latency);
Duration get_bucket_limit(size_t bucket);

/// One metric during one interval of the run.
struct IntervalSamples {
  /// Operations that ended in the interval.
  alignas(64) std::atomic<uint32_t> completed_count;
  /// Operations that were scheduled in the interval.
  alignas(64) std::array<std::atomic<uint32_t>, kBucketCount> buckets;
};

/// Times from the start of the run. All are zero until the lock is granted.
struct HandoffTimes {
  Duration started_at;
  Duration locked_at;
};

struct UpdatedRecord {
  uint32_t file;
  uint32_t record;
  auto operator<=>(const UpdatedRecord&) const = default;
};

/// Bits of SharedState::activity.
inline constexpr uint8_t kServerGrantActivity = 1;
inline constexpr uint8_t kWriteActivity = 2;
inline constexpr uint8_t kRecoveryActivity = 4;

/// What the processes of one machine measure, in memory that they share through fork.
class SharedState {
 public:
  struct Totals {
    std::atomic<TimePoint> start_time;
    std::atomic<uint32_t> ready_count;
    std::atomic<uint32_t> finished_count;
    std::atomic<uint64_t> updated_record_count;
    std::atomic<Duration> last_clerk_close;
    std::atomic<Duration> last_desktop_server_lock;
    std::array<std::atomic<uint64_t>, kCounterNames.size()> counters;
  };

  SharedState(Duration duration, size_t arrival_count);

  /// Maps the arrays into this process, so that recording a sample causes no page fault.
  void prefault_samples() const;
  void add_samples(Metric metric, Duration scheduled_at, Duration completed_at, Duration latency,
                   uint32_t count = 1) const;
  /// Returns the previous value.
  uint64_t add_count(Counter counter, uint64_t count = 1) const;
  void mark_activity(uint8_t kind, Duration time) const;
  /// Lists a record for the audit. Records beyond the first 2^26 are not listed.
  void add_updated_record(UpdatedRecord record) const;

  [[nodiscard]] Totals& get_totals() const { return totals_[0]; }
  [[nodiscard]] Duration get_interval() const { return interval_; }
  [[nodiscard]] std::span<IntervalSamples> get_samples(Metric metric) const;
  /// Indexed like Plan::get_arrivals.
  [[nodiscard]] std::span<HandoffTimes> get_handoffs() const { return handoffs_; }
  /// One element for each millisecond of the run.
  [[nodiscard]] std::span<std::atomic<uint8_t>> get_activity() const { return activity_; }
  [[nodiscard]] std::span<const UpdatedRecord> get_updated_records() const;

 private:
  template <typename T>
  std::span<T> map_array(size_t count);

  std::vector<std::shared_ptr<void>> mappings_;
  Duration interval_;
  size_t interval_count_;
  std::span<Totals> totals_;
  std::span<IntervalSamples> samples_;
  std::span<HandoffTimes> handoffs_;
  std::span<std::atomic<uint8_t>> activity_;
  std::span<UpdatedRecord> updated_records_;
};

void store_maximum(std::atomic<Duration>& target, Duration value);

}  // namespace rangefs::load
