#include "wire/nfs4_acl.h"

#include <gtest/gtest.h>

namespace rangefs::nfs {
namespace {

constexpr uint32_t kAllow = 0;
constexpr uint32_t kDeny = 1;
constexpr uint32_t kRead = 0x1;
constexpr uint32_t kWrite = 0x6;
constexpr uint32_t kGroup = 0x40;

std::string convert_to_text(const std::vector<Ace>& aces) {
  const auto acls = convert_from_aces(aces, 1000);
  return acls ? acls->access_acl.format_text() + " " + acls->default_acl.format_text()
              : format_status(acls.error());
}

TEST(Nfs4AclTest, DeniesWhatLaterEntriesWouldAdd) {
  const Acl acl = Acl::parse_text("u::r,u:7:-,g::rw,o::r").value();
  EXPECT_EQ(convert_to_aces({acl}, false), (std::vector<Ace>{{kDeny, 0, kWrite, "OWNER@"},
                                                             {kAllow, 0, 0x160181, "OWNER@"},
                                                             {kDeny, 0, kRead | kWrite, "7"},
                                                             {kAllow, 0, 0x120080, "7"},
                                                             {kAllow, 0, 0x120087, "GROUP@"},
                                                             {kAllow, 0, 0x120081, "EVERYONE@"}}));
}

TEST(Nfs4AclTest, EveryAclWhoseMaskHidesNothingSurvivesBothConversions) {
  for (uint32_t bits = 0; bits < 1U << 15; ++bits) {
    const auto get_permissions = [&](int index) { return bits >> 3 * index & 7; };
    // The mask of a default ACL also has the permissions of other users.
    const uint32_t mask = get_permissions(1) | get_permissions(2) | get_permissions(3) |
                          (bits % 2 == 0 ? 0 : get_permissions(4));
    if (mask == 0) continue;
    const Acl acl = Acl::create({{AclTag::kOwner, 0, get_permissions(0)},
                                 {AclTag::kUser, 7, get_permissions(1)},
                                 {AclTag::kOwningGroup, 0, get_permissions(2)},
                                 {AclTag::kGroup, 7, get_permissions(3)},
                                 {AclTag::kMask, 0, mask},
                                 {AclTag::kOther, 0, get_permissions(4)}})
                        .value();
    const PosixAcls acls = bits % 2 == 0 ? PosixAcls{acl} : PosixAcls{make_mode_acl(bits), acl};
    ASSERT_EQ(convert_from_aces(convert_to_aces(acls, true), 7), acls) << acl.format_text();
  }
}

TEST(Nfs4AclTest, ADenialAppliesToEveryoneWhomItCanConcern) {
  EXPECT_EQ(
      convert_to_text({{kDeny, kGroup, kWrite, "5"}, {kAllow, 0, kRead | kWrite, "EVERYONE@"}}),
      "user::r--,group::r--,group:5:r--,mask::r--,other::rw- ");
  // An empty mask would disable the named entry.
  EXPECT_EQ(
      convert_to_text(
          {{kDeny, 0, kRead, "7"}, {kDeny, 0, kRead, "GROUP@"}, {kAllow, 0, kRead, "EVERYONE@"}}),
      "user::---,user:7:---,group::---,mask::r--,other::r-- ");
}

TEST(Nfs4AclTest, ADefaultAclTakesMissingClassesFromTheAccessAcl) {
  EXPECT_EQ(convert_to_text({{kAllow, 0, kRead | kWrite, "OWNER@"}, {kAllow, 3, kRead, "7"}}),
            "user::rw-,user:7:r--,group::---,mask::r--,other::--- "
            "user::rw-,user:7:r--,group::---,mask::r--,other::---");
}

TEST(Nfs4AclTest, AnInheritedDenialBindsTheClassesThatItCanConcern) {
  constexpr uint32_t kInheritOnly = 0xb;
  EXPECT_EQ(
      convert_to_text(
          {{kDeny, kInheritOnly | kGroup, kRead, "7"}, {kAllow, 0, kRead | kWrite, "GROUP@"}}),
      "user::---,group::rw-,other::--- user::---,group::-w-,group:7:---,mask::-w-,other::---");
}

TEST(Nfs4AclTest, AnInheritedDenialSurvivesAModeWithoutExecutePermission) {
  constexpr uint32_t kInheritOnly = 0xb;
  constexpr uint32_t kExecute = 0x20;
  EXPECT_EQ(convert_to_text({{kDeny, kInheritOnly, kRead | kExecute, "7"},
                             {kDeny, kInheritOnly, kRead, "GROUP@"},
                             {kAllow, kInheritOnly, kRead | kExecute, "EVERYONE@"}}),
            "user::---,group::---,other::--- user::--x,user:7:---,group::--x,mask::r-x,other::r-x");
}

TEST(Nfs4AclTest, RefusesWhatPosixCannotExpress) {
  EXPECT_EQ(convert_to_text({{2, 0, kRead, "OWNER@"}}), format_status(Status::kAttrNotSupp));
  for (const uint32_t flags : {0x1, 0x2, 0x7, 0x8, 0x10}) {
    EXPECT_EQ(convert_to_text({{kAllow, flags, kRead, "7"}}), format_status(Status::kAttrNotSupp));
  }
  EXPECT_EQ(convert_to_text({{kAllow, 0, kRead, "kim@example.com"}}),
            format_status(Status::kBadOwner));
  std::vector<Ace> aces;
  for (size_t id = 0; id < Acl::kMaxEntryCount; ++id)
    aces.push_back({kAllow, 0, kRead, std::to_string(id)});
  EXPECT_EQ(convert_to_text(aces), format_status(Status::kInval));
}

}  // namespace
}  // namespace rangefs::nfs
