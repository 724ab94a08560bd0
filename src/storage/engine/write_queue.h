#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "storage/store_types.h"

namespace rangefs {

/// Admits the writes that the store has refused in their order of arrival. A write that is woken
/// gets a reservation, which identifies its retry. Reads no clock. Thread-safe.
class WriteQueue {
 public:
  /// A reservation ends after this many calls of `wake_writers`, in case the write was cancelled.
  static constexpr uint64_t kReservationRoundCount = 200;

  /// Whether the write has a reservation, or no write is queued.
  [[nodiscard]] bool may_write(FileId file_id, DataExtent range);
  /// Call when the write is logged. It ends a reservation whose range ends with `range`.
  void complete_write(FileId file_id, DataExtent range);
  /// A write with a reservation returns to its previous index in the queue.
  void queue_write(FileId file_id, DataExtent range, std::function<void()> callback);
  /// Runs the callbacks of the first writes, until reservations cover `headroom_bytes`. Returns
  /// whether it did, or the expiry of a reservation will let it.
  bool wake_writers(uint64_t headroom_bytes);
  /// Whether no write is queued or has a reservation.
  [[nodiscard]] bool is_idle() const { return entry_count_ == 0; }
  /// Destroys the callbacks, also later ones.
  void close();

 private:
  struct Waiter {
    FileId file_id = 0;
    DataExtent range;
    std::function<void()> callback;
  };
  struct Reservation {
    DataExtent range;
    uint64_t arrival_number = 0;
    uint64_t end_round = 0;
  };
  /// By file ID and end offset.
  using Reservations = absl::btree_multimap<std::pair<FileId, uint64_t>, Reservation>;

  /// One whose range contains `range`.
  Reservations::iterator find_reservation(FileId file_id, DataExtent range);
  void update_entry_count() { entry_count_ = waiters_.size() + reservations_.size(); }

  std::atomic<size_t> entry_count_ = 0;
  std::mutex mutex_;
  absl::btree_map<uint64_t, Waiter> waiters_;  ///< By arrival number.
  Reservations reservations_;
  uint64_t arrival_count_ = 0;
  uint64_t round_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace rangefs
