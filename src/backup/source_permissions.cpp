#include "backup/source_permissions.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "storage/file_io.h"
#include "wire/nfs4_acl.h"
#include "wire/xattr_types.h"

namespace rangefs {
namespace {

constexpr std::string_view kNfs4AclName = "system.nfs4_acl";
/// Formats that are not decoded, and so may deny anything.
constexpr std::array<std::string_view, 5> kOpaqueAclNames = {
    "security.NTACL", "security.nfs4acl_xdr", "system.cifs_acl", "system.ntfs_acl",
    "system.richacl"};
/// CIFS and ntfs-3g return these from getxattr, but omit them from listxattr.
constexpr std::array<const char*, 2> kUnlistedAclNames = {"system.cifs_acl", "system.ntfs_acl"};
constexpr mode_t kNonOwnerBits = S_IRWXG | S_IRWXO;

/// The permission bits that an NFSv4 ACL allows. Nothing if a mode cannot express it.
std::optional<mode_t> convert_nfs4_acl(std::string_view value) {
  std::vector<nfs::Ace> aces;
  if (!decode_value(value, aces)) return std::nullopt;
  const auto acls = nfs::convert_from_aces(aces, /*owner_uid=*/0);
  if (!acls || acls->default_acl || acls->access_acl.is_extended()) return std::nullopt;
  mode_t mode = 0;
  for (const AclEntry& entry : acls->access_acl.get_entries()) mode = mode << 3 | entry.permissions;
  return mode;
}

bool is_posix_acl(std::string_view name) {
  return name == kAccessAclXattr || name == kDefaultAclXattr;
}

bool is_opaque_acl(std::string_view name) {
  return std::find(kOpaqueAclNames.begin(), kOpaqueAclNames.end(), name) != kOpaqueAclNames.end();
}

IoResult<std::vector<std::string>> list_attribute_names(const std::string& short_path,
                                                        const std::string& path) {
  const ssize_t capacity = llistxattr(short_path.c_str(), nullptr, 0);
  if (capacity == 0 || (capacity < 0 && errno == ENOTSUP)) return {};
  std::string list(XATTR_LIST_MAX, '\0');
  const ssize_t size = llistxattr(short_path.c_str(), list.data(), list.size());
  if (size < 0) return make_system_error(errno, "list the extended attributes of", path);
  list.resize(size);
  return std::vector<std::string>(absl::StrSplit(list, '\0', absl::SkipEmpty{}));
}

/// An ACL that cannot be read counts as present, because it may deny access.
void add_unlisted_acl_names(const std::string& short_path, std::vector<std::string>& names) {
  for (const char* name : kUnlistedAclNames) {
    if (std::ranges::find(names, name) != names.end()) continue;
    if (lgetxattr(short_path.c_str(), name, nullptr, 0) >= 0 ||
        (errno != ENODATA && errno != ENOTSUP)) {
      names.emplace_back(name);
    }
  }
}

IoResult<std::string> read_attribute(const std::string& short_path, const std::string& path,
                                     const std::string& name) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = lgetxattr(short_path.c_str(), name.c_str(), value.data(), value.size());
  if (size < 0) return make_system_error(errno, "read " + name + " of", path);
  value.resize(size);
  return value;
}

/// Returns false if the store cannot keep the attribute.
bool keep_attribute(const std::string& name, const std::string& value,
                    SourcePermissions& permissions) {
  if (is_posix_acl(name)) {
    const Acl::Result acl = Acl::decode_xattr(value);
    if (acl)
      (name == kAccessAclXattr ? permissions.acls.access_acl : permissions.acls.default_acl) = *acl;
    return acl.has_value();
  }
  if (!name.starts_with(nfs::kUserXattrPrefix))
    return name == kNfs4AclName && convert_nfs4_acl(value) &&
           restrict_mode(permissions.mode, name, value) == permissions.mode;
  ExtendedAttributes& attributes = permissions.extended_attributes;
  const auto added = attributes.emplace(name.substr(nfs::kUserXattrPrefix.size()), value).first;
  if (get_charged_size(attributes) <= kMaxExtendedAttributesSize) return true;
  attributes.erase(added);
  return false;
}

}  // namespace

mode_t restrict_mode(mode_t mode, std::string_view name, std::string_view value) {
  if (name == kNfs4AclName) return mode & (~kNonOwnerBits | convert_nfs4_acl(value).value_or(0));
  return is_opaque_acl(name) || is_posix_acl(name) ? mode & ~kNonOwnerBits : mode;
}

IoResult<SourcePermissions> read_source_permissions(int directory, const std::string& name,
                                                    const std::string& path) {
  struct statx status {};
  if (statx(directory, name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_MODE, &status) != 0) {
    return make_system_error(errno, "read the attributes of", path);
  }
  SourcePermissions permissions{.mode = status.stx_mode & mode_t{ALLPERMS}};
  // These calls take no descriptor, and `path` can exceed PATH_MAX.
  const std::string short_path = fmt::format("/proc/self/fd/{}/{}", directory, name);
  auto names = list_attribute_names(short_path, path);
  RANGEFS_RETURN_IF_ERROR(names);
  add_unlisted_acl_names(short_path, *names);
  for (const std::string& attribute : *names) {
    // The host's policy assigns this label to every file, also to those of a mount.
    if (attribute == "security.selinux") continue;
    IoResult<std::string> value;
    if (is_posix_acl(attribute) || attribute.starts_with(nfs::kUserXattrPrefix) ||
        attribute == kNfs4AclName) {
      value = read_attribute(short_path, path, attribute);
      RANGEFS_RETURN_IF_ERROR(value);
    }
    if (keep_attribute(attribute, *value, permissions)) continue;
    permissions.mode = restrict_mode(permissions.mode, attribute, *value);
    permissions.dropped_attributes.push_back(attribute);
  }
  for (const auto& [flag, description] : {std::pair{STATX_ATTR_IMMUTABLE, "its immutable flag"},
                                          std::pair{STATX_ATTR_APPEND, "its append-only flag"}}) {
    if ((status.stx_attributes & flag) == 0) continue;
    permissions.mode &= ~(S_IWUSR | S_IWGRP | S_IWOTH);
    permissions.dropped_attributes.emplace_back(description);
  }
  Acl& acl = permissions.acls.access_acl;
  acl = acl.is_extended() ? acl.apply_mode(permissions.mode) : Acl{};
  return permissions;
}

}  // namespace rangefs
