#include "storage/engine/write_queue.h"

#include <vector>

namespace rangefs {
namespace {

/// What the log needs for a write besides its data.
constexpr uint64_t kWriteOverheadBytes = 256;

}  // namespace

WriteQueue::Reservations::iterator WriteQueue::find_reservation(FileId file_id, DataExtent range) {
  const auto entry = reservations_.lower_bound({file_id, range.offset + range.length});
  const bool is_found = entry != reservations_.end() && entry->first.first == file_id &&
                        entry->second.range.offset <= range.offset;
  return is_found ? entry : reservations_.end();
}

bool WriteQueue::may_write(FileId file_id, DataExtent range) {
  if (is_idle()) return true;
  const std::lock_guard lock{mutex_};
  return waiters_.empty() || find_reservation(file_id, range) != reservations_.end();
}

void WriteQueue::complete_write(FileId file_id, DataExtent range) {
  if (is_idle()) return;
  const std::lock_guard lock{mutex_};
  const auto entry = reservations_.find({file_id, range.offset + range.length});
  if (entry != reservations_.end()) reservations_.erase(entry);
  update_entry_count();
}

void WriteQueue::queue_write(FileId file_id, DataExtent range, std::function<void()> callback) {
  const std::lock_guard lock{mutex_};
  if (is_closed_) return;
  uint64_t arrival_number = arrival_count_++;
  if (const auto entry = find_reservation(file_id, range); entry != reservations_.end()) {
    arrival_number = entry->second.arrival_number;
    reservations_.erase(entry);
  }
  waiters_.emplace(arrival_number, Waiter{file_id, range, std::move(callback)});
  update_entry_count();
}

bool WriteQueue::wake_writers(uint64_t headroom_bytes) {
  std::vector<std::function<void()>> callbacks;
  std::unique_lock lock{mutex_};
  ++round_count_;
  absl::erase_if(reservations_,
                 [&](const auto& entry) { return entry.second.end_round <= round_count_; });
  uint64_t reserved_bytes = 0;
  for (const auto& [key, reservation] : reservations_) {
    reserved_bytes += reservation.range.length + kWriteOverheadBytes;
  }
  const bool has_work = headroom_bytes > 0 && !waiters_.empty();
  for (; !waiters_.empty() && reserved_bytes < headroom_bytes; waiters_.erase(waiters_.begin())) {
    auto& [arrival_number, waiter] = *waiters_.begin();
    reservations_.insert({{waiter.file_id, waiter.range.offset + waiter.range.length},
                          {waiter.range, arrival_number, round_count_ + kReservationRoundCount}});
    reserved_bytes += waiter.range.length + kWriteOverheadBytes;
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
