#include <thread>

#include "client/client_fixture.h"
#include "support/cluster_process.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// Longer than the detection of a deadlock takes.
constexpr Duration kObservationTime = 2s;

/// A single-threaded process for which a client takes locks, as the mount does.
class ServedProcess {
 public:
  void take_lock(const File& file, uint64_t index, LockType type = LockType::kExclusive) const {
    get_value(file.lock({get_record(index), type, owner_, kNoWait}));
  }
  void start_wait(const File& file, uint64_t index, Timeout timeout = kWaitForever) {
    file.lock_async({get_record(index), LockType::kExclusive, owner_, timeout},
                    result.make_callback());
  }
  void release_locks(const File& file) const { get_value(file.unlock_all(owner_)); }

  PendingResult<Grantor> result;

 private:
  ChildProcess process_{{"sleep", "1000"}};
  LockOwner owner_{static_cast<uint64_t>(process_.get_pid()),
                   static_cast<uint32_t>(process_.get_pid())};
};

class DeadlockTest : public ClientFixture {
 protected:
  Client& connect_mount(std::vector<std::string> addresses = {}) {
    return connect_client({.addresses = std::move(addresses), .serves_other_processes = true});
  }

  /// Expects that exactly one wait fails, and returns its process.
  static ServedProcess& wait_for_victim(std::initializer_list<ServedProcess*> processes) {
    const auto is_done = [](const ServedProcess* process) { return process->result.is_ready(); };
    if (!wait_until([&] { return std::ranges::any_of(processes, is_done); })) {
      throw std::runtime_error{"no wait failed"};
    }
    std::this_thread::sleep_for(500ms);
    EXPECT_EQ(std::ranges::count_if(processes, is_done), 1);
    ServedProcess& victim = **std::ranges::find_if(processes, is_done);
    EXPECT_EQ(get_result_errno(victim.result.wait_for_result()), EDEADLK);
    return victim;
  }

  ServedProcess first_;
  ServedProcess second_;
  ServedProcess third_;
};

TEST_F(DeadlockTest, LocalWaitersUnderADelegation) {
  const File file = open_file(connect_mount());
  first_.take_lock(file, 0);
  second_.take_lock(file, 1);
  first_.start_wait(file, 1);
  second_.start_wait(file, 0);
  ServedProcess& victim = wait_for_victim({&first_, &second_});
  EXPECT_TRUE(file.is_delegated());
  victim.release_locks(file);
  EXPECT_TRUE((&victim == &first_ ? second_ : first_).result.wait_for_result());
}

TEST_F(DeadlockTest, CycleThroughALocalWaiterTwoClientsAndASecondReader) {
  Client& mount = connect_mount();
  const File delegated = open_file(mount, "delegated");
  const File shared = open_file(mount);
  const File remote = open_file(connect_mount());
  const File bystander = open_undelegated();
  get_value(bystander.lock({get_record(0), LockType::kShared}));
  first_.take_lock(delegated, 0);
  second_.take_lock(shared, 1);
  third_.take_lock(remote, 0, LockType::kShared);
  first_.start_wait(shared, 0);
  second_.start_wait(delegated, 0);
  third_.start_wait(remote, 1);
  wait_for_victim({&first_, &second_, &third_});
  EXPECT_TRUE(delegated.is_delegated());
}

TEST_F(DeadlockTest, CycleAcrossReplicaGroups) {
  ClusterProcess cluster;
  Client& first_mount = connect_mount(cluster.get_addresses());
  Client& second_mount = connect_mount(cluster.get_addresses());
  const std::array files{
      open_file(first_mount, "volume0/ledger"), open_file(first_mount, "volume1/ledger"),
      open_file(second_mount, "volume0/ledger"), open_file(second_mount, "volume1/ledger")};
  first_.take_lock(files[0], 0);
  second_.take_lock(files[3], 0);
  first_.start_wait(files[1], 0);
  second_.start_wait(files[2], 0);
  wait_for_victim({&first_, &second_});
  clients_.clear();
}

TEST_F(DeadlockTest, NoErrorForAChainOrForACycleWithATimeout) {
  const File file = open_file(connect_mount());
  const File other = open_file(connect_mount());
  first_.take_lock(file, 0);
  second_.take_lock(other, 1);
  third_.start_wait(file, 0);
  first_.start_wait(file, 1);
  second_.start_wait(other, 0, kObservationTime);
  EXPECT_EQ(get_error_code(second_.result.wait_for_result()), ErrorCode::kTimedOut);
  EXPECT_FALSE(first_.result.is_ready());
  EXPECT_FALSE(third_.result.is_ready());
}

TEST_F(DeadlockTest, NoErrorWhileAThreadOfTheProcessCanRelease) {
  const File first = open_file(connect_client());
  const File second = open_file(connect_client());
  get_value(first.lock({get_record(0)}));
  get_value(second.lock({get_record(1)}));
  std::jthread first_waiter{[&] { EXPECT_TRUE(first.lock({get_record(1)})); }};
  std::jthread second_waiter{[&] {
    EXPECT_TRUE(second.lock({get_record(0)}));
    get_value(second.unlock_all());
  }};
  std::this_thread::sleep_for(kObservationTime);
  get_value(first.unlock(get_record(0)));
}

TEST_F(DeadlockTest, NoErrorWhileTheHolderWritesInALoop) {
  const File file = open_file(connect_client());
  get_value(file.lock({.owner = {1}}));
  std::promise<int> wait_errno;
  file.lock_async({.owner = {2}},
                  [&](const auto& result) { wait_errno.set_value(get_result_errno(result)); });
  const std::jthread waiter{
      [future = wait_errno.get_future()]() mutable { EXPECT_EQ(future.get(), 0); }};
  for (const TimePoint end = BootClock::now() + 4 * kObservationTime; BootClock::now() < end;) {
    const TimePoint start_time = BootClock::now();
    get_value(write_text(file, 0, "entry"));
    // The detector must often find this thread outside the library, and then inside it.
    const TimePoint resume_time = BootClock::now() + (BootClock::now() - start_time) / 8;
    while (BootClock::now() < resume_time) continue;
  }
  get_value(file.unlock({}, {1}));
}

// ThreadSanitizer adds a thread that never waits for another.
#ifndef __SANITIZE_THREAD__
TEST_F(DeadlockTest, ThreadsOfOneProcessWhoseMainThreadJoinsThem) {
  const std::array files{open_file(connect_client()), open_file(connect_client())};
  for (const uint64_t index : {0, 1}) get_value(files[index].lock({get_record(index)}));
  const auto lock_other_record = [&](uint64_t index) {
    const int result_errno = get_result_errno(files[index].lock({get_record(1 - index)}));
    get_value(files[index].unlock_all());
    return result_errno;
  };
  auto first = std::async(std::launch::async, lock_other_record, 0);
  auto second = std::async(std::launch::async, lock_other_record, 1);
  EXPECT_THAT((std::array{first.get(), second.get()}), testing::UnorderedElementsAre(0, EDEADLK));
}
#endif

}  // namespace
}  // namespace rangefs::client
