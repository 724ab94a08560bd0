#include "state/authorization/authorizer.h"
#include "state/protocol_fixture.h"
#include "wire/extensions.h"
#include "wire/nfs4_acl.h"

namespace rangefs::nfs {
namespace {

constexpr uint32_t kOwner = 1000;

Acl parse_acl(std::string_view text) { return Acl::parse_text(text).value(); }

TEST(AclEvaluationTest, AFullListOfGroupsMayLackAnyHigherGroup) {
  AuthSys credential{.uid = 7, .gid = 100};
  while (credential.groups.size() < AuthSys::kMaxGroupCount)
    credential.groups.push_back(100 + credential.groups.size());
  const auto may_read = [&](uint32_t gid, std::string_view acl) {
    const FileSecurity file{
        .mode = 0604, .uid = kOwner, .gid = gid, .acl = acl.empty() ? Acl{} : parse_acl(acl)};
    return Authorizer::check_access(make_credentials(credential), file, kMayRead) == Status::kOk;
  };
  EXPECT_FALSE(may_read(50, "u::rw,g::r,g:9000:-,o::r"));
  EXPECT_FALSE(may_read(9000, ""));
  EXPECT_TRUE(may_read(50, ""));
  EXPECT_TRUE(may_read(50, "u::rw,g::r,g:60:-,g:9000:r,o::r"));
  EXPECT_TRUE(may_read(100, "u::rw,g::r,g:9000:-,o::r"));
  credential.groups.pop_back();
  EXPECT_TRUE(may_read(50, "u::rw,g::r,g:9000:-,o::r"));
}

TEST(AclEvaluationTest, FollowsLinux) {
  const struct {
    const char* description;
    const char* acl;
    Credentials caller;
    AccessMask required;
    bool is_allowed;
  } test_cases[] = {
      {"the owner ignores a named entry",
       "u::r,u:1000:rw,g::rw,o::rw",
       {kOwner, 9},
       kMayWrite,
       false},
      {"the owner ignores the mask", "u::rw,g::-,m::r,o::-", {kOwner, 9}, kMayWrite, true},
      {"a named user", "u::-,u:7:rw,g::-,o::-", {7, 9}, kMayRead | kMayWrite, true},
      {"a masked user", "u::-,u:7:rw,g::-,m::r,o::rw", {7, 9}, kMayWrite, false},
      {"a user before its groups", "u::-,u:7:-,g::rw,o::rw", {7, 50}, kMayRead, false},
      {"the owning group lacks the mask's rights",
       "u::-,u:8:rw,g::r,o::-",
       {7, 50},
       kMayWrite,
       false},
      {"any of the groups", "u::-,g::-,g:60:x,o::-", {7, 50, {60}}, kMaySearch, true},
      {"two groups do not add up",
       "u::-,g::r,g:60:w,o::-",
       {7, 50, {60}},
       kMayRead | kMayWrite,
       false},
      {"a group before others", "u::-,g::r,g:60:-,o::r", {7, 60}, kMayRead, false},
      {"others ignore the mask", "u::-,g::-,m::r,o::w", {7, 9}, kMayWrite, true},
      {"an empty mask disables the entries", "u::-,u:7:-,g::-,o::r", {7, 9}, kMayRead, true},
      {"root", "u::-,u:0:-,g::r,o::-", {0, 0}, kMayWrite, true},
      {"the client's rule", "u::-,u:7:rw,g::-,o::-", {7, 9, {}, kMayRead}, kMayWrite, false},
  };
  for (const auto& [description, text, caller, required, is_allowed] : test_cases) {
    const Acl acl = parse_acl(text);
    EXPECT_EQ(Authorizer::check_access(caller, {acl.get_mode(), kOwner, 50, acl}, required),
              is_allowed ? Status::kOk : Status::kAccess)
        << description;
  }
}

class AclProtocolTest : public ProtocolTest {
 protected:
  FileId create_file(std::string_view name, FileType type, MetadataUpdate metadata) {
    metadata.uid = kOwner;
    return store->create_file(kRootFileId, name, {.type = type, .metadata = metadata})
        ->metadata.file_id;
  }
  static uint32_t send_attributes(TestClient& client, std::string_view name,
                                  const Attributes& attributes) {
    return client.send_request(
        PutRootFhArgs{}, LookupArgs{name},
        SetAttrArgs{.attributes = {attributes.mask, encode_attribute_values(attributes)}});
  }
  static uint32_t send_acl(TestClient& client, std::string_view name, std::string_view text) {
    return send_attributes(
        client, name, {.mask = {Attr::kAcl}, .acl = convert_to_aces({parse_acl(text)}, false)});
  }
  static Attributes get_attributes(TestClient& client, std::string_view name) {
    return client
        .call_server(PutRootFhArgs{}, LookupArgs{name},
                     GetAttrArgs{{Attr::kMode, Attr::kAccessAcl}})
        .get_result<Attributes>(Op::kGetAttr);
  }

