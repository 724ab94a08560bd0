#include "state/operations/attributes.h"

#include <charconv>

#include "state/model/filehandles.h"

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

}  // namespace

nfs::Attributes get_attributes(ServerState& server, const FileMetadata& file, const Bitmap& mask) {
  nfs::Attributes attributes{
      .mask = (mask & nfs::get_known_attributes()) - kWriteOnly,
      .supported_attrs = nfs::get_known_attributes(),
      .type = nfs::convert_file_type<nfs::FileKind>(file.type),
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

NfsResult<RequestedUpdate> decode_update(const StoreReader& store,
                                         const nfs::EncodedAttributes& encoded) {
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

}  // namespace rangefs
