// GETATTR, VERIFY, NVERIFY, SETATTR and ACCESS.

#include "state/arbitration/durable_attributes.h"
#include "state/linux_compat/attribute_queries.h"
#include "state/operations/attributes.h"
#include "state/operations/operations.h"
#include "state/operations/snapshot_files.h"

namespace rangefs {
namespace {

using nfs::Attr;
using nfs::Bitmap;

/// The current file as other clients see it, which may need a query of its delegation holder.
NfsResult<nfs::Attributes> query_current_attributes(Compound& compound, const Bitmap& mask) {
  RANGEFS_RETURN_IF_ERROR(check_readable(mask));
  if (compound.current.snapshot) {
    RANGEFS_ASSIGN_OR_RETURN(read, read_snapshot_file(compound, 0));
    return get_snapshot_attributes(compound, read->file, mask);
  }
  auto stored = compound.get_store().get_metadata(compound.current.file_id);
  if (!stored && compound.looked_up_file.file_id == compound.current.file_id) {
    stored = compound.looked_up_file;
  }
  RANGEFS_ASSIGN_OR_RETURN(file, stored);
  RANGEFS_RETURN_IF_ERROR(query_delegation_holders(compound, mask, {&file, 1}));
  select_durable_attributes(compound, mask, file);
  return get_attributes(compound, file, mask);
}

void append_store_id(ServerState& server, nfs::FsLocations& referral) {
  auto& [path, locations] = referral;
  const std::shared_lock lock{server.volume_mutex};
  for (const auto& [volume_id, volume] : server.remote_volumes) {
    if (volume.path == path && !volume.store_id.empty()) {
      locations.push_back(nfs::encode_store_id(volume.store_id));
    }
  }
}

NfsResult<bool> compare_attributes(Compound& compound, const nfs::EncodedAttributes& expected) {
  if ((expected.mask - nfs::get_known_attributes()).has_any()) return Failure{Status::kAttrNotSupp};
  if (expected.mask.has(Attr::kRdattrError)) return Failure{Status::kInval};
  RANGEFS_ASSIGN_OR_RETURN(attributes, query_current_attributes(compound, expected.mask));
  return nfs::encode_attribute_values(attributes) == expected.values;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::GetAttrArgs& args) {
  if (compound.current.file_id == 0) return Status::kNoFileHandle;
  if (compound.current.is_referral && !is_referral_request(args.mask)) return Status::kMoved;
  RANGEFS_ASSIGN_OR_RETURN(attributes, query_current_attributes(compound, args.mask));
  RANGEFS_RETURN_IF_ERROR(attributes.rdattr_error);
  if (compound.current.is_referral && compound.get_client().has_extensions()) {
    append_store_id(compound.get_server(), attributes.fs_locations);
  }
  compound.reply(attributes);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::VerifyArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(is_same, compare_attributes(compound, args.attributes));
  return is_same ? Status::kOk : Status::kNotSame;
}

Status execute_operation(Compound& compound, const nfs::NVerifyArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(is_same, compare_attributes(compound, args.attributes));
  return is_same ? Status::kSame : Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SetAttrArgs& args) {
  const StoreReader& store = compound.get_store();
  if (args.attributes.mask.has(Attr::kModeUmask)) return Status::kInval;
  // An empty update needs no permission, so it must not start a recall.
  if (!args.attributes.mask.has_any()) {
    compound.reply(args.attributes.mask);
    return Status::kOk;
  }
  std::unique_lock namespace_lock{compound.get_server().namespace_mutex, std::defer_lock};
  if (compound.current.type == FileType::kDirectory) namespace_lock.lock();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  RANGEFS_ASSIGN_OR_RETURN(requested, decode_update(store, args.attributes, metadata.uid));
  AttributeMutation mutation{compound, *file, metadata, args.stateid, requested};
  RANGEFS_RETURN_IF_ERROR(apply_mutation(mutation));
  compound.reply(args.attributes.mask);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::AccessArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(file, compound.get_store().get_metadata(compound.current.file_id));
  const bool is_directory = file.type == FileType::kDirectory;
  const uint32_t search = is_directory ? nfs::kAccessLookup : nfs::kAccessExecute;
  const uint32_t modify =
      nfs::kAccessModify | nfs::kAccessExtend | (is_directory ? nfs::kAccessDelete : 0);
  const AccessMask permissions =
      Authorizer::get_allowed_access(compound.caller, get_security(file));
  const uint32_t xattr_bits =
      nfs::kAccessXattrRead | nfs::kAccessXattrWrite | nfs::kAccessXattrList;
  const bool may_write_xattrs = check_xattr_write_permissions(compound.caller, file) == Status::kOk;
  const uint32_t supported =
      nfs::kAccessRead | modify | search | (compound.minor_version == 2 ? xattr_bits : 0);
  const uint32_t allowed =
      nfs::kAccessXattrList | (may_write_xattrs ? nfs::kAccessXattrWrite : 0) |
      ((permissions & kMayRead) != 0 ? nfs::kAccessRead | nfs::kAccessXattrRead : 0) |
      ((permissions & kMayWrite) != 0 ? modify : 0) |
      ((permissions & (is_directory ? kMaySearch : kMayExecute)) != 0 ? search : 0);
  compound.reply(nfs::AccessResult{args.access & supported, args.access & supported & allowed});
  return Status::kOk;
}

}  // namespace rangefs
