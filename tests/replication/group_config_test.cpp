#include "replication/transport/group_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "support/files.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

class GroupConfigTest : public testing::Test {
 protected:
  GroupConfigTest() { write_secret(secret_ + "\n"); }

  void write_secret(const std::string& text) {
    write_text_file(directory_.get_path("group.key"), text);
    permissions(directory_.get_path() / "group.key", std::filesystem::perms::owner_all);
  }
  tl::expected<GroupConfig, std::string> load_text(const std::string& text) {
    write_text_file(directory_.get_path("group.toml"), text);
    return load_group_config(directory_.get_path("group.toml"));
  }

  const TemporaryDirectory directory_;
  const std::string secret_ = std::string(32, 's');
  const std::string example_ = read_text_file(RANGEFS_EXAMPLE_DIRECTORY "/group.toml");
};

TEST_F(GroupConfigTest, LoadsTheExampleAlsoWithByteOrderMarkAndCrlf) {
  write_secret("\xEF\xBB\xBF" + secret_ + "\r\n");
  const auto config = load_text("\xEF\xBB\xBF" + absl::StrReplaceAll(example_, {{"\n", "\r\n"}}));
  ASSERT_TRUE(config) << config.error();
  EXPECT_EQ(config->secret, secret_);
  EXPECT_EQ(config->etcd.endpoints.size(), 3);
  EXPECT_EQ(format_endpoint(config->find_member("b")->listen_address), "192.0.2.2:2050");
  EXPECT_EQ(config->find_member("b")->nfs_address, "192.0.2.2:2049");
}

TEST_F(GroupConfigTest, NamesTheInvalidKey) {
  const struct {
    const char* original;
    const char* replacement;
    const char* expected_message;
  } test_cases[] = {
      {"name = \"ledgers\"", "", "name must be a non-empty string"},
      {"ledgers", "a/b", "name must have at most 64 letters"},
      {"secret_file", "secret", "secret is unknown"},
      {"\"group.key\"", "\"absent\"", "cannot be read"},
      {"[etcd]", "primary_lease_milliseconds = 5\n[etcd]", "primary_lease_milliseconds must be"},
      {"[etcd]", "standby_timeout_milliseconds = 900\n[etcd]", "must be at most half"},
      {"[etcd]", "[etcd", "group.toml:10:"},
      {"[etcd]", "commit = 'most'\n[etcd]", R"(commit must be "all" or "majority")"},
      {"http://192.0.2.1", "192.0.2.1", "etcd.endpoints has \"192.0.2.1:2379\""},
      {"\"b\"", "\"a\"", "member[1].name repeats \"a\""},
      {"2.3:2050", "2.1:2050", "member[2].address repeats that of a"},
      {"2.3:2050", "2.3:99999", "member[2].address is invalid"},
  };
  for (const auto& [original, replacement, expected_message] : test_cases) {
    const auto config = load_text(absl::StrReplaceAll(example_, {{original, replacement}}));
    ASSERT_FALSE(config) << expected_message;
    EXPECT_THAT(config.error(), HasSubstr(expected_message));
  }
}

TEST_F(GroupConfigTest, RejectsAShortOrWorldReadableSecret) {
  permissions(directory_.get_path() / "group.key", std::filesystem::perms::others_read,
              std::filesystem::perm_options::add);
  EXPECT_THAT(load_text(example_).error(), HasSubstr("accessible to all users"));
  write_secret("short");
  EXPECT_THAT(load_text(example_).error(), HasSubstr("at least 32 characters"));
}

}  // namespace
}  // namespace rangefs
