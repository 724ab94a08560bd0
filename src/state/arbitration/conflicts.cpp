#include "state/arbitration/conflicts.h"

#include "state/arbitration/holders.h"
#include "state/delegation/recalls.h"
#include "state/delegation/upgrades.h"
#include "state/locking/lock_queue.h"
#include "state/model/file_waits.h"
#include "state/recovery/bounds_updates.h"

namespace rangefs {
namespace {

/// An OPEN creates its holder before it waits for a recall, and may never complete.
void release_unopened_holders(EventContext& context, FileState& file) {
  std::vector<Holder*> unopened;
  for (const auto& [client_serial, holder] : file.holders) {
    if (holder->opens.empty() && !file.delegations.has_delegation(*holder->client)) {
      unopened.push_back(holder.get());
    }
  }
  if (unopened.empty()) return;
  if (!file.parked_compounds.empty()) {
    return schedule_file_check(
        context.server, file,
        context.server.get_lease_time() + context.server.options.park_timeout);
  }
  for (Holder* holder : unopened) release_holder_if_unused(context, file, *holder);
}

}  // namespace

Status wait_for_recall(Compound& compound, FileState& file, FileUse use, LockRange range) {
  EventContext& context = *compound.context;
  Client& client = compound.get_client();
  continue_retried_wait(compound, file, use, range);
  boost::container::small_vector<uint64_t, 1> blocker_serials;
  const LeaseTime now = context.server.get_lease_time();
  LeaseTime deadline = kNever;
  for (const Delegation* delegation : file.delegations.find_conflicts(client, use, range)) {
    prefetch_object(*delegation->client);
    if (delegation->client != &client &&
        drop_holder_if_expired(context, file, *delegation->holder)) {
      continue;
    }
    begin_recall(context, file, *delegation, range);
    if (delegation->recall->is_overdue) return Status::kIo;
    compound.call_start_time = std::min(compound.call_start_time, now);
    deadline = std::min(
        deadline, get_call_deadline(context, *delegation->recall, range, compound.call_start_time));
    blocker_serials.push_back(delegation->client->serial);
    if (compound.wait_kind != WaitKind::kHandoff) {
      compound.wait_kind =
          delegation->kind == DelegationKind::kRanges ? WaitKind::kRange : WaitKind::kHandoff;
    }
  }
  if (!blocker_serials.empty()) {
    if (now >= deadline) return Status::kIo;
    if (deadline - now < context.server.options.park_timeout) {
      context.server.timers.add_timer(deadline, compound.shared_from_this(), wake_compound);
    }
    compound.has_waited_for_recall = true;
    return park_on_file(compound, file, Status::kDelay, use, range,
                        {blocker_serials.data(), blocker_serials.size()});
  }
  // The reservation also serves the client's other requests that are between two attempts.
  const auto awaits_retry = [&](const FileWait& wait) {
    return wait.client.get() == &client && wait.compound == nullptr &&
           wait.cause != WaitCause::kLock;
  };
  if (file.reservations.contains(client.serial) && std::ranges::none_of(file.waits, awaits_retry)) {
    file.reservations.erase(client.serial);
  }
  return Status::kOk;
}

void begin_metadata_recalls(Compound& compound, FileState& file) {
  for (const Delegation* delegation :
       file.delegations.find_conflicts(compound.get_client(), FileUse::kMetadata, {})) {
    begin_recall(*compound.context, file, *delegation);
  }
}

Status wait_for_grace(Compound& compound, FileState& file, FileUse use, LockRange range,
                      const GraceUse& grace_use) {
  const bool is_server_wide =
      compound.get_server().must_wait_for_server_wide_grace(use == FileUse::kRead);
  if (!(is_server_wide || is_blocked_by_grace(file, grace_use)) ||
      is_delegated_use(file, compound.get_client(), use)) {
    return Status::kOk;
  }
  if (is_server_wide) return Status::kGrace;
  continue_retried_wait(compound, file, use, range);
  return park_on_file(compound, file, Status::kGrace, use, range);
}

Status wait_for_grace_and_recall(Compound& compound, FileState& file, FileUse use, LockRange range,
                                 const GraceUse& grace_use) {
  RANGEFS_RETURN_IF_ERROR(wait_for_grace(compound, file, use, range, grace_use));
  return wait_for_recall(compound, file, use, range);
}

bool is_delegated_use(const FileState& file, const Client& client, FileUse use) {
  const std::optional<DelegationKind> kind = file.delegations.find_kind(client);
  return kind == DelegationKind::kWrite ||
         (kind == DelegationKind::kRead && (use == FileUse::kRead || use == FileUse::kSharedLock));
}

std::optional<HeldLock> find_live_conflict(EventContext& context, FileState& file,
                                           const Client& client, const HeldLock& lock) {
  while (const auto conflict = file.locks.find_conflict(lock)) {
    Holder& holder = *file.lock_owners.at(conflict->owner).holder;
    if (holder.client.get() == &client || !drop_holder_if_expired(context, file, holder)) {
      return conflict;
    }
  }
  return std::nullopt;
}

void check_file(EventContext& context, FileState& file) {
  for (const Delegation* delegation : file.delegations.list_delegations()) {
    if (!delegation->recall) continue;
    // An administrator's recall is a conflicting request. The server's own recalls are not.
    if (delegation->recall->is_administrative &&
        drop_holder_if_expired(context, file, *delegation->holder)) {
      continue;
    }
    check_recall(context, file, *delegation);
  }
  release_unopened_holders(context, file);
  trim_due_bounds(context.server, file);
  check_range_upgrade(context, file);
  check_lock_waiters(context, file, [&](const Client& client, const HeldLock& lock) {
    find_live_conflict(context, file, client, lock);
  });
}

}  // namespace rangefs
