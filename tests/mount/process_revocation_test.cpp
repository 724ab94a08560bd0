// `rangefs admin waits` and `revoke --pid` for programs that share a mount.

#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "mount/support/mapping.h"
#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

class ProcessRevocationTest : public MountFixture {
 protected:
  CommandResult run_admin(const std::string& command) {
    return run_command({"sh", "-c", "\"$0\" admin --json --data-dir \"$1\" " + command,
                        get_program_path(), server_->get_data_directory()});
  }
  Json wait_for_lock_wait() {
    Json waits;
    EXPECT_TRUE(wait_until([&] {
      waits = Json::parse(run_admin("waits").output)["waits"];
      return waits.size() == 1 && waits[0]["waits_for"] == "lock";
    }));
    return waits[0];
  }
  CommandResult run_suggested_command(const Json& wait, const std::string& options = "") {
    return run_admin(wait["command"].get<std::string>().substr(std::strlen("rangefs admin ")) +
                     options);
  }
};

TEST_F(ProcessRevocationTest, EndsOnlyThatProgramsLocksAndFencesTheMountUntilItsClose) {
  MountProcess& mount = start_mount();
  Agent& waiting_agent = start_agent();
  waiting_agent.set_credentials(54002, 54002);
  const AgentFile waiter = open_file(waiting_agent, start_mount().get_path());
  ASSERT_EQ(waiter.agent.make_call(SYS_fchmod, {waiter.descriptor, 0666}), 0);
  const AgentFile bystander = open_file(mount.get_path());
  Agent& agent = start_agent();
  agent.set_credentials(54001, 54001);
  const AgentFile holder = open_file(agent, mount.get_path());
  const AgentFile guarded = open_file(agent, mount.get_path("guarded"));
  ASSERT_EQ(holder.try_lock(0), 0);
  ASSERT_EQ(agent.write_text(holder.descriptor, 0, "kept"), 4);
  ASSERT_EQ(bystander.try_lock(1), 0);
  agent.get_process().pause();
  waiter.agent.start_lock(waiter.descriptor, F_SETLKW, 0);

  const Json wait = wait_for_lock_wait();
  EXPECT_EQ(wait["holder_pid"], agent.get_process().get_pid());
  EXPECT_EQ(wait["holder_program"], "system_call_age");
  EXPECT_EQ(wait["holder_user"], "54001");
  EXPECT_EQ(wait["waiter_pid"], waiter.agent.get_process().get_pid());
  EXPECT_EQ(wait["waiter_user"], "54002");
  EXPECT_EQ(Json::parse(run_admin("locks").output)["holders"][0]["user"], "54001");
  EXPECT_THAT(run_suggested_command(wait, " --wait-seconds 60").output,
              HasSubstr("has released its locks"));
  EXPECT_EQ(waiter.agent.finish_call(), 0);
  EXPECT_EQ(waiter.agent.read_text(waiter.descriptor), "kept");

  agent.get_process().resume();
  EXPECT_EQ(agent.write_text(holder.descriptor, 0, "late"), -EIO);
  EXPECT_EQ(agent.write_text(guarded.descriptor, 0, "late"), -EIO);
  EXPECT_EQ(holder.try_lock(2), -EIO);
  EXPECT_EQ(agent.open_file(mount.get_path()), -EIO);
  EXPECT_EQ(bystander.agent.write_text(bystander.descriptor, kRecordSize, "mine"), -EIO);
  agent.close_file(holder.descriptor);
  EXPECT_EQ(agent.write_text(guarded.descriptor, 0, "late"), -EIO);
  EXPECT_EQ(waiter.try_lock(1), -EAGAIN);
  EXPECT_EQ(bystander.agent.write_text(bystander.descriptor, kRecordSize, "mine"), 4);
}

