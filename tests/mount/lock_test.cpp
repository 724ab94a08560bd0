// Lock semantics. Each test also runs on a local file system, which is the reference.

#include <fmt/core.h>
#include <sys/file.h>

#include <csignal>
#include <future>

#include "mount/support/mount_fixture.h"

namespace rangefs {
namespace {

enum class Layout { kLocalFileSystem, kOneMount, kTwoMounts };

class LockTest : public MountFixture, public ::testing::WithParamInterface<Layout> {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    holder_path_ = GetParam() == Layout::kLocalFileSystem ? directory_.get_path("ledger")
                                                          : start_mount().get_path();
    other_path_ = GetParam() == Layout::kTwoMounts
                      ? start_mount(server_->get_unix_address()).get_path()
                      : holder_path_;
  }

  /// The kernel reports the last close asynchronously, so another client can still see the lock.
  static int64_t lock_after_last_close(const AgentFile& file) {
    return GetParam() == Layout::kTwoMounts ? file.wait_for_lock(0) : file.try_lock(0);
  }
  static int64_t call_flock(const AgentFile& file, int operation) {
    return file.agent.make_call(SYS_flock, {file.descriptor, operation});
  }

  TemporaryDirectory directory_;
  std::string holder_path_;
  std::string other_path_;
};

TEST_P(LockTest, OnlyOverlappingIncompatibleLocksConflict) {
  const auto holder = open_file(holder_path_);
  ASSERT_EQ(holder.try_lock(1), 0);
  ASSERT_EQ(holder.try_lock(2, F_RDLCK), 0);
  const auto other = open_file(other_path_);
  EXPECT_EQ(other.try_lock(0), 0);
  EXPECT_EQ(other.try_lock(1, F_RDLCK), -EAGAIN);
  EXPECT_EQ(other.try_lock(2), -EAGAIN);
  EXPECT_EQ(other.try_lock(2, F_RDLCK), 0);
  ASSERT_EQ(holder.unlock_record(1), 0);
  EXPECT_EQ(other.try_lock(1), 0);
}

TEST_P(LockTest, GetLockDescribesTheConflict) {
  const auto [holder, descriptor] = open_file(holder_path_);
  struct flock unbounded {
    .l_type = F_RDLCK, .l_start = 5 * kRecordSize
  };
  ASSERT_EQ(holder.lock_record(descriptor, F_SETLK, 3), 0);
  EXPECT_EQ(holder.find_conflict(descriptor).l_type, F_UNLCK);
  const auto other = open_file(other_path_);
  struct flock conflict = other.agent.find_conflict(other.descriptor);
  EXPECT_EQ(std::tuple(conflict.l_type, conflict.l_start, conflict.l_len),
            std::tuple(F_WRLCK, 3 * kRecordSize, kRecordSize));
  EXPECT_EQ(conflict.l_pid, GetParam() == Layout::kTwoMounts ? 0 : holder.get_process().get_pid());
  ASSERT_EQ(holder.make_call(SYS_fcntl, {descriptor, F_SETLK, &unbounded}), 0);
  conflict = other.agent.find_conflict(other.descriptor, 4);
  EXPECT_EQ(std::tuple(conflict.l_type, conflict.l_start, conflict.l_len),
            std::tuple(F_RDLCK, 5 * kRecordSize, 0));
}

TEST_P(LockTest, ClosingAnyDescriptorReleasesPosixLocks) {
  const auto holder = open_file(holder_path_);
  const auto other = open_file(other_path_);
  for (const bool is_duplicate : {true, false}) {
    ASSERT_EQ(holder.try_lock(0), 0);
    const int descriptor = is_duplicate ? holder.agent.make_call(SYS_dup, {holder.descriptor})
                                        : holder.agent.open_file(holder_path_, O_RDONLY);
    EXPECT_EQ(other.try_lock(0), -EAGAIN);
    ASSERT_EQ(holder.agent.close_file(descriptor), 0);
    EXPECT_EQ(other.try_lock(0), 0);
    ASSERT_EQ(other.unlock_record(0), 0);
  }
}

TEST_P(LockTest, PosixOwnerSpansDescriptors) {
  const auto first = open_file(holder_path_);
  const auto second = open_file(first.agent, holder_path_);
  const auto other = open_file(other_path_);
  ASSERT_EQ(first.try_lock(0), 0);
  ASSERT_EQ(second.try_lock(0), 0);
  ASSERT_EQ(first.unlock_record(0), 0);
  EXPECT_EQ(other.try_lock(0), 0);
}

TEST_P(LockTest, LastCloseByChildKeepsPosixLocksOfParent) {
  const auto inherited = open_file(holder_path_);
  const auto other = open_file(other_path_);
  ASSERT_EQ(inherited.try_lock(0), 0);
  Agent& child = fork_agent(inherited.agent);
  EXPECT_EQ(child.lock_record(inherited.descriptor, F_SETLK, 0), -EAGAIN);
  ASSERT_EQ(inherited.agent.close_file(inherited.descriptor), 0);
  const auto reopened = open_file(inherited.agent, holder_path_);
  ASSERT_EQ(reopened.try_lock(0), 0);
  ASSERT_EQ(child.close_file(inherited.descriptor), 0);
  ASSERT_EQ(reopened.try_lock(7), 0);  // Follows the asynchronous RELEASE.
  EXPECT_EQ(other.try_lock(0), -EAGAIN);
}

TEST_P(LockTest, OnlyLastCloseReleasesDescriptionLocks) {
  const auto [holder, descriptor] = open_file(holder_path_);
  const auto unrelated = open_file(holder, holder_path_);
  const auto other = open_file(other_path_);
  ASSERT_EQ(holder.lock_record(descriptor, F_OFD_SETLK, 0), 0);
  ASSERT_EQ(holder.lock_record(unrelated.descriptor, F_OFD_SETLK, 1), 0);
  EXPECT_EQ(holder.lock_record(unrelated.descriptor, F_OFD_SETLK, 0), -EAGAIN);
  const int duplicate = holder.make_call(SYS_dup, {descriptor});
  ASSERT_EQ(holder.close_file(descriptor), 0);
  EXPECT_EQ(other.try_lock(0), -EAGAIN);
  ASSERT_EQ(holder.close_file(duplicate), 0);
  EXPECT_EQ(lock_after_last_close(other), 0);
  EXPECT_EQ(other.try_lock(1), -EAGAIN);
}

// The kernel reuses the address of a closed description, and with it the lock owner, at once.
TEST_P(LockTest, ReopenedDescriptionKeepsItsLock) {
  Agent& holder = start_agent();
  const auto other = open_file(other_path_);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const int descriptor = holder.open_file(holder_path_);
    ASSERT_EQ(holder.lock_record(descriptor, F_OFD_SETLK, 0), 0) << "iteration=" << iteration;
    ASSERT_EQ(other.try_lock(0), -EAGAIN) << "iteration=" << iteration;
    ASSERT_EQ(holder.close_file(descriptor), 0);
  }
}

