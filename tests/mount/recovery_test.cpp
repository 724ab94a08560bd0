// The mount during server restarts, partitions and lock loss.

#include <fmt/core.h>
#include <sys/mount.h>

#include <csignal>

#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

using RecoveryTest = MountFixture;

TEST_F(RecoveryTest, WritesFailAfterLockLoss) {
  start_server({.lease_seconds = 2});
  TcpProxy proxy(server_->get_address());
  MountProcess& partitioned = start_mount(proxy.get_address());
  const auto stale = open_file(partitioned.get_path());
  ASSERT_EQ(stale.try_lock(0), 0);
  proxy.hold_traffic();
  stale.agent.start_call(SYS_pwrite64, {stale.descriptor, "delayed", 7, 0});

  const auto successor = open_file(start_mount().get_path());
  ASSERT_EQ(successor.wait_for_lock(0), 0);
  ASSERT_EQ(successor.agent.write_text(successor.descriptor, 0, "new"), 3);
  proxy.release_traffic();
  EXPECT_EQ(stale.agent.finish_call(), -EIO);
  EXPECT_EQ(stale.agent.write_text(stale.descriptor, 0, "stale"), -EIO);
  EXPECT_EQ(stale.try_lock(1), -EIO);
  EXPECT_EQ(stale.agent.make_call(SYS_fsync, {stale.descriptor}), -EIO);
  EXPECT_EQ(successor.agent.read_text(successor.descriptor), "new");

  EXPECT_EQ(stale.agent.close_file(stale.descriptor), -EIO);
  const auto reopened = open_file(partitioned.get_path());
  EXPECT_EQ(reopened.try_lock(0), -EAGAIN);
  EXPECT_EQ(reopened.agent.read_text(reopened.descriptor), "new");
}

TEST_F(RecoveryTest, NoLockIsTakenWhileItsHolderAwaitsReclaim) {
  for (const bool is_holder_on_server_host : {false, true}) {
    SCOPED_TRACE(fmt::format("is_holder_on_server_host={}", is_holder_on_server_host));
    const std::string prefix = is_holder_on_server_host ? "local-" : "remote-";
    MountProcess& local = start_mount(server_->get_unix_address());
    MountProcess& remote = start_mount();
    MountProcess& holding = is_holder_on_server_host ? local : remote;
    MountProcess& competing = is_holder_on_server_host ? remote : local;
    const auto delegated = open_file(holding.get_path(prefix + "delegated"));
    const auto shared = open_file(holding.get_path(prefix + "shared"));
    const auto competitor = open_file(competing.get_path(prefix + "shared"));
    ASSERT_EQ(delegated.try_lock(0), 0);
    ASSERT_EQ(shared.try_lock(0), 0);
    ASSERT_EQ(shared.agent.write_text(shared.descriptor, 0, "uncommitted"), 11);

    holding.get_process().pause();
    server_->kill();
    competitor.agent.start_lock(competitor.descriptor, F_SETLKW, 0);
    Agent& opener = start_agent();
    opener.start_call(SYS_openat, {AT_FDCWD, competing.get_path(prefix + "delegated"), O_RDWR});
    EXPECT_TRUE(competitor.agent.is_call_pending());
    server_->start();
    EXPECT_TRUE(competitor.agent.is_call_pending(std::chrono::milliseconds{1500}));
    EXPECT_TRUE(opener.is_call_pending());
    holding.get_process().resume();

    EXPECT_EQ(opener.lock_record(opener.finish_call(), F_SETLK, 0), -EAGAIN);
    EXPECT_TRUE(competitor.agent.is_call_pending());
    ASSERT_EQ(shared.unlock_record(0), 0);
    EXPECT_EQ(competitor.agent.finish_call(), 0);
    EXPECT_EQ(competitor.agent.read_text(competitor.descriptor), "uncommitted");
  }
}

TEST_F(RecoveryTest, HangupDoesNotEndAMountThatWasStartedUnderNohup) {
  const auto previous_handler = std::signal(SIGHUP, SIG_IGN);
  MountProcess& holding = start_mount();
  std::signal(SIGHUP, previous_handler);
  const auto holder = open_file(holding.get_path("ledger"));
  const auto competitor = open_file(start_mount().get_path("ledger"));
  ASSERT_EQ(holder.try_lock(0), 0);
  holding.get_process().send_signal(SIGHUP);
  competitor.agent.start_lock(competitor.descriptor, F_SETLKW, 0);
  EXPECT_TRUE(competitor.agent.is_call_pending(std::chrono::milliseconds{500}));
  EXPECT_EQ(holder.unlock_record(0), 0);
  EXPECT_EQ(competitor.agent.finish_call(), 0);
}

