#include "state/arbitration/conflicts.h"

#include "state/arbitration/holders.h"
#include "state/delegation/delegations.h"
#include "state/locking/lock_queue.h"
#include "state/model/file_waits.h"

namespace rangefs {

Status wait_for_recall(Compound& compound, FileState& file) {
  EventContext& context = *compound.context;
  Client& client = compound.get_client();
  if (file.delegation && !file.is_delegated_to(client) &&
      !drop_holder_if_expired(context, file, *file.delegation->holder)) {
    begin_recall(context, file);
    if (file.delegation->recall->is_overdue) return Status::kIo;
    compound.has_waited_for_recall = true;
    return park_on_file(compound, file, Status::kDelay);
  }
  if (!file.reservations.empty()) file.reservations.erase(client.serial);
  return Status::kOk;
}

Status wait_for_grace_and_recall(Compound& compound, FileState& file) {
  // A holder's own requests, such as its lock transfers, never wait (RFC 8881 section 18.16.3).
  if (compound.get_server().is_in_server_wide_grace &&
      !file.is_delegated_to(compound.get_client())) {
    return Status::kGrace;
  }
  if (file.grace_count > 0 && !file.is_delegated_to(compound.get_client())) {
    return park_on_file(compound, file, Status::kGrace);
  }
  return wait_for_recall(compound, file);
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
  if (file.delegation && file.delegation->recall) {
    drop_holder_if_expired(context, file, *file.delegation->holder);
  }
  check_recall(context, file);
  check_lock_waiters(context, file, [&](const Client& client, const HeldLock& lock) {
    find_live_conflict(context, file, client, lock);
  });
}

}  // namespace rangefs
