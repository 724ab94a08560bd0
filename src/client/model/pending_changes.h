#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/time.h"
#include "client/model/fence_stamp.h"
#include "client/session/request.h"
#include "locks/lock_table.h"
#include "rangefs/error.h"

namespace rangefs::client {

struct CoreState;
struct FileState;

/// The locks that an unlock, a downgrade or a close ends.
struct EndingLocks {
  CoreState* core = nullptr;
  std::shared_ptr<FileState> file;
  std::optional<OwnerId> owner;  ///< All owners if absent.
  LockRange range;
};

/// A client's incomplete changes of data and names, in all replica groups, and the barrier that
/// keeps a lock from passing on before the changes that it may guard. Not thread-safe.
///
/// A change names no lock. So a lock is taken to guard the changes of its own bytes, and each
/// change that no exclusive lock in its own file covers, unless that change is known to be
/// concurrent with the lock's end: see `Change::guards`.
class PendingChanges {
 public:
  /// Registers a change of `range`, until the returned wrapper of `callback` runs. That must not
  /// happen while a request of the change is in flight, except by an abort.
  template <typename T>
  [[nodiscard]] Callback<T> track_change(CoreState& core, FileState& file, LockRange range,
                                         Callback<T> callback) {
    return wrap_callback(begin_change(core, file, range), std::move(callback));
  }
  /// The same for a change without an open file, such as a rename. `submit` gets the wrapper, and
  /// returns the request, which fails instead of being sent once `stamp` permits no change.
  template <typename T, typename Submit>
  auto& track_request(CoreState& core, FenceStamp stamp, Callback<T> callback,
                      const Submit& submit) {
    const uint64_t serial = add_change({&core}, false);
    auto& request = submit(wrap_callback(serial, std::move(callback)));
    changes_.at(serial).request = request.weak_from_this();
    if (!stamp.permits_change()) request.cancellation = &fence_cancellation_;
    return request;
  }
  /// Extends the barrier to all steps of a call, from its entry. The step that sends the change
  /// registers that too, and checks the call's FenceStamp.
  template <typename T>
  [[nodiscard]] Callback<T> track_call(CoreState& core, Callback<T> callback) {
    return wrap_callback(add_change({.core = &core, .is_call = true}, false), std::move(callback));
  }

  /// For a request that ends its change itself, by passing the result to `end_change`.
  [[nodiscard]] uint64_t begin_change(CoreState& core, FileState& file, LockRange range);
  /// The same for an OPEN in flight that may create its file. It can wait for a lock, so it delays
  /// only a shutdown and the releases of a fenced client.
  [[nodiscard]] uint64_t begin_creation(CoreState& core) { return add_change({&core}, true); }
  void end_change(uint64_t serial);

  [[nodiscard]] bool is_empty() const { return changes_.empty(); }
  [[nodiscard]] bool has_guarded_change(const EndingLocks& locks) {
    return find_guarded_change(locks, last_serial_) != nullptr;
  }
  /// Runs `action` in `locks.core` once the present changes that `locks` may guard have ended.
  void call_after_guarded_changes(const EndingLocks& locks, std::function<void()> action) {
    continue_wait(locks, last_serial_, std::move(action));
  }
  /// Lets each lock of the process guard the present changes: it is about to end without its owner.
  void widen_guards(uint32_t process_id);

  /// The changes of `file`, which is retired, or all changes if it is null, are not sent again.
  /// Those in flight may still land.
  void abandon_changes(const FileState* file);
  /// While an abandoned change may land, `core` must release nothing: its guard is no longer known.
  /// A change in the group of `core` counts only if `includes_own_group`.
  [[nodiscard]] bool has_abandoned_change(const CoreState& core, bool includes_own_group) const;

 private:
  /// Which locks may guard a change, besides those on its own bytes.
  enum class Guards : uint8_t {
    kNone,  ///< It is under an exclusive lock.
    /// Those past their lease deadline, which is what holds the change back. For a client that
    /// serves other processes, each of which waits for its own changes.
    kExpired,
    kRevoked,  ///< Also those of `Change::revoked_process_ids`.
    /// Also those in other groups. For a blocking call: only another thread can end a lock
    /// meanwhile, and one connection carries both requests in order.
    kOtherGroups,
    kAll,
  };

  struct Change {
    CoreState* core = nullptr;
    std::shared_ptr<FileState> file;
    LockRange range;
    std::weak_ptr<Request> request;  ///< Only if `file` is null.
    bool is_call = false;            ///< See `track_call`.
    Guards guards = Guards::kNone;
    std::vector<uint32_t> revoked_process_ids;
    /// Set if the change is abandoned: the server refuses it from then on.
    std::optional<TimePoint> expiry;
    std::vector<std::function<void(TimePoint now)>> waiters;
  };

  template <typename T>
  Callback<T> wrap_callback(uint64_t serial, Callback<T> callback) {
    return [this, serial, callback = std::move(callback)](Result<T> result) {
      end_change(serial);
      callback(std::move(result));
    };
  }
  uint64_t add_change(Change change, bool is_locked);
  void erase_change(uint64_t serial);
  static void set_guards(Change& change, Guards guards);
  /// The latest one up to `last_serial`, or null.
  Change* find_guarded_change(const EndingLocks& locks, uint64_t last_serial);
  void continue_wait(const EndingLocks& locks, uint64_t last_serial, std::function<void()> action);

  std::map<uint64_t, Change> changes_;  // By serial.
  uint64_t last_serial_ = 0;
  size_t abandoned_count_ = 0;
  Cancellation fence_cancellation_{make_fence_error()};
};

/// Those of the client that `core` belongs to.
[[nodiscard]] PendingChanges& get_pending_changes(const CoreState& core);

}  // namespace rangefs::client
