#include "client/lock_requests.h"

#include <fmt/core.h>

#include "client/errors.h"
#include "client/file_lifecycle.h"
#include "client/lock_operation.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using nfs::Status;

/// Bounds on the time between two polls for a denied lock (RFC 8881 section 9.6).
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMinNotifiedPollInterval = 50ms;
constexpr Duration kMaxPollInterval = 400ms;

/// The parts of `range` outside `locks`, which are disjoint, ascending and overlap it.
std::vector<LockRange> find_gaps(LockRange range, const std::vector<HeldLock>& locks) {
  std::vector<LockRange> gaps;
  for (const HeldLock& lock : locks) {
    if (lock.range.first > range.first) gaps.push_back({range.first, lock.range.first - 1});
    if (lock.range.last >= range.last) return gaps;
    range.first = lock.range.last + 1;
  }
  gaps.push_back(range);
  return gaps;
}

class AcquireOperation final : public LockOperation {
 public:
  AcquireOperation(CoreState& core, const OpenReference& open, const HeldLock& lock,
                   Callback<Grantor> callback)
      : LockOperation(core, open, lock), callback_(std::move(callback)) {}

  void start(RequestId id, Timeout timeout) {
    is_blocking_ = timeout > kNoWait;
    if (!Interruption::is_needed(id, timeout)) return;
    interruption_.arm(core_, id, timeout,
                      [self = share(this)](const Error& error) { self->interrupt(error); });
  }

  void run_locally() override {
    if (!callback_) return set_state(State::kDone);
    if (!core_.session.is_lease_valid()) return;
    if (get_table().acquire_lock(lock_)) {
      file_.locks.count_local_grant();
      finish(Grantor::kLocal);
    } else if (!is_blocking_) {
      finish(tl::make_unexpected(Error{.code = ErrorCode::kWouldBlock}));
    }
  }

  bool prepare_for_server() override {
    if (!callback_ && !is_queued_at_server_) {
      set_state(State::kDone);
      return false;
    }
    return !is_downgrade() || require_commit();
  }

  void fail_call(const Error& error) override { complete_call(tl::make_unexpected(error)); }

  void interrupt(const Error& error) override {
    if (phase_ == Phase::kDowngrade || get_state() == State::kDone) return;
    fail_call(error);
    poll_now();
    core_.schedule_advance(file_);
  }

  [[nodiscard]] bool is_blocking() const override { return is_blocking_; }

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

  [[nodiscard]] bool is_downgrade() const {
    if (lock_.kind != LockKind::kShared) return false;
    const auto held = get_table().list_locks(lock_.owner, lock_.range);
    return std::any_of(held.begin(), held.end(),
                       [](const HeldLock& lock) { return lock.kind == LockKind::kExclusive; });
  }

  void enter_phase(Phase phase) {
    phase_ = phase;
    epoch_ = core_.session.get_epoch();
    changes_.clear();
    // RFC 8881 section 9.6: a nonblocking request ends an abandoned wait.
    changes_.is_blocking = phase == Phase::kAcquire && is_blocking_ && callback_;
    if (phase == Phase::kDowngrade || (phase == Phase::kAcquire && !is_downgrade())) {
      return changes_.add_change({lock_.owner, lock_.range, get_lock_action(lock_.kind)});
    }
    const std::vector<HeldLock> held = get_table().list_locks(lock_.owner, lock_.range);
    const LockAction action =
        phase == Phase::kAcquire ? LockAction::kLockShared : LockAction::kUnlock;
    for (const LockRange gap : find_gaps(lock_.range, held)) {
      changes_.add_change({lock_.owner, gap, action});
    }
    if (phase == Phase::kAcquire || lock_.kind == LockKind::kShared) return;
    for (const HeldLock& lock : held) {
      if (lock.kind == LockKind::kExclusive) continue;
      const LockRange overlap{std::max(lock.range.first, lock_.range.first),
                              std::min(lock.range.last, lock_.range.last)};
      changes_.add_change({lock_.owner, overlap, LockAction::kLockShared});
    }
  }

