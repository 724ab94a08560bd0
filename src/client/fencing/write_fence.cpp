#include "client/fencing/write_fence.h"

namespace rangefs::client {
namespace {

bool has_lock_in(const EndingLocks& locks, LockRange range) {
  return range.overlaps(locks.range) &&
         locks.file->locks.visit_contents([&](const LocalLocks::Contents& contents) {
           const LockRange part = range.clip_to(locks.range);
           return locks.owner ? contents.table.find_first_lock(*locks.owner, part).has_value()
                              : !contents.table.list_overlapping_locks(part).empty();
         });
}

bool has_lock_of_process(const EndingLocks& locks, const std::vector<uint32_t>& process_ids) {
  return !process_ids.empty() &&
         locks.file->locks.visit_contents([&](const LocalLocks::Contents& contents) {
           return std::ranges::any_of(contents.process_ids, [&](const auto& entry) {
             return locks.owner.value_or(entry.first) == entry.first &&
                    std::ranges::count(process_ids, entry.second) > 0;
           });
         });
}

/// Adds `range` to those that the fast path must not unlock. Returns whether one exclusive lock
/// covers it.
bool record_changing_range(FileState& file, LockRange range) {
  return file.locks.visit_contents([&](LocalLocks::Contents& contents) {
    if (contents.change_count == 0) contents.has_read_during_change = false;
    const LockRange hull = contents.change_count++ == 0 ? range : contents.changing_range;
    contents.changing_range = {std::min(hull.first, range.first), std::max(hull.last, range.last)};
    return std::ranges::any_of(contents.table.list_overlapping_locks({range.first, range.first}),
                               [&](const HeldLock& lock) {
                                 return lock.kind == LockKind::kExclusive &&
                                        lock.range.contains(range);
                               });
  });
}

/// Sends the requests that `has_abandoned_mutation` no longer holds back.
void resume_releases(const CoreState& core) {
  for (CoreState* other : core.shared->cores) other->execute(core.now, [](CoreState&) {});
}

}  // namespace

WriteFence& get_write_fence(SharedState& shared) {
  if (!shared.write_fence) shared.write_fence = std::make_shared<WriteFence>();
  return *shared.write_fence;
}

uint64_t WriteFence::add_mutation(CoreState& core, const Mutation& mutation) {
  FileReference file = mutation.open != nullptr ? mutation.open->file : nullptr;
  const bool is_locked = file && record_changing_range(*file, mutation.range);
  Guards guards = Guards::kAll;
  if (mutation.kind == MutationKind::kCreation || is_locked) {
    guards = Guards::kNone;
  } else if (core.options.serves_other_processes) {
    guards = Guards::kExpired;
  } else if (core.shared->is_caller_blocked) {
    guards = core.shared->cores.size() > 1 ? Guards::kOtherGroups : Guards::kExpired;
  }
  PendingMutation& pending = mutations_[++last_serial_];
  pending = {&core, std::move(file), mutation.range, mutation.kind};
  set_guards(pending, guards);
  return last_serial_;
}

void WriteFence::set_guards(PendingMutation& mutation, Guards guards) {
  std::atomic<size_t>& count = mutation.core->shared->indirectly_guarded_count;
  if (guards >= Guards::kRevoked) ++count;
  if (std::exchange(mutation.guards, guards) >= Guards::kRevoked) --count;
}

void WriteFence::remove_mutation(uint64_t serial) {
  CoreState& core = *mutations_.at(serial).core;
  if (!core.session.is_aborted() || core.now >= core.latest_write_deadline)
    return erase_mutation(serial);
  core.timers.add_timer(core.latest_write_deadline, [this, serial] { erase_mutation(serial); });
}

void WriteFence::erase_mutation(uint64_t serial) {
  PendingMutation mutation = std::move(mutations_.extract(serial).mapped());
  set_guards(mutation, Guards::kNone);
  if (mutation.file) {
    mutation.file->locks.visit_contents([](auto& contents) { return --contents.change_count; });
  }
  // Each `execute` ends with an advance, which visits all the unlocks that still wait.
  for (auto next = mutation.waiters.begin(); next != mutation.waiters.end();) {
    const auto first = next;
    while (next != mutation.waiters.end() && next->first == first->first) ++next;
    first->first->execute(mutation.core->now, [&](CoreState&) {
      std::for_each(first, next, [](const auto& waiter) { waiter.second(); });
    });
  }
  if (!mutation.expiry) return;
  --abandoned_count_;
  resume_releases(*mutation.core);
}

WriteFence::PendingMutation* WriteFence::find_guarded_mutation(const EndingLocks& locks,
                                                               uint64_t max_serial) {
  if (mutations_.empty()) return nullptr;
  const CoreState& core = *locks.core;
  // Only while the file is open can the client learn that a lock which it released late was lost.
  const bool may_hide_loss =
      !locks.owner && core.last_release_time >= core.session.get_lease().get_deadline();
  if (!may_hide_loss && !has_lock_in(locks, {})) return nullptr;
  // Without this test, each unlock of a mount would visit the writes of all its other processes.
  if (!core.final_error && core.session.is_lease_valid() &&
      core.shared->indirectly_guarded_count == 0 &&
      mutations_.begin()->first > last_widened_serial_ &&
      locks.file->locks.visit_contents([](auto& contents) { return contents.change_count == 0; })) {
    return nullptr;
  }
  const auto get_required_guards = [&](const PendingMutation& mutation) {
    if (core.final_error) return Guards::kNone;  // A shutdown ends the locks of all threads.
    if (!core.session.is_lease_valid()) return Guards::kExpired;
    return mutation.core == &core ? Guards::kAll : Guards::kOtherGroups;
  };
  for (auto entry = mutations_.upper_bound(max_serial); entry != mutations_.begin();) {
    PendingMutation& mutation = (--entry)->second;
    if (mutation.guards >= get_required_guards(mutation) ||
        has_lock_of_process(locks, mutation.revoked_process_ids) ||
        (mutation.file == locks.file && has_lock_in(locks, mutation.range))) {
      return &mutation;
    }
  }
  return nullptr;
}

void WriteFence::call_after_guarded_mutations(const EndingLocks& locks,
                                              std::function<void()> action, uint64_t max_serial) {
  max_serial = std::min(max_serial, last_serial_);
  PendingMutation* mutation = find_guarded_mutation(locks, max_serial);
  if (mutation == nullptr) return action();
  mutation->waiters.emplace_back(locks.core, [=, this, action = std::move(action)] {
    call_after_guarded_mutations(locks, action, max_serial);
  });
}

void WriteFence::widen_guards(uint32_t process_id) {
  last_widened_serial_ = last_serial_;
  for (auto& [serial, mutation] : mutations_) {
    mutation.revoked_process_ids.push_back(process_id);
    set_guards(mutation, std::max(mutation.guards, Guards::kRevoked));
  }
}

void WriteFence::unblock_callers() {
  for (auto& [serial, mutation] : mutations_) {
    if (mutation.guards != Guards::kNone) set_guards(mutation, Guards::kAll);
  }
}

void WriteFence::record_loss() {
  ++loss_count_;
  for (auto& [serial, mutation] : mutations_) abandon_mutation(mutation);
}

void WriteFence::abandon_mutations(const FileState& file) {
  if (file.pending_request_count == 0) return;
  for (auto& [serial, mutation] : mutations_) {
    if (mutation.file.get() == &file) abandon_mutation(mutation);
  }
}

void WriteFence::abandon_mutation(PendingMutation& mutation) {
  if (mutation.expiry) return;
  // Its stamp is stale, so none of its later steps begins.
  if (mutation.kind == MutationKind::kEnclosingCall) return set_guards(mutation, Guards::kNone);
  CoreState& core = *mutation.core;
  mutation.expiry = std::max(core.latest_write_deadline, core.now);
  ++abandoned_count_;
  core.timers.add_timer(*mutation.expiry, [&core] { resume_releases(core); });
}

bool WriteFence::has_abandoned_mutation(const CoreState& core, bool includes_own_group) const {
  return abandoned_count_ > 0 && std::ranges::any_of(mutations_, [&](const auto& entry) {
           const PendingMutation& mutation = entry.second;
           return mutation.expiry &&
                  (mutation.core == &core ? includes_own_group : core.now < *mutation.expiry);
         });
}

}  // namespace rangefs::client
