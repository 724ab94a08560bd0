#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "base/time.h"
#include "client/cache/block_pool.h"
#include "rangefs/types.h"

namespace rangefs::client {

struct CoreState;
class WriteFence;

/// What the cores of one client have in common. All calls of those cores must be serialized, and
/// the cores must be destroyed together: a call of one can start work in the others.
struct SharedState {
  explicit SharedState(size_t cache_size = kDefaultCacheSize) : block_pool(cache_size) {}

  BlockPool block_pool;
  /// An allocation has failed, and may have left any state half changed. No core runs again, and
  /// the fast path is off. Any thread may set it.
  std::atomic<bool> is_halted = false;
  bool is_memory_release_scheduled = false;
  std::vector<CoreState*> cores;
  bool has_unbounded_changes = false;       ///< See kChangeWindow.
  bool is_suspended = false;                ///< No core takes a delegation.
  bool has_unreported_restoration = false;  ///< Of a lease.
  size_t uncommitted_byte_count = 0;
  /// The thread that makes the current call does nothing else until that call is complete.
  bool is_caller_blocked = false;
  std::shared_ptr<WriteFence> write_fence;  ///< See `get_write_fence`.
  /// The pending mutations that a valid lock on other bytes may guard. Any thread may read it.
  std::atomic<size_t> indirectly_guarded_count = 0;
  /// Opens wait until `end_time` for the group whose locks have passed `lease_deadline`.
  struct LossReportWait {
    TimePoint lease_deadline;
    TimePoint end_time;
  } loss_report_wait;
  /// Instance tokens, once for each pending request that fences or releases that process.
  std::multiset<std::string> dead_client_tokens;
};

}  // namespace rangefs::client
