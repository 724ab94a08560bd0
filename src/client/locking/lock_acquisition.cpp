// The state machine of one lock call.

#include "client/data/record_lease.h"
#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/range_delegation.h"
#include "client/delegation/scan_window.h"
#include "client/locking/local_wait_report.h"
#include "client/locking/lock_limit.h"
#include "client/locking/lock_operation.h"
#include "client/locking/lock_requests.h"
#include "client/locking/lock_undo.h"
#include "client/model/undo_timer.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using nfs::Status;

/// Bounds on the time between two polls for a denied lock (RFC 8881 section 9.6).
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMinNotifiedPollInterval = 50ms;
constexpr Duration kMaxPollInterval = 400ms;
/// The longest time for which a request stays out of the server's queue for a delegation's sake.
constexpr Duration kMaxDelegationWait = 50ms;

class AcquireOperation final : public LockOperation {
 public:
  AcquireOperation(CoreState& core, const OpenReference& open, const HeldLock& lock,
                   Callback<Grantor> callback, std::shared_ptr<AttachedRead> read)
      : LockOperation(core, open, lock), callback_(std::move(callback)), read_(std::move(read)) {}

  void start(RequestId id, const LockRequest& request, Request* parent,
             const std::shared_ptr<LockUndo>& undo) {
    const Timeout timeout = request.timeout;
    lock_undo_ = undo;
    parent_ = parent;
    wait_start_time = parent != nullptr ? parent->wait_start_time
                                        : core_.now - std::max(request.prior_wait, Timeout{});
    is_blocking_ = timeout > kNoWait;
    is_unbounded_ = timeout == kWaitForever;
    if (is_unbounded_) begin_unbounded_wait(core_);
    if (!Interruption::is_needed(id, timeout)) return;
    interruption_.arm(core_, id, timeout,
                      [self = share(this)](const Error& error) { self->interrupt(error); });
  }

  void enqueue_call() {
    is_in_wait_group_ = is_blocking_ && join_wait_group(core_, file_, share(this));
    if (!is_in_wait_group_) enqueue_operation(core_, file_, share(this));
  }

  void run_locally() override {
    if (!callback_) return finish_abandoned_call();
    wait_start_time.reset();  // If it remains queued, it waits for a lock or a lease.
    if (!core_.session.is_lease_valid() || waits_for_other_leases() || yields_to_earlier_waiter())
      return;
    // Other calls may have been granted since this one began.
    if (!get_table().find_conflict(lock_) && !reserve_lock(core_, file_)) {
      finish(tl::make_unexpected(convert_status(Status::kNoSpc)));
    } else if (add_to_table()) {
      file_.locks.count_local_grant(lock_.kind, core_.now);
      finish(Grantor::kLocal);
    } else if (!is_blocking_) {
      finish(tl::make_unexpected(Error{.code = ErrorCode::kWouldBlock}));
    } else {
      get_yield_policy().observe_blocker(get_table(), lock_, core_.now - get_start_time());
      if (!std::exchange(has_waited_locally_, true)) {
        report_local_wait(core_, open_->file, share(this));
      }
    }
  }

  bool prepare_for_server() override {
    // The request that ends a wait can be granted, so it is not sent once the call has returned.
    if (!callback_ && (!is_queued_at_server_ || !failure_report_)) {
      finish_abandoned_call();
      return false;
    }
    if (callback_ && waits_for_other_leases()) return false;
    // A server grants no delegation while a request is parked, so owners that contend only with
    // each other would never get one. Until it has been asked for, they wait for each other here.
    // That needs a bound, because parked requests that overlap each other never ask.
    const TimePoint submit_time = get_start_time() + kMaxDelegationWait;
    if (is_blocking_ && callback_ && !is_queued_at_server_ && core_.now < submit_time &&
        is_delegation_request_due(core_, file_) &&
        (get_table().find_conflict(lock_) || overlaps_submitted_operation())) {
      if (!overlaps_submitted_operation()) wait_start_time.reset();
      if (!std::exchange(has_submit_timer_, true)) {
        core_.timers.add_timer(
            submit_time, [&core = core_, file = open_->file] { core.schedule_advance(*file); });
      }
      return false;
    }
    return !is_downgrade() || require_commit();
  }

