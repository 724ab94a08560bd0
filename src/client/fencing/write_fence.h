#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "client/model/file_state.h"

namespace rangefs::client {

/// The state of the client's fence at one time, such as when a call entered the library.
struct FenceStamp {
  uint64_t loss_count = 0;
  bool has_holders = false;
};

enum class MutationKind : uint8_t {
  kRequests,  ///< Ends with the replies to its requests.
  /// An OPEN that may create its file. It can wait for a lock, so it delays only a shutdown and the
  /// releases of a fenced client.
  kCreation,
  /// Extends the barrier to all steps of a call. The step that sends a change is a mutation of its
  /// own, with the call's stamp.
  kEnclosingCall,
};

/// Describes a change of data, attributes or names.
struct Mutation {
  const OpenInstance* open = nullptr;  ///< Set for a change of `range` through an open file.
  LockRange range;
  MutationKind kind = MutationKind::kRequests;
  std::optional<FenceStamp> stamp;  ///< Of the call of which it is a later step.
};

/// The locks that an unlock, a downgrade or a close ends.
struct EndingLocks {
  CoreState* core = nullptr;
  std::shared_ptr<FileState> file;
  std::optional<OwnerId> owner;  ///< All owners if absent.
  LockRange range;
};

/// Keeps a client's mutations, in all replica groups, from outliving the locks that may guard them.
/// It refuses them after the loss of a lock or a write, and is the barrier that keeps a lock from
/// passing on before the pending ones. Not thread-safe, except for `remove_holder`.
///
/// A mutation names no lock. So a lock is taken to guard the mutations of its own bytes, and each
/// one that no exclusive lock in its own file covers, unless that one is known to be concurrent
/// with the lock's end: see `Guards`.
class WriteFence {
 public:
  [[nodiscard]] FenceStamp get_stamp() const { return {loss_count_, holder_count_ > 0}; }
  [[nodiscard]] bool has_loss_since(FenceStamp stamp) const {
    return stamp.loss_count != loss_count_;
  }
  /// Once false, it stays false, even if another thread closes the lost files.
  [[nodiscard]] bool permits_mutation(FenceStamp stamp) const {
    return !stamp.has_holders && !has_loss_since(stamp);
  }

  /// The client has lost a lock or a write. Abandons all pending mutations.
  void record_loss();
  /// No mutation begins while the fence has a holder. Each open File that has lost a lock or a
  /// write is one. A client that serves other processes fences those itself, so there the holders
  /// are the reports of lost locks that are not yet delivered.
  void add_holders(size_t count) { holder_count_ += count; }
  void remove_holder() { --holder_count_; }

  [[nodiscard]] bool has_pending_mutations() const { return !mutations_.empty(); }
  [[nodiscard]] bool has_guarded_mutation(const EndingLocks& locks) {
    return find_guarded_mutation(locks, last_serial_) != nullptr;
  }
  /// Runs `action` in `locks.core` once the present mutations that `locks` may guard have ended.
  /// Those with a serial above `max_serial` do not count.
  void call_after_guarded_mutations(const EndingLocks& locks, std::function<void()> action,
                                    uint64_t max_serial = UINT64_MAX);
  /// Lets each lock of the process guard the present mutations: it is about to end without its
  /// owner.
  void widen_guards(uint32_t process_id);
  /// Treats the present mutations as asynchronous: a blocked caller is about to run other code.
  void unblock_callers();

  /// The mutations of `file`, which is retired, are not sent again. Those in flight may still land.
  void abandon_mutations(const FileState& file);
  /// While an abandoned mutation may land, `core` must release nothing: its guard is no longer
  /// known. One in the group of `core` counts only if `includes_own_group`.
  [[nodiscard]] bool has_abandoned_mutation(const CoreState& core, bool includes_own_group) const;

 private:
  friend class MutationToken;

  /// Which locks may guard a mutation, besides those on its own bytes.
  enum class Guards : uint8_t {
    kNone,  ///< It is under an exclusive lock.
    /// Those past their lease deadline, which is what holds the mutation back. For a client that
    /// serves other processes, each of which waits for its own mutations.
    kExpired,
    kRevoked,  ///< Also those of `PendingMutation::revoked_process_ids`.
    /// Also those in other groups. For a blocking call: only another thread can end a lock
    /// meanwhile, and one connection carries both requests in order.
    kOtherGroups,
    kAll,
  };

  struct PendingMutation {
    CoreState* core = nullptr;
    std::shared_ptr<FileState> file;
    LockRange range;
    MutationKind kind = MutationKind::kRequests;
    Guards guards = Guards::kNone;
    std::vector<uint32_t> revoked_process_ids;
    /// Set if the mutation is abandoned: the server refuses it from then on.
    std::optional<TimePoint> expiry;
    std::vector<std::pair<CoreState*, std::function<void()>>> waiters;
  };

  /// Returns its serial.
  uint64_t add_mutation(CoreState& core, const Mutation& mutation);
  /// Erases it, once it can no longer land.
  void remove_mutation(uint64_t serial);
  void erase_mutation(uint64_t serial);
  void abandon_mutation(PendingMutation& mutation);
  static void set_guards(PendingMutation& mutation, Guards guards);
  /// The latest one up to `max_serial`, or null.
  PendingMutation* find_guarded_mutation(const EndingLocks& locks, uint64_t max_serial);

  uint64_t loss_count_ = 0;
  std::atomic<size_t> holder_count_ = 0;
  std::map<uint64_t, PendingMutation> mutations_;  // By serial.
  uint64_t last_serial_ = 0;
  uint64_t last_widened_serial_ = 0;  // No later mutation has `revoked_process_ids`.
  size_t abandoned_count_ = 0;
};

[[nodiscard]] WriteFence& get_write_fence(SharedState& shared);
[[nodiscard]] inline WriteFence& get_write_fence(const CoreState& core) {
  return get_write_fence(*core.shared);
}

}  // namespace rangefs::client
