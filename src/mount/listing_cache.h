#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <mutex>

#include "base/time.h"
#include "rangefs/types.h"

namespace rangefs::mount {

/// Lets a thread that lists a directory examine each entry once without a round trip, as `ls -l`,
/// tar and rsync do. No other thread or user sees the cached values. They expire after one second,
/// and with any modification or lock grant through this mount. Thread-safe.
class ListingCache {
 public:
  /// When a page was requested.
  struct Version {
    uint64_t generation = 0;
    TimePoint time;
  };

  [[nodiscard]] Version get_version() const { return {generation_, BootClock::now()}; }
  /// Call after a modification or lock grant, before its reply.
  void invalidate_entries() { ++generation_; }

  void add_page(const fuse_ctx& caller, const client::Handle& directory,
                const client::DirectoryPage& page, Version version);
  /// Returns the entry for a LOOKUP. It also answers the lookups of that name that follow at once,
  /// for getxattr or open, and is then removed.
  std::optional<client::Node> take_entry(const fuse_ctx& caller, const client::Handle& directory,
                                         std::string_view name);

 private:
  struct Entry {
    client::Node node;
    Version version;
  };
  struct Listing {
    client::Handle directory;
    absl::flat_hash_map<std::string, Entry> entries;
    Version newest_version;
    std::string taken_name;
    TimePoint taken_time;
  };
  using Key = std::tuple<pid_t, uid_t, gid_t>;

  static Key make_key(const fuse_ctx& caller) { return {caller.pid, caller.uid, caller.gid}; }
  [[nodiscard]] bool is_current(Version version) const;

  std::atomic<uint64_t> generation_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<Key, Listing> listings_;
};

}  // namespace rangefs::mount
