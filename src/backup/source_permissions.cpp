#include "backup/source_permissions.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cstring>

#include "storage/file_io.h"
#include "wire/xdr.h"

namespace rangefs {
namespace {

constexpr std::string_view kAccessAclName = "system.posix_acl_access";
constexpr std::string_view kDefaultAclName = "system.posix_acl_default";
constexpr std::string_view kNfs4AclName = "system.nfs4_acl";
/// Formats that are not decoded, and so may deny anything.
constexpr std::array<std::string_view, 5> kOpaqueAclNames = {
    "security.NTACL", "security.nfs4acl_xdr", "system.cifs_acl", "system.ntfs_acl",
    "system.richacl"};
constexpr mode_t kNonOwnerBits = S_IRWXG | S_IRWXO;

/// The group and other bits that a POSIX ACL allows to every user of that class. A named user can
/// be in either class. A member of a named group keeps the rights of the owning group.
mode_t get_common_bits(std::string_view acl, uid_t owner_uid) {
  mode_t owning_group = 0;
  mode_t other = 0;
  mode_t mask = S_IRWXO;
  std::optional<mode_t> named_users;
  std::optional<mode_t> named_groups;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, acl.data() + offset, sizeof(entry));
    const mode_t bits = le16toh(entry.e_perm) & S_IRWXO;
    const uint16_t tag = le16toh(entry.e_tag);
    if (tag == ACL_GROUP_OBJ) owning_group = bits;
    if (tag == ACL_OTHER) other = bits;
    if (tag == ACL_MASK) mask = bits;
    if (tag == ACL_GROUP) named_groups = named_groups.value_or(S_IRWXO) & bits;
    if (tag == ACL_USER && le32toh(entry.e_id) != owner_uid) {
      named_users = named_users.value_or(S_IRWXO) & bits;
    }
  }
  for (const auto& named_bits : {named_users, named_groups}) {
    if (named_bits) other &= *named_bits & mask;
  }
  return (owning_group & mask & named_users.value_or(S_IRWXO)) << 3 | other;
}

/// Whether an NFSv4 ACL only restates a mode, as a server reports it for a file without an ACL.
bool is_trivial_nfs4_acl(std::string_view acl) {
  constexpr uint32_t kInheritanceFlags = 0xf;  // RFC 8881 section 6.2.1.4.
  XdrReader reader{acl};
  uint32_t entry_count = 0;
  if (!reader(entry_count)) return false;
  for (; entry_count > 0; --entry_count) {
    uint32_t type = 0;
    uint32_t flags = 0;
    uint32_t access_mask = 0;
    std::string_view principal;
    if (!reader(type, flags, access_mask, principal) || (flags & kInheritanceFlags) != 0 ||
        (principal != "OWNER@" && principal != "GROUP@" && principal != "EVERYONE@")) {
      return false;
    }
  }
  return true;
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

IoResult<std::string> read_attribute(const std::string& short_path, const std::string& path,
                                     const std::string& name) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = lgetxattr(short_path.c_str(), name.c_str(), value.data(), value.size());
  if (size < 0) return make_system_error(errno, "read " + name + " of", path);
  value.resize(size);
  return value;
}

}  // namespace

mode_t restrict_mode(mode_t mode, uid_t owner_uid, std::string_view name, std::string_view value) {
  if (name == kAccessAclName) return mode & (~kNonOwnerBits | get_common_bits(value, owner_uid));
  if (name == kDefaultAclName) {
    // New files get their creator's umask instead, so a class that the ACL restricts must not reach
    // them. They can have any owner.
    const mode_t common_bits = get_common_bits(value, static_cast<uid_t>(-1));
    if ((~common_bits & (S_IRGRP | S_IWGRP)) != 0) mode &= ~S_IRWXG;
    if ((~common_bits & (S_IROTH | S_IWOTH)) != 0) mode &= ~S_IRWXO;
    return mode;
  }
  const bool may_deny = name == kNfs4AclName ? !is_trivial_nfs4_acl(value) : is_opaque_acl(name);
  return may_deny ? mode & ~kNonOwnerBits : mode;
}

IoResult<SourcePermissions> read_source_permissions(int directory, const std::string& name,
                                                    const std::string& path) {
  struct statx status {};
  if (statx(directory, name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_MODE | STATX_UID, &status) != 0) {
    return make_system_error(errno, "read the attributes of", path);
  }
  SourcePermissions permissions{.mode = status.stx_mode & mode_t{ALLPERMS}};
  // These calls take no descriptor, and `path` can exceed PATH_MAX.
  const std::string short_path = fmt::format("/proc/self/fd/{}/{}", directory, name);
  const auto names = list_attribute_names(short_path, path);
  RANGEFS_RETURN_IF_ERROR(names);
  for (const std::string& attribute : *names) {
    // The host's policy assigns this label to every file, also to those of a mount.
    if (attribute == "security.selinux") continue;
    IoResult<std::string> value;
    if (attribute == kAccessAclName || attribute == kDefaultAclName || attribute == kNfs4AclName) {
      value = read_attribute(short_path, path, attribute);
      RANGEFS_RETURN_IF_ERROR(value);
    }
    if (attribute == kNfs4AclName && is_trivial_nfs4_acl(*value)) continue;
    permissions.mode = restrict_mode(permissions.mode, status.stx_uid, attribute, *value);
    permissions.dropped_attributes.push_back(attribute == kAccessAclName    ? "its ACL"
                                             : attribute == kDefaultAclName ? "its default ACL"
                                                                            : attribute);
  }
  for (const auto& [flag, description] : {std::pair{STATX_ATTR_IMMUTABLE, "its immutable flag"},
                                          std::pair{STATX_ATTR_APPEND, "its append-only flag"}}) {
    if ((status.stx_attributes & flag) == 0) continue;
    permissions.mode &= ~(S_IWUSR | S_IWGRP | S_IWOTH);
    permissions.dropped_attributes.emplace_back(description);
  }
  return permissions;
}

}  // namespace rangefs
