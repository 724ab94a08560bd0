// SQLite's WAL mode through real mounts with default options, on any kernel.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "mount/support/mapping.h"
#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

class WalIndexTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    first_ = &start_mount();
    second_ = &start_mount();
  }

  /// Takes SQLite's shared lock on a database in a new process, which then opens the WAL index.
  AgentFile open_index(const MountProcess& mount) {
    const AgentFile database = open_file(mount.get_path());
    struct flock lock {
      .l_type = F_RDLCK, .l_start = 0x4000'0002, .l_len = 510
    };
    EXPECT_EQ(database.agent.make_call(SYS_fcntl, {database.descriptor, F_SETLKW, &lock}), 0);
    return open_file(database.agent, mount.get_path("ledger-shm"));
  }

  MountProcess* first_ = nullptr;
  MountProcess* second_ = nullptr;
};

TEST_F(WalIndexTest, StoresSurviveTheDropOfTheirPagesButNotATruncation) {
  const AgentFile index = open_index(*first_);
  ASSERT_EQ(index.agent.write_text(index.descriptor, 4, "tail"), 4);
  Mapping mapping(first_->get_path("ledger-shm"), 8);
  mapping.store_text(0, "head");
  // Each open drops the file's pages.
  EXPECT_EQ(read_text_file(first_->get_path("ledger-shm")), "headtail");
  EXPECT_EQ(mapping.load_text(0, 8), "headtail");
  ASSERT_EQ(ftruncate(mapping.get_descriptor(), 3), 0);
  ASSERT_EQ(ftruncate(mapping.get_descriptor(), 5), 0);
  EXPECT_EQ(read_text_file(first_->get_path("ledger-shm")), std::string("hea\0\0", 5));
}

// SQLite would skip recovery, although the other mount can die without writing its index back.
TEST_F(WalIndexTest, WalIndexOfAnotherMountNeverShowsASharedLock) {
  constexpr off_t kUserLockOffset = 128;
  const AgentFile user = open_index(*first_);
  struct flock lock {
    .l_type = F_RDLCK, .l_start = kUserLockOffset, .l_len = 1
  };
  ASSERT_EQ(user.agent.make_call(SYS_fcntl, {user.descriptor, F_SETLK, &lock}), 0);
  for (const MountProcess* mount : {first_, second_}) {
    const AgentFile index = open_index(*mount);
    lock = {.l_type = F_WRLCK, .l_start = kUserLockOffset, .l_len = 1};
    ASSERT_EQ(index.agent.make_call(SYS_fcntl, {index.descriptor, F_GETLK, &lock}), 0);
    EXPECT_EQ(lock.l_type, mount == first_ ? F_RDLCK : F_WRLCK);
  }
}

TEST_F(WalIndexTest, SqliteWalIsUsedByOneMountAtATime) {
  const std::array paths{first_->get_path("bank.db"), second_->get_path("bank.db")};
  const auto run_sql = [](const std::string& path, const std::string& sql) {
    return run_command({"sqlite3", path, sql}).output;
  };
  ASSERT_EQ(run_sql(paths[0], "PRAGMA journal_mode=WAL; CREATE TABLE entry(amount);"), "wal\n");
  // Each `.system` runs while the outer process has the database open.
  const std::string insert = "\"INSERT INTO entry VALUES (1)\"";
  const std::string output = run_command({"sqlite3", paths[0], "INSERT INTO entry VALUES (1)",
                                          fmt::format(".system sqlite3 {} {}", paths[0], insert),
                                          fmt::format(".system sqlite3 {} {}", paths[1], insert),
                                          "SELECT 'count=' || count(*) FROM entry"})
                                 .output;
  EXPECT_THAT(output, testing::AllOf(testing::HasSubstr("count=2"), testing::HasSubstr("lock")));
  EXPECT_EQ(run_sql(paths[1], "INSERT INTO entry VALUES (1); SELECT count(*) FROM entry"), "3\n");
}

TEST_F(WalIndexTest, SqliteWalKeepsEveryCommitFromTwoMounts) {
  const std::array paths{first_->get_path("bank.db"), second_->get_path("bank.db")};
  ASSERT_EQ(run_command({"sqlite3", paths[0], "PRAGMA journal_mode=WAL; CREATE TABLE entry(data);"})
                .output,
            "wal\n");
  std::string sql;
  for (int index = 0; index < 30; ++index) sql += "INSERT INTO entry VALUES (zeroblob(3000));";
  std::list<ChildProcess> processes;
  for (int index = 0; index < 6; ++index) {
    processes.emplace_back(
        std::vector<std::string>{"sqlite3", "-cmd", ".timeout 60000", paths[index % 2], sql});
  }
  // SQLite gives up with this code, before its first commit, if the other mount has had the
  // database for 10 s.
  constexpr int kSqliteProtocol = 15;
  int commit_count = 0;
  for (ChildProcess& process : processes) {
    const int exit_code = process.wait_for_exit();
    EXPECT_THAT(exit_code, testing::AnyOf(0, kSqliteProtocol)) << process.get_output();
    if (exit_code == 0) commit_count += 30;
  }
  EXPECT_GT(commit_count, 0);
  EXPECT_EQ(run_command({"sqlite3", paths[1], "SELECT count(*) FROM entry; PRAGMA integrity_check"})
                .output,
            fmt::format("{}\nok\n", commit_count));
}

}  // namespace
}  // namespace rangefs
