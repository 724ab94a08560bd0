#include "state/arbitration/holders.h"

#include "state/delegation/delegations.h"
#include "state/delegation/recalls.h"
#include "state/delegation/upgrades.h"
#include "state/delegation/witnessed_opens.h"
#include "state/linux_compat/downgrade_records.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/locking/lock_queue.h"
#include "state/locking/lock_states.h"
#include "state/model/file_waits.h"
#include "state/recovery/bounds_updates.h"
#include "state/recovery/grace.h"
#include "state/session/advance_records.h"
#include "state/session/client_record.h"
#include "state/session/leases.h"
#include "state/session/sessions.h"

namespace rangefs {
namespace {

Holder* find_share_conflict(const FileState& file, const Client& client, uint32_t access,
                            uint32_t deny, std::optional<uint64_t> ignored_serial) {
  if (deny == 0 && file.denying_open_count == 0) return nullptr;
  for (const auto& [client_serial, holder] : file.holders) {
    for (const auto& [serial, open] : holder->opens) {
      const bool is_ignored = client_serial == client.serial && serial == ignored_serial;
      if (!is_ignored && ((open.deny & access) != 0 || (open.access & deny) != 0)) {
        return holder.get();
      }
    }
  }
  return nullptr;
}

/// Undoes one lock stateid's use of its owner. Returns whether that released locks.
bool release_lock_owner(ServerState& server, FileState& file, Holder& holder, OwnerId owner_id) {
  LockOwner& owner = file.lock_owners.at(owner_id);
  release_stateid(*holder.client, owner.name);
  if (--owner.stateid_count > 0) return false;
  erase_downgrade(server, *holder.client, file.id, owner.name);
  holder.lock_owner_ids.erase(owner.name);
  file.lock_owners.erase(owner_id);
  if (file.stale_pages) file.stale_pages->unflushed_owners.erase(owner_id);
  if (!file.locks.has_locks(owner_id)) return false;
  change_locks(server, file, *holder.client,
               [&](LockTable& locks) { locks.release_owner(owner_id); });
  return true;
}

}  // namespace

bool drop_lock_states(ServerState& server, FileState& file, Holder& holder, OpenState& open) {
  bool has_released_locks = false;
  for (const auto& [owner_id, serial] : std::exchange(open.lock_serials, {})) {
    holder.lock_states.erase(serial);
    has_released_locks |= release_lock_owner(server, file, holder, owner_id);
  }
  return has_released_locks;
}

NfsResult<Holder*> acquire_holder(Compound& compound, FileState& file, const FileMetadata& metadata,
                                  uint32_t access, bool may_use_witness) {
  Client& client = compound.get_client();
  Holder* holder = file.find_holder(client);
  const bool is_new = holder == nullptr;
  if (is_new || (access & ~holder->recorded_access) != 0) {
    erase_other_advance_record(compound, file, access);
    const std::scoped_lock lock{client.mutex};
    if (client.is_revoked) return Failure{Status::kExpired};
    if (is_new) {
      file.generation = metadata.generation;
      holder = (file.holders[client.serial] = std::make_unique<Holder>()).get();
      holder->client = compound.session->client;
      holder->record_position = take_advance_record(client, file);
      schedule_advance_records(compound, file, access);
    }
    holder->recorded_access |= access;
    holder->record_position =
        std::max(holder->record_position,
                 record_client_file(compound.get_server(), client, file.id, access));
    if (is_new) holder->bounds_state = make_bounds_state(client, file.id);
  }
  holder->uid = compound.caller.uid;
  if (!(is_new && may_use_witness && try_find_witness(compound, file, *holder))) {
    compound.require_durable(holder->record_position);
  }
  return holder;
}

void release_holder_if_unused(EventContext& context, FileState& file, Holder& holder) {
  const std::shared_ptr<Client> client = holder.client;
  if (!holder.opens.empty() || file.delegations.has_delegation(*client)) return;
  end_stale_page_guard(context.server, file, client->record_id);
  {
    const std::scoped_lock lock{client->mutex};
    file.release_position =
        std::max(file.release_position, erase_client_file(context.server, *client, file.id));
  }
  file.holders.erase(client->serial);
  if (!file.holders.empty()) file.contention_time = context.server.get_lease_time();
  remove_lock_waiters(context, file, *client);
  if (!file.holders.empty()) return check_range_upgrade(context, file);
  // The library returns a delegation with its CLOSE, so its next one costs no recall.
  if (!client->is_rangefs_library) preserve_holdoff(context.server, file);
}

void drop_holder(EventContext& context, FileState& file, Holder& holder) {
  // First, so that the waiters are scanned once, however many opens there are.
  bool has_released_locks = false;
  for (auto& [serial, open] : holder.opens) {
    has_released_locks |= drop_lock_states(context.server, file, holder, open);
  }
  if (has_released_locks) wake_lock_waiters(context, file, LockRange{});
  while (!holder.opens.empty()) {
    drop_open_state(context, file, holder, holder.opens.rbegin()->first);
  }
  if (const Delegation* delegation = file.delegations.find_delegation(*holder.client)) {
    end_delegation(context, file, *delegation);
  }
  release_holder_if_unused(context, file, holder);
}

bool drop_holder_if_expired(EventContext& context, FileState& file, Holder& holder) {
  if (!revoke_if_expired(context, holder.client)) return false;
  drop_holder(context, file, holder);
  return true;
}

void drop_open_state(EventContext& context, FileState& file, Holder& holder, uint64_t serial) {
  OpenState& open = holder.opens.at(serial);
  if (drop_lock_states(context.server, file, holder, open)) {
    wake_lock_waiters(context, file, LockRange{});
  }
  const Delegation* delegation = file.delegations.find_delegation(*holder.client);
  if (delegation != nullptr && delegation->kind == DelegationKind::kRanges &&
      delegation->open_serial == serial) {
    end_delegation(context, file, *delegation);
  }
  set_share_mode(file, open, 0, 0);
  holder.open_serials.erase(open.owner);
  release_stateid(*holder.client, open.owner);
  holder.opens.erase(serial);
  context.server.statistics.add(&ServerStatistics::open_states, -1);
}

void drop_lock_state(EventContext& context, FileState& file, Holder& holder, uint64_t serial) {
  const LockState dropped = holder.lock_states.extract(serial).mapped();
  holder.opens.at(dropped.open_serial).lock_serials.erase(dropped.owner_id);
  if (release_lock_owner(context.server, file, holder, dropped.owner_id)) {
    wake_lock_waiters(context, file, LockRange{});
  }
}

void set_share_mode(FileState& file, OpenState& open, uint32_t access, uint32_t deny) {
  if (open.deny != 0) --file.denying_open_count;
  if (deny != 0) ++file.denying_open_count;
  if ((open.access & nfs::kShareWrite) != 0) --file.writing_open_count;
  if ((access & nfs::kShareWrite) != 0) ++file.writing_open_count;
  open.access = access;
  open.deny = deny;
}

bool has_share_conflict(Compound& compound, FileState& file, uint32_t access, uint32_t deny,
                        std::optional<uint64_t> ignored_serial) {
  const Client& client = compound.get_client();
  while (Holder* holder = find_share_conflict(file, client, access, deny, ignored_serial)) {
    if (holder->client.get() == &client ||
        !drop_holder_if_expired(*compound.context, file, *holder)) {
      return true;
    }
  }
  return false;
}

bool revoke_orphan_holders(EventContext& context) {
  ServerState& server = context.server;
  const auto has_expired = [&](const auto& entry) {
    const Client& client = *entry.second->client;
    return client.is_revoked || server.get_lease_time() >= client.lease_expiry.load();
  };
  bool frees_orphan = false;
  for (const FileId file_id : server.store.take_blocking_orphans()) {
    const LockedFile file = server.files.lock_file_if_present(file_id);
    if (!file || file->holders.empty() || !std::ranges::all_of(file->holders, has_expired))
      continue;
    bool has_revoked_all = true;
    for (const auto& [client_serial, holder] : file->holders) {
      has_revoked_all &= revoke_if_expired(context, holder->client);
    }
    frees_orphan |= has_revoked_all;
  }
  return frees_orphan;
}

void release_revoked_client(EventContext& context, const RevokedClient& revoked) {
  ServerState& server = context.server;
  Client& client = *revoked.client;
  unregister_client(server, revoked.client);

  std::vector<FileId> file_ids;
  std::unique_ptr<Recovery> recovery;
  {
    const std::scoped_lock lock{client.mutex};
    file_ids = list_file_ids(client.files);
    recovery = std::move(client.recovery);
    client.callback_queue.clear();
  }
  for (const FileId file_id : file_ids) {
    const LockedFile file = server.files.lock_file(file_id);
    if (Holder* holder = file->find_holder(client)) drop_holder(context, *file, *holder);
  }
  if (recovery) resolve_recovery(context, *recovery, nullptr);
  if (revoked.revocation) {
    server.statistics.add(&ServerStatistics::revocations);
    server.observer.record_revocation(*revoked.revocation);
  }
}

}  // namespace rangefs
