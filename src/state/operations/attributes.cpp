#include "state/operations/attributes.h"

#include <charconv>

#include "state/model/filehandles.h"
#include "wire/extensions.h"
#include "wire/nfs4_acl.h"

namespace rangefs {
namespace {

using nfs::Attr;
using nfs::Bitmap;

constexpr uint32_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint32_t kModeBits = 07777;
constexpr uint32_t kMaxLinkCount = 65000;
/// An idle Linux client reconnects only for its renewal, and other clients' locks can wait for
/// that. It renews after two thirds of the lease that it is told of, but at most every 5 s.
constexpr std::chrono::seconds kMaxLinuxLeaseAttribute{8};

const Bitmap kWriteOnly{Attr::kTimeAccessSet, Attr::kTimeModifySet, Attr::kModeUmask};
const Bitmap kPosixAcls{Attr::kAccessAcl, Attr::kDefaultAcl};
const Bitmap kWritable =
    kWriteOnly | Bitmap{Attr::kSize, Attr::kAcl, Attr::kMode, Attr::kOwner, Attr::kOwnerGroup};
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

NfsResult<Timestamp> decode_time(const StoreReader& store, const nfs::SetTime& time,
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
  // IDs are assigned again after the loss of the volume map, so only the path identifies a volume.
  FileId file_id = kRootFileId;
  for (const std::string& name : volume.path) {
    file_id = server.store.lookup_name(file_id, name).value_or(0);
  }
  if (file_id != referral.file_id) return Status::kDelay;
  locations = {volume.path, {{volume.servers, volume.remote_path}}};
  return Status::kOk;
}

void add_acls(const Client& client, const FileMetadata& file, const Bitmap& mask,
              nfs::Attributes& attributes) {
  const auto& [access_acl, default_acl] = file.acls;
  if (mask.has(Attr::kAcl)) {
    attributes.acl =
        nfs::convert_to_aces({access_acl ? access_acl : make_mode_acl(file.mode), default_acl},
                             file.type == FileType::kDirectory);
  }
  if (!client.has_feature(nfs::kFeatureAcls)) {
    // Such a mount checks cached names, FIFOs and sockets against the mode alone.
    if (access_acl && client.has_extensions())
      attributes.mode = get_narrowed_mode(get_security(file));
    return;
  }
  const auto add_acl = [&](Attr attribute, const Acl& acl, std::vector<AclEntry>& field) {
    if (!acl || !mask.has(attribute)) return;
    attributes.mask.set(attribute);
    field.assign(acl.get_entries().begin(), acl.get_entries().end());
  };
  add_acl(Attr::kAccessAcl, access_acl, attributes.access_acl);
  add_acl(Attr::kDefaultAcl, default_acl, attributes.default_acl);
}

Status decode_acls(const nfs::Attributes& attributes, uint32_t owner_uid, MetadataUpdate& update) {
  if (attributes.mask.has(Attr::kAcl)) {
    if ((attributes.mask & kPosixAcls).has_any()) return Status::kInval;
    RANGEFS_ASSIGN_OR_RETURN(acls, nfs::convert_from_aces(attributes.acl, owner_uid));
    update.access_acl = acls.access_acl;
    update.default_acl = acls.default_acl;
  }
  const auto decode_acl = [&](Attr attribute, const std::vector<AclEntry>& entries,
                              std::optional<Acl>& field) {
    if (!attributes.mask.has(attribute)) return Status::kOk;
    const Acl::Result acl = Acl::create(entries);
    if (acl) field = *acl;
    return acl ? Status::kOk : Status::kInval;
  };
  RANGEFS_RETURN_IF_ERROR(decode_acl(Attr::kAccessAcl, attributes.access_acl, update.access_acl));
  return decode_acl(Attr::kDefaultAcl, attributes.default_acl, update.default_acl);
}

}  // namespace

nfs::Attributes get_attributes(const Compound& compound, const FileMetadata& file,
                               const Bitmap& mask) {
  ServerState& server = compound.get_server();
  const Bitmap supported = nfs::get_known_attributes() - kPosixAcls - Bitmap{Attr::kLacksXattrs};
  const bool is_linux = compound.session && compound.get_client().is_linux;
  const auto lease =
      is_linux ? std::min(server.options.lease, kMaxLinuxLeaseAttribute) : server.options.lease;
  nfs::Attributes attributes{
      .mask = (mask & supported) - kWriteOnly,
      .supported_attrs = supported,
      .type = nfs::convert_file_type<nfs::FileKind>(file.type),
      .change = file.change,
      .size = file.size,
      .fsid = {boost::endian::load_big_u64(server.store_id.data()), file.volume_id},
      .lease_time = static_cast<uint32_t>(lease.count()),
      .acl_support = nfs::kSupportedAceTypes,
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
  add_acls(compound.get_client(), file, mask, attributes);
  if (mask.has(Attr::kFilehandle)) {
    attributes.filehandle = encode_filehandle(server, file.file_id, file.generation);
  }
  if ((mask & kSpace).has_any()) {
    const SpaceUsage usage = server.store.get_usable_space(file.file_id, compound.caller.uid);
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

NfsResult<RequestedUpdate> decode_update(const StoreReader& store,
                                         const nfs::EncodedAttributes& encoded,
                                         uint32_t owner_uid) {
  if (((encoded.mask & nfs::get_known_attributes()) - kWritable - kPosixAcls).has_any()) {
    return Failure{Status::kInval};
  }
  RANGEFS_ASSIGN_OR_RETURN(attributes, nfs::decode_attributes(encoded));
  RequestedUpdate requested;
  requested.has_only_permissions =
      !(encoded.mask - nfs::Bitmap{Attr::kMode, Attr::kOwner, Attr::kOwnerGroup}).has_any();
  MetadataUpdate& update = requested.update;
  if (encoded.mask.has(Attr::kSize)) update.size = attributes.size;
  if (encoded.mask.has(Attr::kMode)) update.mode = attributes.mode & kModeBits;
  if (encoded.mask.has(Attr::kModeUmask)) {
    // RFC 8275 section 4.
    if (update.mode || attributes.mode_umask.umask > ACCESSPERMS) return Failure{Status::kInval};
    update.mode = attributes.mode_umask.mode & kModeBits;
    requested.umask = attributes.mode_umask.umask;
  }
  if (encoded.mask.has(Attr::kOwner)) {
    RANGEFS_ASSIGN_OR_RETURN(uid, parse_owner(attributes.owner));
    update.uid = uid;
  }
  RANGEFS_RETURN_IF_ERROR(decode_acls(attributes, update.uid.value_or(owner_uid), update));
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

}  // namespace rangefs
