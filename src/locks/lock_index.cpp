#include "locks/lock_index.h"

namespace rangefs {

void LockIndex::SubtreeSummary::add_lock(const HeldLock& lock) {
  if (lock_count == 0) {
    locks[lock_count++] = lock;
  } else if (lock.owner == locks[0].owner) {
    if (lock.range.last > locks[0].range.last) locks[0] = lock;
  } else if (lock_count == 1 || lock.range.last > locks[1].range.last) {
    locks[1] = lock;
    lock_count = 2;
    if (lock.range.last > locks[0].range.last) std::swap(locks[0], locks[1]);
  }
}

void LockIndex::SubtreeSummary::add_summary(const SubtreeSummary& other) {
  for (size_t index = 0; index < other.lock_count; ++index) add_lock(other.locks[index]);
}

void LockIndex::insert_lock(const HeldLock& lock) {
  by_owner_.insert(lock);
  get_tree(lock.kind).insert(lock);
}

void LockIndex::erase_lock(const HeldLock& lock) {
  by_owner_.erase(lock);
  get_tree(lock.kind).erase(lock);
}

std::optional<HeldLock> LockIndex::find_conflict(const IntervalTree& tree, const HeldLock& lock) {
  for (auto node = tree.node_begin(); node != tree.node_end();) {
    const HeldLock& held = **node;
    const auto left = node.get_l_child();
    if (held.range.first > lock.range.last) {
      node = left;
      continue;
    }
    if (held.conflicts_with(lock)) return held;
    // No lock in the left subtree starts after `lock.range`, so only the ends matter there.
    if (left != tree.node_end()) {
      const SubtreeSummary& summary = left.get_metadata();
      for (size_t index = 0; index < summary.lock_count; ++index) {
        if (summary.locks[index].conflicts_with(lock)) return summary.locks[index];
      }
    }
    node = node.get_r_child();
  }
  return std::nullopt;
}

std::optional<HeldLock> LockIndex::find_conflict(const HeldLock& lock) const {
  if (auto conflict = find_conflict(exclusive_, lock)) return conflict;
  return lock.kind == LockKind::kExclusive ? find_conflict(shared_, lock) : std::nullopt;
}

std::optional<HeldLock> LockIndex::find_first_lock(OwnerId owner, LockRange range) const {
  const auto held = by_owner_.lower_bound({owner, {range.first, range.first}});
  if (held == by_owner_.end() || held->owner != owner || !held->range.overlaps(range)) {
    return std::nullopt;
  }
  return *held;
}

}  // namespace rangefs