TEST_F(RecoveryTest, OnlyFatalSignalsEndAWaitForTheServer) {
  const std::string path = start_mount().get_path();
  server_->kill();
  Agent& killed = start_agent();
  Agent& signalled = start_agent();
  for (Agent* agent : {&killed, &signalled}) {
    agent->start_call(SYS_openat, {AT_FDCWD, path, O_RDWR | O_CREAT, 0644});
    EXPECT_TRUE(agent->is_call_pending());
    agent->get_process().send_signal(SIGUSR1);
    EXPECT_TRUE(agent->is_call_pending());
    if (agent != &killed) continue;
    killed.get_process().send_signal(SIGTERM);
    EXPECT_EQ(killed.get_process().wait_for_exit(), 128 + SIGTERM);
  }
  server_->start();
  EXPECT_GE(signalled.finish_call(), 0);
}

TEST_F(RecoveryTest, TerminatingTheMountReleasesLocksAndEndsWaits) {
  MountProcess& mount = start_mount();
  const auto holder = open_file(mount.get_path());
  const auto waiter = open_file(mount.get_path());
  ASSERT_EQ(holder.try_lock(0), 0);
  waiter.agent.start_lock(waiter.descriptor, F_SETLKW, 0);
  EXPECT_TRUE(waiter.agent.is_call_pending());
  mount.get_process().send_signal(SIGTERM);
  EXPECT_EQ(mount.get_process().wait_for_exit(), 0);
  EXPECT_EQ(start_agent().open_file(mount.get_path()), -ENOTCONN);
  EXPECT_LT(waiter.agent.finish_call(), 0);
  EXPECT_EQ(holder.agent.write_text(holder.descriptor, 0, "stale"), -ENOTCONN);
  EXPECT_EQ(open_file(start_mount().get_path()).try_lock(0), 0);
}

TEST_F(RecoveryTest, TerminatingAnUnusedMountUnmountsIt) {
  MountProcess& mount = start_mount();
  write_text_file(mount.get_path(), "data");
  mount.get_process().send_signal(SIGTERM);
  EXPECT_EQ(mount.get_process().wait_for_exit(), 0);
  EXPECT_FALSE(is_mounted(mount.get_mountpoint()));
}

/// The server's data directory is on a tmpfs, so that a busy disk does not delay its syncs.
class TmpfsRecoveryTest : public MountFixture {
 protected:
  void SetUp() override {
    if (mount("tmpfs", disk_.get_path().c_str(), "tmpfs", 0, "mode=755,size=1g") != 0) {
      GTEST_SKIP() << "this test needs root";
    }
    const std::string default_directory = std::filesystem::temp_directory_path();
    setenv("TMPDIR", disk_.get_path().c_str(), 1);
    MountFixture::SetUp();
    setenv("TMPDIR", default_directory.c_str(), 1);
  }
  void TearDown() override {
    MountFixture::TearDown();
    server_.reset();
    umount2(disk_.get_path().c_str(), MNT_DETACH);
  }

  TemporaryDirectory disk_;
};

TEST_F(TmpfsRecoveryTest, SqliteKeepsItsSumAcrossAServerCrash) {
  const std::array paths{start_mount().get_path("bank.db"), start_mount().get_path("bank.db")};
  const auto run_sql = [&](const std::string& sql) {
    return run_command({"sqlite3", "-cmd", ".timeout 60000", paths[0], sql}).output;
  };
  ASSERT_EQ(
      run_sql("CREATE TABLE account(id INTEGER PRIMARY KEY, balance, padding);"
              "INSERT INTO account SELECT value, 100, zeroblob(2000) FROM generate_series(0, 49);"
              "CREATE TABLE transfer(amount);"),
      "");
  constexpr int kProcessCount = 8;
  constexpr int kTransferCount = 20;
  // Each process commits its last transfer only after the restart, which thus cannot miss them all.
  const std::string marker_path = disk_.get_path() / "restart-pending";
  const std::string wait_command =
      fmt::format(".system while [ -e {} ]; do sleep 0.05; done", marker_path);
  write_text_file(marker_path, "");
  std::list<ChildProcess> processes;
  for (int process_index = 0; process_index < kProcessCount; ++process_index) {
    std::string sql;
    for (int index = 0; index < kTransferCount; ++index) {
      if (index > 0) sql += "COMMIT;";
      sql += fmt::format(
          "BEGIN IMMEDIATE; UPDATE account SET balance = balance - 7 WHERE id = {};"
          "UPDATE account SET balance = balance + 7 WHERE id = {};"
          "INSERT INTO transfer VALUES (7);",
          index * 7 % 50, (process_index + index * 13) % 50);
    }
    processes.emplace_back(std::vector<std::string>{"sqlite3", "-cmd", ".timeout 60000",
                                                    paths[process_index % 2], sql, wait_command,
                                                    "COMMIT;"});
  }
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(paths[0] + "-journal"); }));
  server_->restart();
  std::filesystem::remove(marker_path);
  for (ChildProcess& process : processes)
    EXPECT_EQ(process.wait_for_exit(), 0) << process.get_output();
  EXPECT_EQ(run_sql("SELECT sum(balance) FROM account; SELECT count(*) FROM transfer;"
                    "PRAGMA integrity_check;"),
            fmt::format("5000\n{}\nok\n", kProcessCount * kTransferCount));
}

}  // namespace
}  // namespace rangefs
