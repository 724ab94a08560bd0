#include "storage/log/durability_waiters.h"

#include "base/spinning_lock.h"

namespace rangefs {

void DurabilityWaiters::add_callback(LogPosition position, LogPosition last_position,
                                     Callback callback) {
  std::unique_lock lock{mutex_, std::defer_lock};
  lock_with_spinning(lock);
  if (is_closed_) return;
  callbacks_.insert(callbacks_.end(), {position, std::move(callback)});
  if (position < first_position_) first_position_ = position;
  requested_position_ = std::max(requested_position_.load(), std::min(position, last_position));
}

std::vector<DurabilityWaiters::Callback> DurabilityWaiters::take_callbacks(LogPosition position) {
  std::vector<Callback> callbacks;
  std::unique_lock lock{mutex_, std::defer_lock};
  lock_with_spinning(lock);
  const auto end = callbacks_.upper_bound(position);
  for (auto entry = callbacks_.begin(); entry != end; ++entry) {
    callbacks.push_back(std::move(entry->second));
  }
  callbacks_.erase(callbacks_.begin(), end);
  first_position_ = callbacks_.empty() ? UINT64_MAX : callbacks_.begin()->first;
  return callbacks;
}

std::vector<DurabilityWaiters::Callback> DurabilityWaiters::close() {
  std::unique_lock lock{mutex_};
  is_closed_ = true;
  lock.unlock();
  return take_callbacks(UINT64_MAX);
}

}  // namespace rangefs
