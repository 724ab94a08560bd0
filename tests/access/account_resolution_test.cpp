#include "access/account_resolution.h"

#include <gmock/gmock.h>

#include "access/rule_parser.h"

namespace rangefs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

ClientAccess get_access(const AccessPolicy& policy, const std::string& subject) {
  return policy.rules.find_rule({.certificate_subject = subject})->access;
}

TEST(AccountResolutionTest, UnknownAccountLosesOnlyItsOwnAccess) {
  const AccessPolicy policy{.trusted_users = {.names = {"deleted-proxy", "7"}},
                            .rules = parse_client_rule_text(R"(client = [
      {certificate = "CN=user", map_to_user = "deleted-user"},
      {certificate = "CN=group", map_to_user = 5, map_to_groups = [6, "deleted-group"]},
      {certificate = "CN=lists", users = ["deleted-user", "root"], groups = "deleted-group"},
      {certificate = "*", map_to_user = "root"},
    ])",
                                                            "rules")
                                         .value()};
  EXPECT_NE(get_access(policy, "CN=other").refusal, "");

  const auto [resolved, warnings] = resolve_accounts(policy);
  EXPECT_THAT(resolved.trusted_users.uids, ElementsAre(7));
  EXPECT_THAT(get_access(resolved, "CN=user").refusal, HasSubstr("deleted-user"));
  EXPECT_THAT(get_access(resolved, "CN=group").refusal, HasSubstr("deleted-group"));
  EXPECT_EQ(get_access(resolved, "CN=lists"),
            (ClientAccess{.users = IdSet{{{0, 0}}}, .groups = IdSet{}}));
  EXPECT_EQ(get_access(resolved, "CN=other").refusal, "");
  EXPECT_EQ(get_access(resolved, "CN=other").mapped_user.value().uid, 0);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("trusted_users"), HasSubstr("rules:2: map_to_user"),
                                    HasSubstr("rules:3: map_to_groups"),
                                    HasSubstr("rules:4: users"), HasSubstr("rules:4: groups")));
  EXPECT_TRUE(has_same_accounts(resolved, resolve_accounts(policy).policy));
  EXPECT_FALSE(has_same_accounts(resolved, policy));
}

TEST(AccountResolutionTest, EachLookupReportsProgress) {
  const AccessPolicy policy{.trusted_users = {.names = {"root", "deleted-user"}},
                            .rules = parse_client_rule_text(R"(client = [
      {certificate = "*", users = ["root", "deleted-user"], groups = "root"},
    ])",
                                                            "rules")
                                         .value()};
  int progress_count = 0;
  static_cast<void>(resolve_accounts(policy, [&] { ++progress_count; }));
  EXPECT_GE(progress_count, 5);
}

TEST(AccountResolutionTest, WithoutTheDatabaseOnlyRulesWithoutNamesApply) {
  const AccessPolicy policy{.trusted_users = {.names = {"root"}},
                            .rules = parse_client_rule_text(R"(client = [
      {certificate = "CN=name", map_to_user = "root", map_to_groups = [6]},
      {certificate = "CN=memberships", map_to_user = 5},
      {certificate = "CN=list", users = [5], groups = "root"},
      {certificate = "CN=numbers", map_to_user = 5, map_to_groups = [6]},
      {certificate = "CN=ranges", users = ["5-9"], groups = [6]},
    ])",
                                                            "rules")
                                         .value()};
  const AccessPolicy previous = resolve_accounts(policy).policy;
  const AccessPolicy expired = resolve_without_database(policy, previous);
  EXPECT_THAT(expired.trusted_users.uids, ElementsAre(0));
  for (const char* subject : {"CN=name", "CN=memberships", "CN=list"}) {
    EXPECT_THAT(get_access(expired, subject).refusal, HasSubstr("does not answer")) << subject;
  }
  for (const char* subject : {"CN=numbers", "CN=ranges"}) {
    EXPECT_EQ(get_access(expired, subject), get_access(previous, subject)) << subject;
  }
}

}  // namespace
}  // namespace rangefs
