#include "state/delegation/delegations.h"

#include "state/delegation/delegation_edit.h"
#include "state/delegation/recalls.h"
#include "state/linux_compat/lock_users.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/locking/lock_queue.h"
#include "state/model/file_waits.h"
#include "state/model/stateids.h"
#include "state/recovery/bounds_updates.h"
#include "state/session/callbacks.h"
#include "state/session/state_limits.h"
#include "state/session/witness_records.h"

namespace rangefs {
namespace {

using nfs::DelegationType;
using nfs::NoDelegationReason;

bool only_reads(const Holder& holder) {
  return std::ranges::all_of(holder.opens, [](const auto& entry) {
    return entry.second.access == nfs::kShareRead && entry.second.deny == 0;
  });
}

bool has_writer(const FileState& file) {
  return file.delegations.get_writer() != nullptr || file.writing_open_count > 0 ||
         file.denying_open_count > 0 ||
         // An exclusive lock outlasts an OPEN_DOWNGRADE.
         file.locks.find_conflict({kUnknownOwner, {}, LockKind::kShared});
}

/// A client that writes through can share a file with opens that do not lock, because each of
/// their writes and locks recalls the delegation anyway.
bool is_passive(const ServerState& server, const FileState& file, const Holder& holder) {
  if (file.delegations.find_delegation(*holder.client) != nullptr) return false;
  if (server.get_lease_time() < holder.client->lease_expiry.load()) {
    return only_reads(holder) && !holder.opens.empty() && holder.lock_states.empty();
  }
  return file.denying_open_count == 0 &&
         std::ranges::none_of(holder.lock_owner_ids, [&](const auto& owner) {
           return file.locks.has_locks(owner.second);
         });
}

std::optional<NoDelegationReason> find_refusal(Compound& compound, const FileState& file,
                                               uint32_t want) {
  const auto reason = find_policy_refusal(compound, file, want);
  return !reason && file.delegations.has_delegation(compound.get_client())
             ? NoDelegationReason::kContention
             : reason;
}

/// The zero space limit makes the holder flush on close, and the empty ACE makes it ask the server
/// about each user's access (RFC 8881 section 10.4.1).
nfs::OpenDelegation encode_delegation(const FileState& file, const Delegation& delegation) {
  return {.type = delegation.kind == DelegationKind::kRead ? DelegationType::kRead
                                                           : DelegationType::kWrite,
          .stateid = encode_stateid(file.id, delegation.version),
          .is_recalled = delegation.recall.has_value()};
}

nfs::OpenDelegation encode_refusal(NoDelegationReason reason) {
  return {.type = DelegationType::kNoneExtended, .reason = reason};
}

}  // namespace

bool may_receive_delegations(const ServerState& server, Client& client) {
  return server.options.grant_delegations && client.overdue_recall_count == 0 &&
         can_receive_callbacks(client);
}

bool is_reserved_for_others(const ServerState& server, const FileState& file,
                            const Client& client) {
  if (!file.write_reservation.expired()) return true;
  return std::ranges::any_of(file.reservations, [&](const auto& reservation) {
    return reservation.first != client.serial && reservation.second > server.get_lease_time();
  });
}

bool has_other_user(const ServerState& server, const FileState& file, const Client& client) {
  return std::ranges::any_of(file.holders, [&](const auto& entry) {
    return entry.first != client.serial &&
           !(client.is_rangefs_library && is_passive(server, file, *entry.second));
  });
}

bool is_contended(const ServerState& server, const FileState& file, const Client& client) {
  return is_reserved_for_others(server, file, client) || file.grace_count > 0 ||
         server.is_in_server_wide_grace || file.has_restore_mark ||
         !file.parked_compounds.empty() ||
         std::ranges::any_of(
             file.lock_waiters,
             [](const LockWaiter& waiter) { return waiter.parked_compound != nullptr; }) ||
         server.get_lease_time() < get_holdoff_end(server, file);
}

LeaseTime get_holdoff_end(const ServerState& server, const FileState& file) {
  return file.contention_time + std::max(file.holdoff, server.options.min_delegation_holdoff);
}

void preserve_holdoff(ServerState& server, FileState& file) {
  const LeaseTime end = get_holdoff_end(server, file);
  if (file.is_orphan || end <= server.get_lease_time()) return;
  file.reservations[0] = std::max(file.reservations[0], end);
  schedule_file_check(server, file, end);
}

std::optional<NoDelegationReason> find_policy_refusal(Compound& compound, const FileState& file,
                                                      uint32_t want) {
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  if (want == nfs::kWantNoDelegation) return NoDelegationReason::kNotWanted;
  if (want == nfs::kWantCancel) return NoDelegationReason::kCancelled;
  const bool is_read = want == nfs::kWantReadDelegation;
  if (!server.options.grant_delegations ||
      !(client.is_rangefs_library || server.options.delegates_to_all_clients)) {
    return is_read ? NoDelegationReason::kNotSupportedForType
                   : NoDelegationReason::kWriteNotSupportedForType;
  }
  // A guard needs the lock requests of Linux to tell deliberate writes from stale pages. Linux
  // would also change its server locks locally, and could then fail to transfer them.
  const bool is_guarded =
      file.stale_pages &&
      (client.is_linux || file.stale_pages->client_record_id != client.record_id);
  if (is_guarded || (client.is_linux && file.locks.get_lock_count() > 0) ||
      is_contended(server, file, client) ||
      (is_read ? has_writer(file) : has_other_user(server, file, client))) {
    return NoDelegationReason::kContention;
  }
  if (!may_receive_delegations(server, client) ||
      check_stateid_limit(server, client, false) != Status::kOk) {
    return NoDelegationReason::kResource;
  }
  return std::nullopt;
}

std::optional<nfs::OpenDelegation> find_delegation_refusal(Compound& compound,
                                                           const FileState& file, uint32_t want) {
  const auto reason = find_refusal(compound, file, want);
  return reason ? std::optional{encode_refusal(*reason)} : std::nullopt;
}

void require_durable_grant(Compound& compound, const FileState& file,
                           const FileMetadata& metadata) {
  require_durable_bounds(compound, *file.find_holder(compound.get_client()));
  // After a restart, no earlier user of the file may be able to reclaim beside this delegation.
  compound.require_durable(file.release_position);
  // Nor may a restart undo a change that the holder has cached: it keeps its cache when it
  // reclaims.
  compound.require_durable(std::min(metadata.change, compound.get_store().get_last_position()));
}

nfs::OpenDelegation grant_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata, DelegationType type) {
  if (!holder.client->is_linux && holder.client->is_reclaim_complete) {
    compound.require_durable(
        end_stale_page_guard(compound.get_server(), file, holder.client->record_id));
  }
  const bool is_write = type == DelegationType::kWrite;
  const Delegation& delegation = file.delegations.add_delegation(
      kEditKey, {.kind = is_write ? DelegationKind::kWrite : DelegationKind::kRead,
                 .holder = &holder,
                 .client = holder.client.get(),
                 .grant_time = compound.get_server().get_lease_time(),
                 .version = allocate_stateid(*holder.client),
                 .granting_call = {compound.session->id, compound.call},
                 .granted_change = metadata.change});
  ++holder.client->delegation_count;
  bound_delegation(compound, file, holder);
  record_lock_user(compound);
  {
    const std::scoped_lock lock{holder.client->mutex};
    record_witness(compound.get_server(), *holder.client);
  }
  if (is_write) remove_lock_waiters(*compound.context, file, *holder.client);
  require_durable_grant(compound, file, metadata);
  compound.add_statistic(&ServerStatistics::delegations_granted);
  compound.add_statistic(&ServerStatistics::delegations);
  return encode_delegation(file, delegation);
}

