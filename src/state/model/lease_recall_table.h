#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "state/model/inspection.h"
#include "state/model/timer_queue.h"

namespace rangefs {

struct Compound;

/// The pending recalls of change leases (state/session/change_leases.h), and the changes that wait
/// for them. Thread-safe, and takes no other mutex.
class LeaseRecallTable {
 public:
  using Waiters = std::vector<std::weak_ptr<Compound>>;

  /// The recall has the ID of `notice`.
  void add_recall(LeaseNotice notice);
  /// Returns false if the recall has ended. Otherwise its notice is listed from `notice_time` on.
  bool add_waiter(uint64_t recall_id, std::weak_ptr<Compound> waiter, LeaseTime notice_time);
  Waiters end_recall(uint64_t recall_id);
  [[nodiscard]] std::vector<LeaseNotice> list_notices(LeaseTime now) const;

 private:
  struct Recall {
    LeaseNotice notice;
    LeaseTime notice_time = kNever;
    Waiters waiters;
  };

  mutable std::mutex mutex_;
  std::map<uint64_t, Recall> recalls_;
};

}  // namespace rangefs
