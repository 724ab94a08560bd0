// Which processes of a mount may change files after one of them has lost a lock.

#include <gmock/gmock.h>
#include <sys/file.h>

#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

class MountLostLockTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    start_server({.lease_seconds = 2});
    mount_ = &start_mount();
    other_mount_ = &start_mount();
    write_text_file(other_mount_->get_path(), "kept");
  }

  void revoke_mount(const AgentFile& guard) {
    Agent& successor = start_agent();
    mount_->get_process().pause();
    const AgentFile next = open_file(successor, other_mount_->get_path("guard"));
    ASSERT_EQ(next.wait_for_lock(0), 0);
    ASSERT_EQ(successor.close_file(next.descriptor), 0);
    mount_->get_process().resume();
    ASSERT_TRUE(
        wait_until([&] { return guard.agent.make_call(SYS_fsync, {guard.descriptor}) == -EIO; }));
  }
  void expect_fenced(Agent& agent) {
    const std::string path = mount_->get_path();
    const std::string new_path = mount_->get_path("added");
    EXPECT_THAT((std::vector<int64_t>{
                    agent.open_file(path, O_WRONLY), agent.open_file(path, O_RDONLY | O_TRUNC),
                    agent.open_file(new_path), agent.make_call(SYS_truncate, {path, 0}),
                    agent.make_call(SYS_fchmodat, {AT_FDCWD, path, 0600}),
                    agent.make_call(SYS_mkdirat, {AT_FDCWD, new_path, 0755}),
                    agent.make_call(SYS_symlinkat, {path, AT_FDCWD, new_path}),
                    agent.make_call(SYS_linkat, {AT_FDCWD, path, AT_FDCWD, new_path, 0}),
                    agent.make_call(SYS_renameat, {AT_FDCWD, path, AT_FDCWD, new_path}),
                    agent.make_call(SYS_unlinkat, {AT_FDCWD, path, 0})}),
                testing::Each(-EIO));
    EXPECT_EQ(agent.read_text(open_file(agent, path, O_RDONLY).descriptor), "kept");
  }
  void expect_unfenced(Agent& agent) {
    EXPECT_EQ(agent.write_text(agent.open_file(mount_->get_path()), 0, "kept"), 4);
  }

  MountProcess* mount_ = nullptr;
  MountProcess* other_mount_ = nullptr;
};

TEST_F(MountLostLockTest, HolderAndItsChildAreFencedUntilItClosesTheFile) {
  Agent& holder = start_agent();
  Agent& child = fork_agent(holder);
  const AgentFile guard = open_file(holder, mount_->get_path("guard"));
  const AgentFile former_holder = open_file(mount_->get_path("guard"));
  ASSERT_EQ(former_holder.try_lock(0), 0);
  ASSERT_EQ(former_holder.unlock_record(0), 0);
  ASSERT_EQ(guard.try_lock(0), 0);
  revoke_mount(guard);
  expect_fenced(holder);
  expect_fenced(child);
  expect_unfenced(former_holder.agent);
  EXPECT_EQ(holder.close_file(guard.descriptor), -EIO);
  expect_unfenced(holder);
  expect_unfenced(child);
}

// As in `exec 9>guard; flock 9; COMMAND`.
TEST_F(MountLostLockTest, EveryProcessThatSharesTheDescriptionOfAFlockIsFenced) {
  const AgentFile guard = open_file(mount_->get_path("guard"));
  Agent& locker = fork_agent(guard.agent);
  Agent& command = fork_agent(guard.agent);
  ASSERT_EQ(locker.make_call(SYS_flock, {guard.descriptor, LOCK_EX}), 0);
  ASSERT_EQ(locker.close_file(guard.descriptor), 0);
  revoke_mount(guard);
  const AgentFile next = open_file(mount_->get_path("guard"));
  ASSERT_EQ(next.agent.make_call(SYS_flock, {next.descriptor, LOCK_EX}), 0);
  expect_fenced(command);
  expect_fenced(guard.agent);
  expect_unfenced(fork_agent(next.agent));
  EXPECT_EQ(guard.agent.close_file(guard.descriptor), -EIO);
  expect_unfenced(guard.agent);
  expect_fenced(command);
}

using MountCloseTest = MountFixture;

TEST_F(MountCloseTest, CommitsAnUnstableWrite) {
  TcpProxy proxy{server_->get_address()};
  MountProcess& mount = start_mount(proxy.get_address());
  const AgentFile file = open_file(mount.get_path());
  // The duplicate's close is not the last one, which would commit in the background.
  const auto duplicate = static_cast<int>(file.agent.make_call(SYS_dup, {file.descriptor}));
  const size_t call_count = proxy.get_call_count();
  ASSERT_EQ(file.agent.write_text(duplicate, 0, "kept"), 4);
  ASSERT_EQ(file.agent.close_file(duplicate), 0);
  EXPECT_GE(proxy.get_call_count() - call_count, 2) << "WRITE and COMMIT";
  ASSERT_EQ(file.agent.close_file(file.descriptor), 0);
}

}  // namespace
}  // namespace rangefs
