#pragma once

#include <sys/types.h>

#include <atomic>
#include <list>
#include <mutex>
#include <optional>

#include "base/time.h"
#include "rangefs/client.h"

namespace rangefs::posix {

/// One open file description.
struct OpenHandle {
  client::File file;
  client::Access access{};
  pid_t process_id = 0;        ///< Of the opener.
  client::Caller reader;       ///< The opener's credentials, if `access` is kRead.
  bool is_executable = false;  ///< Opened by execve.
  /// Opened or written with O_APPEND. `F_SETFL` sends no request.
  std::atomic<bool> is_append_mode = false;
  /// The file's delegation serial from before the kernel's copies were last brought up to date.
  std::atomic<uint64_t> validated_serial = UINT64_MAX;

  // Guarded by the CacheCoherence's mutex.
  TimePoint open_time;
  std::list<OpenHandle*>::iterator position;

  // Request loop only.
  uint64_t flock_owner_id = 0;  ///< 0 until the first flock.

  std::mutex flock_mutex;
  /// A second open, if flock needed more access than `file` has. Guarded by `flock_mutex`.
  std::optional<client::File> flock_file;
};

}  // namespace rangefs::posix
