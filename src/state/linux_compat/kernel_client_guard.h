#pragma once

#include "state/model/compound.h"
#include "state/model/file_state.h"
#include "wire/copy_types.h"

namespace rangefs {

/// Keeps a Linux client's changes from landing after the lock that guarded them has passed on. The
/// operations report their steps here, and hold none of the rules themselves:
///
/// | How the lock ends             | Rule                                     | See               |
/// |-------------------------------|------------------------------------------|-------------------|
/// | LOCKU, or a downgrade         | It waits for the earlier changes.        | pending_changes.h |
/// | The same, for a queued change | It waits until that has arrived.         | arrival_order.h   |
/// | The same, with `nconnect`     | It waits for a drain of the host.        | host_drains.h     |
/// | The same, for another group   | It waits for a drain of the host there.  | peer_drains.h     |
/// | A restart, and no reclaim     | New locks wait for a drain of the host.  | host_drains.h     |
/// | The same, for a resent change | It is pending from its failed attempt.   | lost_requests.h   |
/// | The same, for a delayed retry | The pending changes are stored.          | stored_changes.h  |
/// | The same, before that drain   | A write fails after another client's.    | resend_window.h   |
/// | A restore, and no return      | The host is fenced by its IDs.           | former_hosts.h    |
/// | Revocation, a refused reclaim | All changes fail, in all replica groups. | fences.h          |
///
/// A view of one compound, so constructing it costs nothing. Only `record_write` has an effect for
/// other implementations. A method that takes a FileState requires its mutex, and none may be
/// called under the client's mutex unless it says so.
class KernelClientGuard {
 public:
  explicit KernelClientGuard(Compound& compound) : compound_(compound) {}

  /// For each new request. Requires the client's mutex.
  void record_request(const nfs::SequenceArgs& sequence);
  /// For a SEQUENCE that fails with NFS4ERR_BADSESSION.
  void record_unknown_session();

  /// Call before each attempt of an operation.
  Status check_operation(const auto& /*args*/) { return Status::kOk; }
  Status check_operation(const nfs::PutFhArgs& /*args*/) { return wait_for_registration(); }
  Status check_operation(const nfs::PutRootFhArgs& /*args*/) { return wait_for_registration(); }
  Status check_operation(const nfs::ReadArgs& args);
  Status check_operation(const nfs::WriteArgs& args);
  Status check_operation(const nfs::RenameArgs& args);
  Status check_operation(const nfs::OpenArgs& args);
  /// A COPY can be parked at its source, before it reaches its mutation.
  Status check_operation(const nfs::CopyArgs& /*args*/) { return check_change(); }
  /// Call with the `status` that ends the operation. Returns the status for the reply.
  Status finish_operation(Status status);

  /// Call before each attempt of a mutation.
  Status check_change();
  /// Call before a WRITE of `range`, once it has no conflict. `holder` is null for an anonymous
  /// stateid, and `open` also for a delegation's.
  Status check_write(const FileState& file, Holder* holder, const OpenState* open, LockRange range);
  /// Call for any client's change of the data in `range`, a truncation included.
  void record_write(FileState& file, LockRange range);

  /// Call before a LOCK that is neither a reclaim nor under a delegation. A downgrade waits as
  /// a LOCKU does.
  Status check_lock(const FileState& file, std::string_view owner, const HeldLock& lock);
  /// Call before a LOCKU. Returns kSuspended or kDelay while the lock must stay.
  Status check_unlock(const nfs::Stateid& stateid, LockRange range);
  /// Call before the granted `lock` of `owner` enters the file's table.
  void record_lock_change(FileState& file, std::string_view owner, const HeldLock& lock,
                          bool is_reclaim);

  /// For a granted reclaim of `open`.
  void record_reclaimed_open(Holder& holder, OpenState& open);
  /// Call with the `status` of each attempt of a reclaim. Returns the status for the reply.
  Status check_reclaim(nfs::Op op, Status status);
  /// Call at RECLAIM_COMPLETE, under the client's mutex. Returns whether the files in the client's
  /// Recovery must stay in grace until `are_resends_settled`.
  [[nodiscard]] bool complete_reclaim();

 private:
  [[nodiscard]] bool is_kernel_client() const {
    return compound_.session && compound_.get_client().is_linux;
  }
  /// Makes the current operation a pending change, unless it is one already.
  Status begin_change(uint64_t key, bool survives_its_program,
                      std::optional<WrittenBytes> written_bytes = {});
  /// For a first operation that has begun no use of a slot.
  void record_unsequenced_request();
  /// For the release of a lock with `key`.
  Status wait_for_earlier_changes(uint64_t key);
  /// Whether the changes that the client had begun by the first call for `key` have ended here.
  bool is_drained_in_this_group(uint64_t key);
  Status check_throttle(uint64_t key);
  Status wait_for_registration();
  /// Returns kSuspended, or kDelay if the compound may not wait.
  Status park_until_next_tick();
  /// That of the current operation. Another implementation's begins now.
  [[nodiscard]] PendingChange get_current_change() const;

  Compound& compound_;
};

/// The drains of one host, in this replica group and in the others.
struct ResendDrains {
  uint64_t serial = 0;
  uint64_t peer_request_id = 0;
};

/// Call after the client's RECLAIM_COMPLETE.
ResendDrains request_resend_drains(ServerState& server, const Client& client);

/// Whether each change that `client` had begun by then has ended or will fail. The latter applies
/// to all of them once it has been silent for `timeout`.
[[nodiscard]] bool are_resends_settled(ServerState& server, const Client& client,
                                       ResendDrains drains, Duration timeout);

}  // namespace rangefs
