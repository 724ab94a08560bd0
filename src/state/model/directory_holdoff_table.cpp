#include "state/model/directory_holdoff_table.h"

#include <utility>

namespace rangefs {

void DirectoryHoldoffTable::record_change(FileId directory_id, uint64_t client_serial,
                                          TimePoint now) {
  Slot& slot = slots_[directory_id % kSlotCount];
  if (std::exchange(slot.client_serial, client_serial) != client_serial) {
    slot.other_deadline = slot.deadline;
  }
  slot.deadline = std::max(slot.deadline, now + kHoldoff);
}

bool DirectoryHoldoffTable::is_contended(FileId directory_id, uint64_t client_serial,
                                         TimePoint now) const {
  const Slot& slot = slots_[directory_id % kSlotCount];
  return now < (client_serial == slot.client_serial ? slot.other_deadline : slot.deadline);
}

}  // namespace rangefs