nfs::OpenDelegation offer_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata, uint32_t share_access,
                                     uint32_t want) {
  const bool has_preference = want != 0;
  if (!has_preference || want == nfs::kWantAnyDelegation) {
    want = (share_access & nfs::kShareWrite) != 0 ? nfs::kWantWriteDelegation
                                                  : nfs::kWantReadDelegation;
  }
  const bool is_read = want == nfs::kWantReadDelegation;
  auto refusal = find_refusal(compound, file, want);
  // A write delegation lets its holder read and write, whatever the mode of this open.
  if (!refusal &&
      check_io_permissions(compound.caller, metadata,
                           is_read ? nfs::kShareRead : nfs::kShareBoth) != Status::kOk) {
    refusal = NoDelegationReason::kNotSupportedForType;
  }
  // The library's second open of a file does not know of the locks of its first.
  if (!refusal && holder.client->is_rangefs_library && file.locks.get_lock_count() > 0) {
    refusal = NoDelegationReason::kContention;
  }
  if (refusal) return has_preference ? encode_refusal(*refusal) : nfs::OpenDelegation{};
  return grant_delegation(compound, file, holder, metadata,
                          is_read ? DelegationType::kRead : DelegationType::kWrite);
}

nfs::OpenDelegation reclaim_delegation(Compound& compound, FileState& file, Holder& holder,
                                       const FileMetadata& metadata, DelegationType type) {
  if (type != DelegationType::kRead && type != DelegationType::kWrite) return {};
  // RFC 8881 section 10.2.1: always granted, because its holder reclaims none of its local locks.
  if (file.delegations.find_delegation(*holder.client) == nullptr) {
    grant_delegation(compound, file, holder, metadata, type);
  }
  Delegation& delegation = edit_delegation(file, *file.delegations.find_delegation(*holder.client));
  delegation.is_reclaimed = true;
  const NfsServerOptions& options = compound.get_server().options;
  const bool is_shared = type == DelegationType::kRead
                             ? has_writer(file)
                             : file.holders.size() > 1 || file.grace_count > 1;
  if (is_shared || !options.grant_delegations ||
      !(holder.client->is_rangefs_library || options.delegates_to_all_clients)) {
    begin_recall(*compound.context, file, delegation);
  }
  return encode_delegation(file, delegation);
}

bool admit_unstable_write(const Compound& compound, FileState& file, LockRange range) {
  const Client& client = compound.get_client();
  const Delegation* delegation = file.delegations.find_delegation(client);
  if (delegation == nullptr || !client.is_rangefs_library) return false;
  if (delegation->kind != DelegationKind::kRanges) {
    return delegation->kind == DelegationKind::kWrite && !delegation->recall;
  }
  if (!file.delegations.has_exclusive_extent(*delegation, range)) return false;
  edit_delegation(file, *delegation).has_unstable_writes = true;
  return true;
}

}  // namespace rangefs
