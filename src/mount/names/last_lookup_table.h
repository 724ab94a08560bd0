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
  };

  explicit LastLookupTable(ProcessInspector& processes) : processes_(processes) {}

  /// `node` has an empty handle if the name does not exist.
  void record_lookup(pid_t thread_id, Inode& directory, std::string_view name,
                     const client::Node& node);
  /// The entry of the thread's latest LOOKUP, if that has found `node` under another name.
  [[nodiscard]] std::optional<Entry> find_other_entry(pid_t thread_id, const Inode& directory,
                                                      std::string_view name,
                                                      const client::Node& node);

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
