#include "simulation/model/record_history.h"

#include <algorithm>

namespace rangefs::simulation {

std::vector<Write*> RecordHistory::find_visible_writes(Step start_step,
                                                       const LossPredicate& may_be_lost) {
  std::vector<Write*> visible_writes;
  for (Write& write : writes_) {
    const bool is_replaced = std::ranges::any_of(write.replacements, [&](const auto& replacement) {
      return replacement.step < start_step && !may_be_lost(*replacement.write);
    });
    if (!is_replaced && !write.must_fail) visible_writes.push_back(&write);
  }
  return visible_writes;
}

void RecordHistory::record_content(const Write& current, Step start_step, Step end_step,
                                   uint64_t server_start_count) {
  for (Write& write : writes_) {
    if (write.value == current.value) continue;
    if (!write.replacements.empty() && write.replacements.back().write->is_stable()) continue;
    // A crash can undo a write that is still in flight after a read has returned it, and its retry
    // is then its only effect. But a later stable write has made it stable too.
    const bool was_read = current.is_stable() && write.read_step < current.start_step &&
                          write.read_start_count == server_start_count;
    if (write.end_step >= start_step && !was_read) continue;
    write.is_missed = write.is_missed || current.end_step < write.start_step;
    write.replacements.push_back({&current, end_step});
  }
}

}  // namespace rangefs::simulation
