// ACLs and extended attributes, with the standard tools.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "mount/support/mount_fixture.h"
#include "rangefs/client.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kClerk = 1017;
constexpr gid_t kTeam = 500;

class MountAclTest : public TwoMountFixture {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "requires root";
    TwoMountFixture::SetUp();
  }

  static std::string run_shell(const fs::path& directory, const std::string& script) {
    const CommandResult result = run_command({"/bin/sh", "-ec", "cd \"$0\"; " + script, directory});
    EXPECT_EQ(result.exit_code, 0) << script << ": " << result.output;
    return result.output;
  }
  Agent& start_clerk() {
    Agent& agent = start_agent();
    agent.set_credentials(kClerk, kTeam);
    return agent;
  }
  /// Returns 0 or the negated errno.
  static int try_open(Agent& agent, const fs::path& path, int flags = O_RDONLY) {
    const int descriptor = agent.open_file(path, flags);
    return descriptor < 0 ? descriptor : agent.close_file(descriptor);
  }
};

TEST_F(MountAclTest, AChangeOnOneMountAppliesAtOnceToTheCachedPathsOfAnother) {
  run_shell(
      first_,
      "mkdir -m 755 books books/2026; echo x >books/2026/ledger; chmod 600 books/2026/ledger");
  Agent& clerk = start_clerk();
  const fs::path path = second_ / "books/2026/ledger";
  for (int iteration = 0; iteration < 3; ++iteration) {
    EXPECT_EQ(try_open(clerk, path), -EACCES);
    run_shell(first_, "setfacl -m u:1017:r books/2026/ledger");
    EXPECT_EQ(try_open(clerk, path), 0);
    EXPECT_EQ(try_open(clerk, path, O_RDWR), -EACCES);
    run_shell(first_, "setfacl -m g:500:r books");
    EXPECT_EQ(try_open(clerk, path), -EACCES);
    EXPECT_EQ(try_open(clerk, second_ / "books/absent"), -EACCES);
    run_shell(first_, "setfacl -b books");
    EXPECT_EQ(try_open(clerk, path), 0);
    run_shell(first_, "setfacl -x u:1017 books/2026/ledger");
  }
}

TEST_F(MountAclTest, AnAclProtectsAFifoWhoseOpenSendsNoRequest) {
  run_shell(first_, "mkfifo -m 666 pipe");
  Agent& clerk = start_clerk();
  const fs::path without_acls = start_mount(server_->get_address(), "noacl").get_mountpoint();
  for (const fs::path& mount : {second_, without_acls})
    EXPECT_EQ(try_open(clerk, mount / "pipe", O_RDWR), 0);
  run_shell(first_, "setfacl -m u:1017:r pipe");
  for (const fs::path& mount : {second_, without_acls})
    EXPECT_EQ(try_open(clerk, mount / "pipe", O_RDWR), -EACCES);
}

TEST_F(MountAclTest, AMountThatKnowsOnlyModesCannotUseItsCacheToBypassAnAcl) {
  run_shell(
      first_,
      "mkdir -m 755 books books/2026; echo x >books/2026/ledger; chmod 644 books/2026/ledger");
  const fs::path path = start_mount(server_->get_address(), "noacl").get_path("books/2026/ledger");
  Agent& clerk = start_clerk();
  EXPECT_EQ(try_open(clerk, path), 0);
  run_shell(first_, "setfacl -m u:1017:- books");
  EXPECT_EQ(read_text_file(path), "x\n");
  EXPECT_EQ(try_open(clerk, path), -EACCES);
}

TEST_F(MountAclTest, TheKernelsCopyOfAnAclIsNotUsedUnderANewName) {
  run_shell(first_, "touch old; chmod 600 old; setfacl -m u:1017:r,u:1018:r old");
  Agent& clerk = start_clerk();
  EXPECT_EQ(clerk.make_call(SYS_faccessat, {AT_FDCWD, (second_ / "old").native(), R_OK}), 0);
  run_shell(first_, "setfacl -x u:1017 old; mv old new");
  EXPECT_EQ(clerk.make_call(SYS_faccessat, {AT_FDCWD, (second_ / "new").native(), R_OK}), -EACCES);
}

