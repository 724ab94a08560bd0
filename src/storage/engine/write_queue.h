#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "storage/write_tickets.h"

namespace rangefs {

/// Admits the writes that the store has refused in their order of arrival. A write that is woken
/// gets a reservation of headroom until its retry. Reads no clock. Thread-safe.
class WriteQueue {
 public:
  /// A reservation ends after this many calls of `wake_writers`, in case the write was cancelled.
  static constexpr uint64_t kReservationRoundCount = 200;

  /// Whether the write has a reservation, or no write that precedes it is queued.
  [[nodiscard]] bool may_write(WriteTicket ticket);
  void end_reservation(WriteTicket ticket);
  /// See `Store::queue_write`.
  void queue_write(WriteTicket& ticket, uint64_t byte_count, std::function<void()> callback);
  /// Runs the callbacks of the first writes, until reservations cover `headroom_bytes`. Returns
  /// whether it did, or the expiry of a reservation will let it.
  bool wake_writers(uint64_t headroom_bytes);
  /// Whether no write is queued or has a reservation.
  [[nodiscard]] bool is_idle() const { return entry_count_ == 0; }
  /// Destroys the callbacks, also later ones.
  void close();

 private:
  struct Waiter {
    uint64_t byte_count = 0;
    std::function<void()> callback;
  };
  struct Reservation {
    uint64_t byte_count = 0;
    uint64_t end_round = 0;
  };

  void update_entry_count() { entry_count_ = waiters_.size() + reservations_.size(); }

  std::atomic<size_t> entry_count_ = 0;
  std::mutex mutex_;
  absl::btree_multimap<WriteTicket, Waiter> waiters_;
  absl::btree_map<WriteTicket, Reservation> reservations_;
  WriteTicket last_ticket_ = kRecoveryWriteTicket;
  uint64_t round_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace rangefs
