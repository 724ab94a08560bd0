// What the mount and the server know about the processes that use a mount.

#include <gmock/gmock.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>

#include "mount/support/mount_fixture.h"
#include "rangefs/client.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using ProcessTest = MountFixture;

/// The parameter says whether the two processes share a mount.
class MountDeadlockTest : public MountFixture, public testing::WithParamInterface<bool> {};

TEST_P(MountDeadlockTest, OneOfTwoProcessesThatWaitForEachOtherGetsEdeadlk) {
  MountProcess& mount = start_mount();
  const std::array files{open_file(mount.get_path()),
                         open_file((GetParam() ? mount : start_mount()).get_path())};
  for (const int index : {0, 1}) ASSERT_EQ(files[index].try_lock(index), 0);
  for (const int index : {0, 1}) {
    files[index].agent.start_lock(files[index].descriptor, F_SETLKW, 1 - index);
  }
  int victim = 0;
  ASSERT_TRUE(wait_until([&] { return !files[victim ^= 1].agent.is_call_pending(10ms); }));
  EXPECT_EQ(files[victim].agent.finish_call(), -EDEADLK);
  EXPECT_TRUE(files[1 - victim].agent.is_call_pending());
  ASSERT_EQ(files[victim].unlock_record(victim), 0);
  EXPECT_EQ(files[1 - victim].agent.finish_call(), 0);
}

INSTANTIATE_TEST_SUITE_P(Mounts, MountDeadlockTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "One" : "Two"; });

TEST_F(ProcessTest, KilledMountKeepsTheLocksOfItsPrograms) {
  MountProcess& mount = start_mount();
  ASSERT_EQ(open_file(mount.get_path()).try_lock(0), 0);
  mount.get_process().send_signal(SIGKILL);
  mount.get_process().wait_for_exit();
  const auto successor = client::Client::connect({.addresses = {server_->get_address()}}).value();
  EXPECT_FALSE(successor->open("ledger", {.first_lock = client::LockRequest{.timeout = 1500ms}}));
}

TEST_F(ProcessTest, EveryOneOfManyGroupsGrantsAccess) {
  const std::string path = start_mount().get_path();
  open_file(path);
  ASSERT_EQ(chown(path.c_str(), 0, 5039), 0);
  ASSERT_EQ(chmod(path.c_str(), 0660), 0);
  std::vector<gid_t> groups(40);
  std::iota(groups.begin(), groups.end(), 5000);
  Agent& user = start_agent();
  user.set_credentials(1000, 1000, groups);
  EXPECT_GE(user.open_file(path, O_RDWR), 0);
}

TEST_F(ProcessTest, OpenNeverFailsWhileItsNameIsReplaced) {
  MountProcess& writer_mount = start_mount();
  const std::string path = start_mount().get_path();
  const auto replace_file = [&] {
    std::ofstream{writer_mount.get_path("next")} << "version";
    std::filesystem::rename(writer_mount.get_path("next"), writer_mount.get_path());
  };
  replace_file();
  std::atomic<int> version_count = 0;
  const std::jthread writer{[&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++version_count) replace_file();
  }};
  for (const auto end = BootClock::now() + 2s; BootClock::now() < end || version_count < 10;) {
    const UniqueFd file{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
    ASSERT_TRUE(file) << std::strerror(errno);
  }
}

}  // namespace
}  // namespace rangefs
