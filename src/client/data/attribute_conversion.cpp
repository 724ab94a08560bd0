#include "client/data/attribute_conversion.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include <bit>

#include "client/session/errors.h"
#include "client/session/session.h"

namespace rangefs::client {
namespace {

using nfs::Attr;

constexpr uint32_t kNobodyId = 65534;
constexpr uint32_t kPermissionMask = 07777;

/// RFC 8881 section 5.9 allows numeric owners with AUTH_SYS. Names are not mapped.
uint32_t parse_owner(const std::string& owner) {
  uint32_t id = 0;
  return absl::SimpleAtoi(owner, &id) ? id : kNobodyId;
}

timespec convert_time(nfs::Time time) { return {time.seconds, time.nanoseconds}; }

nfs::SetTime convert_set_time(timespec time) {
  if (time.tv_nsec == UTIME_NOW) return std::nullopt;
  return nfs::Time{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

/// A malformed list from a server denies everything.
std::string format_acl(const std::vector<AclEntry>& entries) {
  if (entries.empty()) return {};
  const Acl::Result acl = Acl::create(entries);
  return (acl ? *acl : make_mode_acl(0)).format_text();
}

std::vector<AclEntry> parse_acl(const std::string& text) {
  const Acl acl = Acl::parse_text(text).value();
  return {acl.get_entries().begin(), acl.get_entries().end()};
}

}  // namespace

const nfs::Bitmap& get_attribute_mask(const Session& session) {
  static const nfs::Bitmap mask{
      Attr::kType,      Attr::kChange,     Attr::kSize,         Attr::kFsid,       Attr::kFileid,
      Attr::kMode,      Attr::kNumLinks,   Attr::kOwner,        Attr::kOwnerGroup, Attr::kRawDev,
      Attr::kSpaceUsed, Attr::kTimeAccess, Attr::kTimeMetadata, Attr::kTimeModify};
  static const nfs::Bitmap mask_with_acls = mask | nfs::Bitmap{Attr::kAccessAcl, Attr::kDefaultAcl};
  return session.has_feature(nfs::kFeatureAcls) ? mask_with_acls : mask;
}

Attributes convert_attributes(const nfs::Attributes& attributes) {
  return {.type = nfs::convert_file_type<FileType>(attributes.type),
          .mode = attributes.mode & kPermissionMask,
          .link_count = attributes.num_links,
          .uid = parse_owner(attributes.owner),
          .gid = parse_owner(attributes.owner_group),
          .device_major = attributes.raw_dev.major_number,
          .device_minor = attributes.raw_dev.minor_number,
          .size = attributes.size,
          .space_used = attributes.space_used,
          .volume_id = attributes.fsid.major_id ^ std::rotl(attributes.fsid.minor_id, 32),
          .file_id = attributes.fileid,
          .change = attributes.change,
          .access_time = convert_time(attributes.time_access),
          .modify_time = convert_time(attributes.time_modify),
          .change_time = convert_time(attributes.time_metadata),
          .access_acl = format_acl(attributes.access_acl),
          .default_acl = format_acl(attributes.default_acl),
          .lacks_extended_attributes = attributes.mask.has(Attr::kLacksXattrs)};
}

Result<void> check_acls(const AttributeChanges& changes) {
  for (const auto* text : {&changes.access_acl, &changes.default_acl}) {
    if (const Acl::Result acl = Acl::parse_text(text->value_or("")); !acl) {
      return tl::make_unexpected(make_errno_error(acl.error().error_number, acl.error().message));
    }
  }
  return {};
}

AttributeValues::AttributeValues(const Session& session, std::optional<uint32_t> mode,
                                 uint32_t umask) {
  if (!mode) return;
  const nfs::ModeUmask requested{*mode & kPermissionMask, umask & ACCESSPERMS};
  mask.set(session.has_feature(nfs::kFeatureAcls) ? Attr::kModeUmask : Attr::kMode);
  values =
      mask.has(Attr::kMode) ? encode_xdr(requested.mode & ~requested.umask) : encode_xdr(requested);
}

AttributeValues::AttributeValues(const AttributeChanges& changes) {
  nfs::Attributes attributes;
  const auto set_field = [&](Attr attribute, const auto& change, auto& field, auto convert) {
    if (!change) return;
    attributes.mask.set(attribute);
    field = convert(*change);
  };
  const auto format_id = [](uint32_t id) { return std::to_string(id); };
  set_field(Attr::kSize, changes.size, attributes.size, std::identity{});
  set_field(Attr::kMode, changes.mode, attributes.mode,
            [](uint32_t mode) { return mode & kPermissionMask; });
  set_field(Attr::kOwner, changes.uid, attributes.owner, format_id);
  set_field(Attr::kOwnerGroup, changes.gid, attributes.owner_group, format_id);
  set_field(Attr::kTimeAccessSet, changes.access_time, attributes.time_access_set,
            convert_set_time);
  set_field(Attr::kTimeModifySet, changes.modify_time, attributes.time_modify_set,
            convert_set_time);
  set_field(Attr::kAccessAcl, changes.access_acl, attributes.access_acl, parse_acl);
  set_field(Attr::kDefaultAcl, changes.default_acl, attributes.default_acl, parse_acl);
  mask = attributes.mask;
  values = nfs::encode_attribute_values(attributes);
}

}  // namespace rangefs::client
