#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <mutex>

#include "posix/platform/process_inspector.h"

namespace rangefs::posix {

/// For one directory, the threads whose latest search check the server has not confirmed. The
/// kernel's own check knows neither root squashing nor the client's rule. Each check of a directory
/// that not everyone may search sends a GETATTR. Thread-safe.
class SearchCheckTable {
 public:
  /// For a GETATTR whose attributes, with the change attribute `change`, do not let everyone
  /// search.
  void record_private_reply(pid_t thread_id, uint64_t change, ProcessInspector& processes);
  /// For a GETATTR whose attributes do. The kernel can use them for the checks of other threads.
  void record_searchable_reply(pid_t thread_id, uint64_t change);
  /// Call when the server has allowed the search.
  void confirm_check(pid_t thread_id);
  /// For a LOOKUP. Whether the directory allowed the search at some time during its system call.
  [[nodiscard]] bool has_passed_check(pid_t thread_id) const;

 private:
  static constexpr size_t kMinCleanupCount = 64;

  mutable std::mutex mutex_;
  absl::flat_hash_set<pid_t> unconfirmed_checks_;  ///< By thread ID.
  uint64_t private_change_ = 0;                    ///< The highest of their replies.
  size_t cleanup_count_ = kMinCleanupCount;
};

}  // namespace rangefs::posix