  bool encode_operations(nfs::CompoundBuilder& builder) override {
    const bool is_new_epoch = epoch_ != core_.session.get_epoch();
    if (is_new_epoch) is_queued_at_server_ = false;
    if (phase_ != Phase::kAcquire) {
      // After a restart, the server has exactly what the table had.
      if (is_new_epoch) changes_.clear();
    } else if (is_new_epoch || changes_.get_completed_count() == 0) {
      const bool is_unwanted = !callback_ && !is_queued_at_server_;
      const bool may_be_granted = may_have_executed && !is_new_epoch;
      if ((is_unwanted || file_.delegation != DelegationState::kNone) && !may_be_granted) {
        set_state(State::kQueued);
        return false;
      }
      enter_phase(Phase::kAcquire);
    }
    is_notified_ = false;
    if (encode_changes(builder)) return true;
    handle_phase_end();
    return false;
  }

  void handle_results(Reply& reply) override {
    may_have_executed = false;
    if (decode_changes(reply)) {
      if (changes_.is_complete()) return handle_phase_end();
      return core_.session.submit(shared_from_this());
    }
    const Status status = reply.get_status();
    if (phase_ != Phase::kAcquire) {
      if (is_transient(status)) return core_.session.retry_later(shared_from_this());
      return lose_file(core_, file_, status);
    }
    if (is_state_lost(status)) return lose_file(core_, file_, status);
    if (status == Status::kDenied) is_queued_at_server_ = changes_.is_blocking;
    const bool keeps_waiting =
        status == Status::kDelay ||
        (is_blocking_ && (status == Status::kGrace || status == Status::kDenied));
    if (!keeps_waiting) fail_call(convert_status(status));
    if (status != Status::kDenied && !callback_) is_queued_at_server_ = false;
    is_notification_expected_ = status == Status::kDenied && file_.server_notifies_waiters;
    if (changes_.get_completed_count() > 0) return submit_phase(Phase::kRestore);
    wait_for_next_poll();
  }

  void submit_phase(Phase phase) {
    enter_phase(phase);
    core_.session.submit(shared_from_this());
  }

  void handle_phase_end() {
    if (phase_ == Phase::kRestore) return wait_for_next_poll();
    is_queued_at_server_ = false;
    if (phase_ == Phase::kAcquire) {
      if (!callback_) return submit_phase(Phase::kRestore);
      const bool needs_downgrade = is_downgrade();
      if (!get_table().acquire_lock(lock_)) return lose_file(core_, file_, Status::kServerFault);
      if (needs_downgrade) return submit_phase(Phase::kDowngrade);
    }
    ++core_.statistics.server_lock_count;
    if (core_.session.is_lease_valid()) return finish(Grantor::kServer);
    // The reply is so late that the lock may have been revoked since.
    set_state(State::kDone);
    core_.session.call_when_lease_valid([self = share(this)] {
      if (self->file_.final_error) return self->fail_call(*self->file_.final_error);
      self->complete_call(Grantor::kServer);
    });
  }

  void wait_for_next_poll() {
    phase_ = Phase::kAcquire;
    changes_.clear();
    // Moving to the back lets the owner's other operations on this range take their turn.
    auto& operations = file_.lock_operations;
    operations.splice(operations.end(), operations,
                      std::find(operations.begin(), operations.end(), share(this)));
    const Duration interval =
        (is_notification_expected_ ? kMinNotifiedPollInterval : kMinPollInterval) *
        (1 << std::min(retry_count++, 16U));
    const TimePoint poll_time = send_time + std::min(interval, kMaxPollInterval);
    if (!callback_ || is_notified_ || poll_time <= core_.now) return set_state(State::kQueued);
    set_state(State::kSleeping);
    poll_timer_ = core_.timers.add_timer(poll_time, [self = share(this)] { self->poll_now(); });
  }

  void complete_call(Result<Grantor> result) {
    interruption_.disarm(core_);
    complete_once(callback_, std::move(result));
  }

  void finish(Result<Grantor> result) {
    set_state(State::kDone);
    complete_call(std::move(result));
  }

