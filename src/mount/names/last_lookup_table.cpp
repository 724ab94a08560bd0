#include "mount/names/last_lookup_table.h"

namespace rangefs::mount {
namespace {

/// Between a rename's two lookups, its thread waits only for a CPU.
constexpr std::chrono::seconds kMaxLookupInterval{5};

}  // namespace

void LastLookupTable::record_lookup(pid_t thread_id, Inode& directory, std::string_view name,
                                    const client::Node& node) {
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
  lookup.entry.reply_time = BootClock::now();
  lookup.file = node.handle;
}

void LastLookupTable::restore_entry(pid_t thread_id, const Entry& entry) {
  const std::lock_guard lock(mutex_);
  const auto lookup = lookup_by_thread_id_.find(thread_id);
  if (lookup != lookup_by_thread_id_.end()) lookup->second.entry = entry;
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

void LastLookupTable::record_anonymous_lookup(Inode& file, Inode& directory,
                                              std::string_view name) {
  const TimePoint now = BootClock::now();
  auto lookup = std::make_unique<Inode::AnonymousLookup>(
      Inode::AnonymousLookup{directory.weak_from_this(), std::string{name},
                             directory.name_change_count, now, now + kMaxLookupInterval});
  const std::lock_guard lock(mutex_);
  file.anonymous_lookup = std::move(lookup);
}

std::optional<LastLookupTable::Entry> LastLookupTable::take_anonymous_entry(
    Inode& file, const Inode& directory, std::string_view name, TimePoint arrival_time) {
  const std::lock_guard lock(mutex_);
  if (!file.anonymous_lookup) return std::nullopt;
  const std::shared_ptr<Inode> source_directory = file.anonymous_lookup->directory.lock();
  if (source_directory && source_directory->handle == directory.handle &&
      file.anonymous_lookup->name == name) {
    return std::nullopt;
  }
  Inode::AnonymousLookup& lookup = *file.anonymous_lookup;
  std::optional<Entry> entry;
  // A rename keeps its source's directory locked.
  if (source_directory && source_directory->name_change_count == lookup.name_change_count &&
      arrival_time <= lookup.expiry_time) {
    entry = {source_directory, lookup.name, lookup.reply_time};
    // If this LOOKUP is a revalidation, the kernel sends another one.
    lookup.expiry_time =
        std::max(lookup.expiry_time, BootClock::now() + (lookup.expiry_time - arrival_time));
  }
  if (!entry || file.directory_id) file.anonymous_lookup.reset();
  return entry;
}

}  // namespace rangefs::mount
