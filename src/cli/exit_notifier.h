#pragma once

#include <sys/types.h>

#include "replication/driver/exit_watch.h"

namespace CLI {
class App;
}

namespace rangefs {

/// Runs the notifier process of `watch`, and reports fatal signals to it. A process has at most
/// one. If the notifier cannot start, a failover after this process's death waits for the lease.
class ExitNotifier {
 public:
  /// `watch` must outlive this object.
  explicit ExitNotifier(ExitWatch& watch);
  ExitNotifier(const ExitNotifier&) = delete;
  ExitNotifier& operator=(const ExitNotifier&) = delete;
  /// Ends the notifier without a notice.
  ~ExitNotifier();

 private:
  pid_t pid_ = -1;
};

/// The command that ExitNotifier runs. It is not listed in the help.
void add_exit_notifier_command(CLI::App& app);

}  // namespace rangefs
