#pragma once

#include <string>
#include <vector>

#include "support/child_process.h"
#include "support/files.h"

namespace rangefs {

/// `rangefs local-cluster` in a temporary directory, with two groups of two members. The volumes
/// are /volume0 and /volume1. The constructor waits until it serves, and throws if it does not.
class ClusterProcess {
 public:
  explicit ClusterProcess(int lease_seconds = 90);

  /// The NFS addresses of the root group.
  [[nodiscard]] const std::vector<std::string>& get_addresses() const { return addresses_; }
  /// Sends SIGTERM, and returns the exit code.
  int terminate_process();

 private:
  TemporaryDirectory directory_;
  ChildProcess process_;
  std::vector<std::string> addresses_;
};

}  // namespace rangefs
