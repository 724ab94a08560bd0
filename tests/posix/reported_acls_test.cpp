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

TEST(ReportedAclsTest, TheKernelCopyIsOutdatedUntilTheKernelHasFetchedAChangedAcl) {
  ReportedAcls acls;
  acls.record_report({.change = 1, .access_acl = "old"}, {});
  EXPECT_FALSE(acls.is_kernel_copy_outdated());
  EXPECT_EQ(acls.take_access_acl(), "old");
  acls.record_report({.change = 2, .access_acl = "new"}, {});
  EXPECT_TRUE(acls.is_kernel_copy_outdated());
  EXPECT_EQ(acls.take_access_acl(), "new");
  EXPECT_FALSE(acls.is_kernel_copy_outdated());
}

}  // namespace
}  // namespace rangefs::posix