  bool request_ranges() override {
    if (!callback_ || std::exchange(has_requested_ranges_, true)) return false;
    // A shared range includes the right to cache its data.
    if (lock_.kind == LockKind::kShared && (file_.share_access & nfs::kShareRead) == 0)
      return false;
    if (const ScanAction action = advance_scan(core_, *open_, lock_); action != ScanAction::kNone) {
      return action == ScanAction::kWait;
    }
    return request_ranges_for_lock(core_, file_, lock_.range, lock_.kind, read_ != nullptr);
  }

  void fail_call(const Error& error) override {
    complete_call(tl::make_unexpected(error));
    report_failure();
  }

  void interrupt(const Error& error) override {
    if (phase_ == Phase::kDowngrade || get_state() == State::kDone) return;
    const bool may_be_parked = callback_ && is_in_flight_;
    abandon_call(error);
    if (may_be_parked &&
        !core_.session.cancel_calls([this](const Request& request) { return &request == this; }) &&
        changes_.is_blocking && !is_downgrade()) {
      is_withdrawal_pending_ = true;
      core_.session.submit(std::make_shared<Withdrawal>(share(this)));
    }
    poll_now();
    core_.schedule_advance(file_);
  }

  [[nodiscard]] bool is_blocking() const override { return is_blocking_; }
  [[nodiscard]] bool is_unbounded() const override { return is_unbounded_; }
  [[nodiscard]] bool is_pending() const override { return callback_ != nullptr; }

  void poll_now() override {
    is_notified_ = true;
    if (poll_timer_ == TimerQueue::Key{}) return;
    core_.timers.cancel_timer(poll_timer_);
    set_state(State::kQueued);
  }

 private:
  enum class Phase : uint8_t {
    kAcquire,    ///< Asks for the bytes and the strength that the owner does not hold yet.
    kDowngrade,  ///< The table has the lock; weakens the server's, which cannot be denied.
    kRestore,    ///< Undoes a grant that the caller will not get.
  };

  /// The nonblocking form of an abandoned request. It makes a server without CANCEL_CALL answer the
  /// parked original now, instead of at the parking timeout.
  class Withdrawal final : public Request {
   public:
    explicit Withdrawal(std::shared_ptr<AcquireOperation> original)
        : original_(std::move(original)) {
      credentials = original_->credentials;
      priority = Priority::kUrgent;
      const HeldLock& lock = original_->lock_;
      changes_.add_change({lock.owner, lock.range, get_lock_action(lock.kind)});
    }
    bool encode(CallBuilder& builder) override {
      if (!original_->is_in_flight_ || original_->file_.final_error ||
          original_->epoch_ != original_->core_.session.get_epoch()) {
        original_->finish_withdrawal(may_have_executed);
        return false;
      }
      builder.add_operations(nfs::PutFhArgs{original_->file_.handle});
      changes_.encode(original_->core_, original_->file_, builder);
      return true;
    }
    void handle_reply(Reply& reply) override {
      reply.skip_results(1);
      original_->finish_withdrawal(changes_.decode(original_->file_, reply));
    }
    void handle_failure(const Error& /*error*/) override { original_->finish_withdrawal(false); }

   private:
    std::shared_ptr<AcquireOperation> original_;
    LockChangeList changes_;
  };

  /// Fails the call with `error` once the server can no longer grant it, and holds none of it.
  void abandon_call(const Error& error) {
    if (!callback_) return;
    if (get_state() != State::kSubmitted && !is_queued_at_server_) return fail_call(error);
    end_wait();
    failure_report_ = [this, callback = std::exchange(callback_, nullptr), error] {
      callback(tl::make_unexpected(mark_outcome(error, may_hold_grant())));
    };
    undo_timer_.start(core_, [self = share(this)] { self->report_failure(); });
  }

