#include "state/model/stateids.h"

namespace rangefs {
namespace {

Status check_seqid(uint32_t seqid, StateVersion version) {
  const auto difference = static_cast<int32_t>(seqid - version.seqid);
  if (seqid == 0 || difference == 0) return Status::kOk;
  return difference < 0 ? Status::kOldStateid : Status::kBadStateid;
}

}  // namespace

nfs::Stateid encode_stateid(FileId file_id, StateVersion version) {
  nfs::Stateid stateid{.seqid = version.seqid};
  boost::endian::store_big_u48(stateid.other.data(), file_id);
  boost::endian::store_big_u48(stateid.other.data() + 6, version.serial);
  return stateid;
}

FileId get_file_id(const nfs::Stateid& stateid) {
  return boost::endian::load_big_u48(stateid.other.data());
}

nfs::Stateid resolve_current_stateid(const Compound& compound, const nfs::Stateid& stateid,
                                     bool keep_seqid) {
  if (stateid != nfs::kCurrentStateid) return stateid;
  if (!compound.current.stateid) return nfs::kInvalidStateid;
  return {keep_seqid ? compound.current.stateid->seqid : 0, compound.current.stateid->other};
}

NfsResult<NamedState> find_state(const Client& client, FileState& file,
                                 const nfs::Stateid& stateid) {
  // The client may have been revoked while its compound was executing.
  if (client.is_revoked) return Failure{Status::kExpired};
  Holder* holder = file.find_holder(client);
  if (holder == nullptr || get_file_id(stateid) != file.id) return Failure{Status::kBadStateid};
  const uint64_t serial = boost::endian::load_big_u48(stateid.other.data() + 6);
  const Delegation* delegation = file.delegations.find_delegation(client);

  if (const auto lock = holder->lock_states.find(serial); lock != holder->lock_states.end()) {
    RANGEFS_RETURN_IF_ERROR(check_seqid(stateid.seqid, lock->second.version));
    return NamedState{holder, &holder->opens.at(lock->second.open_serial), &lock->second};
  }
  if (const auto open = holder->opens.find(serial); open != holder->opens.end()) {
    RANGEFS_RETURN_IF_ERROR(check_seqid(stateid.seqid, open->second.version));
    return NamedState{holder, &open->second};
  }
  if (delegation != nullptr && delegation->kind != DelegationKind::kRanges &&
      delegation->version.serial == serial) {
    RANGEFS_RETURN_IF_ERROR(check_seqid(stateid.seqid, delegation->version));
    return NamedState{holder};
  }
  return Failure{Status::kBadStateid};
}

NfsResult<NamedState> find_open_state(const Client& client, FileState& file,
                                      const nfs::Stateid& stateid) {
  RANGEFS_ASSIGN_OR_RETURN(state, find_state(client, file, stateid));
  if (state.open == nullptr || state.lock != nullptr) return Failure{Status::kBadStateid};
  return state;
}

void reply_stateid(Compound& compound, StateVersion version) {
  compound.current.stateid = encode_stateid(compound.current.file_id, version);
  compound.reply(*compound.current.stateid);
}

}  // namespace rangefs
