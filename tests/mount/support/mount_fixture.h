#pragma once

#include <gtest/gtest.h>

#include <list>

#include "mount/support/agent.h"
#include "support/server_process.h"

namespace rangefs {

/// Whether `path` is the mountpoint of a rangefs mount. Sends the mount no request.
bool is_mounted(const std::string& path);

/// As pwritev2.
ssize_t write_with_flags(int descriptor, std::string text, int flags, off_t offset = -1);

/// A mount in a private namespace sees the test's processes neither in requests nor in /proc.
enum class PidNamespace : bool { kShared, kPrivate };

/// `rangefs mount` on a temporary directory. The constructor waits until it is mounted.
class MountProcess {
 public:
  MountProcess(const std::string& address, const std::string& options,
               PidNamespace pid_namespace = PidNamespace::kShared);
  /// Sends SIGTERM and expects exit code 0, unless the process has exited.
  ~MountProcess();

  [[nodiscard]] std::string get_path(const std::string& name = "ledger") const {
    return directory_.get_path(name);
  }
  [[nodiscard]] std::string get_mountpoint() const { return directory_.get_path(); }
  ChildProcess& get_process() { return process_; }
  [[nodiscard]] size_t get_thread_count() const;

 private:
  PidNamespace pid_namespace_;
  TemporaryDirectory directory_;
  ChildProcess process_;
};

/// An open descriptor in an agent.
struct AgentFile {
  Agent& agent;
  int descriptor = -1;

  [[nodiscard]] int64_t try_lock(off_t record_index, short type = F_WRLCK) const {
    return agent.lock_record(descriptor, F_SETLK, record_index, type);
  }
  [[nodiscard]] int64_t wait_for_lock(off_t record_index) const {
    return agent.lock_record(descriptor, F_SETLKW, record_index);
  }
  [[nodiscard]] int64_t unlock_record(off_t record_index) const {
    return agent.unlock_record(descriptor, record_index);
  }
};

/// Starts a server. Skips the test if FUSE is unavailable.
class MountFixture : public ::testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  /// Replaces the server. Precondition: no mount was started.
  void start_server(ServerProcessOptions options);
  MountProcess& start_mount(const std::string& address, const std::string& options = "rw",
                            PidNamespace pid_namespace = PidNamespace::kShared);
  MountProcess& start_mount() { return start_mount(server_->get_address()); }
  MountProcess& start_mapping_mount() {
    return start_mount(server_->get_address(), "shared_mappings");
  }
  Agent& start_agent() { return *agents_.emplace_back(std::make_unique<Agent>()); }
  Agent& fork_agent(Agent& parent) { return *agents_.emplace_back(parent.fork_process()); }
  /// Opens `path` in `agent`, or in a new one. Throws on failure.
  static AgentFile open_file(Agent& agent, const std::string& path, int flags = O_RDWR | O_CREAT);
  AgentFile open_file(const std::string& path, int flags = O_RDWR | O_CREAT) {
    return open_file(start_agent(), path, flags);
  }

  /// Both files append `transaction_count` records at the same time, each under a lock on the
  /// header, which holds the record count. Expects that no record is lost or repeated.
  static void check_concurrent_appends(const AgentFile& first, const AgentFile& second,
                                       int transaction_count);

  std::optional<ServerProcess> server_;

 private:
  std::list<std::unique_ptr<Agent>> agents_;
  std::list<MountProcess> mounts_;
};

/// Also starts two mounts.
class TwoMountFixture : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    first_ = start_mount(server_->get_address(), mount_options_).get_mountpoint();
    second_ = start_mount(server_->get_address(), mount_options_).get_mountpoint();
  }

  std::string mount_options_ = "rw";
  std::filesystem::path first_;
  std::filesystem::path second_;
};

}  // namespace rangefs