TEST_F(ProcessRevocationTest, EndsAWaitOnOneMountForAnInheritedFlock) {
  MountProcess& mount = start_mount();
  const AgentFile holder = open_file(mount.get_path());
  Agent& child = fork_agent(holder.agent);
  ASSERT_EQ(holder.agent.make_call(SYS_flock, {holder.descriptor, LOCK_EX}), 0);
  const AgentFile waiter = open_file(mount.get_path());
  waiter.agent.start_lock(waiter.descriptor, F_SETLKW, 0);
  EXPECT_EQ(run_suggested_command(wait_for_lock_wait()).exit_code, 0);
  EXPECT_EQ(waiter.agent.finish_call(), 0);
  EXPECT_EQ(child.write_text(holder.descriptor, 0, "late"), -EIO);
}

TEST_F(ProcessRevocationTest, StoresAfterwardsReachNoLockHolder) {
  if (!has_kernel("6.16")) GTEST_SKIP() << "this test needs Linux 6.16";
  MountProcess& mount = start_mapping_mount();
  const AgentFile waiter = open_file(start_mount().get_path());
  ASSERT_EQ(waiter.agent.write_text(waiter.descriptor, 0, "...."), 4);
  const AgentFile holder = open_file(mount.get_path());
  Agent& agent = holder.agent;
  const int64_t address = agent.make_call(
      SYS_mmap, {0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, holder.descriptor, 0});
  const TemporaryDirectory directory;
  write_text_file(directory.get_path("source"), "keptlate");
  const int source = agent.open_file(directory.get_path("source"));
  ASSERT_EQ(holder.try_lock(0), 0);
  ASSERT_EQ(agent.make_call(SYS_read, {source, address, 4}), 4);
  waiter.agent.start_lock(waiter.descriptor, F_SETLKW, 0);
  run_suggested_command(wait_for_lock_wait());
  EXPECT_EQ(waiter.agent.finish_call(), 0);

  const AgentFile reader = open_file(mount.get_path(), O_RDONLY);
  const Mapping bystander(mount.get_path(), 4, O_RDONLY);
  EXPECT_EQ(bystander.load_text(0), "kept");
  for (const bool is_written_back : {true, false}) {
    ASSERT_EQ(agent.make_call(SYS_lseek, {source, 4, SEEK_SET}), 4);
    agent.make_call(SYS_read, {source, address, 4});
    if (is_written_back) {
      EXPECT_EQ(agent.make_call(SYS_msync, {address, 4, MS_SYNC}), -EIO);
    }
    // The page is shared, so a lock would cover the revoked stores.
    EXPECT_EQ(reader.try_lock(1, F_RDLCK), -EIO);
  }
  agent.get_process().send_signal(SIGKILL);
  agent.get_process().wait_for_exit();
  EXPECT_EQ(waiter.agent.read_text(waiter.descriptor), "kept");
  ASSERT_EQ(waiter.unlock_record(0), 0);
  ASSERT_EQ(reader.try_lock(0, F_RDLCK), 0);
  EXPECT_EQ(bystander.load_text(0), "kept");
  Mapping successor(mount.get_path(), 4);
  successor.store_text(0, "next");
  EXPECT_EQ(fsync(successor.get_descriptor()), 0);
  EXPECT_EQ(waiter.agent.read_text(waiter.descriptor), "next");
}

TEST_F(ProcessRevocationTest, ReleasesNothingBeforeTheMountAnswersOrItsLeaseEnds) {
  start_server({.lease_seconds = 3});
  MountProcess& mount = start_mount(server_->get_address(), "nodelegations");
  const AgentFile holder = open_file(mount.get_path());
  const AgentFile waiter = open_file(start_mount().get_path());
  waiter.agent.start_lock(waiter.descriptor, F_SETLKW, holder.try_lock(0));
  const Json wait = wait_for_lock_wait();
  const TimePoint renewal_time = BootClock::now();
  ASSERT_EQ(holder.try_lock(1), 0);
  mount.get_process().pause();
  EXPECT_EQ(run_suggested_command(wait, " --wait-seconds 0.2").exit_code, 1);
  EXPECT_EQ(waiter.agent.finish_call(), 0);
  EXPECT_GE(BootClock::now() - renewal_time, std::chrono::seconds{3});
  mount.get_process().resume();
  EXPECT_EQ(holder.agent.write_text(holder.descriptor, 0, "late"), -EIO);
}

}  // namespace
}  // namespace rangefs
