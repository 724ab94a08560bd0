#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "storage/apply/version_table.h"
#include "storage/blocks/block_map.h"

namespace rangefs {

/// The versions of files that are known or suspected to have unreadable blocks. Thread-safe.
class DamageList {
 public:
  struct Key {
    FileId file_id = 0;
    LogPosition position = kCurrentPosition;  ///< Or that of a named snapshot.
    auto operator<=>(const Key&) const = default;
  };
  struct Entry {
    Key key;
    BlockRange range;
    bool is_confirmed = false;  ///< Whether a repair has been tried, and has failed.
  };

  /// Extends the entry to cover `range`. Returns whether this call confirmed it.
  bool add_damage(const Key& key, BlockRange range, bool is_confirmed);
  /// Replaces the range of an entry after all of it has been verified again, unless it has grown
  /// since. An empty `range` erases the entry.
  void shrink_damage(const Entry& entry, BlockRange range);
  /// Records, until damage is added there, that a part of an entry's range has been verified.
  void add_intact_range(const Key& key, BlockRange range);
  /// The first block from `index` on that is in no such part.
  [[nodiscard]] uint64_t skip_intact_blocks(const Key& key, uint64_t index) const;
  [[nodiscard]] bool has_damage(const Key& key) const;
  /// In any version.
  [[nodiscard]] bool has_damaged_version(FileId file_id) const;
  [[nodiscard]] std::vector<Entry> list_entries() const;
  [[nodiscard]] std::vector<Entry> list_confirmed_entries() const;

 private:
  mutable std::mutex mutex_;
  absl::btree_map<Key, Entry> entries_;
  /// For each entry, the ends of disjoint ranges by their first blocks.
  absl::btree_map<Key, absl::btree_map<uint64_t, uint64_t>> intact_ranges_;
};

}  // namespace rangefs