TEST_P(LockTest, ProcessExitReleasesEveryKindOfLock) {
  const auto holder = open_file(holder_path_);
  const auto flock_holder = open_file(holder.agent, holder_path_ + ".flock");
  ASSERT_EQ(holder.try_lock(0), 0);
  ASSERT_EQ(holder.agent.lock_record(holder.descriptor, F_OFD_SETLK, 1), 0);
  ASSERT_EQ(call_flock(flock_holder, LOCK_EX), 0);
  const auto other = open_file(other_path_);
  other.agent.start_lock(other.descriptor, F_SETLKW, 0);
  EXPECT_TRUE(other.agent.is_call_pending());
  holder.agent.get_process().send_signal(SIGKILL);
  EXPECT_EQ(other.agent.finish_call(), 0);
  EXPECT_EQ(other.wait_for_lock(1), 0);
  EXPECT_EQ(call_flock(open_file(other_path_ + ".flock"), LOCK_EX), 0);
}

TEST_P(LockTest, SignalsEndOrRestartAWait) {
  const auto holder = open_file(holder_path_);
  ASSERT_EQ(holder.try_lock(0), 0);
  const auto start_waiter = [&](int signal_number) -> Agent& {
    const auto [waiter, descriptor] = open_file(other_path_);
    waiter.start_lock(descriptor, F_SETLKW, 0);
    EXPECT_TRUE(waiter.is_call_pending());
    waiter.get_process().send_signal(signal_number);
    return waiter;
  };
  EXPECT_EQ(start_waiter(SIGUSR1).finish_call(), -EINTR);
  EXPECT_EQ(start_waiter(SIGKILL).get_process().wait_for_exit(), 128 + SIGKILL);
  Agent& restarted = start_waiter(SIGUSR2);
  EXPECT_TRUE(restarted.is_call_pending());
  ASSERT_EQ(holder.unlock_record(0), 0);
  EXPECT_EQ(restarted.finish_call(), 0);  // Neither cancelled waiter received the lock.
}

