#include "base/acl.h"

#include <gmock/gmock.h>

#include "base/file_security.h"

namespace rangefs {
namespace {

TEST(AclTest, OrdersEntriesAndAddsAMissingMask) {
  const Acl acl = Acl::parse_text("o::-,g:20:rx\nu:7:w,u::rw,g::r,").value();
  EXPECT_EQ(acl.format_text(), "user::rw-,user:7:-w-,group::r--,group:20:r-x,mask::rwx,other::---");
  EXPECT_EQ(acl.get_mode(), 0670);
  EXPECT_EQ(Acl::decode_xattr(acl.encode_xattr()).value(), acl);
  EXPECT_FALSE(Acl::parse_text("").value());
}

TEST(AclTest, NamesTheFaultOfMalformedText) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"user::rw-,group::r--", "no other:: entry"},
      {"u::r,g::r,o::r,u:kim:r", "\"u:kim:r\" is not TYPE:[NUMERIC_ID]:PERMISSIONS"},
      {"u::r,g::r,o::rwq", "\"o::rwq\" is not"},
      {"u::r,g::r,o:5:r", "\"o:5:r\" is not"},
      {"u::r,g::r,o::r,u:4294967296:r", "is not"},
      {"u::r,g::r,o::r,u:4294967295:r", "id=4294967295"},
      {"u::r,g::r,o::r,u:5:r,u:5:w", "second entry beside user:5:"},
  };
  for (const auto& [text, expected_message] : test_cases) {
    const Acl::Result acl = Acl::parse_text(text);
    ASSERT_FALSE(acl) << text;
    EXPECT_EQ(acl.error().error_number, EINVAL);
    EXPECT_THAT(acl.error().message, testing::HasSubstr(expected_message));
  }
}

TEST(AclTest, RefusesMoreThanTheMaximumOfEntries) {
  std::string text = "u::r,g::r,m::r,o::r";
  for (size_t id = 4; id < Acl::kMaxEntryCount; ++id) text += ",u:" + std::to_string(id) + ":r";
  EXPECT_LE(Acl::parse_text(text).value().encode_xattr().size(), 4096);
  EXPECT_EQ(Acl::parse_text(text + ",g:1:r").error().error_number, E2BIG);
}

TEST(AclTest, AModeReplacesTheMaskOrElseTheOwningGroup) {
  EXPECT_EQ(Acl::parse_text("u::rw,u:7:rw,g::rw,o::r")->apply_mode(0740).format_text(),
            "user::rwx,user:7:rw-,group::rw-,mask::r--,other::---");
  EXPECT_EQ(make_mode_acl(04751).format_text(), "user::rwx,group::r-x,other::--x");
}

TEST(AclTest, TheNarrowedModeKeepsOnlyTheAccessThatEveryUserOfAClassHas) {
  constexpr uint32_t kOwner = 100;
  const std::pair<std::string, uint32_t> test_cases[] = {
      {"u:1:rwx,m::rwx", 0664}, {"u:1:-,m::rw", 0600}, {"u:1:r,m::rw", 0644},
      {"u:100:-,m::rw", 0664},  {"g:1:-,m::rw", 0660}, {"g:1:rw,m::w", 0620}};
  for (const auto& [entries, expected_mode] : test_cases) {
    const Acl acl = Acl::parse_text("u::rw,g::rw,o::r," + entries).value();
    EXPECT_EQ(get_narrowed_mode({S_ISGID | acl.get_mode(), kOwner, 0, acl}),
              S_ISGID | expected_mode)
        << entries;
  }
}

}  // namespace
}  // namespace rangefs
