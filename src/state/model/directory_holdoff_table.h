#pragma once

#include <vector>

#include "base/time.h"
#include "storage/store.h"

namespace rangefs {

/// Which directories a client has just changed. Other clients are not granted their contents,
/// because the next change would have to recall them. Directories share a fixed number of slots,
/// which can only refuse a grant. Not thread-safe. Performs no I/O.
class DirectoryHoldoffTable {
 public:
  static constexpr Duration kHoldoff = std::chrono::milliseconds{100};

  void record_change(FileId directory_id, uint64_t client_serial, TimePoint now);
  /// Whether another client has changed the directory within `kHoldoff`.
  [[nodiscard]] bool is_contended(FileId directory_id, uint64_t client_serial, TimePoint now) const;

 private:
  static constexpr size_t kSlotCount = 16'381;

  struct Slot {
    uint64_t client_serial = 0;  ///< Of the latest change.
    TimePoint deadline;
    TimePoint other_deadline;  ///< From the latest change by any other client.
  };

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace rangefs
