// State that a client got under rights that it has lost, on a server process.

#include <thread>

#include "access/access_fixture.h"

namespace rangefs {
namespace {

using client::File;

const client::LockRequest kOtherLock{.range = {8192, 4096}, .timeout = client::kNoWait};

class WithdrawnAccessTest : public AccessFixture {
 protected:
  WithdrawnAccessTest() {
    for (const char* name : {"own", "shared", "private"}) create_directory("/", name);
    create_directory("/shared", "year");
    for (const char* path : {"own/ledger", "shared/year/ledger"}) create_file(path);
    apply_settings(format_rule("paths = ['/own', '/shared']"));
    client_ = connect_client({.credentials = {{1000, 500}}}).value();
  }

  static std::string format_rule(const std::string& keys) {
    return "[[client]]\nnetwork = '127.0.0.1'\n" + keys;
  }

  /// The errno of a lock that is released at once.
  static int try_other_lock(const File& file) {
    const int error = get_errno(file.lock(kOtherLock));
    return error != 0 ? error : get_errno(file.unlock(kOtherLock.range));
  }

  /// Returns once the client grants the file's locks locally, and holds one.
  File open_and_lock(const std::string& path) {
    File file = client_->open(path).value();
    const uint64_t initial_count = client_->get_statistics().local_lock_count;
    EXPECT_TRUE(wait_until([&] {
      return try_other_lock(file) == 0 &&
             client_->get_statistics().local_lock_count > initial_count;
    }));
    EXPECT_TRUE(file.lock(kTryLock));
    EXPECT_TRUE(read_byte(file));
    return file;
  }

  /// `file`, now at `path`, gets no new lock, and keeps the one from `open_and_lock`.
  void expect_only_old_lock(const File& file, const std::string& path, int expected_error) {
    ASSERT_TRUE(wait_until([&] { return try_other_lock(file) == expected_error; }));
    EXPECT_EQ(get_errno(read_byte(file)), expected_error == EROFS ? 0 : expected_error);
    const File other = root_->open(path).value();
    EXPECT_EQ(get_errno(other.lock(kTryLock)), EAGAIN);
    EXPECT_TRUE(file.unlock(kTryLock.range));
    EXPECT_TRUE(other.lock({.range = kTryLock.range, .timeout = kTestTimeout}));
  }

  void replace_file(const std::string& directory) {
    create_file(directory + "/new");
    ASSERT_TRUE(root_->rename(get_handle(directory), "new", get_handle(directory), "ledger"));
  }

