#pragma once

#include "client/delegation/lock_changes.h"
#include "locks/yield_policy.h"

namespace rangefs::client {

/// Deadlock detection starts when a call has waited for this long.
inline constexpr Duration kLongLockWait = std::chrono::milliseconds{400};

/// One lock, unlock or test call. It stays in one of the file's two lists until it is done, and
/// moves between local and server arbitration as the delegation comes and goes.
///
/// The file's lock table never holds more than the server does: a lock enters it after the reply,
/// and leaves it before LOCKU or a downgrade is sent. So the table is what a restart reclaims.
class LockOperation : public Request {
 public:
  enum class State : uint8_t {
    kQueued,
    kSubmitted,  ///< With the session.
    kSleeping,   ///< Until a timer, a notification or a commit.
    kDone,
  };

  LockOperation(CoreState& core, OpenReference open, const HeldLock& lock);

  /// Whether `delegated` has all the bytes that the operation needs.
  [[nodiscard]] virtual bool is_covered_by(const DelegatedBytes& delegated) const {
    return delegated.may_grant(lock_.range, lock_.kind);
  }
  /// Makes whatever progress needs no server. Called when the operation is covered.
  virtual void run_locally() = 0;
  /// Called in kQueued without a delegation. Returns true if the operation needs the server next.
  virtual bool prepare_for_server() = 0;
  /// Called before the operation is submitted. Returns true if it waits for a RANGE_GET instead.
  virtual bool request_ranges() { return false; }
  /// Completes the call, unless it is complete, with `error`.
  virtual void fail_call(const Error& error) = 0;
  /// Gives up a wait. Operations that do not wait for a lock ignore this.
  virtual void interrupt(const Error& /*error*/) {}
  /// Retries a denied request now.
  virtual void poll_now() {}
  [[nodiscard]] virtual bool is_release() const { return false; }
  /// True while the operation has locks to release at the server.
  [[nodiscard]] virtual bool is_unlocking() const { return false; }
  /// True if a conflict makes the operation wait instead of ending it.
  [[nodiscard]] virtual bool is_blocking() const { return false; }
  /// True if it then waits without a timeout.
  [[nodiscard]] virtual bool is_unbounded() const { return false; }
  /// False once the caller has its result.
  [[nodiscard]] virtual bool is_pending() const { return state_ != State::kDone; }

  /// Holds the operation back while a lock that it ends or weakens may guard a pending change.
  void wait_for_guarded_mutations();
  [[nodiscard]] bool is_held_back() const { return hold_count_ > 0 && state_ != State::kDone; }

  /// `position` is this operation's in `FileState::lock_operations`.
  void submit_to_session(LockOperationList::iterator position);
  void handle_failure(const Error& error) final;
  bool encode(CallBuilder& builder) final;
  void handle_reply(Reply& reply) final;

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] uint64_t get_serial() const { return serial_; }
  void inherit_serial(const LockOperation& predecessor) {
    serial_ = predecessor.serial_;
    max_guarded_serial_ = predecessor.max_guarded_serial_;
  }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] YieldPolicy& get_yield_policy() { return yield_policy_; }
  [[nodiscard]] const HeldLock& get_lock() const { return lock_; }
  [[nodiscard]] const OpenInstance* get_open() const { return open_.get(); }

 protected:
  /// As the methods of Request, for a live file, after PUTFH.
  virtual bool encode_operations(CallBuilder& builder) = 0;
  virtual void handle_results(Reply& reply) = 0;
  /// No request of the operation is in flight any more. Also called for a retired file.
  virtual void end_attempt() {}

  /// Leaving kSubmitted puts the operation behind the waiting ones, so that its owner's other
  /// operations on the range take their turn.
  void set_state(State state);
  /// Returns the operation to its position of arrival, where it delays the calls that must follow
  /// it, and does not run again.
  void hold_position();
  /// Returns true if the writes completed before this call are committed. Otherwise sleeps until
  /// they are: resending them after a crash would overwrite the next holder's data.
  bool require_commit();
  /// Whether the lock is shared, and its owner holds a part of the range exclusively.
  [[nodiscard]] bool is_downgrade() const;
  [[nodiscard]] bool overlaps_submitted_operation() const;
  /// Encodes `changes_`, and a request for a delegation if one is due.
  bool encode_changes(CallBuilder& builder);
  bool decode_changes(Reply& reply);
  [[nodiscard]] LockTable& get_table() const { return file_.locks.take_contents().table; }

  CoreState& core_;
  OpenReference open_;
  FileState& file_;
  HeldLock lock_;
  LockChangeList changes_;
  /// The operation does not wait for mutations with a higher serial, such as its own.
  uint64_t max_guarded_serial_ = UINT64_MAX;

 private:
  uint64_t serial_ = core_.next_serial++;
  TimePoint start_time_ = core_.now;
  YieldPolicy yield_policy_;
  State state_ = State::kQueued;
  LockOperationList::iterator position_;  // Valid in kSubmitted.
  int hold_count_ = 0;
  bool is_commit_requested_ = false;
};

/// `operation` takes the position of a queued `predecessor`, whose call it continues.
void enqueue_operation(CoreState& core, FileState& file, std::shared_ptr<LockOperation> operation,
                       const LockOperation* predecessor = nullptr);

/// These three are in wait_groups.cpp.
///
/// For a blocking lock call. Returns false, and does nothing, while the file has few calls.
/// Otherwise it enqueues or defers `operation`, which must later call `leave_wait_group`.
[[nodiscard]] bool join_wait_group(CoreState& core, FileState& file,
                                   const std::shared_ptr<LockOperation>& operation);
void leave_wait_group(CoreState& core, FileState& file, const LockOperation& operation);

/// Enqueues the deferred call of `owner`, if there is one. A further call of that owner must follow
/// it, and could give the owner a lock that blocks the first ones.
void resume_deferred_call(CoreState& core, FileState& file, OwnerId owner);

/// A copy, because acting on an operation can move it between the lists.
[[nodiscard]] std::vector<std::shared_ptr<LockOperation>> list_operations(const FileState& file);

/// These enclose each call without a timeout. Meanwhile, long waits are reported to `core.effects`.
void begin_unbounded_wait(CoreState& core);
void end_unbounded_wait(CoreState& core);

/// Grants, sends or keeps waiting each lock operation of `file`, in order of arrival.
void advance_lock_operations(CoreState& core, FileState& file);

/// Fails the lock waits that were started through `open`, or all of them if it is null.
void cancel_lock_waits(CoreState& core, FileState& file, const OpenInstance* open,
                       const Error& error);

/// Fails and removes all lock operations of a retired file.
void fail_lock_operations(FileState& file, const Error& error);

/// Handles CB_NOTIFY_LOCK: the waits of that owner poll the server now.
void notify_lock_waiters(CoreState& core, FileState& file, std::string_view owner_name);

}  // namespace rangefs::client