TEST_P(LockTest, DowngradeWithNewBytesChangesNothingUntilItsGrant) {
  const auto holder = open_file(holder_path_);
  const auto other = open_file(other_path_);
  ASSERT_EQ(holder.try_lock(1), 0);
  ASSERT_EQ(other.try_lock(2), 0);
  struct flock lock {
    .l_type = F_RDLCK, .l_len = 3 * kRecordSize
  };
  EXPECT_EQ(holder.agent.make_call(SYS_fcntl, {holder.descriptor, F_SETLK, &lock}), -EAGAIN);
  EXPECT_EQ(other.try_lock(0), 0);
  ASSERT_EQ(other.unlock_record(0), 0);
  holder.agent.start_call(SYS_fcntl, {holder.descriptor, F_SETLKW, &lock});
  EXPECT_TRUE(holder.agent.is_call_pending());
  EXPECT_EQ(other.wait_for_lock(0), 0);
  EXPECT_EQ(other.try_lock(1, F_RDLCK), -EAGAIN);
  ASSERT_EQ(other.unlock_record(2), 0);
  EXPECT_TRUE(holder.agent.is_call_pending());
  EXPECT_EQ(other.try_lock(1, F_RDLCK), -EAGAIN);
  ASSERT_EQ(other.unlock_record(0), 0);
  ASSERT_EQ(holder.agent.finish_call(), 0);
  for (const off_t record_index : {0, 1, 2}) {
    EXPECT_EQ(other.try_lock(record_index), -EAGAIN);
    EXPECT_EQ(other.try_lock(record_index, F_RDLCK), 0);
  }
}

TEST_P(LockTest, OneOfTwoWaitersForEachOtherGetsADeadlockError) {
  const auto first = open_file(holder_path_);
  const auto first_index = open_file(first.agent, holder_path_ + ".index");
  const auto second = open_file(other_path_);
  const auto second_index = open_file(second.agent, other_path_ + ".index");
  ASSERT_EQ(first.try_lock(0), 0);
  ASSERT_EQ(second_index.try_lock(0), 0);
  first.agent.start_lock(first_index.descriptor, F_SETLKW, 0);
  second.agent.start_lock(second.descriptor, F_SETLKW, 0);
  ASSERT_TRUE(wait_until(
      [&] { return !first.agent.is_call_pending() || !second.agent.is_call_pending(); }));
  const bool is_first_waiting = first.agent.is_call_pending();
  const AgentFile& victim = is_first_waiting ? second_index : first;
  ASSERT_EQ(victim.agent.finish_call(), -EDEADLK);
  ASSERT_EQ(victim.unlock_record(0), 0);
  EXPECT_EQ((is_first_waiting ? first : second).agent.finish_call(), 0);
}

