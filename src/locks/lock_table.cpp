#include "locks/lock_table.h"

#include <algorithm>

#include "locks/lock_index.h"

namespace rangefs {
namespace {

// The gap between the limits amortizes conversions. See journal/design/state/lock-table.md.
constexpr size_t kMaximumArraySize = 64;
constexpr size_t kMinimumIndexSize = 16;
/// Most locks are released soon, so the newest ones of an indexed table wait in the array.
constexpr size_t kMaximumUnindexedCount = 8;

/// `range` and the byte on each side of it.
LockRange include_adjacent_bytes(LockRange range) {
  return {range.first - (range.first > 0), range.last + (range.last < LockRange::kLastOffset)};
}

}  // namespace

LockTable::LockTable() = default;
LockTable::LockTable(LockTable&& other) noexcept = default;
LockTable::~LockTable() = default;

LockTable::LockTable(const LockTable& other) : array_(other.list_locks()) {
  select_representation();
}

LockTable& LockTable::operator=(LockTable other) noexcept {
  array_.swap(other.array_);
  index_.swap(other.index_);
  return *this;
}

tl::expected<void, HeldLock> LockTable::acquire_lock(const HeldLock& lock) {
  // Fast path: a lock that touches no other lock needs no conflict check, split or merge.
  const auto is_touching = [extended = include_adjacent_bytes(lock.range)](const HeldLock& held) {
    return held.range.overlaps(extended);
  };
  if (!index_ && array_.size() < kMaximumArraySize &&
      std::none_of(array_.begin(), array_.end(), is_touching)) {
    array_.push_back(lock);
    return {};
  }
  if (const auto conflict = find_any_conflict(lock)) return tl::make_unexpected(*conflict);
  if (index_ && std::none_of(array_.begin(), array_.end(), is_touching) &&
      !index_->find_first_lock(lock.owner, include_adjacent_bytes(lock.range))) {
    if (array_.size() == kMaximumUnindexedCount) move_array_to_index();
    array_.push_back(lock);
    return {};
  }
  replace_range(lock, /*is_release=*/false);
  return {};
}

std::optional<HeldLock> LockTable::find_conflict(const HeldLock& lock) const {
  std::optional<HeldLock> conflict = find_any_conflict(lock);
  while (conflict && conflict->range.first > lock.range.first) {
    const LockRange lower_range{lock.range.first, conflict->range.first - 1};
    const auto lower_conflict = find_any_conflict({lock.owner, lower_range, lock.kind});
    if (!lower_conflict) break;
    conflict = lower_conflict;
  }
  return conflict;
}

std::optional<HeldLock> LockTable::find_any_conflict(const HeldLock& lock) const {
  for (const HeldLock& held : array_) {
    if (held.conflicts_with(lock)) return held;
  }
  return index_ ? index_->find_conflict(lock) : std::nullopt;
}

void LockTable::release_lock(OwnerId owner, LockRange range) {
  // Fast path: the most recent lock. An owner's locks are disjoint, so no other is affected.
  if (!array_.empty() && array_.back().owner == owner && array_.back().range == range) {
    array_.pop_back();
    return;
  }
  replace_range({owner, range}, /*is_release=*/true);
}

void LockTable::reserve_locks(size_t count) { array_.reserve(std::min(count, kMaximumArraySize)); }

void LockTable::replace_range(const HeldLock& lock, bool is_release) {
  const LockRange affected = is_release ? lock.range : include_adjacent_bytes(lock.range);
  HeldLock merged = lock;
  std::optional<HeldLock> lower_remainder;
  std::optional<HeldLock> upper_remainder;
  const auto record_removal = [&](const HeldLock& held) {
    if (!is_release && held.kind == lock.kind) {
      merged.range.first = std::min(merged.range.first, held.range.first);
      merged.range.last = std::max(merged.range.last, held.range.last);
      return;
    }
    if (held.range.first < lock.range.first) {
      lower_remainder = {held.owner, {held.range.first, lock.range.first - 1}, held.kind};
    }
    if (held.range.last > lock.range.last) {
      upper_remainder = {held.owner, {lock.range.last + 1, held.range.last}, held.kind};
    }
  };
  if (index_) {
    while (const auto held = index_->find_first_lock(lock.owner, affected)) {
      record_removal(*held);
      index_->erase_lock(*held);
    }
  }
  for (size_t index = array_.size(); index-- > 0;) {
    HeldLock& held = array_[index];
    if (held.owner != lock.owner || !held.range.overlaps(affected)) continue;
    record_removal(held);
    held = array_.back();
    array_.pop_back();
  }

  const auto insert_lock = [this](const HeldLock& inserted) {
    index_ ? index_->insert_lock(inserted) : array_.push_back(inserted);
  };
  if (lower_remainder) insert_lock(*lower_remainder);
  if (upper_remainder) insert_lock(*upper_remainder);
  if (!is_release) insert_lock(merged);
  select_representation();
}

void LockTable::select_representation() {
  if (array_.size() > kMaximumArraySize) {
    index_ = std::make_unique<LockIndex>();
    move_array_to_index();
    array_.shrink_to_fit();
  } else if (index_ && index_->get_lock_count() < kMinimumIndexSize) {
    array_ = list_locks();
    index_.reset();
  }
}

void LockTable::move_array_to_index() {
  for (const HeldLock& held : array_) index_->insert_lock(held);
  array_.clear();
}

size_t LockTable::get_lock_count() const {
  return array_.size() + (index_ ? index_->get_lock_count() : 0);
}

std::vector<HeldLock> LockTable::list_locks() const {
  if (!index_) return array_;
  std::vector<HeldLock> locks = index_->list_locks();
  locks.insert(locks.end(), array_.begin(), array_.end());
  return locks;
}

std::vector<HeldLock> LockTable::list_locks(OwnerId owner, LockRange range) const {
  std::vector<HeldLock> locks;
  const auto matches = [&](const HeldLock& held) {
    return held.owner == owner && held.range.overlaps(range);
  };
  locks.reserve(std::ranges::count_if(array_, matches));
  std::ranges::copy_if(array_, std::back_inserter(locks), matches);
  if (index_) {
    while (const auto held = index_->find_first_lock(owner, range)) {
      locks.push_back(*held);
      if (held->range.last >= range.last) break;
      range.first = held->range.last + 1;
    }
  }
  std::sort(locks.begin(), locks.end(), [](const HeldLock& left, const HeldLock& right) {
    return left.range.first < right.range.first;
  });
  return locks;
}

std::optional<HeldLock> LockTable::find_first_lock(OwnerId owner, LockRange range) const {
  std::optional<HeldLock> first = index_ ? index_->find_first_lock(owner, range) : std::nullopt;
  for (const HeldLock& held : array_) {
    if (held.owner == owner && held.range.overlaps(range) &&
        (!first || held.range.first < first->range.first)) {
      first = held;
    }
  }
  return first;
}

bool LockTable::has_locks(OwnerId owner) const { return find_first_lock(owner, {}).has_value(); }

std::optional<LockKind> LockTable::find_covering_kind(OwnerId owner, LockRange range) const {
  LockKind kind = LockKind::kExclusive;
  while (const auto held = find_first_lock(owner, range)) {
    if (held->range.first > range.first) break;
    kind = std::min(kind, held->kind);
    if (held->range.last >= range.last) return kind;
    range.first = held->range.last + 1;
  }
  return std::nullopt;
}

std::vector<LockRange> LockTable::list_gaps(OwnerId owner, LockRange range) const {
  std::vector<LockRange> gaps;
  for (const HeldLock& held : list_locks(owner, range)) {
    if (held.range.first > range.first) gaps.push_back({range.first, held.range.first - 1});
    if (held.range.last >= range.last) return gaps;
    range.first = held.range.last + 1;
  }
  gaps.push_back(range);
  return gaps;
}

std::vector<HeldLock> LockTable::list_overlapping_locks(LockRange range) const {
  std::vector<HeldLock> locks;
  if (index_) locks = index_->list_overlapping_locks(range);
  const auto overlaps = [&](const HeldLock& held) { return held.range.overlaps(range); };
  locks.reserve(locks.size() + std::ranges::count_if(array_, overlaps));
  std::ranges::copy_if(array_, std::back_inserter(locks), overlaps);
  return locks;
}

}  // namespace rangefs
