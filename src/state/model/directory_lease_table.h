#pragma once

#include <vector>

#include "base/time.h"
#include "storage/store.h"

namespace rangefs {

/// For clients of version 0.2.0: short promises that no other client changes a directory. There is
/// no recall: a change waits for the expiry, so a stopped holder delays nobody for longer.
/// Directories share a fixed number of slots, which can only add a wait or refuse a lease. See
/// journal/design/state/directory-leases.md. Not thread-safe. Performs no I/O.
class DirectoryLeaseTable {
 public:
  /// A `duration` of 0 grants nothing. The previous server instance may have granted leases until
  /// `start_time`.
  DirectoryLeaseTable(Duration duration, TimePoint start_time);

  /// Returns the lease's duration, or 0 if the directory is contended.
  [[nodiscard]] Duration grant_lease(FileId directory_id, uint64_t client_serial, TimePoint now);
  /// Whether another client has recently changed the directory.
  [[nodiscard]] bool is_contended(FileId directory_id, uint64_t client_serial, TimePoint now) {
    return now < get_slot(directory_id).holdoffs.get_deadline_of_others(client_serial);
  }
  /// Returns how long the client must wait before it changes the directory. Other clients get no
  /// lease on it meanwhile, and for some time afterwards.
  [[nodiscard]] Duration request_change(FileId directory_id, uint64_t client_serial, TimePoint now);
  /// Call for a rename between directories: the client's cached entry keeps its expiry.
  void copy_lease(FileId source_id, FileId target_id, uint64_t client_serial);

 private:
  /// The latest of the deadlines that clients have set, apart from any one client's.
  class Deadlines {
   public:
    void extend_deadline(uint64_t client_serial, TimePoint deadline);
    [[nodiscard]] TimePoint get_deadline_of_others(uint64_t client_serial) const {
      return client_serial == client_serial_ ? other_deadline_ : get_latest_deadline();
    }
    [[nodiscard]] TimePoint get_latest_deadline() const {
      return std::max(deadline_, other_deadline_);
    }

   private:
    uint64_t client_serial_ = 0;
    TimePoint deadline_;
    TimePoint other_deadline_;
  };
  struct Slot {
    Deadlines leases;
    Deadlines holdoffs;
  };

  Slot& get_slot(FileId directory_id) { return slots_[directory_id % slots_.size()]; }

  Duration duration_;
  TimePoint inherited_expiry_;
  std::vector<Slot> slots_;
};

}  // namespace rangefs
