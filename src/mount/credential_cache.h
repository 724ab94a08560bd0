#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include "base/time.h"
#include "mount/thread_status.h"
#include "rangefs/types.h"

namespace rangefs::mount {

/// A FUSE request carries no supplementary groups, and reading them from /proc costs more than the
/// request. They are kept for at most one second per thread, uid and gid. Not thread-safe.
class CredentialCache {
 public:
  [[nodiscard]] client::Credentials get_credentials(fuse_req_t request);
  [[nodiscard]] pid_t get_process_id(fuse_req_t request);

 private:
  const ThreadIdentity& get_identity(const fuse_ctx& context);

  absl::flat_hash_map<std::tuple<pid_t, uid_t, gid_t>, ThreadIdentity> identities_;
  TimePoint expiry_time_;
};

}  // namespace rangefs::mount
