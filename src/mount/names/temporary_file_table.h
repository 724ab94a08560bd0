#pragma once

#include <deque>
#include <mutex>

#include "mount/names/directory_cache.h"

namespace rangefs::mount {

/// Programs such as rsync and git create a file under a temporary name, close it, use it by path a
/// few times, and then rename or remove it. While a series of files shows that pattern, the mount
/// keeps each one open at the server until its name ends, for at most 100 ms. Its delegation then
/// covers the attributes, and the directory's lease the name, so a lookup needs no request.
/// Thread-safe.
class TemporaryFileTable {
 public:
  TemporaryFileTable(client::Client& client, DirectoryCache& directory_cache)
      : client_(client), directory_cache_(directory_cache) {}

  /// For an exclusive creation, before `DirectoryCache::record_entry_change`. `ticket` is from
  /// before its request.
  void record_creation(const Inode& directory, const std::string& name, const client::Handle& file,
                       LeasedDirectories::Ticket ticket);
  /// For the end of an open description. If it returns true, the table closes `file` later.
  [[nodiscard]] bool try_retain_file(const client::File& file);
  /// Call before and after this mount's request to rename, replace or remove `name`.
  void end_name(const Inode& directory, std::string_view name);
  /// Passes nothing unless `name` is that of a retained file.
  void look_up_entry(const Inode& directory, const std::string& name, const client::Caller& caller,
                     const std::function<void(std::optional<client::Node>)>& callback);

 private:
  struct Entry {
    std::shared_ptr<const Inode> directory;
    std::string name;
    client::Handle handle;
    LeasedDirectories::Ticket ticket;
    std::optional<TimePoint> close_time;
    std::optional<client::File> retained_file;
  };

  /// Empty unless the name still leads to a retained file.
  std::optional<client::Handle> find_retained_file(const Inode& directory, std::string_view name);
  void close_expired_files();

  client::Client& client_;
  DirectoryCache& directory_cache_;
  std::mutex mutex_;           // No other component is called under it.
  std::deque<Entry> entries_;  // The latest creations.
  size_t hit_count_ = 0;       // Consecutive files whose name ended soon after their close.
  TimePoint last_hit_time_;
  bool is_timer_set_ = false;
};

}  // namespace rangefs::mount
