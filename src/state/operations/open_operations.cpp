// OPEN, OPEN_DOWNGRADE and CLOSE (RFC 8881 sections 18.16, 18.18 and 18.2).

#include "state/arbitration/conflicts.h"
#include "state/arbitration/holders.h"
#include "state/arbitration/record_leases.h"
#include "state/delegation/delegations.h"
#include "state/delegation/recalls.h"
#include "state/linux_compat/fences.h"
#include "state/linux_compat/kernel_client_guard.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"
#include "state/mutation/data_mutations.h"
#include "state/mutation/name_mutations.h"
#include "state/operations/attributes.h"
#include "state/operations/operations.h"
#include "state/recovery/bounds_updates.h"
#include "state/recovery/grace.h"
#include "state/session/state_limits.h"

namespace rangefs {
namespace {

using nfs::ClaimType;
using nfs::CreateMode;

/// See `FileState::first_lock_deadline`.
constexpr Duration kFirstLockWait = std::chrono::milliseconds{100};

struct OpenTarget {
  FileId file_id = 0;
  bool is_created = false;  ///< By this request, or by the one that it repeats.
  bool must_truncate = false;
  nfs::ChangeInfo change_info;
};

uint64_t get_create_verifier(const Compound& compound, const nfs::CreateHow& create) {
  if (create.mode < CreateMode::kExclusive)
    return compound.call_record.value_or(CallRecord{}).serial;
  // That of Linux is only its uptime and a process ID, which another host or boot can have too.
  const Client& client = compound.get_client();
  const uint64_t host_id = client.is_rangefs_library ? 0 : get_fence_id(client);
  return std::max(boost::endian::load_big_u64(create.verifier.data()) ^ host_id, uint64_t{1});
}

NfsResult<OpenTarget> create_or_find_file(Compound& compound, const FileMetadata& directory,
                                          std::string_view name, const nfs::CreateHow& create) {
  const StoreReader& store = compound.get_store();
  RANGEFS_ASSIGN_OR_RETURN(requested, decode_update(store, create.attributes, compound.caller.uid));
  const NewFile new_file{.metadata = requested.update,
                         .create_verifier = get_create_verifier(compound, create),
                         .umask = requested.umask};
  const std::scoped_lock lock{compound.get_server().namespace_mutex};
  const auto existing = lookup_child(compound, directory.file_id, name);
  if (existing) {
    const bool is_repeated = new_file.create_verifier != 0 &&
                             existing->create_verifier == new_file.create_verifier &&
                             compound.caller.is_owner_of(*existing);
    if (is_repeated || existing->file_id == compound.progress.created_file_id) {
      compound.require_durable(store.get_last_position());
      return OpenTarget{.file_id = existing->file_id, .is_created = true};
    }
    if (create.mode != CreateMode::kUnchecked) return Failure{Status::kExist};
    return OpenTarget{.file_id = existing->file_id, .must_truncate = requested.update.size == 0};
  }
  if (existing.error() != Status::kNoEnt) return Failure{existing.error()};
  CreateMutation mutation{compound, {directory, name}, new_file};
  RANGEFS_RETURN_IF_ERROR(apply_mutation(mutation));
  compound.progress.created_file_id = mutation.get_created_file().file_id;
  return OpenTarget{.file_id = compound.progress.created_file_id, .is_created = true};
}

/// True if an earlier attempt of this tagged call created the current file.
bool is_created_by_call(const Compound& compound) {
  if (!compound.call_record || compound.call_record->serial == 0) return false;
  const auto file = compound.get_store().get_metadata(compound.current.file_id);
  return file && file->create_verifier == compound.call_record->serial &&
         compound.caller.is_owner_of(*file);
}

NfsResult<OpenTarget> find_target(Compound& compound, const nfs::OpenArgs& args) {
  if (!args.claim.has_name())
    return OpenTarget{.file_id = compound.current.file_id,
                      .is_created = is_created_by_call(compound)};
  RANGEFS_ASSIGN_OR_RETURN(directory,
                           get_parent_directory(compound, compound.current, args.claim.name));
  const StoreReader& store = compound.get_store();
  if (!args.create) {
    RANGEFS_ASSIGN_OR_RETURN(file_id, store.lookup_name(directory.file_id, args.claim.name));
    return OpenTarget{.file_id = file_id,
                      .change_info = {true, directory.change, directory.change}};
  }
  RANGEFS_ASSIGN_OR_RETURN(target,
                           create_or_find_file(compound, directory, args.claim.name, *args.create));
  // Linux takes any difference for a creation, and then skips its check of the read permission.
  target.change_info = {false, directory.change,
                        target.is_created
                            ? store.get_metadata(directory.file_id).value_or(directory).change
                            : directory.change};
  return target;
}

Status check_open_arguments(const Compound& compound, const nfs::OpenArgs& args) {
  const ClaimType claim = args.claim.type;
  if (args.owner.name.size() > nfs::kMaxOwnerSize) return Status::kBadXdr;
  if ((args.share_access & nfs::kShareBoth) == 0 || args.share_deny > nfs::kShareBoth ||
      (args.share_access & ~(nfs::kShareBoth | nfs::kWantMask | nfs::kWantSignalMask)) != 0 ||
      (args.share_access & nfs::kWantMask) > nfs::kWantCancel ||
      (args.create && claim != ClaimType::kName)) {
    return Status::kInval;
  }
  if (claim == ClaimType::kDelegatePrevious || claim == ClaimType::kDelegatePreviousFilehandle) {
    return Status::kNotSupp;
  }
  if (claim == ClaimType::kPrevious || args.claim.has_delegation_stateid()) return Status::kOk;
  // RFC 8881 sections 18.51.3 and 8.4.2.1. Checked here so that no file is created.
  const bool is_read = (args.share_access & nfs::kShareWrite) == 0 && !args.create;
  return compound.get_client().is_reclaim_complete &&
                 !compound.get_server().must_wait_for_server_wide_grace(is_read)
             ? Status::kOk
             : Status::kGrace;
}

/// Checks the claim against permissions, the grace period and the delegation.
Status admit_claim(Compound& compound, FileState& file, const FileMetadata& metadata,
                   const nfs::OpenArgs& args, const OpenTarget& target) {
  Client& client = compound.get_client();
  const uint32_t access =
      (args.share_access & nfs::kShareBoth) | (target.must_truncate ? nfs::kShareWrite : 0);
  FileUse use = access == nfs::kShareRead && args.share_deny == 0 ? FileUse::kRead : FileUse::kOpen;
  if (target.must_truncate) use = FileUse::kWrite;
  if (args.claim.has_delegation_stateid()) {
    RANGEFS_ASSIGN_OR_RETURN(state, find_state(compound, file, args.claim.delegation_stateid));
    if (state.open != nullptr) return Status::kBadStateid;
    if (!is_delegated_use(file, client, use)) return Status::kOpenMode;
    return check_io_permissions(compound.caller, metadata, access & ~state.holder->recorded_access);
  }
  if (args.claim.type == ClaimType::kPrevious) {
    const bool is_delegated = args.claim.previous_delegation == nfs::DelegationType::kWrite;
    RANGEFS_RETURN_IF_ERROR(authorize_open_reclaim(compound, file, access, args.share_deny,
                                                   args.claim.previous_delegation));
    if (is_delegated && file.delegations.get_writer() != nullptr && !file.is_delegated_to(client)) {
      return Status::kReclaimConflict;
    }
    // This client may have locks from after the other one returned the delegation that it
    // reclaimed.
    for (const Delegation* other : file.delegations.find_conflicts(client, use, {})) {
      begin_recall(*compound.context, file, *other);
    }
    return Status::kOk;
  }
  if (!target.is_created) {
    RANGEFS_RETURN_IF_ERROR(check_open_permissions(compound.caller, metadata, access));
  }
  if (args.share_deny != 0 && file.coverage) return Status::kGrace;
  // Each lock and write of this open recalls a holder that writes through, and names its range.
  if (use == FileUse::kOpen && args.share_deny == 0 && file.delegations.get_writer() != nullptr &&
      client.has_extensions()) {
    use = FileUse::kRead;
  }
  if (compound.is_speculative() && (file.grace_count > 0 || file.denying_open_count > 0 ||
                                    !file.delegations.find_conflicts(client, use, {}).empty())) {
    return Status::kDelay;
  }
  const bool is_plain = args.share_deny == 0 && !target.must_truncate;
  Status status = wait_for_grace_and_recall(
      compound, file, use, {}, {is_plain ? GraceUse::Kind::kOpen : GraceUse::Kind::kOther});
  if (status == Status::kOk && target.must_truncate) {
    status = wait_for_record_leases(compound, file, {});
  }
  if (status == kSuspended && compound.has_waited_for_recall) {
    // The recovery record becomes durable while the recall is in flight.
    static_cast<void>(acquire_holder(compound, file, metadata, access));
  } else if (Holder* holder = file.find_holder(client);
             holder != nullptr && status != Status::kOk) {
    release_holder_if_unused(*compound.context, file, *holder);
  }
  return status;
}

std::optional<uint64_t> find_open_serial(const FileState& file, const Client& client,
                                         std::string_view owner) {
  const Holder* holder = file.find_holder(client);
  if (holder == nullptr) return std::nullopt;
  const auto iterator = holder->open_serials.find(absl::string_view{owner.data(), owner.size()});
  return iterator == holder->open_serials.end() ? std::nullopt : std::optional{iterator->second};
}

/// Creates the owner's open, or upgrades it (RFC 8881 section 9.9).
StateVersion update_open_state(Compound& compound, FileState& file, Holder& holder,
                               const nfs::OpenArgs& args, std::optional<uint64_t> serial) {
  if (serial) {
    holder.opens.at(*serial).version.increment_seqid();
  } else {
    const StateVersion version = allocate_stateid(*holder.client, args.owner.name);
    serial = version.serial;
    holder.opens[version.serial] = {.version = version, .owner = std::string{args.owner.name}};
    holder.open_serials.emplace(args.owner.name, version.serial);
    compound.add_statistic(&ServerStatistics::open_states);
  }
  OpenState& open = holder.opens.at(*serial);
  set_share_mode(file, open, open.access | (args.share_access & nfs::kShareBoth),
                 open.deny | args.share_deny);
  return open.version;
}

Status open_file(Compound& compound, FileState& file, const FileMetadata& metadata,
                 const nfs::OpenArgs& args, const OpenTarget& target) {
  Client& client = compound.get_client();
  const bool is_reclaim = args.claim.type == ClaimType::kPrevious;
  const bool is_transfer = is_reclaim || args.claim.has_delegation_stateid();
  const uint32_t access = args.share_access & nfs::kShareBoth;
  RANGEFS_RETURN_IF_ERROR(check_regular_file(metadata.type));
  RANGEFS_RETURN_IF_ERROR(admit_claim(compound, file, metadata, args, target));
  const auto serial = find_open_serial(file, client, args.owner.name);
  if (has_share_conflict(compound, file, access | (target.must_truncate ? nfs::kShareWrite : 0),
                         args.share_deny, serial)) {
    return is_reclaim ? Status::kReclaimConflict : Status::kShareDenied;
  }
  RANGEFS_RETURN_IF_ERROR(check_stateid_limit(compound.get_server(), client, is_transfer));

  nfs::OpenResult result{.change_info = target.change_info,
                         .flags = nfs::kOpenResultPosixLocks | nfs::kOpenResultPreserveUnlinked |
                                  nfs::kOpenResultMayNotifyLock};
  FileMetadata opened = metadata;
  if (target.must_truncate) {
    OpenTruncation truncation{compound, file, metadata};
    RANGEFS_RETURN_IF_ERROR(apply_mutation(truncation));
    opened = compound.get_store().get_metadata(file.id).value_or(metadata);
    result.attributes_set = {nfs::Attr::kSize};
  } else if (target.is_created && args.create) {
    result.attributes_set = args.create->attributes.mask;
  }

  const bool may_use_witness = !is_transfer && !target.is_created && args.share_deny == 0;
  // A new file's delegation would otherwise widen the record after its sync has started.
  const uint32_t recorded_access =
      target.is_created && access == nfs::kShareWrite &&
              (args.share_access & nfs::kWantMask) == nfs::kWantWriteDelegation
          ? nfs::kShareBoth
          : access;
  RANGEFS_ASSIGN_OR_RETURN(
      holder, acquire_holder(compound, file, opened, recorded_access, may_use_witness));
  const StateVersion version = update_open_state(compound, file, *holder, args, serial);
  result.stateid = encode_stateid(file.id, version);
  if (!is_transfer) {
    result.delegation = offer_delegation(compound, file, *holder, opened, access,
                                         args.share_access & nfs::kWantMask);
  } else if (is_reclaim) {
    // The restart has lost the watches, and a mount may not have dropped its pages yet.
    holder->is_watching |= client.has_feature(nfs::kFeatureChangeReports);
    KernelClientGuard{compound}.record_reclaimed_open(*holder, holder->opens.at(version.serial));
    result.delegation =
        reclaim_delegation(compound, file, *holder, opened, args.claim.previous_delegation);
  }
  if (compound.has_waited_for_recall) {
    file.first_lock_deadline = compound.get_server().get_lease_time() + kFirstLockWait;
    file.first_lock_client_serial = client.serial;
  }
  // Under a write delegation the client opens the file locally, with any access.
  if (result.delegation.type == nfs::DelegationType::kWrite &&
      !acquire_holder(compound, file, opened, nfs::kShareBoth)) {
    return Status::kExpired;
  }
  bound_open(compound, file, *holder, args.share_deny);
  set_current_file(compound, opened);
  compound.current.stateid = result.stateid;
  compound.reply(result);
  compound.add_statistic(&ServerStatistics::opens);
  return Status::kOk;
}

NfsResult<NamedState> find_open_state(Compound& compound, FileState& file,
                                      const nfs::Stateid& stateid) {
  return find_open_state(compound.get_client(), file,
                         resolve_current_stateid(compound, stateid, true));
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::OpenArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_open_arguments(compound, args));
  FileId unlinked_file_id = 0;
  while (true) {
    RANGEFS_ASSIGN_OR_RETURN(target, find_target(compound, args));
    const LockedFile file = compound.get_server().files.lock_file(target.file_id);
    const auto metadata = compound.get_store().get_metadata(target.file_id);
    // The name may have been removed or replaced before the file was locked.
    const bool is_unlinked = !metadata || metadata->link_count == 0;
    if (is_unlinked && args.claim.has_name() &&
        std::exchange(unlinked_file_id, target.file_id) != target.file_id) {
      continue;
    }
    return metadata ? open_file(compound, *file, *metadata, args, target)
                    : convert_error(metadata.error());
  }
}

Status execute_operation(Compound& compound, const nfs::OpenDowngradeArgs& args) {
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state, find_open_state(compound, *file, args.stateid));
  OpenState& open = *state.open;
  const uint32_t access = args.share_access & ~(nfs::kWantMask | nfs::kWantSignalMask);
  if (access == 0 || (access & ~open.access) != 0 || (args.share_deny & ~open.deny) != 0) {
    return Status::kInval;
  }
  set_share_mode(*file, open, access, args.share_deny);
  open.version.increment_seqid();
  reply_stateid(compound, open.version);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::CloseArgs& args) {
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state, find_open_state(compound, *file, args.stateid));
  drop_open_state(*compound.context, *file, *state.holder, state.open->version.serial);
  if (!state.holder->opens.empty()) {
    trim_bounds_after_release(compound.get_server(), *file, *state.holder);
  }
  release_holder_if_unused(*compound.context, *file, *state.holder);
  compound.current.stateid = nfs::kInvalidStateid;
  compound.reply(nfs::kInvalidStateid);
  return Status::kOk;
}

}  // namespace rangefs
