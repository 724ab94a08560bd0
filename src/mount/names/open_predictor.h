#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include "base/time.h"
#include "mount/process/posix_names.h"
#include "posix/platform/process_inspector.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// The access that an open with these O_* flags needs at the server.
[[nodiscard]] client::Access get_access(int flags);

/// A LOOKUP does not say whether an OPEN will follow. For a process whose recent lookups of regular
/// files led to opens, the mount opens the name instead of looking it up, and keeps the file here
/// for the OPEN. See journal/design/mount/open-with-lookup.md. Request loop only.
class OpenPredictor {
 public:
  explicit OpenPredictor(client::Client& client) : client_(client) {}

  struct PreparedOpen {
    client::File file;
    client::Access access{};
    client::Caller caller;
    uint64_t open_token = 0;  ///< From `CacheCoherence::begin_open`.
    size_t call_hash = 0;     ///< Of the LOOKUP's system call.
  };

  /// Call for a LOOKUP that needs the server. Returns the access of the expected open, if any.
  [[nodiscard]] std::optional<client::Access> predict_open(Thread thread);
  /// Call when a LOOKUP has found a regular file.
  void record_lookup(Thread thread, std::optional<PreparedOpen> prepared);
  /// The file that this entry led to when it was last opened with its lookup. The caller updates
  /// it.
  [[nodiscard]] client::Handle& get_last_file(uint64_t parent, std::string_view name);
  /// What the thread's latest LOOKUP has prepared, or null.
  [[nodiscard]] const PreparedOpen* find_prepared_open(Thread thread) const;
  /// Call when the predicted open has failed.
  void record_miss(Thread thread);
  /// Call for an OPEN. Returns what the thread's latest LOOKUP has prepared, which need not match.
  [[nodiscard]] std::optional<PreparedOpen> take_open(Thread thread, client::Access access);
  [[nodiscard]] bool has_history(Thread thread) const {
    return history_by_process_id_.contains(thread.process_id);
  }
  /// Call if the thread is known to be in an open.
  void expect_open(Thread thread, client::Access access);
  /// Call when an OPEN has found its file removed. The kernel repeats the path only once, so the
  /// next file must be opened with its lookup.
  void expect_retry(Thread thread);

 private:
  struct History {
    int confidence = 0;
    client::Access access = client::Access::kRead;

    void record_open(client::Access open_access);
    void record_miss();
  };
  /// A LOOKUP that no OPEN has followed yet.
  struct PendingLookup {
    pid_t process_id = 0;
    std::optional<PreparedOpen> prepared;
    bool is_old = false;
  };

  History& get_history(Thread thread);
  void schedule_cleanup();

  client::Client& client_;
  absl::flat_hash_map<pid_t, History> history_by_process_id_;
  History first_lookup_history_;  // Of all processes. It predicts for one without a history.
  absl::flat_hash_map<pid_t, PendingLookup> lookup_by_thread_id_;
  absl::flat_hash_map<size_t, client::Handle> file_by_name_hash_;
  bool is_cleanup_scheduled_ = false;
};

}  // namespace rangefs::mount
