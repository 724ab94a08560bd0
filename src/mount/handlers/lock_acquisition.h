#pragma once

#include <fuse_lowlevel.h>

#include "mount/fuse/interrupt_monitor.h"
#include "posix/coherence/cache_coherence.h"
#include "posix/fencing/process_fence.h"

namespace rangefs::mount {

/// One lock call, from its request to its reply. A call that fails, also by a signal, leaves its
/// owner's locks as they were.
///
/// The grant is followed by a revalidation, which can fail. A downgrade cannot be undone, because
/// another reader may have its lock by then. So a shared request first locks only the parts of its
/// range that are not exclusive, then revalidates, and downgrades last.
class LockAcquisition : public std::enable_shared_from_this<LockAcquisition> {
 public:
  struct Services {
    client::Client& client;
    InterruptMonitor& interrupts;
    CacheCoherence& coherence;
    ProcessFence& fence;
  };
  /// `inode` and `handle` are valid until the reply to `request`.
  struct Call {
    fuse_req_t request;
    Inode* inode;  ///< Null for a lock that guards no data, and so needs no revalidation.
    OpenHandle& handle;
    client::File file;  ///< The open through which to lock.
    client::LockRequest lock;
    std::shared_ptr<PosixLockTable::Request> pending;
    Duration round_trip;  ///< To the file's group.
  };

  LockAcquisition(const Services& services, Call call)
      : services_(services), call_(std::move(call)) {}

  /// Causes exactly one reply.
  void start_attempt();

 private:
  /// Locks `new_ranges_[index]` and those after it. Only the first may wait, so that the call holds
  /// no part during a wait.
  void lock_new_ranges(size_t index);
  /// Calls `next` with 0 or an errno.
  void send_request(const client::LockRequest& lock, StatusCallback next);
  void set_interrupt_action(InterruptMonitor::Ticket ticket, std::function<void()> action);
  void revalidate_files();
  /// Other clients must not wait for a group that only this process uses. So the call gives back
  /// what it has locked, and starts over after the revalidation. Both need the request loop.
  void release_during_outage();
  void continue_after_release(int error_number);
  /// These two need the request loop, where no new request of the owner can precede their changes.
  void downgrade_range();
  void undo_changes(std::function<void()> next);
  void reply_grant();
  void reply_failure(int error_number);

  const Services services_;
  const Call call_;
  std::vector<client::Range> new_ranges_;
  bool is_downgrade_ = false;
  bool is_local_ = false;  ///< Whether the library itself has granted all of `new_ranges_`.
  bool has_changes_ = false;
  enum class RevalidationState : uint8_t { kIdle, kRunning, kReleased };
  std::atomic<RevalidationState> revalidation_state_ = RevalidationState::kIdle;
  /// With kReleased: ends with the later of the release and the revalidation.
  std::shared_ptr<CompletionGroup> release_completion_;
};

}  // namespace rangefs::mount
