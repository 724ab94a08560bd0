#include "server/input_admission.h"

#include <utility>

namespace rangefs {

bool InputAdmission::try_admit(Ticket& ticket, std::function<void()> on_admission) {
  const std::lock_guard lock(mutex_);
  if (ticket.is_admitted_ || ticket.on_admission_) return ticket.is_admitted_;
  if (free_count_ > 0) {
    --free_count_;
    return ticket.is_admitted_ = true;
  }
  ticket.on_admission_ = std::move(on_admission);
  ticket.position_ = waiting_tickets_.insert(waiting_tickets_.end(), &ticket);
  return false;
}

void InputAdmission::release_ticket(Ticket& ticket) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(ticket.on_admission_, nullptr)) waiting_tickets_.erase(ticket.position_);
  if (!std::exchange(ticket.is_admitted_, false)) return;
  if (waiting_tickets_.empty()) {
    ++free_count_;
    return;
  }
  Ticket& next = *waiting_tickets_.front();
  waiting_tickets_.pop_front();
  next.is_admitted_ = true;
  std::exchange(next.on_admission_, nullptr)();
}

}  // namespace rangefs
