#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <list>

#include "state/model/inspection.h"
#include "state/model/timer_queue.h"

namespace rangefs {

/// What other clients have changed in one client's open files. Each change gets the next serial.
struct ChangedFiles {
  /// A writer's reply, which is sent once the client has acknowledged `serial`.
  struct Waiter {
    uint64_t serial = 0;
    LeaseTime deadline{};
    std::function<void(EventContext&)> action;
  };

  absl::btree_map<FileId, uint64_t> serials;  ///< Of each file's latest unacknowledged change.
  uint64_t last_serial = 0;
  uint64_t listed_serial = 0;
  uint64_t acknowledged_serial = 0;
  uint64_t triggered_serial = 0;  ///< Of the latest change of a watched file.
  /// If a triggered watch is still unacknowledged by then, no further writer waits for the client.
  LeaseTime acknowledgement_deadline{};
  uint64_t sequence = 0;  ///< The highest of the client's LIST_CHANGED_FILES.
  std::list<Waiter> waiters;

  // See state/session/change_leases.h. A recall and a notice each take a serial too.
  bool has_lease = true;
  LeaseTime lease_holdoff_end{};
  uint64_t recall_id = 0;
  uint64_t recall_serial = 0;
  uint64_t notice_serial = 0;
};

}  // namespace rangefs
