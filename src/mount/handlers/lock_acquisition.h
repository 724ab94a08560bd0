#pragma once

#include <fuse_lowlevel.h>

#include "mount/coherence/revalidator.h"
#include "mount/fencing/fence_filter.h"
#include "mount/fuse/interrupt_monitor.h"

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
    Revalidator& revalidator;
    FenceFilter& fence;
  };
  /// `inode` and `handle` are valid until the reply to `request`.
  struct Call {
    fuse_req_t request;
    Inode* inode;  ///< Null for a lock that guards no data, and so needs no revalidation.
    OpenHandle& handle;
    client::File file;  ///< The open through which to lock.
    client::LockRequest lock;
    std::shared_ptr<LockOwnerTable::Request> pending;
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
  void revalidate_files();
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
};

}  // namespace rangefs::mount
