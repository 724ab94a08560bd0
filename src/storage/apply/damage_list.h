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
  [[nodiscard]] std::vector<Entry> list_entries() const;
  [[nodiscard]] std::vector<Entry> list_confirmed_entries() const;

 private:
  mutable std::mutex mutex_;
  absl::btree_map<Key, Entry> entries_;
};

}  // namespace rangefs
