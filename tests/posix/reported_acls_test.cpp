#include "posix/files/reported_acls.h"

#include <gtest/gtest.h>

namespace rangefs::posix {
namespace {

using namespace std::chrono_literals;

TEST(ReportedAclsTest, IgnoresAnOvertakenReplyButFollowsARollback) {
  ReportedAcls acls;
  const TimePoint start = TimePoint{} + 1h;
  acls.record_report({.change = 2, .access_acl = "new"}, start);
  acls.record_report({.change = 1, .access_acl = "old"}, start + 1ms);
  EXPECT_EQ(acls.take_access_acl(), "new");
  acls.record_report({.change = 1, .access_acl = "old"}, start + 1min);
  EXPECT_EQ(acls.take_access_acl(), "old");
}

TEST(ReportedAclsTest, ACheckIsDoubtfulUntilTheKernelHasFetchedAChangedAcl) {
  constexpr uint32_t kOwner = 1000;
  ReportedAcls acls;
  acls.record_report({.uid = kOwner, .change = 1, .access_acl = "old"}, {});
  EXPECT_FALSE(acls.may_have_used_outdated_copy(7));
  EXPECT_EQ(acls.take_access_acl(), "old");
  acls.record_report({.uid = kOwner, .change = 2, .access_acl = "new"}, {});
  EXPECT_TRUE(acls.may_have_used_outdated_copy(7));
  EXPECT_FALSE(acls.may_have_used_outdated_copy(kOwner));
  EXPECT_EQ(acls.take_access_acl(), "new");
  EXPECT_FALSE(acls.may_have_used_outdated_copy(7));
}

}  // namespace
}  // namespace rangefs::posix
