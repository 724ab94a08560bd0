#pragma once

#include <absl/container/flat_hash_map.h>

#include "admin/audit_log.h"

namespace rangefs {

/// The line of the audit log for `change`, with the current time.
std::string format_change_event(uint64_t id, const FileChange& change);

/// Writes refusals to the audit log. A client that is refused in a loop cannot
/// fill the disk or displace the refusals of others. Thread-safe, and never blocks.
class AccessAudit {
 public:
  /// A refusal is written once in this time, and its repetitions are counted.
  static constexpr Duration kInterval = std::chrono::seconds{60};
  /// In each interval. Further ones are counted together.
  static constexpr size_t kMaxRefusalsPerSource = 1000;
  static constexpr size_t kMaxRefusals = 100'000;

  explicit AccessAudit(AuditLog& log) : log_(log) {}

  void record_refusal(AccessRefusal refusal);
  void record_refused_reclaim(const RefusedReclaim& refusal);
  /// Also warns in the server's log, with the upgrade step.
  void record_outdated_client(const ClientName& client);
  /// Writes the counts of repetitions and starts a new interval.
  void finish_interval();
  [[nodiscard]] uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  /// What the refusals that one event counts have in common.
  enum class Scope : uint8_t { kIdentical, kSameSource, kAnySource };
  using EventWriter = std::function<void(Scope scope, uint64_t count)>;
  struct Repetitions {
    EventWriter write_event;
    Scope scope = Scope::kIdentical;
    uint64_t count = 0;
  };

  /// Writes the refusal, or only counts it. `details` tells it from the others of `source`.
  void count_refusal(const std::string& source, const std::string& details,
                     EventWriter write_event);

  AuditLog& log_;
  std::atomic<uint64_t> refusal_count_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, size_t> counts_by_source_;
  absl::flat_hash_map<std::string, Repetitions> repetitions_;
};

}  // namespace rangefs