// The kernel does not say which locks belong to open file descriptions, which any thread may
// release.
TEST_P(LockTest, CycleIsNoDeadlockWhileAThreadOfOneProcessRuns) {
  const UniqueFd held(open(holder_path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  const auto set_lock = [&](short type, off_t record_index) {
    struct flock lock {
      .l_type = type, .l_start = record_index * kRecordSize, .l_len = kRecordSize
    };
    return fcntl(held.get(), F_OFD_SETLKW, &lock);
  };
  const auto other = open_file(other_path_);
  ASSERT_EQ(set_lock(F_WRLCK, 0), 0);
  ASSERT_EQ(other.try_lock(1), 0);
  auto wait = std::async(std::launch::async, set_lock, F_WRLCK, 1);
  other.agent.start_lock(other.descriptor, F_OFD_SETLKW, 0);
  EXPECT_TRUE(other.agent.is_call_pending(
      std::chrono::milliseconds{GetParam() == Layout::kLocalFileSystem ? 100 : 3000}));
  EXPECT_EQ(set_lock(F_UNLCK, 0), 0);
  EXPECT_EQ(other.agent.finish_call(), 0);
  EXPECT_EQ(other.unlock_record(1), 0);
  EXPECT_EQ(wait.get(), 0);
}

TEST_P(LockTest, FlockWorksWithAnyAccessMode) {
  const auto writer = open_file(holder_path_, O_WRONLY | O_CREAT);
  const auto reader = open_file(other_path_, O_RDONLY);
  ASSERT_EQ(call_flock(writer, LOCK_SH), 0);
  EXPECT_EQ(call_flock(reader, LOCK_SH | LOCK_NB), 0);
  EXPECT_EQ(call_flock(reader, LOCK_EX | LOCK_NB), -EWOULDBLOCK);
  ASSERT_EQ(call_flock(writer, LOCK_UN), 0);
  EXPECT_EQ(call_flock(reader, LOCK_EX | LOCK_NB), 0);
  EXPECT_EQ(call_flock(writer, LOCK_SH | LOCK_NB), -EWOULDBLOCK);
  ASSERT_EQ(reader.agent.close_file(reader.descriptor), 0);
  EXPECT_EQ(call_flock(writer, LOCK_EX), 0);
}

TEST_P(LockTest, CloseAfterAWriteReleasesFlockAtOnce) {
  open_file(other_path_);
  Agent& agent = start_agent();
  for (int iteration = 0; iteration < 100; ++iteration) {
    const auto file = open_file(agent, holder_path_);
    ASSERT_EQ(call_flock(file, LOCK_EX | LOCK_NB), 0) << "iteration=" << iteration;
    ASSERT_EQ(agent.write_text(file.descriptor, 0, std::string(1 << 18, 'x')), 1 << 18);
    ASSERT_EQ(agent.close_file(file.descriptor), 0);
  }
}

TEST_P(LockTest, SimultaneousFlockUpgradesDoNotDeadlock) {
  const auto first = open_file(holder_path_);
  const auto second = open_file(other_path_);
  ASSERT_EQ(call_flock(first, LOCK_SH), 0);
  ASSERT_EQ(call_flock(second, LOCK_SH), 0);
  for (const auto& file : {first, second})
    file.agent.start_call(SYS_flock, {file.descriptor, LOCK_EX});
  ASSERT_TRUE(wait_until(
      [&] { return !first.agent.is_call_pending() || !second.agent.is_call_pending(); }));
  const bool is_first_waiting = first.agent.is_call_pending();
  const AgentFile& granted = is_first_waiting ? second : first;
  Agent& waiter = is_first_waiting ? first.agent : second.agent;
  EXPECT_EQ(granted.agent.finish_call(), 0);
  EXPECT_TRUE(waiter.is_call_pending());
  ASSERT_EQ(call_flock(granted, LOCK_UN), 0);
  EXPECT_EQ(waiter.finish_call(), 0);
}

TEST_P(LockTest, NextHolderSeesRecordsAndSize) {
  const auto first = open_file(holder_path_);
  ASSERT_EQ(first.wait_for_lock(0), 0);
  ASSERT_EQ(first.agent.write_text(first.descriptor, 0, fmt::format("{:{}}", "0", kRecordSize)),
            kRecordSize);
  check_concurrent_appends(first, open_file(other_path_), 300);
}

std::string get_layout_name(const ::testing::TestParamInfo<Layout>& parameter) {
  return std::array{"LocalFileSystem", "OneMount", "TwoMounts"}.at(parameter.index);
}

INSTANTIATE_TEST_SUITE_P(Layouts, LockTest,
                         ::testing::Values(Layout::kLocalFileSystem, Layout::kOneMount,
                                           Layout::kTwoMounts),
                         get_layout_name);

using WaiterTest = MountFixture;

TEST_F(WaiterTest, WaitersOccupyNoThread) {
  constexpr int kWaiterCount = 100;
  MountProcess& mount = start_mount();
  const auto holder = open_file(start_mount().get_path());
  ASSERT_EQ(holder.try_lock(0), 0);
  const auto shared = open_file(mount.get_path());
  std::vector<Agent*> waiters;
  for (int index = 0; index < kWaiterCount; ++index) {
    waiters.push_back(&fork_agent(shared.agent));
    waiters.back()->start_lock(shared.descriptor, F_SETLKW, 0, F_RDLCK);
  }
  EXPECT_TRUE(waiters.back()->is_call_pending());
  EXPECT_EQ(shared.try_lock(1), 0);
  EXPECT_LT(mount.get_thread_count(), 16);
  ASSERT_EQ(holder.unlock_record(0), 0);
  for (Agent* waiter : waiters) EXPECT_EQ(waiter->finish_call(), 0);
}

}  // namespace
}  // namespace rangefs
