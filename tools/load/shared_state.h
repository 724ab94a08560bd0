#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/time.h"

namespace rangefs::load {

/// Latencies. All but the writes count from the scheduled arrival. Only the `kStopped` ones include
/// desktops that stop, or requests on their files.
enum class Metric : uint8_t {
  kDesktopOperation,  ///< Until a desktop holds the lock and the record's data.
  kColdRead,          ///< Those of them outside the working set.
  kScannedFile,       ///< Those on a file that a batch job is scanning, or was in the last second.
  kLocalLock,         ///< A desktop's lock alone, granted under a delegation.
  kServerLock,        ///< A desktop's lock alone, granted by the server.
  kDesktopWrite,      ///< A desktop's call that writes a record durably.
  kHandoff,           ///< The first conflicting request on a file.
  kClerkLock,         ///< A later lock of a clerk.
  kBatchLock,         ///< A later lock of a batch job.
  kScan,              ///< The lock and read of one record in a scan.
  kWrite,             ///< Any process's call that writes a record durably.
  kBystanderLock,     ///< Open and lock.
  kBystander,         ///< Open, lock, read, durable write, unlock and close.
  kOperation,         ///< One operation of a throughput process.
  kWakeLag,           ///< How late a sleeping clerk, bystander or throughput thread woke.
  kStoppedDesktop,    ///< As kDesktopOperation.
  kStoppedHandoff,    ///< As kHandoff.
  kStoppedFileLock,   ///< As kClerkLock and kBatchLock.
};
inline constexpr std::array kMetricNames = {"desktop_operation",
                                            "desktop_cold_read",
                                            "desktop_scanned_file",
                                            "desktop_local_lock",
                                            "desktop_server_lock",
                                            "desktop_write",
                                            "handoff",
                                            "clerk_lock",
                                            "batch_lock",
                                            "batch_scan",
                                            "durable_write",
                                            "bystander_lock",
                                            "bystander",
                                            "operation",
                                            "generator_wake_lag",
                                            "stopped_desktop",
                                            "stopped_handoff",
                                            "stopped_file_lock"};

/// What responsive desktops did, and the requests that their libraries sent.
struct Traffic {
  uint64_t operations = 0;
  uint64_t writes = 0;
  uint64_t cold_reads = 0;
  uint64_t requests = 0;
  /// On files that have had no second user.
  uint64_t uncontended_operations = 0;
  uint64_t uncontended_requests = 0;

  /// Atomic for each member.
  void add_counts(const Traffic& other);
};

enum class Counter : uint8_t {
  kErrors,
  kUnstartedOperations,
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
  kRangeGrants,
  kRangeRecalls,
  kRangeRaces,
  kTransferredLocks,
  kRecoveries,
  kReclaimedLocks,
  kLostLocks,
};
inline constexpr std::array kCounterNames = {
    "errors",           "unstarted_operations", "held_locks",      "delegated_at_start",
    "delegated_at_end", "denied_probes",        "audited_records", "messages",
    "lock_messages",    "delegations",          "recalls",         "recall_races",
    "range_grants",     "range_recalls",        "range_races",     "transferred_locks",
    "recoveries",       "reclaimed_locks",      "lost_locks"};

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
  std::atomic<Duration> scanned_until;  ///< Desktop operations before it count as kScannedFile.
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
    std::atomic<uint32_t> next_unpopulated_file;
    std::atomic<uint64_t> aging_update_count;
    /// Populators rewrite records between snapshots.
    std::atomic<uint32_t> rewrite_count;
    std::atomic<uint32_t> snapshot_count;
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
  void add_traffic(Duration completed_at, const Traffic& traffic) const;
  /// Returns the previous value.
  uint64_t add_count(Counter counter, uint64_t count = 1) const;
  void mark_activity(uint8_t kind, Duration time) const;
  /// Lists a record for the audit. Records beyond the first 2^26 are not listed.
  void add_updated_record(UpdatedRecord record) const;

  [[nodiscard]] Totals& get_totals() const { return totals_[0]; }
  [[nodiscard]] Duration get_interval() const { return interval_; }
  [[nodiscard]] std::span<IntervalSamples> get_samples(Metric metric) const;
  /// One element for each interval.
  [[nodiscard]] std::span<const Traffic> get_traffic() const { return traffic_; }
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
  std::span<Traffic> traffic_;
  std::span<HandoffTimes> handoffs_;
  std::span<std::atomic<uint8_t>> activity_;
  std::span<UpdatedRecord> updated_records_;
};

void store_maximum(std::atomic<Duration>& target, Duration value);

}  // namespace rangefs::load
