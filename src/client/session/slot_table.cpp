#include "client/session/slot_table.h"

namespace rangefs::client {
namespace {

/// Slots from this index on are rarely used, and do not keep the buffer of a large call.
constexpr uint32_t kFirstColdSlotIndex = 8;
constexpr size_t kLargeCallSize = 16384;

}  // namespace

uint32_t SlotTable::find_free_index() {
  if (free_indexes_.empty()) {
    free_indexes_.push(slots_.size());
    slots_.emplace_back();
  }
  return free_indexes_.top();
}

void SlotTable::occupy_slot(std::shared_ptr<Request> request) {
  const uint32_t index = free_indexes_.top();
  free_indexes_.pop();
  highest_busy_index_ = std::max(highest_busy_index_, index);
  if (request->priority == Priority::kStorage) ++storage_count_;
  slots_[index].request = std::move(request);
  slots_[index].is_retransmitted = false;
}

std::shared_ptr<Request> SlotTable::release_slot(uint32_t index) {
  Slot& slot = slots_[index];
  free_indexes_.push(index);
  if (slot.request->priority == Priority::kStorage) --storage_count_;
  if (index >= kFirstColdSlotIndex && slot.call.get_size() > kLargeCallSize) {
    std::exchange(slot.call, {});
  }
  std::shared_ptr<Request> request = std::move(slot.request);
  while (highest_busy_index_ > 0 && !slots_[highest_busy_index_].request) --highest_busy_index_;
  return request;
}

}  // namespace rangefs::client
