#include "storage/engine/write_queue.h"

#include <vector>

namespace rangefs {
namespace {

/// What the log needs for a write besides its data.
constexpr uint64_t kWriteOverheadBytes = 256;

}  // namespace

bool WriteQueue::may_write(WriteTicket ticket) {
  if (is_idle() || ticket == kRecoveryWriteTicket) return true;
  const std::lock_guard lock{mutex_};
  return waiters_.empty() || reservations_.contains(ticket) ||
         (ticket != kNoWriteTicket && ticket < waiters_.begin()->first);
}

void WriteQueue::end_reservation(WriteTicket ticket) {
  if (ticket == kNoWriteTicket) return;
  const std::lock_guard lock{mutex_};
  reservations_.erase(ticket);
  update_entry_count();
}

void WriteQueue::queue_write(WriteTicket& ticket, uint64_t byte_count,
                             std::function<void()> callback) {
  const std::lock_guard lock{mutex_};
  if (is_closed_) return;
  if (ticket == kNoWriteTicket) ticket = ++last_ticket_;
  reservations_.erase(ticket);
  waiters_.emplace(ticket, Waiter{byte_count + kWriteOverheadBytes, std::move(callback)});
  update_entry_count();
}

bool WriteQueue::wake_writers(uint64_t headroom_bytes) {
  std::vector<std::function<void()>> callbacks;
  std::unique_lock lock{mutex_};
  ++round_count_;
  absl::erase_if(reservations_,
                 [&](const auto& entry) { return entry.second.end_round <= round_count_; });
  uint64_t reserved_bytes = 0;
  for (const auto& [ticket, reservation] : reservations_) reserved_bytes += reservation.byte_count;
  const bool has_work = headroom_bytes > 0 && !waiters_.empty();
  for (; !waiters_.empty() && reserved_bytes < headroom_bytes; waiters_.erase(waiters_.begin())) {
    auto& [ticket, waiter] = *waiters_.begin();
    Reservation& reservation = reservations_[ticket];
    reservation = {reservation.byte_count + waiter.byte_count,
                   round_count_ + kReservationRoundCount};
    reserved_bytes += waiter.byte_count;
    callbacks.push_back(std::move(waiter.callback));
  }
  update_entry_count();
  lock.unlock();
  for (const auto& callback : callbacks) callback();
  return has_work;
}

void WriteQueue::close() {
  std::unique_lock lock{mutex_};
  is_closed_ = true;
  const auto waiters = std::exchange(waiters_, {});
  update_entry_count();
  lock.unlock();
}

}  // namespace rangefs
