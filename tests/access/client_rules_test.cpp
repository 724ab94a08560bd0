// Client rules, their reload and the audit log, on a server process.

#include "access/access_fixture.h"

namespace rangefs {
namespace {

using client::File;
using testing::ElementsAre;
using testing::HasSubstr;

class ClientRulesTest : public AccessFixture {
 protected:
  ClientRulesTest() {
    create_directory("/", "clients");
    for (const char* name : {"acme", "acme2", "templates"}) create_directory("/clients", name);
    for (const char* path : {"top", "clients/acme/a", "clients/acme2/a", "clients/templates/a"})
      create_file(path);
    create_file("payroll", {.mode = 0660, .uid = 1001, .gid = 501});
  }

  void apply_rule(const std::string& keys) {
    apply_settings("[[client]]\nnetwork = '127.0.0.1'\n" + keys);
  }
  std::unique_ptr<client::Client> connect_with_rule(const std::string& keys) {
    apply_rule(keys);
    return connect_client({.credentials = {{1000, 500}}}).value();
  }
  static std::vector<std::string> list_names(client::Client& client,
                                             const client::Handle& directory) {
    const auto page = client.read_directory(directory, 0).value();
    std::vector<std::string> names;
    names.reserve(page.entries.size());
    for (const auto& entry : page.entries) names.push_back(entry.name);
    return names;
  }
};

TEST_F(ClientRulesTest, CallerWithoutAPermittedGroupIsNotInGroupNobody) {
  create_file("squashed", {.mode = 0660, .uid = 65534, .gid = 65534});
  for (const char* rule : {"users = 1000\ngroups = 777", "map_to_user = 1017"}) {
    EXPECT_EQ(get_errno(connect_with_rule(rule)->open("squashed")), EACCES) << rule;
  }
}

TEST_F(ClientRulesTest, UnmatchedClientGetsNothing) {
  EXPECT_EQ(get_errno(connect_client()), EACCES);
  EXPECT_TRUE(is_nfs_server_responding(server_->get_address()));
  EXPECT_TRUE(wait_for_audit_event({{"reason", "no client rule matches"}}));
}

TEST_F(ClientRulesTest, LimitsUsersAndGroups) {
  const auto client = connect_with_rule("users = ['990-1000']\ngroups = 500");
  EXPECT_TRUE(client->open("top"));
  for (const client::Credentials& claimed :
       {client::Credentials{1001, 500}, {1000, 501}, {1000, 500, {501}}, {0, 0}}) {
    EXPECT_EQ(get_errno(client->open("payroll", {.caller = claimed})), EACCES);
  }
  EXPECT_EQ(get_errno(client->open("top", {.caller = {{1001}}})), EACCES);
  EXPECT_TRUE(wait_for_audit_event({{"event", "access_refused"},
                                    {"path", "/payroll"},
                                    {"claimed_uid", 1001},
                                    {"reason", "the client's rule does not list this user"}}));
  EXPECT_TRUE(
      wait_for_audit_event({{"path", "/payroll"}, {"uid", 1000}, {"reason", "file permissions"}}));
  // A mount connects as root.
  EXPECT_TRUE(connect_client().value()->open("top", {.caller = {{1000}}}));
}

TEST_F(ClientRulesTest, MapsEveryClaimToOneUser) {
  const auto client = connect_with_rule("map_to_user = 1017\nmap_to_groups = [517, 518]");
  const auto attributes = client->open("new", kCreate).value().get_node().attributes;
  EXPECT_EQ(attributes.uid, 1017);
  EXPECT_EQ(attributes.gid, 517);
  EXPECT_EQ(get_errno(client->open("payroll", {.caller = {{1001, 501}}})), EACCES);
}

TEST_F(ClientRulesTest, BackupHostReadsEverythingAndChangesNothing) {
  apply_rule("root_squash = false\nread_only = true");
  const auto client = connect_client().value();
  const File file = client->open("payroll", kReadOnly).value();
  EXPECT_EQ(read_byte(file).value(), 1);
  EXPECT_TRUE(file.lock({.type = client::LockType::kShared}));
  const auto root = get_handle("/");
  const auto payroll = file.get_node().handle;
  EXPECT_EQ(get_errno(client->check_access(payroll, W_OK)), EACCES);
  for (const int error :
       {get_errno(client->open("payroll")), get_errno(client->open("new", kCreate)),
        get_errno(client->set_attributes(payroll, {.size = 0})),
        get_errno(client->set_attributes(payroll, {.mode = 0666})),
        get_errno(client->create_node(root, "new", {})),
        get_errno(client->create_link(payroll, root, "new")),
        get_errno(client->rename(root, "top", root, "new")),
        get_errno(client->remove(root, "top"))}) {
    EXPECT_EQ(error, EROFS);
  }
  apply_rule("read_only = true");
  EXPECT_EQ(get_errno(connect_client().value()->open("payroll", kReadOnly)), EACCES);
}

TEST_F(ClientRulesTest, ReachesOnlyItsSubtreesEvenWithAFilehandle) {
  const auto client =
      connect_with_rule("paths = 'clients/acme/'\nread_only_paths = '/clients/templates'");
  EXPECT_TRUE(write_byte(client->open("clients/acme/new", kCreate).value()));
  EXPECT_TRUE(client->open("clients/templates/a", kReadOnly));
  EXPECT_THAT(list_names(*client, get_handle("/")), ElementsAre("clients"));
  EXPECT_THAT(list_names(*client, get_handle("clients")), ElementsAre("acme", "templates"));

  const auto acme = get_handle("clients/acme");
  const auto other = get_handle("clients/acme2");
  const auto other_file = get_handle("clients/acme2/a");
  for (const int error :
       {get_errno(client->open("top")), get_errno(client->resolve_path("absent")),
        get_errno(client->open("clients/acme2/a")), get_errno(client->open("clients/new", kCreate)),
        get_errno(client->open_handle(other_file, kReadOnly)),
        get_errno(client->open_at(other, "a")), get_errno(client->get_attributes(other_file)),
        get_errno(client->set_attributes(other_file, {.size = 0})),
        get_errno(client->read_directory(other, 0)),
        get_errno(client->create_link(other_file, acme, "link")),
        get_errno(client->rename(other, "a", acme, "moved")),
        get_errno(client->rename(acme, "a", other, "moved")),
        get_errno(client->rename(get_handle("/"), "clients", acme, "moved"))}) {
    EXPECT_EQ(error, EACCES);
  }
  EXPECT_EQ(get_errno(client->create_link(get_handle("clients/templates/a"), acme, "link")), EROFS);
}

TEST_F(ClientRulesTest, RightsFollowTheCurrentPath) {
  const auto client = connect_with_rule("paths = '/clients/acme'");
  const File removed = client->open("clients/acme/removed", kCreate).value();
  const File moved = client->open("clients/acme/a", {.want_delegation = false}).value();
  ASSERT_TRUE(moved.lock(kTryLock));
  ASSERT_TRUE(root_->remove(get_handle("clients/acme"), "removed"));
  ASSERT_TRUE(root_->rename(get_handle("clients/acme"), "a", get_handle("/"), "a"));
  EXPECT_TRUE(write_byte(removed));
  EXPECT_EQ(get_errno(write_byte(moved)), EACCES);
  EXPECT_TRUE(moved.unlock(kTryLock.range));
  ASSERT_TRUE(root_->create_link(get_handle("a"), get_handle("clients/acme"), "link"));
  EXPECT_TRUE(write_byte(moved));
}

TEST_F(ClientRulesTest, ClientThatLosesAPathKeepsItsLocksUntilItReleasesThem) {
  const auto client = connect_with_rule("");
  const File recalled = client->open("top").value();
  const File reclaimed = client->open("clients/acme2/a").value();
  ASSERT_TRUE(recalled.lock(kTryLock) && reclaimed.lock(kTryLock));
  write_settings("[[client]]\nnetwork = '127.0.0.1'\npaths = '/clients/acme'");
  server_->get_process().send_signal(SIGHUP);
  ASSERT_TRUE(wait_until([&] { return get_errno(write_byte(recalled)) == EACCES; }));
  EXPECT_EQ(get_errno(root_->open("top").value().lock(kTryLock)), EAGAIN);
  server_->restart();
  for (const auto& [path, file] : {std::pair{"top", recalled}, {"clients/acme2/a", reclaimed}}) {
    const File other = root_->open(path).value();
    EXPECT_EQ(get_errno(other.lock(kTryLock)), EAGAIN) << path;
    EXPECT_TRUE(file.close());
    EXPECT_TRUE(other.lock(kTryLock));
  }
}

TEST_F(ClientRulesTest, InvalidSettingsChangeNothing) {
  const auto client = connect_with_rule("paths = '/clients/acme'");
  write_settings("[[client]]\nnetwork = '127.0.0.1'\nread_only = 1");
  server_->get_process().send_signal(SIGHUP);
  EXPECT_TRUE(wait_for_audit_event({{"event", "reload_failed"}}));
  EXPECT_THAT(call_command("health").value()["warnings"].dump(),
              HasSubstr("serve.toml:3: read_only"));
  EXPECT_THAT(call_command("reload").error(), HasSubstr("serve.toml:3: read_only"));
  EXPECT_EQ(get_errno(connect_client().value()->open("top")), EACCES);

  write_settings("max_clients = 5\n[[client]]\nnetwork = '127.0.0.1'\npaths = '/clients/acme'");
  const AdminJson result = call_command("reload").value();
  EXPECT_EQ(result["closed_connections"], 0);
  EXPECT_EQ(result["needs_restart"], AdminJson::array({"max_clients"}));
  EXPECT_TRUE(client->open("clients/acme/a"));
  EXPECT_EQ(client->get_statistics().reconnect_count, 0);
}

TEST_F(ClientRulesTest, AuditsWhoChangedAFile) {
  const auto client = connect_with_rule("");
  const auto acme = get_handle("clients/acme");
  const File file = client->open("clients/acme/b\n", kCreate).value();
  ASSERT_TRUE(file.set_size(100) && file.set_size(10));
  ASSERT_TRUE(client->set_attributes(file.get_node().handle, {.mode = 0600}));
  ASSERT_TRUE(client->open("top", {.truncate = true}));
  ASSERT_TRUE(client->rename(acme, "b\n", acme, "a"));
  ASSERT_TRUE(client->remove(acme, "a"));
  ASSERT_TRUE(client->remove(get_handle("clients"), "acme"));
  ASSERT_TRUE(wait_for_audit_event({{"event", "remove"}, {"path", "/clients/acme"}}));

  std::vector<std::string> summaries;
  for (const AdminJson& event : find_audit_events({{"uid", 1000}})) {
    summaries.push_back(event["event"].get<std::string>() + " " + event["path"].get<std::string>());
    EXPECT_THAT(event["client_owner"].dump(), HasSubstr("access_test"));
  }
  EXPECT_THAT(summaries, ElementsAre("truncate /clients/acme/b\n", "permissions /clients/acme/b\n",
                                     "truncate /top", "rename /clients/acme/b\n",
                                     "remove /clients/acme/a", "remove /clients/acme"));
  EXPECT_TRUE(wait_for_audit_event({{"old_size", 100}, {"new_size", 10}}));
  EXPECT_TRUE(wait_for_audit_event({{"new_path", "/clients/acme/a"}, {"replaced_file", true}}));
  EXPECT_TRUE(wait_for_audit_event({{"new", {{"mode", "0600"}, {"uid", 1000}, {"gid", 500}}}}));
}

TEST_F(ClientRulesTest, CountsRepeatedAndExcessRefusals) {
  auto client = connect_with_rule("paths = '/clients'");
  for (int index = 0; index < 1200; ++index) {
    ASSERT_FALSE(client->open("top"));
    ASSERT_FALSE(client->open(std::to_string(index)));
  }
  client.reset();
  root_.reset();
  server_->terminate();
  const auto events = find_audit_events({{"event", "access_refused"}});
  int total_count = 0;
  for (const AdminJson& event : events) total_count += event["count"].get<int>();
  EXPECT_EQ(total_count, 2400);
  EXPECT_LT(events.size(), 1500);
}

}  // namespace
}  // namespace rangefs
