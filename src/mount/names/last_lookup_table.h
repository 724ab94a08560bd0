#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "mount/inodes/inode_table.h"
#include "posix/platform/process_inspector.h"

namespace rangefs::mount {

/// What each thread's latest LOOKUP has found. A rename looks up its source and then its target,
/// and the kernel returns success without a request if they are one inode. Thread-safe.
class LastLookupTable {
 public:
  struct Entry {
    std::weak_ptr<Inode> directory;
    std::string name;
    TimePoint reply_time;
  };

  explicit LastLookupTable(ProcessInspector& processes) : processes_(processes) {}

  /// `node` has an empty handle if the name does not exist.
  void record_lookup(pid_t thread_id, Inode& directory, std::string_view name,
                     const client::Node& node);
  /// Undoes that for a LOOKUP before which `find_other_entry` returned `entry`.
  void restore_entry(pid_t thread_id, const Entry& entry);
  /// The entry of the thread's latest LOOKUP, if that has found `node` under another name.
  [[nodiscard]] std::optional<Entry> find_other_entry(pid_t thread_id, const Inode& directory,
                                                      std::string_view name,
                                                      const client::Node& node);

  /// All threads outside the mount's PID namespace have the ID 0, so their lookups are kept by
  /// file.
  void record_anonymous_lookup(Inode& file, Inode& directory, std::string_view name);
  /// Returns the latest such lookup of `file` if that can be the source of a rename whose LOOKUP of
  /// the target `name` arrived at `arrival_time`. Removes that of a directory, unless it is of
  /// `name`.
  [[nodiscard]] std::optional<Entry> take_anonymous_entry(Inode& file, const Inode& directory,
                                                          std::string_view name,
                                                          TimePoint arrival_time);

 private:
  static constexpr size_t kMinCleanupCount = 1024;

  struct Lookup {
    Entry entry;
    client::Handle file;
  };

  ProcessInspector& processes_;
  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Lookup> lookup_by_thread_id_;
  size_t cleanup_count_ = kMinCleanupCount;
};

}  // namespace rangefs::mount
