#include "mount/names/temporary_file_table.h"

#include <algorithm>

namespace rangefs::mount {
namespace {

constexpr size_t kMaxEntryCount = 8;
/// If the mount stops while it retains a file, other clients wait for that file as for an open one.
/// So it retains files only in a long series, during which one is open at most times anyway.
constexpr size_t kMinHitCount = 16;
constexpr Duration kMaxHitInterval = std::chrono::seconds{1};
/// A file whose name does not end is closed after one or two of these.
constexpr Duration kCleanupInterval = std::chrono::milliseconds{50};

bool has_name(const auto& entry, const Inode& directory, std::string_view name) {
  return entry.name == name && entry.directory->handle == directory.handle;
}

/// Every write is stable, so a failure loses nothing.
void close_retained_file(const auto& entry) {
  if (entry.retained_file) entry.retained_file->close_async([](const client::Result<void>&) {});
}

}  // namespace

void TemporaryFileTable::record_creation(const Inode& directory, const std::string& name,
                                         const client::Handle& file,
                                         LeasedDirectories::Ticket ticket) {
  if (directory_cache_.has_changed_since(directory, ticket)) return;
  std::unique_lock lock(mutex_);
  entries_.push_back({directory.shared_from_this(), name, file, ticket});
  if (entries_.size() <= kMaxEntryCount) return;
  const Entry oldest = std::move(entries_.front());
  entries_.pop_front();
  if (oldest.close_time) hit_count_ = 0;
  lock.unlock();
  close_retained_file(oldest);
}

bool TemporaryFileTable::try_retain_file(const client::File& file) {
  const bool is_delegated = file.is_delegated();
  std::unique_lock lock(mutex_);
  const auto entry = std::ranges::find(entries_, file.get_node().handle, &Entry::handle);
  if (entry == entries_.end() || entry->close_time) return false;
  const TimePoint now = BootClock::now();
  entry->close_time = now;
  if (now > last_hit_time_ + kMaxHitInterval) hit_count_ = 0;
  if (hit_count_ < kMinHitCount || !is_delegated) return false;
  entry->retained_file = file;
  if (std::exchange(is_timer_set_, true)) return true;
  lock.unlock();
  client_.call_after(kCleanupInterval, [this] { close_expired_files(); });
  return true;
}

void TemporaryFileTable::end_name(const Inode& directory, std::string_view name) {
  std::unique_lock lock(mutex_);
  const auto matches = [&](const Entry& entry) { return has_name(entry, directory, name); };
  std::vector<Entry> ended;
  std::ranges::copy_if(entries_, std::back_inserter(ended), matches);
  std::erase_if(entries_, matches);
  if (!ended.empty() && ended.back().close_time) {
    last_hit_time_ = BootClock::now();
    ++hit_count_;
  }
  lock.unlock();
  for (const Entry& entry : ended) close_retained_file(entry);
}

void TemporaryFileTable::close_expired_files() {
  std::unique_lock lock(mutex_);
  const auto is_expired = [now = BootClock::now()](const Entry& entry) {
    return entry.retained_file && *entry.close_time + kCleanupInterval <= now;
  };
  std::vector<Entry> expired;
  std::ranges::copy_if(entries_, std::back_inserter(expired), is_expired);
  if (std::erase_if(entries_, is_expired) > 0) hit_count_ = 0;
  const bool has_retained_file = is_timer_set_ = std::ranges::any_of(
      entries_, [](const Entry& entry) { return entry.retained_file.has_value(); });
  lock.unlock();
  for (const Entry& entry : expired) close_retained_file(entry);
  if (has_retained_file) client_.call_after(kCleanupInterval, [this] { close_expired_files(); });
}

std::optional<client::Handle> TemporaryFileTable::find_retained_file(const Inode& directory,
                                                                     std::string_view name) {
  std::unique_lock lock(mutex_);
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.retained_file && has_name(other, directory, name);
  });
  if (entry == entries_.end()) return std::nullopt;
  const LeasedDirectories::Ticket ticket = entry->ticket;
  client::Handle handle = entry->handle;
  lock.unlock();
  if (!directory_cache_.has_kept_contents(directory, ticket)) return std::nullopt;
  return handle;
}

void TemporaryFileTable::look_up_entry(
    const Inode& directory, const std::string& name, const client::Caller& caller,
    const std::function<void(std::optional<client::Node>)>& callback) {
  const std::optional<client::Handle> handle = find_retained_file(directory, name);
  if (!handle) return callback(std::nullopt);
  client_.get_attributes_async(*handle, caller,
                               [=, this, parent = directory.shared_from_this()](
                                   const client::Result<client::Attributes>& attributes) {
                                 if (!attributes || find_retained_file(*parent, name) != handle)
                                   return callback(std::nullopt);
                                 callback(client::Node{*handle, *attributes});
                               });
}

}  // namespace rangefs::mount
