#include "state/attributes.h"

#include <charconv>

#include "state/attribute_queries.h"
#include "state/delegations.h"
#include "state/filehandles.h"
#include "state/io_access.h"
#include "state/operations.h"

namespace rangefs {
namespace {

using nfs::Attr;
using nfs::Bitmap;

constexpr uint32_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint32_t kModeBits = 07777;
constexpr uint32_t kMaxLinkCount = 65000;

const Bitmap kWriteOnly{Attr::kTimeAccessSet, Attr::kTimeModifySet};
const Bitmap kWritable =
    kWriteOnly | Bitmap{Attr::kSize, Attr::kMode, Attr::kOwner, Attr::kOwnerGroup};
const Bitmap kSpace{Attr::kFilesAvail, Attr::kFilesFree, Attr::kFilesTotal,
                    Attr::kSpaceAvail, Attr::kSpaceFree, Attr::kSpaceTotal};
const Bitmap kOfReferral{Attr::kFsLocations, Attr::kFsid, Attr::kRdattrError,
                         Attr::kMountedOnFileid};

nfs::Time convert_time(Timestamp time) { return {time.seconds, time.nanoseconds}; }

/// Owners are decimal IDs (RFC 8881 section 5.9).
NfsResult<uint32_t> parse_owner(const std::string& text) {
  if (text.empty()) return Failure{Status::kInval};
  uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
  if (error != std::errc{} || end != text.data() + text.size()) return Failure{Status::kBadOwner};
  return id;
}

NfsResult<Timestamp> decode_time(Store& store, const nfs::SetTime& time,
                                 RequestedUpdate& requested) {
  if (!time) return store.get_current_time();
  if (time->nanoseconds >= kNanosecondsPerSecond) return Failure{Status::kInval};
  requested.has_client_time = true;
  return Timestamp{time->seconds, time->nanoseconds};
}

Status get_locations(ServerState& server, const FileMetadata& referral,
                     nfs::FsLocations& locations) {
  const std::shared_lock lock{server.volume_mutex};
  const auto iterator = server.remote_volumes.find(referral.volume_id);
  if (iterator == server.remote_volumes.end()) return Status::kDelay;
  const RemoteVolume& volume = iterator->second;
  locations = {volume.path, {{volume.servers, volume.remote_path}}};
  return Status::kOk;
}

/// The current file as other clients see it, which may need a query of its delegation holder.
NfsResult<nfs::Attributes> query_current_attributes(Compound& compound, const Bitmap& mask) {
  RANGEFS_RETURN_IF_ERROR(check_readable(mask));
  RANGEFS_ASSIGN_OR_RETURN(file, compound.get_store().get_metadata(compound.current.file_id));
  RANGEFS_RETURN_IF_ERROR(query_delegation_holders(compound, mask, {&file, 1}));
  return get_attributes(compound.get_server(), file, mask);
}

NfsResult<bool> compare_attributes(Compound& compound, const nfs::EncodedAttributes& expected) {
  if ((expected.mask - nfs::get_known_attributes()).has_any()) return Failure{Status::kAttrNotSupp};
  if (expected.mask.has(Attr::kRdattrError)) return Failure{Status::kInval};
  RANGEFS_ASSIGN_OR_RETURN(attributes, query_current_attributes(compound, expected.mask));
  return nfs::encode_attribute_values(attributes) == expected.values;
}

}  // namespace

nfs::Attributes get_attributes(ServerState& server, const FileMetadata& file, const Bitmap& mask) {
  nfs::Attributes attributes{
      .mask = (mask & nfs::get_known_attributes()) - kWriteOnly,
      .supported_attrs = nfs::get_known_attributes(),
      .type = static_cast<nfs::FileKind>(file.type),
      .change = file.change,
      .size = file.size,
      .fsid = {boost::endian::load_big_u64(server.store_id.data()), file.volume_id},
      .lease_time = static_cast<uint32_t>(server.options.lease.count()),
      .fileid = file.file_id,
      .max_file_size = Store::kMaxFileSize,
      .max_link = kMaxLinkCount,
      .max_name = kMaxNameSize,
      .max_read = kMaxIoSize,
      .max_write = kMaxIoSize,
      .mode = file.mode,
      .num_links = file.link_count,
      .owner = std::to_string(file.uid),
      .owner_group = std::to_string(file.gid),
      .raw_dev = {file.device_major, file.device_minor},
      .space_used = file.space_used,
      .time_access = convert_time(file.access_time),
      .time_delta = {0, 1},
      .time_metadata = convert_time(file.change_time),
      .time_modify = convert_time(file.modify_time),
      .mounted_on_fileid = file.file_id,
      .suppattr_exclcreat = kWritable};
  if (mask.has(Attr::kFilehandle)) {
    attributes.filehandle = encode_filehandle(server, file.file_id, file.generation);
  }
  if ((mask & kSpace).has_any()) {
    const SpaceUsage usage = server.store.get_space_usage();
    attributes.files_avail = attributes.files_free = usage.available_file_count;
    attributes.files_total = usage.file_count + usage.available_file_count;
    attributes.space_avail = attributes.space_free = usage.available_bytes;
    attributes.space_total = usage.total_bytes;
  }
  if (is_referral(file)) {
    attributes.mask = attributes.mask & kOfReferral;
    attributes.rdattr_error = is_referral_request(mask)
                                  ? get_locations(server, file, attributes.fs_locations)
                                  : Status::kMoved;
  }
  return attributes;
}

Status check_readable(const Bitmap& mask) {
  return (mask & kWriteOnly).has_any() ? Status::kInval : Status::kOk;
}

bool is_referral_request(const Bitmap& mask) { return mask.has(Attr::kFsLocations); }

NfsResult<RequestedUpdate> decode_update(Store& store, const nfs::EncodedAttributes& encoded) {
  if (((encoded.mask & nfs::get_known_attributes()) - kWritable).has_any()) {
    return Failure{Status::kInval};
  }
  RANGEFS_ASSIGN_OR_RETURN(attributes, nfs::decode_attributes(encoded));
  RequestedUpdate requested;
  MetadataUpdate& update = requested.update;
  if (encoded.mask.has(Attr::kSize)) update.size = attributes.size;
  if (encoded.mask.has(Attr::kMode)) update.mode = attributes.mode & kModeBits;
  if (encoded.mask.has(Attr::kOwner)) {
    RANGEFS_ASSIGN_OR_RETURN(uid, parse_owner(attributes.owner));
    update.uid = uid;
  }
  if (encoded.mask.has(Attr::kOwnerGroup)) {
    RANGEFS_ASSIGN_OR_RETURN(gid, parse_owner(attributes.owner_group));
    update.gid = gid;
  }
  if (encoded.mask.has(Attr::kTimeAccessSet)) {
    RANGEFS_ASSIGN_OR_RETURN(time, decode_time(store, attributes.time_access_set, requested));
    update.access_time = time;
  }
  if (encoded.mask.has(Attr::kTimeModifySet)) {
    RANGEFS_ASSIGN_OR_RETURN(time, decode_time(store, attributes.time_modify_set, requested));
    update.modify_time = time;
  }
  return requested;
}

Status execute_operation(Compound& compound, const nfs::GetAttrArgs& args) {
  if (compound.current.file_id == 0) return Status::kNoFileHandle;
  if (compound.current.is_referral && !is_referral_request(args.mask)) return Status::kMoved;
  RANGEFS_ASSIGN_OR_RETURN(attributes, query_current_attributes(compound, args.mask));
  RANGEFS_RETURN_IF_ERROR(attributes.rdattr_error);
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
  Store& store = compound.get_store();
  RANGEFS_ASSIGN_OR_RETURN(requested, decode_update(store, args.attributes));
  MetadataUpdate& update = requested.update;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));

  RANGEFS_RETURN_IF_ERROR(authorize_update(compound.caller, metadata, update));
  if ((update.access_time || update.modify_time) && !compound.caller.is_owner_of(metadata)) {
    if (requested.has_client_time) return Status::kPerm;
    RANGEFS_RETURN_IF_ERROR(check_permissions(compound.caller, metadata, kMayWrite));
  }
  RANGEFS_RETURN_IF_ERROR(
      update.size ? authorize_io(compound, *file, metadata, args.stateid, nfs::kShareWrite)
                  : wait_for_grace_and_recall(compound, *file));
  if (args.attributes.mask.has_any()) {
    RANGEFS_ASSIGN_OR_RETURN(position, store.update_metadata(file->id, update));
    compound.require_durable(position);
  }
  compound.reply(args.attributes.mask);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::AccessArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(file, compound.get_store().get_metadata(compound.current.file_id));
  const bool is_directory = file.type == FileType::kDirectory;
  const uint32_t search = is_directory ? nfs::kAccessLookup : nfs::kAccessExecute;
  const uint32_t modify =
      nfs::kAccessModify | nfs::kAccessExtend | (is_directory ? nfs::kAccessDelete : 0);
  const uint32_t permissions = get_permissions(compound.caller, file);
  const uint32_t allowed = ((permissions & kMayRead) != 0 ? nfs::kAccessRead : 0) |
                           ((permissions & kMayWrite) != 0 ? modify : 0) |
                           ((permissions & kMayExecute) != 0 ? search : 0);
  compound.reply(
      nfs::AccessResult{args.access & (nfs::kAccessRead | modify | search), args.access & allowed});
  return Status::kOk;
}

}  // namespace rangefs
