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

}  // namespace
}  // namespace rangefs
