#include "access/rule_parser.h"

#include <gmock/gmock.h>

namespace rangefs {
namespace {

using testing::HasSubstr;

TEST(RuleParserTest, ErrorsNameTheLineAndTheKey) {
  const std::pair<std::string, const char*> test_cases[] = {
      {"user = 5", "rules:3: user: a [[client]] table has only the keys"},
      {"users = 5", "rules:3: users: also requires groups"},
      {"users = []", "rules:3: users: the array is empty"},
      {"users = -1", "rules:3: users: \"-1\" is neither a name nor an ID"},
      {"users = 4294967296", "rules:3: users: \"4294967296\" is neither"},
      {"groups = '9-1'", "rules:3: groups: the range 9-1 is empty"},
      {"groups = 1.5", "rules:3: groups: each value must be"},
      {"map_to_user = [1, 2]", "rules:3: map_to_user: the value must be one user"},
      {"map_to_user = 1\nmap_to_groups = [1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18]",
       "rules:4: map_to_groups: list at most 17 groups"},
      {"map_to_groups = 1", "rules:3: map_to_groups: also requires map_to_user"},
      {"paths = '/a/../b'", "rules:3: paths: \"/a/../b\" contains . or .."},
      {"paths = '/a/*'", "rules:3: paths: \"/a/*\" contains *"},
      {"paths = ''", "rules:3: paths: each value must be"},
      {"paths = '/a'\nread_only_paths = 'a/b/'", "rules:4: read_only_paths: \"a/b/\" lies in"},
      {"read_only = 'yes'", "rules:3: read_only: the value must be true or false"},
      {"certificate = 'desktop-17'", "rules:3: certificate: \"desktop-17\" is not a subject"},
      {"certificate = 'CN = a'", "rules:3: certificate: \"CN = a\" is not a subject"},
      {"certificate = 'CN=a '", "rules:3: certificate: \"CN=a \" is not a subject"},
      {"certificate = 'CN=a,O=Firm,Ltd'", "rules:3: certificate: \"CN=a,O=Firm,Ltd\" is not a"},
      {"certificate = 'CN=a,S=Bavaria'", "rules:3: certificate: \"CN=a,S=Bavaria\" is not a"},
      {"certificate = 'laptop-*'", "rules:3: certificate: \"laptop-*\" is not a subject"},
      {"certificate = 'DNS:a '", "rules:3: certificate: \"DNS:a \" is not a subject"},
      {"[[client]]\nread_only = true", "rules:3: client: a rule needs the key certificate or"},
      {"[[client]]\nnetwork = 'office'", "rules:4: network: invalid network"},
  };
  for (const auto& [lines, expected_message] : test_cases) {
    const auto rules = parse_client_rule_text("[[client]]\nnetwork = '::1'\n" + lines, "rules");
    EXPECT_THAT(rules ? "" : rules.error(), HasSubstr(expected_message));
  }
  EXPECT_THAT(parse_client_rule_text("[client]", "rules").error(), HasSubstr("[[client]]"));
}

TEST(RuleParserTest, FirstMatchingRuleApplies) {
  const auto rules = parse_client_rule_text(R"(
    client = [
      {map_to_user = 1, certificate = "CN=backup", network = "192.0.2.9"},
      {map_to_user = 2, certificate = "CN=laptop-*,O=Firm\\, Ltd"},
      {map_to_user = 3, certificate = ["CN=desktop-1", "CN=laptop-1,O=Firm\\, Ltd"]},
      {map_to_user = 4, network = ["192.0.2.0/24", "unix:/run/a.sock"]},
      {map_to_user = 5, certificate = "*"},
    ])",
                                            "rules")
                         .value();
  const struct {
    const char* address;
    const char* subject;
    uint32_t expected_uid;
  } test_cases[] = {
      {"192.0.2.9", "CN=backup", 1},
      {"192.0.2.8", "CN=backup", 4},
      {"192.0.2.9", "", 4},
      {"192.0.2.8", "CN=laptop-1,O=Firm\\, Ltd", 2},
      {"192.0.2.8", "CN=desktop-1", 3},
      {"198.51.100.1", "CN=desktop-17", 5},
      {"198.51.100.1", "", 0},
      {"unix:/run/a.sock", "", 4},
      {"unix:/run/b.sock", "", 0},
  };
  for (const auto& [address, subject, expected_uid] : test_cases) {
    const Endpoint endpoint = parse_endpoint(address).value();
    const ClientRule* rule =
        rules.find_rule({resolve_endpoint(endpoint)->front(), endpoint.unix_path, subject});
    EXPECT_EQ(rule != nullptr ? rule->accounts.mapped_user : "0", std::to_string(expected_uid))
        << address << " " << subject;
  }
}

}  // namespace
}  // namespace rangefs
