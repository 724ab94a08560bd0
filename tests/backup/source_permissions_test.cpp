#include "backup/source_permissions.h"

#include <gtest/gtest.h>

#include "wire/xdr.h"

namespace rangefs {
namespace {

/// One entry that allows reading and writing.
std::string encode_nfs4_acl(uint32_t flags, std::string_view principal) {
  return encode_xdr(uint32_t{1}, uint32_t{0}, flags, uint32_t{3}, principal);
}

TEST(SourcePermissionsTest, LeavesAccessToTheOwnerIfADroppedAttributeMayDeny) {
  const struct {
    const char* description;
    std::string_view name;
    std::string value;
    mode_t mode;
    mode_t expected_mode;
  } test_cases[] = {
      {"an oversized POSIX ACL", "system.posix_acl_access", "", 0664, 0600},
      {"a trivial NFSv4 ACL", "system.nfs4_acl", encode_nfs4_acl(0, "EVERYONE@"), 0664, 0664},
      {"an NFSv4 ACL that allows less than the mode", "system.nfs4_acl",
       encode_nfs4_acl(0, "GROUP@"), 0674, 0660},
      {"a masked group", "system.nfs4_acl", encode_nfs4_acl(0, "OWNER@"), 0660, 0600},
      {"a named NFSv4 entry", "system.nfs4_acl", encode_nfs4_acl(0, "clerk"), 0664, 0600},
      {"an inherited NFSv4 entry", "system.nfs4_acl", encode_nfs4_acl(1, "GROUP@"), 0775, 0700},
      {"a truncated NFSv4 ACL", "system.nfs4_acl", "ab", 0664, 0600},
      {"a Windows ACL", "security.NTACL", "", 0666, 0600},
      {"another attribute", "user.reviewer", "", 0666, 0666},
  };
  for (const auto& [description, name, value, mode, expected_mode] : test_cases) {
    EXPECT_EQ(restrict_mode(mode, name, value), expected_mode) << description;
  }
}

}  // namespace
}  // namespace rangefs
