// What lock operations have in common, and their scheduling on a file.

#include "client/locking/lock_operation.h"

#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/handoff.h"
#include "client/delegation/range_delegation.h"
#include "client/fencing/write_fence.h"

namespace rangefs::client {
namespace {

using State = LockOperation::State;

/// True if the operation must wait for another one of its owner that is with the session.
bool is_owner_busy(const FileState& file, const HeldLock& lock) {
  const auto entry = file.owners.find(lock.owner);
  if (entry == file.owners.end() || entry->second.busy_ranges.empty()) return false;
  const OwnerState& owner = entry->second;
  const auto next = owner.busy_ranges.lower_bound(lock.range.first);
  return !owner.stateid || (next != owner.busy_ranges.end() && next->second <= lock.range.last);
}

/// A call that does not wait must not overtake an unlock that could change its answer.
bool depends_on_other_unlocks(const LockOperation& operation) {
  return !operation.is_release() && !operation.is_blocking();
}

bool must_follow_any(const LockOperation& operation,
                     std::span<const LockOperation* const> unlocks) {
  const HeldLock& lock = operation.get_lock();
  return std::ranges::any_of(unlocks, [&](const LockOperation* other) {
    // A retry is queued behind later calls, whose guarded changes can wait for a further lease.
    if (other->is_held_back() && other->get_serial() > operation.get_serial()) return false;
    const HeldLock& unlock = other->get_lock();
    return unlock.range.overlaps(lock.range) &&
           (unlock.owner == lock.owner || depends_on_other_unlocks(operation));
  });
}

void advance_local_operations(FileState& file) {
  std::vector<const LockOperation*> delayed_changes;
  for (const auto& operation : file.lock_operations) {
    if (operation->is_held_back() || must_follow_any(*operation, delayed_changes)) {
      delayed_changes.push_back(operation.get());
      continue;
    }
    operation->poll_now();
    // A sleeping operation awaits a commit, which local arbitration does not need. If it were
    // skipped, an unlock would run after its owner's next lock, and release it.
    if (operation->get_state() != State::kDone) operation->run_locally();
    if (operation->is_held_back()) delayed_changes.push_back(operation.get());
  }
}

void advance_when_lease_valid(CoreState& core, FileState& file) {
  if (core.session.is_lease_valid() || std::exchange(file.is_waiting_for_lease, true)) return;
  core.session.call_when_lease_valid([&core, reference = file.shared_from_this()] {
    reference->is_waiting_for_lease = false;
    core.schedule_advance(*reference);
  });
}

bool overlaps_submitted_unlock(const FileState& file, LockRange range) {
  const LockOperationList& submitted = file.submitted_lock_operations;
  return file.submitted_release_count > 0 &&
         std::any_of(submitted.begin(), submitted.end(), [&](const auto& other) {
           return other->is_unlocking() && other->get_lock().range.overlaps(range);
         });
}

/// Runs the operations that are within delegated ranges, and submits the others.
void advance_shared_file_operations(CoreState& core, FileState& file) {
  const DelegatedBytes& delegated = file.locks.get_delegated_bytes();
  if (is_range_change_pending(file) && !delegated.has_ranges()) return;
  std::vector<const LockOperation*> delayed_unlocks;
  for (auto next = file.lock_operations.begin(); next != file.lock_operations.end();) {
    const auto position = next++;
    LockOperation& operation = **position;
    const HeldLock& lock = operation.get_lock();
    if (operation.is_held_back()) {
      delayed_unlocks.push_back(&operation);
      continue;
    }
    const bool is_covered = delegated.has_ranges() && operation.is_covered_by(delegated);
    if (is_covered) operation.poll_now();
    // Releases go on while a new delegation waits for the calls in flight, which may wait for them.
    const bool may_submit =
        (!file.delegation.is_held() || operation.is_release()) && !is_range_change_pending(file);
    // The searches come last: they take as long as the queue, which grows while nothing can run.
    const bool is_next =
        (is_covered || may_submit) && operation.get_state() == State::kQueued &&
        !must_follow_any(operation, delayed_unlocks) &&
        !(depends_on_other_unlocks(operation) && overlaps_submitted_unlock(file, lock.range));
    if (is_next && is_covered) {
      if (!is_owner_busy(file, lock)) operation.run_locally();
    } else if (is_next && operation.prepare_for_server() && !is_owner_busy(file, lock) &&
               !operation.request_ranges() && !confirm_handoff(core, file)) {
      operation.submit_to_session(position);
      continue;
    }
    if (operation.is_unlocking()) delayed_unlocks.push_back(&operation);
  }
}

void check_lock_waits(CoreState& core) {
  TimePoint start_time = TimePoint::max();
  for (const auto& [handle, file] : core.files) {
    for (const auto& operation : list_operations(*file)) {
      if (operation->is_unbounded()) start_time = std::min(start_time, operation->get_start_time());
    }
  }
  if (start_time <= core.now - kLongLockWait) core.effects.report_long_wait();
}

void schedule_lock_wait_check(CoreState& core) {
  core.lock_wait_timer = core.timers.add_timer(core.now + kLongLockWait, [&core] {
    check_lock_waits(core);
    schedule_lock_wait_check(core);
  });
}

}  // namespace

void begin_unbounded_wait(CoreState& core) {
  if (core.unbounded_wait_count++ == 0) schedule_lock_wait_check(core);
}

void end_unbounded_wait(CoreState& core) {
  if (--core.unbounded_wait_count == 0) core.timers.cancel_timer(core.lock_wait_timer);
}

std::vector<std::shared_ptr<LockOperation>> list_operations(const FileState& file) {
  std::vector operations(file.submitted_lock_operations.begin(),
                         file.submitted_lock_operations.end());
  operations.insert(operations.end(), file.lock_operations.begin(), file.lock_operations.end());
  for (const auto& [key, group] : file.wait_groups.groups) {
    operations.insert(operations.end(), group.deferred.begin(), group.deferred.end());
  }
  return operations;
}

LockOperation::LockOperation(CoreState& core, OpenReference open, const HeldLock& lock)
    : core_(core), open_(std::move(open)), file_(*open_->file), lock_(lock) {
  credentials = open_->credentials;
  wait_start_time = start_time_;
}

void LockOperation::submit_to_session(LockOperationList::iterator position) {
  state_ = State::kSubmitted;
  position_ = position;
  file_.submitted_lock_operations.splice(file_.submitted_lock_operations.end(),
                                         file_.lock_operations, position_);
  if (is_release()) ++file_.submitted_release_count;
  get_or_add_owner(core_, file_, lock_.owner)
      .busy_ranges.emplace(lock_.range.last, lock_.range.first);
  core_.session.submit(shared_from_this());
}

void LockOperation::set_state(State state) {
  if (std::exchange(state_, state) == State::kSubmitted && !file_.final_error) {
    file_.lock_operations.splice(file_.lock_operations.end(), file_.submitted_lock_operations,
                                 position_);
    if (is_release()) --file_.submitted_release_count;
    const auto owner = file_.owners.find(lock_.owner);
    auto& ranges = owner->second.busy_ranges;
    ranges.erase(lock_.range.last);
    if (ranges.empty() && !owner->second.stateid && state == State::kDone &&
        !get_table().has_locks(lock_.owner)) {
      file_.owners.erase(owner);
    }
  }
  core_.schedule_advance(file_);
}

void LockOperation::hold_position() {
  ++hold_count_;
  if (state_ != State::kSubmitted) return;
  set_state(State::kQueued);
  LockOperationList& queue = file_.lock_operations;
  const auto is_later = [this](const auto& other) { return other->get_serial() > serial_; };
  queue.splice(std::find_if(queue.begin(), queue.end(), is_later), queue, position_);
}

void LockOperation::wait_for_guarded_mutations() {
  WriteFence& fence = get_write_fence(core_);
  if (!fence.has_pending_mutations() || !(is_release() || is_downgrade())) return;
  ++hold_count_;
  fence.call_after_guarded_mutations(
      {&core_, open_->file, lock_.owner, lock_.range},
      [self = share(this)] {
        --self->hold_count_;
        self->core_.schedule_advance(self->file_);
      },
      max_guarded_serial_);
}

bool LockOperation::is_downgrade() const {
  return lock_.kind == LockKind::kShared &&
         std::ranges::count(get_table().list_locks(lock_.owner, lock_.range), LockKind::kExclusive,
                            &HeldLock::kind) > 0;
}

bool LockOperation::require_commit() {
  if (!has_unstable_writes(core_) || std::exchange(is_commit_requested_, true)) return true;
  set_state(State::kSleeping);
  call_when_writes_stable(core_, [self = share(this)] {
    if (self->state_ == State::kSleeping) self->set_state(State::kQueued);
  });
  return false;
}

bool LockOperation::encode(CallBuilder& builder) {
  end_attempt();
  if (file_.final_error) return false;
  if (file_.reopen_count > 0 && defer_during_recovery(core_, &file_, *this)) return false;
  builder.add_operations(nfs::PutFhArgs{file_.handle});
  return encode_operations(builder);
}

void LockOperation::handle_reply(Reply& reply) {
  end_attempt();
  reply.skip_results(1);
  if (!file_.final_error) handle_results(reply);
}

void LockOperation::handle_failure(const Error& error) {
  end_attempt();
  // The server may now hold something else than the table does.
  core_.lose_file(file_, static_cast<nfs::Status>(error.nfs_status));
}

bool LockOperation::encode_changes(CallBuilder& builder) {
  const bool is_last_compound = changes_.encode(core_, file_, builder);
  if (changes_.get_encoded_count() == 0) return false;
  requests_delegation = is_last_compound && is_delegation_request_due(core_, file_) &&
                        !overlaps_submitted_operation();
  if (requests_delegation) request_delegation(core_, file_, builder);
  return true;
}

bool LockOperation::overlaps_submitted_operation() const {
  return std::any_of(file_.submitted_lock_operations.begin(), file_.submitted_lock_operations.end(),
                     [&](const auto& other) {
                       return other.get() != this && other->lock_.range.overlaps(lock_.range);
                     });
}

bool LockOperation::decode_changes(Reply& reply) {
  if (!changes_.decode(file_, reply)) return false;
  if (requests_delegation) handle_delegation_result(core_, file_, reply);
  return true;
}

void enqueue_operation(CoreState& core, FileState& file, std::shared_ptr<LockOperation> operation,
                       const LockOperation* predecessor) {
  resume_deferred_call(core, file, operation->get_lock().owner);
  LockOperationList& queue = file.lock_operations;
  auto position = queue.end();
  if (predecessor != nullptr) {
    operation->inherit_serial(*predecessor);
    position = std::next(std::find_if(
        queue.begin(), queue.end(), [&](const auto& other) { return other.get() == predecessor; }));
  }
  file.locks.disable_fast_path();
  operation->wait_for_guarded_mutations();
  // An advance visits the whole queue, and the end of the hold schedules one.
  if (!operation->is_held_back()) core.schedule_advance(file);
  queue.insert(position, std::move(operation));
}

void advance_lock_operations(CoreState& core, FileState& file) {
  if (file.lock_operations.empty()) return;
  if (!file.delegation.is_held() || file.delegation.is_pending()) {
    advance_shared_file_operations(core, file);
  } else if (file.delegation.is_usable()) {
    advance_local_operations(file);
  }
  advance_when_lease_valid(core, file);
  file.lock_operations.remove_if(
      [](const auto& operation) { return operation->get_state() == State::kDone; });
}

void cancel_lock_waits(CoreState& core, FileState& file, const OpenInstance* open,
                       const Error& error) {
  for (const auto& operation : list_operations(file)) {
    if (open == nullptr || operation->get_open() == open) operation->interrupt(error);
  }
  core.schedule_advance(file);
}

void fail_lock_operations(FileState& file, const Error& error) {
  const auto operations = list_operations(file);
  file.lock_operations.clear();
  file.submitted_lock_operations.clear();
  file.wait_groups = {};
  for (const auto& operation : operations) operation->fail_call(error);
}

void notify_lock_waiters(CoreState& core, FileState& file, std::string_view owner_name) {
  for (const LockOperationList* list : {&file.submitted_lock_operations, &file.lock_operations}) {
    for (const auto& operation : *list) {
      const auto owner = file.owners.find(operation->get_lock().owner);
      if (owner != file.owners.end() && owner->second.name == owner_name) operation->poll_now();
    }
  }
  core.schedule_advance(file);
}

}  // namespace rangefs::client