  Callback<Grantor> callback_;  // Empty once the call is complete or abandoned.
  Interruption interruption_;
  TimerQueue::Key poll_timer_;
  Phase phase_ = Phase::kAcquire;
  uint64_t epoch_ = 0;  // In which `changes_` was planned.
  bool is_blocking_ = false;
  bool is_queued_at_server_ = false;
  bool is_notified_ = false;
  bool is_notification_expected_ = false;
};

class ReleaseOperation final : public LockOperation {
 public:
  ReleaseOperation(CoreState& core, const OpenReference& open, OwnerId owner,
                   std::optional<LockRange> range, Callback<void> callback)
      : LockOperation(core, open, {owner, range.value_or(LockRange{})}),
        callback_(std::move(callback)),
        frees_owner_(!range) {
    priority = Priority::kUrgent;
  }

  void run_locally() override {
    get_table().release_lock(lock_.owner, lock_.range);
    finish();
  }

  bool prepare_for_server() override {
    if (holds_locks()) return require_commit();
    if (!frees_owner_ || !file_.owners.contains(lock_.owner)) {
      finish();
      return false;
    }
    complete_once(callback_, {});
    return true;
  }

  void fail_call(const Error& error) override {
    complete_once(callback_, tl::make_unexpected(error));
  }
  [[nodiscard]] bool is_release() const override { return true; }
  [[nodiscard]] bool is_unlocking() const override { return callback_ != nullptr; }

 private:
  [[nodiscard]] bool holds_locks() const {
    // A lock of any other owner finds the overlap without allocating a list.
    const OwnerId other_owner{~static_cast<uint64_t>(lock_.owner)};
    const auto overlap = get_table().find_conflict({other_owner, lock_.range, LockKind::kExclusive});
    return (overlap && overlap->owner == lock_.owner) ||
           !get_table().list_locks(lock_.owner, lock_.range).empty();
  }

  bool encode_operations(nfs::CompoundBuilder& builder) override {
    if (!std::exchange(is_planned_, true)) {
      // A call that is already complete must not release a lock that was granted since.
      if (!callback_ && holds_locks()) {
        set_state(State::kDone);
        return false;
      }
      if (callback_) changes_.add_change({lock_.owner, lock_.range, LockAction::kUnlock});
      if (frees_owner_) changes_.add_change({lock_.owner, {}, LockAction::kFreeStateid});
      get_table().release_lock(lock_.owner, lock_.range);
    }
    if (encode_changes(builder)) return true;
    finish();
    return false;
  }

  void handle_results(Reply& reply) override {
    if (decode_changes(reply)) {
      return changes_.is_complete() ? finish() : core_.session.submit(shared_from_this());
    }
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    const bool is_unlocked = !callback_ || changes_.get_completed_count() > 0;
    if (!is_unlocked) return lose_file(core_, file_, reply.get_status());
    if (is_state_lost(reply.get_status())) file_.owners.at(lock_.owner).stateid.reset();
    finish();
  }

  void finish() {
    if (frees_owner_) file_.locks.take_contents().process_ids.erase(lock_.owner);
    set_state(State::kDone);
    complete_once(callback_, {});
  }

  Callback<void> callback_;
  bool frees_owner_;
  bool is_planned_ = false;
};

class TestOperation final : public LockOperation {
 public:
  TestOperation(CoreState& core, const OpenReference& open, const HeldLock& lock,
                Callback<std::optional<ConflictingLock>> callback)
      : LockOperation(core, open, lock), callback_(std::move(callback)) {}

  void run_locally() override {
    if (!core_.session.is_lease_valid()) return;
    const std::optional<HeldLock> conflict = get_table().find_conflict(lock_);
    if (!conflict) return finish(std::nullopt);
    finish(describe_conflict({conflict->range.first, conflict->range.get_length()},
                             conflict->kind == LockKind::kShared, true,
                             get_owner_name(core_, file_, conflict->owner)));
  }

  bool prepare_for_server() override { return true; }
  void fail_call(const Error& error) override {
    complete_once(callback_, tl::make_unexpected(error));
  }

