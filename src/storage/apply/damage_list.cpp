#include "storage/apply/damage_list.h"

namespace rangefs {

bool DamageList::add_damage(const Key& key, BlockRange range, bool is_confirmed) {
  const std::lock_guard lock{mutex_};
  Entry& entry = entries_.try_emplace(key, Entry{key, range}).first->second;
  entry.range = {std::min(entry.range.first, range.first), std::max(entry.range.end, range.end)};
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
  if (range.get_count() == 0) entries_.erase(current);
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
