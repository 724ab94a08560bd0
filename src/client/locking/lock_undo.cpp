#include "client/locking/lock_undo.h"

namespace rangefs::client {

void LockUndo::watch_later_calls(FileState& file, std::function<void()> end_exemption) {
  end_exemption_ = std::move(end_exemption);
  file.locks.disable_fast_path();
  file.lock_undos.push_back(weak_from_this());
}

std::function<void()> LockUndo::record_call(FileState& file, OwnerId owner, LockRange range) {
  List undos;
  bool is_undo_step = false;
  for (const auto& entry : file.lock_undos) {
    const auto undo = entry.lock();
    if (!undo || undo->lock_.owner != owner || !undo->lock_.range.overlaps(range)) continue;
    // The steps of an undo only return to the state that the earlier calls have left.
    if (undo->is_restoring_) undos.clear();
    is_undo_step = is_undo_step || undo->is_restoring_;
    undos.push_back(undo);
  }
  if (undos.empty()) return {};
  const auto deferred_undos = std::make_shared<List>();
  const auto call = std::make_shared<LaterCall>(LaterCall{range, deferred_undos});
  for (const auto& undo : undos) undo->later_calls_.push_back(call);
  if (is_undo_step) return {};
  return [deferred_undos, call] {
    call->has_failed = true;
    for (const auto& undo : std::exchange(*deferred_undos, {})) {
      std::exchange(undo->repeat_restore_, nullptr)();
    }
  };
}

void LockUndo::defer_to_later_calls() {
  const auto self = shared_from_this();
  for (const auto& call : later_calls_) {
    const auto undos = call->deferred_undos.lock();
    if (undos && !call->has_failed && std::ranges::count(*undos, self) == 0) undos->push_back(self);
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
  LockTable exempt_ranges;
  for (const auto& call : later_calls_) {
    if (call->has_failed) continue;
    static_cast<void>(exempt_ranges.acquire_lock({lock_.owner, call->range, LockKind::kExclusive}));
  }
  std::vector<LockRange> remainder;
  for (const LockRange range : ranges) {
    std::ranges::copy(exempt_ranges.list_gaps(lock_.owner, range), std::back_inserter(remainder));
  }
  return remainder;
}

}  // namespace rangefs::client
