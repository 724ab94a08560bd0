#include "state/model/host_witness.h"

#include <algorithm>

namespace rangefs {

// A slot that a crash has torn belongs to an open without a reply. It can at most make one file
// wait for a visitor.
bool HostWitness::try_add_entry(const nfs::ReportedEntry& entry, LogPosition durable_position) {
  const std::scoped_lock lock{mutex_};
  nfs::ReportedEntry& slot = memory_.slots[next_index_];
  if (!is_retained_ || !is_recovered_ || slot.entry.position > durable_position) return false;
  slot = entry;
  next_index_ = (next_index_ + 1) % Memory::kSlotCount;
  return true;
}

HostWitness::Memory HostWitness::begin_recovery() {
  const std::scoped_lock lock{mutex_};
  is_recovered_ = false;
  return memory_;
}

void HostWitness::clear_entries() {
  const std::scoped_lock lock{mutex_};
  memory_ = {};
  is_recovered_ = true;
}

bool HostWitness::has_pending_entries(LogPosition durable_position) {
  const std::scoped_lock lock{mutex_};
  return !is_recovered_ || std::ranges::any_of(memory_.slots, [&](const nfs::ReportedEntry& slot) {
    return slot.entry.position > durable_position;
  });
}

}  // namespace rangefs
