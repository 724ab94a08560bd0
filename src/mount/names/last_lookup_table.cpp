#include "mount/names/last_lookup_table.h"

namespace rangefs::mount {

void LastLookupTable::record_lookup(pid_t thread_id, Inode& directory, std::string_view name,
                                    const client::Node& node) {
  // All threads outside the mount's PID namespace have the ID 0.
  if (thread_id == 0) return;
  const std::lock_guard lock(mutex_);
  if (lookup_by_thread_id_.size() >= cleanup_count_) {
    absl::erase_if(lookup_by_thread_id_,
                   [this](const auto& item) { return processes_.has_thread_exited(item.first); });
    cleanup_count_ = std::max(kMinCleanupCount, 2 * lookup_by_thread_id_.size());
  }
  Lookup& lookup = lookup_by_thread_id_[thread_id];
  lookup.entry.directory = directory.weak_from_this();
  lookup.entry.name = name;
  lookup.file = node.handle;
}

std::optional<LastLookupTable::Entry> LastLookupTable::find_other_entry(pid_t thread_id,
                                                                        const Inode& directory,
                                                                        std::string_view name,
                                                                        const client::Node& node) {
  const std::lock_guard lock(mutex_);
  const auto lookup = lookup_by_thread_id_.find(thread_id);
  if (lookup == lookup_by_thread_id_.end() || node.handle.bytes.empty() ||
      lookup->second.file != node.handle) {
    return std::nullopt;
  }
  const Entry& entry = lookup->second.entry;
  if (entry.name == name && entry.directory.lock().get() == &directory) return std::nullopt;
  return entry;
}

}  // namespace rangefs::mount
