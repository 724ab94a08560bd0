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
  // A transfer adds its locks in ascending order, so the last position is tried before a search.
  by_owner_.insert(by_owner_.end(), lock);
  if (lock.kind == LockKind::kShared) {
    shared_.insert(lock);
    return;
  }
  const auto entry = exclusive_.insert(exclusive_.end(), {lock.range.last, lock});
  update_run_start(entry);
  update_run_start(std::next(entry));
}

void LockIndex::erase_lock(const HeldLock& lock) {
  by_owner_.erase(lock);
  if (lock.kind == LockKind::kShared) {
    shared_.erase(lock);
    return;
  }
  run_starts_.erase(lock.range.last);
  update_run_start(exclusive_.erase(exclusive_.find(lock.range.last)));
}

void LockIndex::update_run_start(DisjointLocks::const_iterator entry) {
  if (entry == exclusive_.end()) return;
  if (entry != exclusive_.begin() && std::prev(entry)->second.owner != entry->second.owner) {
    run_starts_.insert(*entry);
  } else {
    run_starts_.erase(entry->first);
  }
}

std::optional<HeldLock> LockIndex::find_exclusive_conflict(const HeldLock& lock) const {
  if (exclusive_.empty() || exclusive_.rbegin()->first < lock.range.first) return std::nullopt;
  const auto first = exclusive_.lower_bound(lock.range.first);
  if (first == exclusive_.end() || !first->second.range.overlaps(lock.range)) return std::nullopt;
  if (first->second.owner != lock.owner) return first->second;
  const auto other = run_starts_.upper_bound(first->first);
  if (other == run_starts_.end() || !other->second.range.overlaps(lock.range)) return std::nullopt;
  return other->second;
}

std::optional<HeldLock> LockIndex::find_shared_conflict(const HeldLock& lock) const {
  for (auto node = shared_.node_begin(); node != shared_.node_end();) {
    const HeldLock& held = **node;
    const auto left = node.get_l_child();
    if (held.range.first > lock.range.last) {
      node = left;
      continue;
    }
    if (held.conflicts_with(lock)) return held;
    // No lock in the left subtree starts after `lock.range`, so only the ends matter there.
    if (left != shared_.node_end()) {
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
  if (auto conflict = find_exclusive_conflict(lock)) return conflict;
  return lock.kind == LockKind::kExclusive ? find_shared_conflict(lock) : std::nullopt;
}

std::vector<HeldLock> LockIndex::list_overlapping_locks(LockRange range) const {
  std::vector<HeldLock> locks;
  for (auto entry = exclusive_.lower_bound(range.first);
       entry != exclusive_.end() && entry->second.range.overlaps(range); ++entry) {
    locks.push_back(entry->second);
  }
  for (std::vector subtrees{shared_.node_begin()}; !subtrees.empty();) {
    const auto node = subtrees.back();
    subtrees.pop_back();
    if (node == shared_.node_end() || node.get_metadata().locks[0].range.last < range.first)
      continue;
    const HeldLock& held = **node;
    subtrees.push_back(node.get_l_child());
    if (held.range.first <= range.last) subtrees.push_back(node.get_r_child());
    if (held.range.overlaps(range)) locks.push_back(held);
  }
  return locks;
}

std::optional<HeldLock> LockIndex::find_first_lock(OwnerId owner, LockRange range) const {
  const HeldLock key{owner, {range.first, range.first}};
  if (by_owner_.empty() || OwnerOrder{}(*by_owner_.rbegin(), key)) return std::nullopt;
  const auto held = by_owner_.lower_bound(key);
  if (held == by_owner_.end() || held->owner != owner || !held->range.overlaps(range)) {
    return std::nullopt;
  }
  return *held;
}

}  // namespace rangefs
