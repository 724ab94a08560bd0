// The fence of a mount after one of its processes, or of its predecessor, has lost a lock.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/mount.h>

#include <csignal>

#include "mount/support/mount_fixture.h"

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
                    agent.make_call(SYS_setxattr, {path, "user.name", "x", 1, 0}),
                    agent.make_call(SYS_unlinkat, {AT_FDCWD, path, 0})}),
                testing::Each(-EIO));
    EXPECT_EQ(agent.read_text(open_file(agent, path, O_RDONLY).descriptor), "kept");
    struct statx status {};
    EXPECT_EQ(statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status), 0);
  }
  void expect_unfenced(Agent& agent) {
    EXPECT_EQ(agent.write_text(agent.open_file(mount_->get_path()), 0, "kept"), 4);
  }
  CommandResult get_fence_status() {
    return run_command({get_program_path(), "fence-status", mount_->get_mountpoint()});
  }
  /// Expects that the command and `process`'s log name `agent`.
  void expect_named(Agent& agent, ChildProcess& process) {
    const std::string name = fmt::format(" {} (system_call_age)", agent.make_call(SYS_getpid, {}));
    EXPECT_TRUE(wait_until([&] { return process.get_output().find(name) != std::string::npos; }));
    const CommandResult status = get_fence_status();
    EXPECT_EQ(status.exit_code, 1);
    EXPECT_THAT(status.output, testing::HasSubstr(name));
  }

  MountProcess* mount_ = nullptr;
  MountProcess* other_mount_ = nullptr;
};

TEST_F(MountLostLockTest, EveryProcessIsFencedUntilTheHolderClosesTheFile) {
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
  expect_fenced(former_holder.agent);
  expect_fenced(start_agent());
  expect_named(holder, mount_->get_process());
  EXPECT_EQ(holder.close_file(guard.descriptor), -EIO);
  expect_unfenced(holder);
  expect_unfenced(child);
  expect_unfenced(former_holder.agent);
  EXPECT_TRUE(wait_until([&] { return get_fence_status().exit_code == 0; }));
}

// As in `exec 9>guard; flock 9; COMMAND`.
TEST_F(MountLostLockTest, ALostFlockFencesUntilItsLastDescriptorIsClosed) {
  const AgentFile guard = open_file(mount_->get_path("guard"));
  Agent& locker = fork_agent(guard.agent);
  Agent& command = fork_agent(guard.agent);
  ASSERT_EQ(locker.make_call(SYS_flock, {guard.descriptor, LOCK_EX}), 0);
  ASSERT_EQ(locker.close_file(guard.descriptor), 0);
  revoke_mount(guard);
  const AgentFile next = open_file(mount_->get_path("guard"), O_RDONLY);
  ASSERT_EQ(next.agent.make_call(SYS_flock, {next.descriptor, LOCK_EX}), 0);
  expect_fenced(command);
  expect_fenced(guard.agent);
  EXPECT_EQ(guard.agent.close_file(guard.descriptor), -EIO);
  expect_fenced(guard.agent);
  expect_fenced(command);
  expect_named(command, mount_->get_process());
  EXPECT_EQ(command.close_file(guard.descriptor), -EIO);
  expect_unfenced(guard.agent);
  expect_unfenced(next.agent);
}

enum class MountEnd { kKilled, kTerminated, kDetached };

class MountSuccessorTest : public MountLostLockTest, public testing::WithParamInterface<MountEnd> {
 protected:
  ChildProcess& start_successor() {
    ChildProcess& process = successor_.emplace(std::vector<std::string>{
        get_program_path(), "mount", server_->get_address(), mount_->get_mountpoint()});
    EXPECT_TRUE(
        wait_until([&] { return process.get_output().find("mounted") != std::string::npos; }));
    return process;
  }
  void end_mount() {
    if (GetParam() == MountEnd::kDetached) {
      ASSERT_EQ(umount2(mount_->get_mountpoint().c_str(), MNT_DETACH), 0);
      return;
    }
    mount_->get_process().send_signal(GetParam() == MountEnd::kKilled ? SIGKILL : SIGTERM);
    mount_->get_process().wait_for_exit();
  }

 private:
  std::optional<ChildProcess> successor_;
};

TEST_P(MountSuccessorTest, IsFencedUntilThePreviousMountsLastClose) {
  const AgentFile guard = open_file(mount_->get_path("guard"));
  ASSERT_EQ(guard.try_lock(0), 0);
  end_mount();
  ChildProcess& successor = start_successor();
  Agent& other = start_agent();
  expect_fenced(other);
  expect_named(guard.agent, successor);
  guard.agent.close_file(guard.descriptor);
  // A running mount must first answer the kernel's RELEASE.
  ASSERT_TRUE(wait_until([&] { return get_fence_status().exit_code == 0; }));
  start_mount();  // It can take the previous mount's device number.
  expect_unfenced(other);
  mount_->get_process().wait_for_exit();
}

TEST_P(MountSuccessorTest, IsNotFencedIfNoDescriptorOfALockWasOpen) {
  const AgentFile log = open_file(mount_->get_path("log"));
  const AgentFile guard = open_file(mount_->get_path("guard"));
  ASSERT_EQ(guard.try_lock(0), 0);
  ASSERT_EQ(guard.agent.close_file(guard.descriptor), 0);
  end_mount();
  start_successor();
  expect_unfenced(log.agent);
  if (GetParam() != MountEnd::kDetached) return;
  ASSERT_EQ(log.try_lock(0), 0);
  expect_fenced(guard.agent);
}

INSTANTIATE_TEST_SUITE_P(, MountSuccessorTest,
                         testing::Values(MountEnd::kKilled, MountEnd::kTerminated,
                                         MountEnd::kDetached));

TEST_F(MountLostLockTest, RefusesToCoverARunningMount) {
  const CommandResult result = run_command(
      {get_program_path(), "mount", server_->get_address(), mount_->get_mountpoint(), "--daemon"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, testing::HasSubstr("already mounted"));
}

TEST_F(MountLostLockTest, RefusesToMountWithoutARecord) {
  const TemporaryDirectory directory;
  for (const std::string hidden_path : {"/run", "/sys/class/bdi"}) {
    const CommandResult result = run_command(
        {"unshare", "--mount", "sh", "-ec",
         R"(mount -t tmpfs -o ro tmpfs "$0"; "$1" mount "$2" "$3" --daemon)", hidden_path,
         get_program_path(), server_->get_address(), directory.get_path()});
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.output, testing::HasSubstr(hidden_path));
  }
}

}  // namespace
}  // namespace rangefs