  std::unique_ptr<client::Client> client_;
};

struct RuleChange {
  const char* name;
  const char* keys;
  int expected_error;
};

/// The flags: whether the client has only ranges, and whether the rule changes in a restart.
class ChangedRuleTest : public WithdrawnAccessTest,
                        public testing::WithParamInterface<std::tuple<RuleChange, bool, bool>> {};

TEST_P(ChangedRuleTest, EndsLocalLockingAndCaching) {
  const auto [change, has_ranges, is_restart] = GetParam();
  const std::string path = "shared/year/ledger";
  std::optional<File> second_user;
  if (has_ranges) second_user = root_->open(path, {.want_delegation = false}).value();
  const File file = open_and_lock(path);
  if (is_restart) {
    write_settings(format_rule(change.keys));
    server_->restart();
  } else {
    apply_settings(format_rule(change.keys));
  }
  expect_only_old_lock(file, path, change.expected_error);
}

INSTANTIATE_TEST_SUITE_P(
    Rules, ChangedRuleTest,
    testing::Combine(testing::Values(RuleChange{"Path", "paths = '/own'", EACCES},
                                     RuleChange{"ReadOnly", "read_only = true", EROFS},
                                     RuleChange{"User", "users = 7\ngroups = 500", EACCES}),
                     testing::Bool(), testing::Bool()),
    [](const auto& test) {
      return std::string{std::get<0>(test.param).name} +
             (std::get<1>(test.param) ? "Ranges" : "File") +
             (std::get<2>(test.param) ? "Restart" : "Reload");
    });

TEST_F(WithdrawnAccessTest, ReloadRecallsOnlyTheLostPaths) {
  const File own = open_and_lock("own/ledger");
  const File lost = open_and_lock("shared/year/ledger");
  apply_settings(format_rule("paths = '/own'"));
  expect_only_old_lock(lost, "shared/year/ledger", EACCES);
  EXPECT_EQ(client_->get_statistics().recall_count, 1);
}

TEST_F(WithdrawnAccessTest, LockThatWaitsDuringAReloadIsRefused) {
  const File holder = root_->open("shared/year/ledger", {.want_delegation = false}).value();
  ASSERT_TRUE(holder.lock(kTryLock));
  const File file = client_->open("shared/year/ledger", {.want_delegation = false}).value();
  const std::jthread waiter{[&] {
    EXPECT_EQ(get_errno(file.lock({.range = kTryLock.range, .timeout = kTestTimeout})), EACCES);
  }};
  EXPECT_TRUE(wait_until([&] { return !call_command("locks").value()["waiters"].empty(); }));
  apply_settings(format_rule("paths = '/own'"));
  EXPECT_TRUE(holder.unlock(kTryLock.range));
}

TEST_F(WithdrawnAccessTest, MovingTheDirectoryEndsLocalLocking) {
  const File file = open_and_lock("shared/year/ledger");
  ASSERT_TRUE(root_->rename(get_handle("shared"), "year", get_handle("private"), "year"));
  expect_only_old_lock(file, "private/year/ledger", EACCES);
}

TEST_F(WithdrawnAccessTest, MovingAnAncestorOfTheSubtreeEndsLocalLocking) {
  apply_settings(format_rule("paths = '/shared/year'"));
  const File file = open_and_lock("shared/year/ledger");
  ASSERT_TRUE(root_->rename(get_handle("/"), "shared", get_handle("/"), "archive"));
  expect_only_old_lock(file, "archive/year/ledger", EACCES);
}

TEST_F(WithdrawnAccessTest, MovingTheFileEndsItsRanges) {
  const File second_user = root_->open("shared/year/ledger", {.want_delegation = false}).value();
  const File file = open_and_lock("shared/year/ledger");
  ASSERT_TRUE(root_->rename(get_handle("shared/year"), "ledger", get_handle("private"), "ledger"));
  expect_only_old_lock(file, "private/ledger", EACCES);
}

TEST_F(WithdrawnAccessTest, RemovingTheReachableLinkEndsLocalLocking) {
  ASSERT_TRUE(root_->create_link(get_handle("own/ledger"), get_handle("private"), "ledger"));
  const File file = open_and_lock("own/ledger");
  ASSERT_TRUE(client_->remove(get_handle("own"), "ledger"));
  expect_only_old_lock(file, "private/ledger", EACCES);
}

TEST_F(WithdrawnAccessTest, FileWithoutANameHasTheRightsOfItsLastPath) {
  const File own = client_->open("own/ledger", {.want_delegation = false}).value();
  const File lost = client_->open("shared/year/ledger", {.want_delegation = false}).value();
  const File writer = root_->open("shared/year/ledger").value();
  apply_settings(format_rule("paths = '/own'"));
  replace_file("own");
  replace_file("shared/year");
  for (const bool is_restarted : {false, true}) {
    SCOPED_TRACE(is_restarted);
    if (is_restarted) server_->restart();
    ASSERT_TRUE(write_byte(writer));
    EXPECT_EQ(get_errno(read_byte(lost)), EACCES);
    EXPECT_EQ(get_errno(write_byte(lost)), EACCES);
    EXPECT_TRUE(write_byte(own));
  }
  apply_settings(format_rule("paths = '/private'\nread_only_paths = '/own'"));
  EXPECT_TRUE(read_byte(own));
  EXPECT_EQ(get_errno(write_byte(own)), EROFS);
}

}  // namespace
}  // namespace rangefs
