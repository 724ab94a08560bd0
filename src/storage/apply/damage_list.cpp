#include "storage/apply/damage_list.h"

namespace rangefs {

bool DamageList::add_damage(const Key& key, BlockRange range, bool is_confirmed) {
  const std::lock_guard lock{mutex_};
  Entry& entry = entries_.try_emplace(key, Entry{key, range}).first->second;
  entry.range = {std::min(entry.range.first, range.first), std::max(entry.range.end, range.end)};
  if (const auto intact = intact_ranges_.find(key); intact != intact_ranges_.end()) {
    absl::erase_if(intact->second, [&](const auto& other) {
      return other.first < range.end && range.first < other.second;
    });
  }
  return is_confirmed && !std::exchange(entry.is_confirmed, true);
}

void DamageList::shrink_damage(const Entry& entry, BlockRange range) {
  const std::lock_guard lock{mutex_};
  const auto current = entries_.find(entry.key);
  if (current == entries_.end() || current->second.range.first < entry.range.first ||
      current->second.range.end > entry.range.end) {
    return;
  }
  current->second.range = range;
  if (range.get_count() > 0) return;
  intact_ranges_.erase(entry.key);
  entries_.erase(current);
}

void DamageList::add_intact_range(const Key& key, BlockRange range) {
  const std::lock_guard lock{mutex_};
  if (!entries_.contains(key)) return;
  auto& ranges = intact_ranges_[key];
  auto next = ranges.upper_bound(range.end);
  while (next != ranges.begin() && std::prev(next)->second >= range.first) {
    --next;
    range = {std::min(range.first, next->first), std::max(range.end, next->second)};
    next = ranges.erase(next);
  }
  ranges[range.first] = range.end;
}

uint64_t DamageList::skip_intact_blocks(const Key& key, uint64_t index) const {
  const std::lock_guard lock{mutex_};
  const auto intact = intact_ranges_.find(key);
  if (intact == intact_ranges_.end()) return index;
  const auto next = intact->second.upper_bound(index);
  return next == intact->second.begin() ? index : std::max(index, std::prev(next)->second);
}

bool DamageList::has_damage(const Key& key) const {
  const std::lock_guard lock{mutex_};
  return entries_.contains(key);
}

bool DamageList::has_damaged_version(FileId file_id) const {
  const std::lock_guard lock{mutex_};
  const auto entry = entries_.lower_bound(Key{file_id, 0});
  return entry != entries_.end() && entry->first.file_id == file_id;
}

std::vector<DamageList::Entry> DamageList::list_entries() const {
  const std::lock_guard lock{mutex_};
  std::vector<Entry> entries;
  entries.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) entries.push_back(entry);
  return entries;
}

std::vector<DamageList::Entry> DamageList::list_confirmed_entries() const {
  std::vector<Entry> entries = list_entries();
  std::erase_if(entries, [](const Entry& entry) { return !entry.is_confirmed; });
  return entries;
}

}  // namespace rangefs
