#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <mutex>

#include "base/process_status.h"
#include "base/time.h"
#include "mount/process/posix_names.h"
#include "posix/platform/process_inspector.h"
#include "rangefs/error.h"
#include "rangefs/types.h"

namespace rangefs::mount {

/// A FUSE request carries no supplementary groups, and reading them from /proc costs more than the
/// request. They are kept for at most one second per thread, uid and gid. A group that the thread
/// has left since grants nothing, because the kernel has checked the request. Thread-safe.
class CredentialCache {
 public:
  /// May lack a group that the thread has just joined: see `should_retry`.
  [[nodiscard]] client::Credentials get_credentials(fuse_req_t request);
  /// Exact. For a call that costs more than reading them.
  [[nodiscard]] client::Credentials read_credentials(fuse_req_t request);
  /// Whether `error` may be due to outdated groups in `caller`, which it then updates.
  [[nodiscard]] bool should_retry(const client::Error& error, client::Credentials& caller);
  [[nodiscard]] Thread get_thread(fuse_req_t request);

 private:
  using Key = std::tuple<pid_t, uid_t, gid_t>;

  /// Requires `mutex_`.
  const ProcessStatus& get_identity(const Key& key, bool must_read);
  client::Credentials make_credentials(fuse_req_t request, bool must_read);

  std::mutex mutex_;
  absl::flat_hash_map<Key, ProcessStatus> identities_;
  TimePoint expiry_time_;
};

}  // namespace rangefs::mount
