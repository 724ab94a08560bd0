#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

namespace rangefs::posix {

enum class RequestKind {
  /// Gives something up, has no reply, or writes back pages for any process. Never refused.
  kRelease,
  kRead,
  /// A step of a path's resolution, which a change may follow in the same system call.
  kPathLookup,
  /// The kernel omits O_TRUNC, so a truncation may follow in the same system call.
  kReadOnlyOpen,
  kWritableOpen,
  /// Of the mode, owner, times or extended attributes. The kernel does not name the descriptor of
  /// such a call.
  kAttributeChange,
  kChange,
};

[[nodiscard]] constexpr bool is_refused_by_fence(RequestKind kind) {
  return kind != RequestKind::kRelease && kind != RequestKind::kRead &&
         kind != RequestKind::kPathLookup && kind != RequestKind::kReadOnlyOpen;
}

struct FenceRequest {
  RequestKind kind = RequestKind::kChange;
  uint64_t id = 0;
  pid_t thread_id = 0;
  uint64_t node_id = 0;
  uint64_t file_handle = 0;  ///< The open file description that it uses, or 0.
  /// A LOOKUP, which must not fail with EIO. Linux 6.12 would drop a known entry, detach the mounts
  /// below it, and repeat the request.
  bool is_name_lookup = false;
  /// A REMOVEXATTR, with which the mount itself waits for an inode's lock.
  bool may_be_barrier = false;
  /// For the close of a descriptor: the POSIX lock owner that closes it.
  std::optional<uint64_t> closing_owner_id{};
  /// The description's last descriptor and mapping have ended.
  bool ends_description = false;

  // The ProcessFence sets the rest.
  /// An administrator has revoked the caller's process.
  bool is_caller_revoked = false;
  /// For kAttributeChange: the file has a description from before a revocation of the mount.
  bool may_use_lost_description = false;
};

/// Decides which requests of a mount are refused. Any process can rely on another's lock, and no
/// request shows that. So the whole mount is fenced, which refuses each change and each open for
/// writing, while the descriptor of a lost lock is open, or a predecessor's may be.
///
/// Not thread-safe. Performs no I/O.
class MountFence {
 public:
  struct PendingRequest {
    FenceRequest request;
    bool is_stale = false;  ///< It began before a loss.
    /// Released with this object.
    std::vector<std::shared_ptr<void>> waiters;
  };

  /// The owner has lost a lock that it took through the description. Pending requests become stale.
  void add_lost_lock(uint64_t file_handle, uint64_t owner_id);
  /// Refuses every request on the description, other than a kRelease, until it is removed.
  void revoke_description(uint64_t file_handle) { revoked_file_handles_.insert(file_handle); }
  /// The POSIX lock owner has closed a descriptor, which would have released its lock anyway.
  /// Returns whether that was the description's last lost lock.
  bool record_close(uint64_t file_handle, uint64_t owner_id);
  /// The description's last descriptor and mapping have ended. Returns whether it had a lost lock.
  bool remove_description(uint64_t file_handle);
  /// Whether an earlier mount, whose programs may have had locks, is still in use. Returns whether
  /// that has changed.
  bool set_has_predecessor(bool has_predecessor) {
    return std::exchange(has_predecessor_, has_predecessor) != has_predecessor;
  }

  [[nodiscard]] bool is_fenced() const { return has_predecessor_ || !lost_owners_.empty(); }
  [[nodiscard]] bool has_revoked_description() const { return !revoked_file_handles_.empty(); }
  [[nodiscard]] const absl::flat_hash_set<uint64_t>& get_revoked_descriptions() const {
    return revoked_file_handles_;
  }
  /// The descriptions with a lost lock.
  [[nodiscard]] std::vector<uint64_t> list_lost_descriptions() const;

  /// An admitted request is pending until `finish_request`, unless it is a kRelease or a kRead.
  [[nodiscard]] bool admit_request(const FenceRequest& request);
  [[nodiscard]] std::optional<PendingRequest> finish_request(uint64_t request_id);
  /// Whether a change or an open for writing of the thread has been pending since before a loss.
  [[nodiscard]] bool has_stale_request(pid_t thread_id) const;
  [[nodiscard]] bool has_stale_read_only_open(pid_t thread_id) const;
  [[nodiscard]] bool has_pending_change(uint64_t node_id) const {
    return change_counts_.contains(node_id);
  }
  /// Each pending change of the file, or of any file without `node_id`, keeps a copy of `waiter`.
  void add_change_waiter(std::optional<uint64_t> node_id, const std::shared_ptr<void>& waiter);

 private:
  /// By description.
  absl::flat_hash_map<uint64_t, absl::flat_hash_set<uint64_t>> lost_owners_;
  absl::flat_hash_set<uint64_t> revoked_file_handles_;
  bool has_predecessor_ = false;
  absl::flat_hash_map<uint64_t, PendingRequest> pending_requests_;  ///< By ID.
  // Thousands of requests can be pending, so no frequent query scans them.
  absl::flat_hash_map<uint64_t, size_t> change_counts_;  ///< By node ID. None is 0.
  /// The stale requests of each thread and kind. None is 0.
  absl::flat_hash_map<std::pair<pid_t, RequestKind>, size_t> stale_counts_;
};

}  // namespace rangefs::posix