  /// Whether the server has, or may have, granted a part of the call that is not yet undone.
  [[nodiscard]] bool may_hold_grant() const {
    return is_in_flight_ || is_withdrawal_pending_ || needs_restore_ || phase_ == Phase::kRestore ||
           changes_.get_completed_count() > 0;
  }

  void report_failure() {
    undo_timer_.stop(core_);
    if (failure_report_) std::exchange(failure_report_, nullptr)();
  }

  void finish_abandoned_call() {
    set_state(State::kDone);
    report_failure();
  }

  void finish_withdrawal(bool is_granted) {
    is_withdrawal_pending_ = false;
    needs_restore_ = needs_restore_ || is_granted;
    if (std::exchange(awaits_withdrawal_, false) && !file_.final_error) end_failed_attempt();
  }

  /// Undoes whatever the attempt was granted, then waits for the next one.
  void end_failed_attempt() {
    awaits_withdrawal_ = is_withdrawal_pending_;
    if (awaits_withdrawal_) return;
    if (std::exchange(needs_restore_, false)) return submit_phase(Phase::kRestore);
    wait_for_next_poll();
  }

  bool add_to_table() {
    if (const auto undo = lock_undo_.lock(); undo && !get_table().find_conflict(lock_)) {
      undo->record_locks(get_table());
    }
    return get_table().acquire_lock(lock_).has_value();
  }

  /// Returns true, and tries again soon, while the lease of another group is uncertain, or a write
  /// there is unstable.
  bool waits_for_other_leases() {
    if (!has_foreign_unstable_writes(core_)) {
      if (core_.are_other_leases_valid()) return false;
    } else if (!std::exchange(is_foreign_commit_requested_, true)) {
      commit_foreign_writes(core_, open_->file);
    }
    if (core_.now >= lease_check_time_) {
      lease_check_time_ = core_.now + kMinNotifiedPollInterval;
      core_.timers.add_timer(lease_check_time_,
                             [&core = core_, file = open_->file] { core.schedule_advance(*file); });
    }
    return true;
  }

  /// Keeps a stream of shared locks from starving an exclusive one.
  bool yields_to_earlier_waiter() {
    if (!is_blocking_ || get_table().find_conflict(lock_)) return false;
    const auto& operations = file_.lock_operations;
    const auto first = std::find_if(operations.begin(), operations.end(), [&](const auto& other) {
      return other.get() == this || (other->is_blocking() && other->get_state() == State::kQueued &&
                                     other->get_lock().conflicts_with(lock_));
    });
    if (first->get() == this) return false;
    const Duration waiter_age = core_.now - (*first)->get_start_time();
    if (get_table().has_locks(lock_.owner) &&
        (waiter_age < kStarvationThreshold || is_blocking_a_waiter())) {
      return false;
    }
    const Duration remaining = (*first)->get_yield_policy().get_remaining_yield(
        get_table(), (*first)->get_lock(), waiter_age, lock_, core_.now - get_start_time());
    if (remaining == Duration{}) return false;
    if (const TimePoint deadline = core_.now + remaining;
        std::exchange(yield_deadline_, deadline) != deadline) {
      core_.timers.add_timer(deadline,
                             [&core = core_, file = open_->file] { core.schedule_advance(*file); });
    }
    return true;
  }

  /// Only then can this owner's yielding close a cycle on this file.
  [[nodiscard]] bool is_blocking_a_waiter() const {
    return std::ranges::any_of(list_operations(file_), [&](const auto& other) {
      const HeldLock& request = other->get_lock();
      return other->is_blocking() &&
             std::ranges::any_of(
                 get_table().list_locks(lock_.owner, request.range),
                 [&](const HeldLock& held) { return held.conflicts_with(request); });
    });
  }

