#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "posix/coherence/page_invalidator.h"
#include "posix/files/inode.h"
#include "posix/platform/completion_group.h"

namespace rangefs::posix {

/// Keeps the stores of a revoked process from the server and from later lock holders, on a mount
/// whose descriptions stay valid. Nothing shows whose a store is, so while the fence is raised, all
/// stores are discarded and no lock is granted. Pages stay readable, so no program gets SIGBUS.
/// See journal/design/mount/revoked-mappings.md. Thread-safe.
class StoreFence {
 public:
  /// It does nothing unless `allows_shared_mappings`.
  StoreFence(Scheduler& scheduler, MappedInodeList& mapped_inodes, PageInvalidator& invalidator,
             bool allows_shared_mappings)
      : scheduler_(scheduler),
        mapped_inodes_(mapped_inodes),
        invalidator_(invalidator),
        is_enabled_(allows_shared_mappings) {}

  /// Call while the process still has its locks. Writes back all stores so far, and keeps
  /// `completion` until no later one can reach the server.
  void raise_fence(const std::shared_ptr<CompletionGroup>& completion);
  /// Discards the stores that are still in cached pages, and then admits new ones.
  /// Precondition: no call of `raise_fence` still keeps its `completion`.
  void lower_fence();

  /// Keep the result until the stores have been sent and answered. Null if they must be discarded.
  [[nodiscard]] std::shared_ptr<CompletionGroup> try_begin_write_back();
  /// From `raise_fence` until `lower_fence` has finished.
  [[nodiscard]] bool is_active() const { return state_ != State::kLowered; }
  /// Calls `callback` with EIO if the fence is raised, and otherwise with 0 once it is not active.
  void call_when_lowered(StatusCallback callback);

 private:
  enum class State : uint8_t { kLowered, kRaised, kLowering };

  void drop_writable_pages(const std::shared_ptr<CompletionGroup>& completion);
  void start_discarding(const std::shared_ptr<CompletionGroup>& completion);
  void finish_lowering(uint64_t raise_count);

  Scheduler& scheduler_;
  MappedInodeList& mapped_inodes_;
  PageInvalidator& invalidator_;
  const bool is_enabled_;
  std::mutex mutex_;
  std::atomic<State> state_ = State::kLowered;  ///< Changes under `mutex_`.
  bool is_discarding_ = false;
  uint64_t raise_count_ = 0;
  size_t write_back_count_ = 0;
  std::vector<std::shared_ptr<CompletionGroup>> write_back_waiters_;
  std::vector<StatusCallback> lowering_waiters_;
};

}  // namespace rangefs::posix