TEST_F(MountAclTest, ToolsCopyATreeToAndFromAMountWithoutLoss) {
  const TemporaryDirectory local;
  const std::string describe =
      "find . | sort | xargs getfacl -n; find . | sort | xargs getfattr -d";
  const std::string create =
      "umask 077; mkdir -p tree/inbox; cd tree; touch plain ledger; setfacl -m u:1017:rw,g:500:r "
      "ledger; "
      "setfacl -m u:1017:rx -m d:g:500:rwx,d:o::r inbox; setfattr -n user.reviewer -v kim ledger "
      "inbox; "
      "touch inbox/new; mkdir inbox/old; mkfifo inbox/pipe; chmod g-w inbox/new; ";
  const std::string expected = run_shell(local.get_path(), create + describe);
  EXPECT_THAT(expected, testing::HasSubstr("default:group:500:rwx"));
  EXPECT_EQ(run_shell(first_, create + describe), expected);
  run_shell(local.get_path(), fmt::format("cp -a tree {0}/cp; rsync -aAX tree/ {0}/rsync; "
                                          "cp -a {1}/tree cp; rsync -aAX {1}/tree/ rsync",
                                          first_.native(), second_.native()));
  for (const fs::path& directory : {second_, fs::path{local.get_path()}}) {
    for (const char* name : {"cp", "rsync"})
      EXPECT_EQ(run_shell(directory / name, describe), expected) << name;
  }
}

TEST_F(MountAclTest, ExtendedAttributesHaveStatedLimitsAndSurviveACrash) {
  const fs::path path = first_ / "ledger";
  write_text_file(path, "");
  const auto set_attribute = [&](const char* name, size_t size) {
    return setxattr(path.c_str(), name, std::string(size, 'x').data(), size, 0) == 0 ? 0 : errno;
  };
  EXPECT_EQ(set_attribute("user.first", 60'000), 0);
  EXPECT_EQ(set_attribute("user.second", 6'000), ENOSPC);
  EXPECT_EQ(set_attribute("trusted.first", 1), EOPNOTSUPP);
  run_shell(first_, "setfacl -m u:1017:r ledger");
  server_->restart();
  const fs::path other_path = second_ / "ledger";
  EXPECT_EQ(getxattr(other_path.c_str(), "user.first", nullptr, 0), 60'000);
  std::array<char, 100> buffer{};
  EXPECT_EQ(getxattr(other_path.c_str(), "user.first", buffer.data(), buffer.size()), -1);
  EXPECT_EQ(errno, ERANGE);
  EXPECT_THAT(run_shell(second_, "getfacl -n ledger"), testing::HasSubstr("user:1017:r--"));
}

TEST_F(MountAclTest, TheLongestAclsCanBeListedAndInherited) {
  std::string text = "u::rwx,g::-,m::rwx,o::-";
  for (uid_t id = kClerk; id < kClerk + 496; ++id) text += fmt::format(",u:{}:rwx", id);
  const auto library = client::Client::connect({.addresses = {server_->get_address()}}).value();
  ASSERT_TRUE(library->create_path("books", {}));
  ASSERT_TRUE(library->set_path_attributes("books", {.access_acl = text, .default_acl = text}));
  const auto page = library->read_directory(library->resolve_path("/")->handle, 0, 1024).value();
  EXPECT_THAT(page.entries.at(0).node.attributes.default_acl, testing::HasSubstr("user:1512:rwx"));
  run_shell(first_, "touch books/ledger");
  EXPECT_EQ(try_open(start_clerk(), second_ / "books/ledger", O_RDWR), 0);
  EXPECT_THAT(run_shell(second_, "ls -l books"), testing::HasSubstr("-rw-rw----+"));
}

}  // namespace
}  // namespace rangefs