  void enter_phase(Phase phase) {
    phase_ = phase;
    epoch_ = core_.session.get_epoch();
    changes_.clear();
    if (read_) *read_ = {read_->buffer};
    // RFC 8881 section 9.6: a nonblocking request ends an abandoned wait.
    changes_.is_blocking = phase == Phase::kAcquire && is_blocking_ && callback_;
    if (phase == Phase::kDowngrade || (phase == Phase::kAcquire && !is_downgrade())) {
      return changes_.add_change({lock_.owner, lock_.range, get_lock_action(lock_.kind)});
    }
    const std::vector<HeldLock> held = get_table().list_locks(lock_.owner, lock_.range);
    const LockAction action =
        phase == Phase::kAcquire ? LockAction::kLockShared : LockAction::kUnlock;
    for (const LockRange gap : get_table().list_gaps(lock_.owner, lock_.range)) {
      changes_.add_change({lock_.owner, gap, action});
    }
    if (phase == Phase::kAcquire || lock_.kind == LockKind::kShared) return;
    for (const HeldLock& lock : held) {
      if (lock.kind == LockKind::kExclusive) continue;
      changes_.add_change({lock_.owner, lock.range.clip_to(lock_.range), LockAction::kLockShared});
    }
  }

  bool encode_operations(CallBuilder& builder) override {
    is_in_flight_ = false;
    const bool is_new_epoch = epoch_ != core_.session.get_epoch();
    if (is_new_epoch) is_queued_at_server_ = false;
    if (phase_ != Phase::kAcquire) {
      // After a restart, the server has exactly what the table had.
      if (is_new_epoch) changes_.clear();
    } else if (is_new_epoch || changes_.get_completed_count() == 0) {
      const bool is_abandoned = !callback_ && !is_queued_at_server_;
      const bool may_be_granted = may_have_executed && !is_new_epoch;
      if ((is_abandoned || file_.delegation.is_held()) && !may_be_granted) {
        end_failed_attempt();
        return false;
      }
      enter_phase(Phase::kAcquire);
    }
    is_notified_ = false;
    is_in_flight_ = encode_changes(builder);
    if (is_in_flight_) {
      encode_read(builder);
      return true;
    }
    handle_phase_end();
    return false;
  }

  void handle_results(Reply& reply) override {
    may_have_executed = is_in_flight_ = false;
    if (decode_changes(reply)) {
      decode_read(reply);
      if (changes_.is_complete()) return handle_phase_end();
      return core_.session.submit(shared_from_this());
    }
    const Status status = reply.get_status();
    if (phase_ != Phase::kAcquire) {
      // NFS4ERR_IO: the recall of this client's own range is overdue, which costs it no lock.
      // NFS4ERR_NOSPC: the client is at its lock limit, and the server keeps the stronger lock.
      if (is_transient(status) || status == Status::kIo || status == Status::kNoSpc)
        return core_.session.retry_later(shared_from_this());
      return core_.lose_file(file_, status);
    }
    if (is_state_lost(status)) return core_.lose_file(file_, status);
    if (status == Status::kDenied) is_queued_at_server_ = changes_.is_blocking;
    const bool keeps_waiting =
        status == Status::kDelay ||
        (is_blocking_ && (status == Status::kGrace || status == Status::kDenied));
    if (keeps_waiting && status != Status::kDelay) restart_queued_waits();
    if (!keeps_waiting) abandon_call(convert_status(status));
    if (status != Status::kDenied && !callback_) is_queued_at_server_ = false;
    is_notification_expected_ = status == Status::kDenied && file_.server_notifies_waiters;
    needs_restore_ = needs_restore_ || changes_.get_completed_count() > 0;
    end_failed_attempt();
  }

  /// The owner's calls behind this one have waited for a lock or the grace period, not a recall.
  void restart_queued_waits() {
    for (const auto& other : file_.lock_operations) {
      if (other->get_lock().owner == lock_.owner) other->wait_start_time = core_.now;
    }
  }

