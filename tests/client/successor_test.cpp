// A killed program's locks end as soon as its successor has proven its death, and only then.

#include <fmt/core.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "client/client_fixture.h"
#include "support/cluster_process.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

class SuccessorTest : public ClientFixture {
 protected:
  void start_holder(const std::string& address, const std::string& mode = "plain",
                    const std::string& path = "ledger") {
    holder_.emplace(std::vector{get_program_path("lock_holder"), address, mode, path});
    ASSERT_TRUE(wait_until([&] { return holder_->get_output().ends_with('\n'); }));
    ASSERT_THAT(holder_->get_output(), testing::StartsWith("locked"));
  }

  void kill_holder() {
    holder_->send_signal(SIGKILL);
    holder_->wait_for_exit();
  }

  /// The lease is 90 s, so a success within a third of it shows an early release.
  static bool try_to_lock(Client& client, Timeout timeout, const std::string& path = "ledger") {
    return client.open(path, {.first_lock = LockRequest{.timeout = timeout}}).has_value();
  }
  bool is_lock_released() { return try_to_lock(connect_client(), 30s); }
  bool is_lock_kept() { return !try_to_lock(connect_client(), 1500ms); }

  std::filesystem::path find_instance_file() {
    std::ifstream maps{fmt::format("/proc/{}/maps", holder_->get_pid())};
    for (std::string word; maps >> word;) {
      if (word.starts_with("/dev/shm/rangefs-")) return word;
    }
    throw std::runtime_error{"the holder has no instance file"};
  }

  std::optional<ChildProcess> holder_;
};

TEST_F(SuccessorTest, ContinuesAfterItsPredecessorWasKilled) {
  start_holder(server_.get_address());
  kill_holder();
  EXPECT_TRUE(is_lock_released());
}

TEST_F(SuccessorTest, WaiterOnTheSameHostContinuesWhenTheHolderIsKilled) {
  start_holder(server_.get_address());
  const File file = open_file(connect_client());
  PendingResult<Grantor> wait;
  file.lock_async({.timeout = 30s}, wait.make_callback());
  kill_holder();
  EXPECT_TRUE(wait.wait_for_result());
}

TEST_F(SuccessorTest, ContinuesIfTheServerRestartedMeanwhile) {
  start_holder(server_.get_address());
  kill_holder();
  server_.restart();
  EXPECT_TRUE(is_lock_released());
}

TEST_F(SuccessorTest, ContinuesOnAnotherReplicaGroup) {
  ClusterProcess cluster;
  start_holder(cluster.get_addresses().front() + "," + cluster.get_addresses().back(), "plain",
               "volume1/ledger");
  kill_holder();
  EXPECT_TRUE(
      try_to_lock(connect_client({.addresses = cluster.get_addresses()}), 30s, "volume1/ledger"));
  clients_.clear();
}

TEST_F(SuccessorTest, StoppedHolderWithoutAConnectionKeepsItsLock) {
  TcpProxy proxy{server_.get_address()};
  start_holder(proxy.get_address());
  holder_->pause();
  proxy.cut_connections();
  EXPECT_TRUE(is_lock_kept());
}

// A clone of the host or container has the file, but not the process that locks it.
TEST_F(SuccessorTest, CopyOfTheInstanceFileProvesNothing) {
  TcpProxy proxy{server_.get_address()};
  start_holder(proxy.get_address());
  const std::filesystem::path path = find_instance_file();
  copy_file(path, path.string() + ".copy");
  std::filesystem::rename(path.string() + ".copy", path);
  holder_->pause();
  proxy.cut_connections();
  EXPECT_TRUE(is_lock_kept());
  remove(path);
  EXPECT_TRUE(is_lock_kept());
}

TEST_F(SuccessorTest, KilledClientThatServedOtherProcessesKeepsItsLock) {
  start_holder(server_.get_address(), "serves");
  kill_holder();
  EXPECT_TRUE(is_lock_kept());
}

TEST_F(SuccessorTest, ForkedChildKeepsTheLockUntilItHasExitedToo) {
  start_holder(server_.get_address(), "forks");
  const pid_t child_id = std::stoi(holder_->get_output().substr(std::strlen("locked ")));
  ASSERT_GT(child_id, 0);
  kill_holder();
  EXPECT_TRUE(is_lock_kept());
  kill(child_id, SIGKILL);
  EXPECT_TRUE(is_lock_released());
}

}  // namespace
}  // namespace rangefs::client
