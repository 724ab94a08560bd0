#include "client/locking/lock_undo.h"

#include "client/locking/lock_requests.h"

namespace rangefs::client {

LockUndo::LockUndo(FileState& file, const HeldLock& lock) : owner_(lock.owner) {
  const LockTable& table = file.locks.take_contents().table;
  unlocked_ranges_ = table.list_gaps(lock.owner, lock.range);
  for (const HeldLock& held : table.list_locks(lock.owner, lock.range)) {
    if (held.kind == lock.kind) continue;
    is_downgrade_ = lock.kind == LockKind::kShared;
    if (!is_downgrade_) upgraded_ranges_.push_back(held.range.clip_to(lock.range));
  }
}

void LockUndo::restore_locks(CoreState& core, const OpenReference& open,
                             std::function<void()> on_done) const {
  const auto pending_count =
      std::make_shared<size_t>(unlocked_ranges_.size() + upgraded_ranges_.size() + 1);
  const auto finish_step = [pending_count,
                            on_done = std::move(on_done)](const auto&... /*result*/) {
    if (--*pending_count == 0) on_done();
  };
  for (const LockRange range : upgraded_ranges_) {
    const LockRequest request{{range.first, range.get_length()},
                              LockType::kShared,
                              {static_cast<uint64_t>(owner_)},
                              kNoWait};
    acquire_lock(core, RequestId{}, open, request, finish_step);
  }
  for (const LockRange range : unlocked_ranges_)
    release_locks(core, open, owner_, range, finish_step);
  finish_step();
}

}  // namespace rangefs::client
