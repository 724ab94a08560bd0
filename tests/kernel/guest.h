#pragma once

#include <optional>
#include <string>

#include "mount/support/agent.h"
#include "support/files.h"

namespace rangefs {

/// A QEMU guest that runs a Linux kernel, busybox and system_call_agent. The kernel is the last
/// boot/vmlinuz-* under $RANGEFS_TEST_KERNEL_ROOT (default "/"), with its lib/modules.
class Guest {
 public:
  /// Says what is missing if no guest can run on this machine.
  static std::optional<std::string> find_missing_requirement();

  /// Boots, and waits for the agent.
  Guest();
  /// Prints the kernel log if the test has failed.
  ~Guest();

  /// Mounts at /mnt the server at `address`, "127.0.0.1:PORT" on the host. Throws on failure.
  void mount_server(const std::string& address, const std::string& options);
  /// Forwards the guest's own port 2049 to the host's `address`.
  void forward_nfs_port(const std::string& address);
  /// Fork it for each process that the test needs.
  Agent& get_agent() { return *agent_; }
  /// The whole text of the guest's file at `path`.
  std::string read_file(const std::string& path);
  /// How often the mount has sent the procedure `name` of /proc/self/mountstats, such as "LOCK".
  int get_call_count(const std::string& name);

 private:
  TemporaryDirectory directory_;
  std::optional<ChildProcess> emulator_;
  std::optional<Agent> agent_;
};

}  // namespace rangefs
