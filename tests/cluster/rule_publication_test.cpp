#include "cluster/rule_publication.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

namespace rangefs {
namespace {

using testing::HasSubstr;

RulePublication make_publication(size_t rule_count, const std::function<uint64_t()>& get_id) {
  RulePublication publication{.member = "a", .time_us = 7};
  for (size_t index = 0; index < rule_count; ++index) {
    publication.rules += fmt::format("[[client]]\ncertificate = 'CN=desktop-{}'\n", get_id());
  }
  return publication;
}

TEST(RulePublicationTest, CompressesOnlyLargeRules) {
  for (const auto& [rule_count, expected_version] : {std::pair{100, 1}, {100'000, 2}}) {
    const auto publication = make_publication(rule_count, [id = 0]() mutable { return ++id; });
    const std::string value = encode_publication(publication).value();
    EXPECT_LT(value.size(), 768 << 10);
    EXPECT_EQ(nlohmann::json::parse(value).at("version"), expected_version);
    EXPECT_TRUE(decode_publication(value) == publication);
  }
}

TEST(RulePublicationTest, RejectsRulesThatEtcdCouldNotReplace) {
  const auto value = encode_publication(make_publication(100'000, std::mt19937_64{}));
  ASSERT_FALSE(value);
  EXPECT_THAT(value.error(), HasSubstr("too large"));
}

TEST(RulePublicationTest, RejectsInvalidValues) {
  for (const char* value : {"{", R"({"version": 3})", R"({"version": 2, "rules": "AAAA"})",
                            R"({"version": 2, "rules": "AAAA", "rules_size": 3})",
                            R"({"version": 2, "rules": "AAAA", "rules_size": -1})"}) {
    EXPECT_FALSE(decode_publication(value)) << value;
  }
}

}  // namespace
}  // namespace rangefs
