#include "client/model/pending_changes.h"

#include "client/model/file_state.h"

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

/// Sends the requests that `has_abandoned_change` no longer holds back.
void resume_releases(const CoreState& core) {
  for (CoreState* other : core.shared->cores) other->execute(core.now, [](CoreState&) {});
}

}  // namespace

PendingChanges& get_pending_changes(const CoreState& core) {
  std::shared_ptr<PendingChanges>& changes = core.shared->pending_changes;
  if (!changes) changes = std::make_shared<PendingChanges>();
  return *changes;
}

uint64_t PendingChanges::begin_change(CoreState& core, FileState& file, LockRange range) {
  const bool is_locked = file.locks.visit_contents([&](LocalLocks::Contents& contents) {
    const LockRange hull = contents.change_count++ == 0 ? range : contents.changing_range;
    contents.changing_range = {std::min(hull.first, range.first), std::max(hull.last, range.last)};
    return std::ranges::any_of(contents.table.list_overlapping_locks({range.first, range.first}),
                               [&](const HeldLock& lock) {
                                 return lock.kind == LockKind::kExclusive &&
                                        lock.range.contains(range);
                               });
  });
  return add_change({&core, file.shared_from_this(), range}, is_locked);
}

uint64_t PendingChanges::add_change(Change change, bool is_locked) {
  const CoreState& core = *change.core;
  Guards guards = Guards::kAll;
  if (is_locked) {
    guards = Guards::kNone;
  } else if (core.options.serves_other_processes) {
    guards = Guards::kExpired;
  } else if (core.shared->is_caller_blocked) {
    guards = core.shared->cores.size() > 1 ? Guards::kOtherGroups : Guards::kExpired;
  }
  set_guards(changes_[++last_serial_] = std::move(change), guards);
  return last_serial_;
}

void PendingChanges::set_guards(Change& change, Guards guards) {
  std::atomic<size_t>& count = change.core->shared->indirectly_guarded_count;
  if (guards >= Guards::kRevoked) ++count;
  if (std::exchange(change.guards, guards) >= Guards::kRevoked) --count;
}

void PendingChanges::end_change(uint64_t serial) {
  CoreState& core = *changes_.at(serial).core;
  if (!core.session.is_aborted() || core.now >= core.latest_write_deadline)
    return erase_change(serial);
  core.timers.add_timer(core.latest_write_deadline, [this, serial] { erase_change(serial); });
}

void PendingChanges::erase_change(uint64_t serial) {
  Change change = std::move(changes_.extract(serial).mapped());
  set_guards(change, Guards::kNone);
  if (change.file) {
    change.file->locks.visit_contents([](auto& contents) { return --contents.change_count; });
  }
  for (const auto& waiter : change.waiters) waiter(change.core->now);
  if (!change.expiry) return;
  --abandoned_count_;
  resume_releases(*change.core);
}

PendingChanges::Change* PendingChanges::find_guarded_change(const EndingLocks& locks,
                                                            uint64_t last_serial) {
  if (changes_.empty()) return nullptr;
  const CoreState& core = *locks.core;
  // Only while the file is open can the client learn that a lock which it released late was lost.
  const bool may_hide_loss =
      !locks.owner && core.last_release_time >= core.session.get_lease().get_deadline();
  if (!may_hide_loss && !has_lock_in(locks, {})) return nullptr;
  const auto get_required_guards = [&](const Change& change) {
    if (core.final_error) return Guards::kNone;  // A shutdown ends the locks of all threads.
    if (!core.session.is_lease_valid()) return Guards::kExpired;
    return change.core == &core ? Guards::kAll : Guards::kOtherGroups;
  };
  for (auto entry = changes_.upper_bound(last_serial); entry != changes_.begin();) {
    Change& change = (--entry)->second;
    if (change.guards >= get_required_guards(change) ||
        has_lock_of_process(locks, change.revoked_process_ids) ||
        (change.file == locks.file && has_lock_in(locks, change.range))) {
      return &change;
    }
  }
  return nullptr;
}

void PendingChanges::continue_wait(const EndingLocks& locks, uint64_t last_serial,
                                   std::function<void()> action) {
  Change* change = find_guarded_change(locks, last_serial);
  if (change == nullptr) return action();
  change->waiters.emplace_back([=, this, action = std::move(action)](TimePoint now) {
    locks.core->execute(now, [&](CoreState&) { continue_wait(locks, last_serial, action); });
  });
}

void PendingChanges::widen_guards(uint32_t process_id) {
  for (auto& [serial, change] : changes_) {
    change.revoked_process_ids.push_back(process_id);
    set_guards(change, std::max(change.guards, Guards::kRevoked));
  }
}

void PendingChanges::abandon_changes(const FileState* file) {
  if (file != nullptr && file->pending_request_count == 0) return;
  for (auto& [serial, change] : changes_) {
    if (change.expiry || (file != nullptr && change.file.get() != file)) continue;
    if (change.is_call) {  // Its stamp is stale, so it sends no further change.
      set_guards(change, Guards::kNone);
      continue;
    }
    CoreState& core = *change.core;
    change.expiry = std::max(core.latest_write_deadline, core.now);
    ++abandoned_count_;
    if (const auto request = change.request.lock()) request->cancellation = &fence_cancellation_;
    core.timers.add_timer(*change.expiry, [&core] { resume_releases(core); });
  }
}

bool PendingChanges::has_abandoned_change(const CoreState& core, bool includes_own_group) const {
  return abandoned_count_ > 0 && std::ranges::any_of(changes_, [&](const auto& entry) {
           const Change& change = entry.second;
           return change.expiry &&
                  (change.core == &core ? includes_own_group : core.now < *change.expiry);
         });
}

}  // namespace rangefs::client