  TestClient& owner_ = add_client("owner", kOwner);
  TestClient& clerk_ = add_client("clerk", 7);
};

TEST_F(AclProtocolTest, AChangeRecallsTheDelegationUnderWhichAClientOpensLocally) {
  create_file("ledger", FileType::kRegular, {.access_acl = parse_acl("u::rw,u:7:rw,g::-,o::-")});
  const OpenFile file = clerk_.open_file("ledger");
  ASSERT_TRUE(file.delegation);
  const uint32_t xid = send_acl(owner_, "ledger", "u::rw,u:8:rw,g::-,o::-");
  EXPECT_FALSE(owner_.has_reply(xid));
  EXPECT_EQ(clerk_.take_callbacks().at(0).op, CallbackOp::kRecall);
  EXPECT_EQ(clerk_.return_delegation(file), Status::kOk);
  EXPECT_EQ(owner_.get_reply(xid).status, Status::kOk);
  EXPECT_EQ(clerk_.get_reply(clerk_.send_open("ledger")).status, Status::kAccess);
}

TEST_F(AclProtocolTest, OnlyTheOwnerSetsAnAcl) {
  // Any writer may clear the set-user-ID bit, but not together with an ACL.
  create_file("program", FileType::kRegular, {.mode = 04777});
  const Attributes attributes{
      .mask = {Attr::kAcl, Attr::kMode},
      .acl = convert_to_aces({parse_acl("u::rwx,u:8:-,g::rwx,o::rwx")}, false),
      .mode = 0777};
  EXPECT_EQ(clerk_.get_reply(send_attributes(clerk_, "program", attributes)).status, Status::kPerm);
}

TEST_F(AclProtocolTest, RefusesAMalformedOrMisplacedAcl) {
  create_file("ledger", FileType::kRegular, {.mode = 0600});
  const std::vector<AclEntry> valid{{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kOther}};
  for (const Attributes& attributes :
       {Attributes{.mask = {Attr::kAccessAcl}, .access_acl = {{AclTag::kOwner}}},
        Attributes{.mask = {Attr::kDefaultAcl}, .default_acl = valid},
        Attributes{.mask = {Attr::kModeUmask}}}) {
    EXPECT_EQ(owner_.get_reply(send_attributes(owner_, "ledger", attributes)).status,
              Status::kInval);
  }
  EXPECT_EQ(get_attributes(owner_, "ledger").mode, 0600);
}

TEST_F(AclProtocolTest, ALibraryOf040GetsAModeThatAllowsNoMoreThanTheAcl) {
  create_file("books", FileType::kDirectory, {.access_acl = parse_acl("u::rwx,u:7:r,g::rx,o::rx")});
  EXPECT_EQ(get_attributes(clerk_, "books").mode, 0755);
  ASSERT_EQ(clerk_.call_server(ExtensionsArgs{kAllFeatures & ~kFeatureAcls}).status, Status::kOk);
  EXPECT_EQ(get_attributes(clerk_, "books").mode, 0744);
  ASSERT_EQ(owner_.call_server(ExtensionsArgs{}).status, Status::kOk);
  const Attributes attributes = get_attributes(owner_, "books");
  EXPECT_EQ(attributes.mode, 0755);
  EXPECT_EQ(attributes.access_acl.size(), 5);
}

TEST_F(AclProtocolTest, ARestrictionAboveAVolumeWaitsForItsGroup) {
  create_file("clients", FileType::kDirectory, {.mode = 0755});
  const std::vector<std::string> path{"clients", "east"};
  server->set_remote_volumes({{kReferralVolumeFlag | 1, path, path, {"192.0.2.1"}}});
  constexpr std::string_view kText = "u::rwx,u:7:-,g::rx,o::rx";
  const uint32_t xid = send_acl(owner_, "clients", kText);
  EXPECT_FALSE(owner_.has_reply(xid));
  const ParentRestriction restriction = server->list_parent_restrictions().at(0);
  EXPECT_EQ(restriction.security, (FileSecurity{0755, kOwner, 0, parse_acl(kText)}));
  server->confirm_parent_restriction(restriction.id);
  advance_time(std::chrono::milliseconds{100});
  EXPECT_EQ(owner_.get_reply(xid).status, Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