 private:
  static ConflictingLock describe_conflict(Range range, bool is_shared, bool is_same_client,
                                           std::string_view owner_name) {
    return {range, is_shared ? LockType::kShared : LockType::kExclusive, is_same_client,
            parse_process_id(owner_name), std::string{owner_name}};
  }

  bool encode_operations(nfs::CompoundBuilder& builder) override {
    ++core_.statistics.lock_message_count;
    builder.add_operations(nfs::LockTArgs{
        .type = lock_.kind == LockKind::kShared ? nfs::LockType::kRead : nfs::LockType::kWrite,
        .offset = lock_.range.first,
        .length = lock_.range.get_length(),
        .owner = {core_.session.get_client_id(), file_.owners.at(lock_.owner).name}});
    return true;
  }

  void handle_results(Reply& reply) override {
    if (reply.take_result()) return finish(std::nullopt);
    const Status status = reply.get_status();
    if (is_transient(status)) return core_.session.retry_later(shared_from_this());
    nfs::LockDenied denied;
    if (status != Status::kDenied || !reply.get_reader()(denied)) {
      return finish(tl::make_unexpected(convert_status(status)));
    }
    finish(describe_conflict(
        {denied.offset, denied.length},
        denied.type == nfs::LockType::kRead || denied.type == nfs::LockType::kBlockingRead,
        denied.owner.client_id == core_.session.get_client_id(), denied.owner.name));
  }

  void finish(Result<std::optional<ConflictingLock>> result) {
    set_state(State::kDone);
    complete_once(callback_, std::move(result));
  }

  Callback<std::optional<ConflictingLock>> callback_;
};

void enqueue_operation(CoreState& core, FileState& file, std::shared_ptr<LockOperation> operation) {
  file.locks.disable_fast_path();
  file.lock_operations.push_back(std::move(operation));
  core.schedule_advance(file);
}

}  // namespace

Result<LockRange> convert_range(Range range) {
  if (const auto converted = LockRange::from_length(range.offset, range.length)) return *converted;
  return tl::make_unexpected(make_errno_error(
      EINVAL, fmt::format("lock range offset={} length={} is empty or overflows", range.offset,
                          range.length)));
}

Result<HeldLock> convert_lock_request(const OpenInstance& open, const LockRequest& request) {
  return convert_range(request.range).map([&](LockRange range) {
    return HeldLock{open.resolve_owner(request.owner), range,
                    request.type == LockType::kShared ? LockKind::kShared : LockKind::kExclusive};
  });
}

void acquire_lock(CoreState& core, RequestId id, const OpenReference& open,
                  const LockRequest& request, Callback<Grantor> callback) {
  const Result<HeldLock> lock = check_open(core, *open, get_required_access(request.type))
                                    .and_then([&] { return convert_lock_request(*open, request); });
  if (!lock) return callback(tl::make_unexpected(lock.error()));
  if (request.owner.process_id != 0) {
    open->file->locks.take_contents().process_ids.try_emplace(lock->owner, request.owner.process_id);
  }
  auto operation = std::make_shared<AcquireOperation>(core, open, *lock, std::move(callback));
  operation->start(id, request.timeout);
  enqueue_operation(core, *open->file, std::move(operation));
}

void release_locks(CoreState& core, const OpenReference& open, OwnerId owner,
                   std::optional<LockRange> range, Callback<void> callback) {
  if (open->file->final_error) return callback(tl::make_unexpected(*open->file->final_error));
  enqueue_operation(core, *open->file,
                    std::make_shared<ReleaseOperation>(core, open, owner, range, std::move(callback)));
}

void test_lock(CoreState& core, const OpenReference& open, const LockRequest& request,
               Callback<std::optional<ConflictingLock>> callback) {
  const Result<HeldLock> lock =
      check_open(core, *open).and_then([&] { return convert_lock_request(*open, request); });
  if (!lock) return callback(tl::make_unexpected(lock.error()));
  enqueue_operation(core, *open->file,
                    std::make_shared<TestOperation>(core, open, *lock, std::move(callback)));
}

}  // namespace rangefs::client
