#include "client/locking/lock_undo.h"

namespace rangefs::client {

void LockUndo::watch_later_calls(FileState& file) {
  file.locks.disable_fast_path();
  file.lock_undos.push_back(weak_from_this());
}

void LockUndo::note_call(FileState& file, OwnerId owner, LockRange range) {
  for (const auto& entry : file.lock_undos) {
    if (const auto undo = entry.lock(); undo && undo->lock_.owner == owner) {
      static_cast<void>(undo->later_calls_.acquire_lock({owner, range, LockKind::kExclusive}));
    }
  }
}

void LockUndo::record_locks(const LockTable& table) {
  unlocked_ranges_ = table.list_gaps(lock_.owner, lock_.range);
  upgraded_ranges_.clear();
  is_downgrade_ = false;
  for (const HeldLock& held : table.list_locks(lock_.owner, lock_.range)) {
    if (held.kind == lock_.kind) continue;
    is_downgrade_ = lock_.kind == LockKind::kShared;
    if (!is_downgrade_) upgraded_ranges_.push_back(held.range.clip_to(lock_.range));
  }
}

std::vector<LockRange> LockUndo::subtract_later_calls(std::span<const LockRange> ranges) const {
  std::vector<LockRange> remainder;
  for (const LockRange range : ranges) {
    std::ranges::copy(later_calls_.list_gaps(lock_.owner, range), std::back_inserter(remainder));
  }
  return remainder;
}

}  // namespace rangefs::client
