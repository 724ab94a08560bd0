#include "backup/source_permissions.h"

#include <gtest/gtest.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include "wire/xdr.h"

namespace rangefs {
namespace {

constexpr uid_t kOwner = 100;

std::string encode_posix_acl(std::initializer_list<posix_acl_xattr_entry> entries) {
  return std::string{"\2\0\0\0", 4} + std::string{reinterpret_cast<const char*>(entries.begin()),
                                                  entries.size() * sizeof(posix_acl_xattr_entry)};
}

std::string encode_nfs4_acl(uint32_t flags, std::string_view principal) {
  return encode_xdr(uint32_t{1}, uint32_t{1}, flags, uint32_t{1}, principal);
}

TEST(SourcePermissionsTest, KeepsOnlyTheAccessThatEveryUserOfAClassHas) {
  constexpr std::string_view kAccess = "system.posix_acl_access";
  constexpr std::string_view kDefault = "system.posix_acl_default";
  const auto encode_with = [](posix_acl_xattr_entry entry, uint16_t mask) {
    return encode_posix_acl({entry, {ACL_GROUP_OBJ, 6}, {ACL_MASK, mask}, {ACL_OTHER, 4}});
  };
  const struct {
    const char* description;
    std::string_view name;
    std::string value;
    mode_t mode;
    mode_t expected_mode;
  } test_cases[] = {
      {"an added user", kAccess, encode_with({ACL_USER, 7, 1}, 7), 02674, 02664},
      {"an excluded user", kAccess, encode_with({ACL_USER, 0, 1}, 6), 0664, 0600},
      {"a reading user", kAccess, encode_with({ACL_USER, 4, 1}, 6), 0664, 0644},
      {"an entry for the owner", kAccess, encode_with({ACL_USER, 0, kOwner}, 6), 0664, 0664},
      {"an excluded group", kAccess, encode_with({ACL_GROUP, 0, 1}, 6), 0664, 0660},
      {"a masked group", kAccess, encode_with({ACL_GROUP, 6, 1}, 2), 0624, 0620},
      {"private new files", kDefault, encode_posix_acl({{ACL_GROUP_OBJ, 7}, {ACL_OTHER, 0}}), 0775,
       0770},
      {"read-only new files", kDefault, encode_posix_acl({{ACL_GROUP_OBJ, 5}, {ACL_OTHER, 7}}),
       0777, 0707},
      {"a trivial NFSv4 ACL", "system.nfs4_acl", encode_nfs4_acl(0, "GROUP@"), 0664, 0664},
      {"a named NFSv4 entry", "system.nfs4_acl", encode_nfs4_acl(0, "clerk"), 0664, 0600},
      {"an inherited NFSv4 entry", "system.nfs4_acl", encode_nfs4_acl(1, "GROUP@"), 0775, 0700},
      {"a truncated NFSv4 ACL", "system.nfs4_acl", "ab", 0664, 0600},
      {"a Windows ACL", "security.NTACL", "", 0666, 0600},
      {"another attribute", "user.reviewer", "", 0666, 0666},
  };
  for (const auto& [description, name, value, mode, expected_mode] : test_cases) {
    EXPECT_EQ(restrict_mode(mode, kOwner, name, value), expected_mode) << description;
  }
}

}  // namespace
}  // namespace rangefs