  void encode_read(CallBuilder& builder) {
    const bool may_read = callback_ && phase_ == Phase::kAcquire && !is_downgrade();
    is_read_encoded_ = may_read && read_;
    record_ =
        may_read && !read_ ? request_record(core_, *open_, lock_.range, builder) : std::nullopt;
    if (!is_read_encoded_) return;
    builder.add_operations(nfs::ReadArgs{file_.open_stateid, lock_.range.first,
                                         static_cast<uint32_t>(read_->buffer.size())});
  }

  /// A failed or short read is left to the caller, which repeats it under the lock.
  void decode_read(Reply& reply) {
    if (record_ && !reply.take_result(record_->data)) record_.reset();
    nfs::ReadResult result;
    if (!is_read_encoded_ || !callback_ || !reply.take_result(result) ||
        result.data.size() > read_->buffer.size() ||
        (result.data.size() < read_->buffer.size() && !result.is_end_of_file)) {
      return;
    }
    read_->byte_count =
        result.data.copy(reinterpret_cast<char*>(read_->buffer.data()), result.data.size());
  }

  void submit_phase(Phase phase) {
    enter_phase(phase);
    core_.session.submit(shared_from_this());
  }

  void handle_phase_end() {
    if (phase_ == Phase::kRestore) return wait_for_next_poll();
    is_queued_at_server_ = false;
    if (phase_ == Phase::kAcquire) {
      if (!callback_) {
        needs_restore_ = true;
        return end_failed_attempt();
      }
      if (!core_.session.is_lease_valid()) return withhold_grant();
      const bool needs_downgrade = is_downgrade();
      if (!add_to_table()) return core_.lose_file(file_, Status::kServerFault);
      if (needs_downgrade) return submit_phase(Phase::kDowngrade);
    }
    file_.leased_record = std::exchange(record_, std::nullopt);
    ++core_.statistics.server_lock_count;
    if (core_.session.is_lease_valid()) return finish(Grantor::kServer);
    // A downgrade cannot be undone, so this wait is not interruptible.
    set_state(State::kDone);
    core_.session.call_when_lease_valid([self = share(this)] {
      if (self->file_.final_error) return self->fail_call(*self->file_.final_error);
      self->complete_call(Grantor::kServer);
    });
  }

  /// The reply is so late that the lock may have been revoked since. It stays out of the table, so
  /// the call can still fail. After a renewal, `encode_operations` ends the phase again, or repeats
  /// the request if the server has restarted.
  void withhold_grant() {
    core_.session.call_when_lease_valid([self = share(this)] { self->core_.session.submit(self); });
  }

  void wait_for_next_poll() {
    phase_ = Phase::kAcquire;
    changes_.clear();
    if (read_) *read_ = {read_->buffer};
    if (!is_queued_at_server_) report_failure();

    const Duration interval =
        (is_notification_expected_ ? kMinNotifiedPollInterval : kMinPollInterval) *
        (1 << std::min(retry_count++, 16U));
    const TimePoint poll_time = send_time + std::min(interval, kMaxPollInterval);
    if (!callback_ || is_notified_ || poll_time <= core_.now) return set_state(State::kQueued);
    set_state(State::kSleeping);
    poll_timer_ = core_.timers.add_timer(poll_time, [self = share(this)] { self->poll_now(); });
  }

  void end_wait() {
    interruption_.disarm(core_);
    if (std::exchange(is_unbounded_, false)) end_unbounded_wait(core_);
    if (std::exchange(is_in_wait_group_, false)) leave_wait_group(core_, file_, *this);
  }

  void complete_call(Result<Grantor> result) {
    if (callback_ && parent_ != nullptr) parent_->wait_start_time = wait_start_time;
    end_wait();
    complete_once(callback_, std::move(result));
  }

  void finish(Result<Grantor> result) {
    set_state(State::kDone);
    complete_call(std::move(result));
  }

