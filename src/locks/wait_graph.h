#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace rangefs {

using ProcessKey = std::pair<uint64_t, uint32_t>;

struct WaitReport {
  uint64_t wait_set_id = 0;                       ///< Differs if the process has run.
  std::vector<std::vector<ProcessKey>> blockers;  ///< For each request.
  bool operator==(const WaitReport&) const = default;
};

/// Finds deadlocks among processes that report, repeatedly, which others they wait for. Not
/// thread-safe. Performs no I/O.
///
/// A request needs all its blockers to release, and a process runs again when any of its requests
/// is granted. Reports are made at different times, so a cycle counts only once each of its members
/// has repeated its report after the last one joined: they were then all waiting at one instant.
class WaitGraph {
 public:
  /// A process that has not reported for this long is taken to be running.
  static constexpr Duration kReportLifetime = std::chrono::seconds{3};
  /// Reports that would exceed this many blockers in all are ignored.
  static constexpr size_t kMaxEdgeCount = 1 << 18;

  /// Returns the index of the request that must fail, if `process` is the member of a deadlock that
  /// began to wait last, at `wait_start_time`. No other member is then told of that deadlock.
  std::optional<size_t> add_report(ProcessKey process, WaitReport report, Duration wait_start_time,
                                   Duration now);

 private:
  struct Node {
    WaitReport report;
    size_t edge_count = 0;
    Duration wait_start_time{};
    Duration expiry{};
    /// Serials of the first of the equal reports, and of the latest two.
    uint64_t first_serial = 0;
    uint64_t previous_serial = 0;
    uint64_t latest_serial = 0;
  };
  using NodeSet = absl::btree_map<ProcessKey, const Node*>;

  void erase_node(ProcessKey process);
  void erase_expired_nodes(Duration now);
  [[nodiscard]] NodeSet find_deadlocked_nodes(ProcessKey process, Duration now) const;
  [[nodiscard]] std::optional<size_t> find_failing_request(ProcessKey process, Duration now) const;

  absl::btree_map<ProcessKey, Node> nodes_;
  size_t edge_count_ = 0;
  uint64_t last_serial_ = 0;
  Duration next_purge_time_{};
};

}  // namespace rangefs
