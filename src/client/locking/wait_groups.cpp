// Bounds the lock calls of one client that wait for the same record at a time. Each of those polls
// the server, and is visited whenever its file advances. The others are deferred, in order of
// arrival: whatever blocks the first ones blocks them too.

#include "client/locking/lock_operation.h"

namespace rangefs::client {
namespace {

/// A group starts once the file has this many calls, and has as many that are not deferred. Both
/// together leave half of the session's slots free.
constexpr size_t kMaxActiveCount = Session::kMaxSlotCount / 4;

WaitGroups::Key get_key(const HeldLock& lock) {
  return {lock.range.first, lock.range.last, lock.kind};
}

bool has_locks_or_calls(FileState& file, const HeldLock& lock) {
  const auto has_owner = [&](const auto& other) { return other->get_lock().owner == lock.owner; };
  return file.locks.take_contents().table.find_first_lock(lock.owner, lock.range) ||
         std::ranges::any_of(file.lock_operations, has_owner) ||
         std::ranges::any_of(file.submitted_lock_operations, has_owner);
}

}  // namespace

bool join_wait_group(CoreState& core, FileState& file,
                     const std::shared_ptr<LockOperation>& operation) {
  const HeldLock& lock = operation->get_lock();
  WaitGroups& waits = file.wait_groups;
  if (file.lock_operations.size() + file.submitted_lock_operations.size() < kMaxActiveCount &&
      !waits.groups.contains(get_key(lock))) {
    return false;
  }
  resume_deferred_call(core, file, lock.owner);
  WaitGroups::Group& group = waits.groups[get_key(lock)];
  if (group.active_count < kMaxActiveCount || has_locks_or_calls(file, lock)) {
    ++group.active_count;
    enqueue_operation(core, file, operation);
  } else {
    waits.deferred_calls[lock.owner] = group.deferred.insert(group.deferred.end(), operation);
  }
  return true;
}

void leave_wait_group(CoreState& core, FileState& file, const LockOperation& operation) {
  if (file.final_error) return;
  const HeldLock& lock = operation.get_lock();
  WaitGroups& waits = file.wait_groups;
  if (const auto entry = waits.deferred_calls.find(lock.owner);
      entry != waits.deferred_calls.end() && entry->second->get() == &operation) {
    resume_deferred_call(core, file, lock.owner);  // So that it ends as the others do.
  }
  const auto entry = waits.groups.find(get_key(lock));
  WaitGroups::Group& group = entry->second;
  if (--group.active_count < kMaxActiveCount && !group.deferred.empty()) {
    resume_deferred_call(core, file, group.deferred.front()->get_lock().owner);
  }
  if (group.active_count == 0) waits.groups.erase(entry);
}

void resume_deferred_call(CoreState& core, FileState& file, OwnerId owner) {
  const auto node = file.wait_groups.deferred_calls.extract(owner);
  if (node.empty()) return;
  WaitGroups::Group& group = file.wait_groups.groups.at(get_key((*node.mapped())->get_lock()));
  ++group.active_count;
  (*node.mapped())->wait_start_time = core.now;  // It has waited for a lock, not for a recall.
  file.lock_operations.splice(file.lock_operations.end(), group.deferred, node.mapped());
  core.schedule_advance(file);
}

}  // namespace rangefs::client
