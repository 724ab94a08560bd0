#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "locks/lock_table.h"
#include "posix/locks/exclusive_lock_table.h"
#include "rangefs/types.h"

namespace rangefs::posix {

struct OpenHandle;

/// The mount's record of the locks on one file: the open file descriptions through which each owner
/// has requested them, and which are exclusive. The library decides conflicts.
///
/// An OFD lock or a flock ends at its description's RELEASE. So does a POSIX lock that was granted
/// after its descriptor was closed, unless `cancel_requests` has prevented that: the kernel fails
/// the call with EBADF, and sends no unlock. The same owner's locks through other descriptions must
/// stay. Thread-safe.
class PosixLockTable {
 public:
  /// A lock request, which is pending until its result is recorded or this is destroyed.
  class Request {
   public:
    Request(std::shared_ptr<PosixLockTable> table, const OpenHandle& handle,
            const client::LockRequest& lock, pid_t thread_id);
    ~Request();
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;

    void set_request_id(client::RequestId request_id) { request_id_ = request_id; }
    [[nodiscard]] bool is_cancelled() const { return is_cancelled_; }
    /// Whether `revoke_requests` has cancelled it.
    [[nodiscard]] bool is_revoked() const { return is_revoked_; }
    /// Whether the owner has released a part of the range since `reset_release_flag`.
    [[nodiscard]] bool has_overlapping_release() const { return has_overlapping_release_; }
    void reset_release_flag() { has_overlapping_release_ = false; }
    void record_grant();
    void record_failure();
    /// The parts of its range that the owner's other requests neither hold nor await.
    [[nodiscard]] std::vector<client::Range> list_added_ranges() const;
    /// For an exclusive request, the parts of its range that the owner held as shared, and that its
    /// other requests do not await.
    [[nodiscard]] std::vector<client::Range> list_upgraded_ranges() const;

   private:
    friend PosixLockTable;

    /// Returns `ranges` without those of the owner's other pending requests. Requires the mutex.
    [[nodiscard]] std::vector<client::Range> subtract_pending_ranges(LockTable& ranges) const;

    std::shared_ptr<PosixLockTable> table_;
    uint64_t owner_id_;
    HeldLock use_;
    bool is_shared_;
    pid_t thread_id_;
    std::atomic<client::RequestId> request_id_{};
    std::atomic<bool> is_cancelled_ = false;
    std::atomic<bool> is_revoked_ = false;
    std::atomic<bool> has_overlapping_release_ = false;
  };

  struct Release {
    uint64_t owner_id = 0;
    std::optional<client::Range> range;     ///< All of the owner's locks if absent.
    bool ends_last_exclusive_lock = false;  ///< Set only without a `range`.
  };

  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] std::vector<uint64_t> list_owners(const OpenHandle& handle) const;
  void record_unlock(uint64_t owner_id, client::Range range);
  [[nodiscard]] bool has_lock(uint64_t owner_id) const;
  /// The owner's first lock through `handle` that overlaps `range`, unclipped.
  [[nodiscard]] std::optional<client::ConflictingLock> find_lock(uint64_t owner_id,
                                                                 const OpenHandle& handle,
                                                                 client::Range range) const;

  /// Call as soon as the library has changed the type of a lock that can guard data.
  void record_lock_type(uint64_t owner_id, client::Range range, bool is_exclusive);
  [[nodiscard]] bool has_exclusive_lock(uint64_t owner_id) const;
  /// Whether an owner that has locked through `handle` has one.
  [[nodiscard]] bool has_exclusive_lock(const OpenHandle& handle) const;
  [[nodiscard]] std::vector<client::Range> list_exclusive_ranges() const;
  /// The parts of `range` on which the owner has no exclusive lock.
  [[nodiscard]] std::vector<client::Range> list_nonexclusive_ranges(uint64_t owner_id,
                                                                    client::Range range) const;

  /// Cancels the owner's pending requests through `handle` whose thread satisfies `predicate`.
  /// Returns their calls, which the caller must cancel in the library.
  [[nodiscard]] std::vector<client::RequestId> cancel_requests(
      uint64_t owner_id, const OpenHandle& handle, const std::function<bool(pid_t)>& predicate);
  /// The same for the requests of all owners that satisfy `predicate(owner_id, thread_id)`.
  [[nodiscard]] std::vector<client::RequestId> revoke_requests(
      const std::function<bool(uint64_t, pid_t)>& predicate);
  /// For a FLUSH, which ends the owner's locks but not its pending requests. Returns whether one
  /// was exclusive.
  bool record_close(uint64_t owner_id);
  /// For a RELEASE. Returns what must be unlocked.
  [[nodiscard]] std::vector<Release> remove_handle(const OpenHandle& handle);

 private:
  /// Each OwnerId in here is the address of an OpenHandle.
  struct Owner {
    absl::flat_hash_set<OwnerId> handles;
    std::vector<Request*> pending_requests;
    LockTable granted_ranges;  ///< All are shared, whatever the type of the lock.
    LockTable shared_ranges;   ///< Those whose last grant was a shared lock.
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Owner> owners_;
  ExclusiveLockTable exclusive_locks_;
};

}  // namespace rangefs::posix
