#include <gtest/gtest.h>

#include "access/client_rules.h"

namespace rangefs {
namespace {

TEST(SubjectMatchTest, IgnoresLetterCase) {
  for (const char* pattern : {"cn=Desktop-17", "cn=Desktop-*"}) {
    ClientRules rules;
    rules.append_rule({.certificates = {pattern}});
    EXPECT_NE(rules.find_rule({.certificate_subject = "CN=desktop-17"}), nullptr) << pattern;
    EXPECT_EQ(rules.find_rule({.certificate_subject = "CN=laptop-17"}), nullptr) << pattern;
  }
}

TEST(SubjectMatchTest, SeparatorDoesNotMatchInsideAValue) {
  ClientRules rules;
  rules.append_rule({.certificates = {"CN=laptop-*,O=Firm", R"(CN=*,O=Firm\, Inc)"}});
  EXPECT_EQ(rules.find_rule({.certificate_subject = R"(CN=laptop-1,O=Other\,O=Firm)"}), nullptr);
  for (const char* subject :
       {R"(CN=laptop-1\,2,O=Firm)", R"(CN=laptop-1\\,O=Firm)", R"(CN=desktop,O=Firm\, Inc)"}) {
    EXPECT_NE(rules.find_rule({.certificate_subject = subject}), nullptr) << subject;
  }
}

}  // namespace
}  // namespace rangefs