  Callback<Grantor> callback_;  // Empty once the call is complete or abandoned.
  Request* parent_ = nullptr;
  std::weak_ptr<LockUndo> lock_undo_;
  std::shared_ptr<AttachedRead> read_;
  std::optional<LeasedRecord> record_;  // Of the latest attempt.
  Interruption interruption_;
  std::function<void()> failure_report_;  // Of an abandoned call, until it is undone.
  UndoTimer undo_timer_;
  TimerQueue::Key poll_timer_;
  Phase phase_ = Phase::kAcquire;
  uint64_t epoch_ = 0;  // In which `changes_` was planned.
  bool is_blocking_ = false;
  bool is_unbounded_ = false;
  bool is_in_wait_group_ = false;
  std::optional<TimePoint> yield_deadline_;
  TimePoint lease_check_time_;
  bool is_foreign_commit_requested_ = false;
  bool has_requested_ranges_ = false;
  bool has_waited_locally_ = false;
  bool has_submit_timer_ = false;
  bool is_in_flight_ = false;
  bool is_read_encoded_ = false;
  bool is_withdrawal_pending_ = false;
  bool awaits_withdrawal_ = false;
  bool needs_restore_ = false;
  bool is_queued_at_server_ = false;
  bool is_notified_ = false;
  bool is_notification_expected_ = false;
};

/// An owner's name includes a process ID. If another process now uses an owner that has no lock and
/// no pending call, this ends the owner, so that it gets a new name.
void finish_transferred_owner(FileState& file, OwnerId owner, uint32_t process_id) {
  const auto& contents = file.locks.take_contents();
  const auto entry = contents.process_ids.find(owner);
  const auto has_owner = [&](const auto& operation) {
    return operation->get_lock().owner == owner;
  };
  if (entry != contents.process_ids.end() && entry->second != process_id &&
      !contents.table.has_locks(owner) && std::ranges::none_of(file.lock_operations, has_owner) &&
      std::ranges::none_of(file.submitted_lock_operations, has_owner) &&
      std::ranges::count(file.finished_owners, owner) == 0) {
    file.finished_owners.push_back(owner);
  }
}

}  // namespace

void acquire_lock(CoreState& core, RequestId id, const OpenReference& open,
                  const LockRequest& request, Callback<Grantor> callback,
                  std::shared_ptr<AttachedRead> read, Request* parent,
                  const std::shared_ptr<LockUndo>& undo) {
  // `flock` works on any descriptor. For `fcntl`, the served process's kernel has checked the mode.
  const bool needs_access =
      request.type != LockType::kShared || !core.options.serves_other_processes;
  const Result<HeldLock> lock =
      check_open(core, *open, needs_access ? get_required_access(request.type) : 0).and_then([&] {
        return convert_lock_request(*open, request);
      });
  if (!lock) return callback(tl::make_unexpected(lock.error()));
  if (!reserve_lock(core, *open->file)) {
    core.schedule_advance(*open->file);
    return callback(tl::make_unexpected(convert_status(Status::kNoSpc)));
  }
  if (request.owner.process_id != 0) {
    finish_transferred_owner(*open->file, lock->owner, request.owner.process_id);
  }
  free_finished_owners(core, open, request.owner);
  if (request.owner.process_id != 0) {
    open->file->locks.take_contents().process_ids.try_emplace(lock->owner,
                                                              request.owner.process_id);
  }
  const auto end_exemption = LockUndo::record_call(*open->file, lock->owner, lock->range);
  if (end_exemption) {
    callback = [end_exemption, callback = std::move(callback)](Result<Grantor> result) {
      if (!result) end_exemption();
      callback(std::move(result));
    };
  }
  auto operation =
      std::make_shared<AcquireOperation>(core, open, *lock, std::move(callback), std::move(read));
  if (undo) undo->watch_later_calls(*open->file, end_exemption);
  operation->start(id, request, parent, undo);
  operation->enqueue_call();
}

}  // namespace rangefs::client
