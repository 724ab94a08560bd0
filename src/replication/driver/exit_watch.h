#pragma once

#include <memory>
#include <thread>

#include "base/unique_fd.h"
#include "replication/core/group_types.h"
#include "replication/transport/group_config.h"

namespace rangefs {

/// The memory that a member shares with its exit notifier. That is a second process on the same
/// host, which releases the member's epoch when the member dies, so that no standby waits for the
/// lease. See journal/design/replication/exit-notice.md. Thread-safe.
class ExitWatch {
 public:
  static NetResult<std::unique_ptr<ExitWatch>> create(const GroupConfig& config,
                                                      const std::string& name);
  ~ExitWatch();

  /// For `run_notifier`, in the other process.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  /// Blocks until the member's process ends or crashes, fences it, and sends its ExitNotice to the
  /// other members.
  static NetResult<void> run_notifier(int descriptor);

  /// The member's process has been promoted in that epoch, and holds its lease.
  void record_served_epoch(const ExitNotice& notice);
  /// If true, a successor may serve: the member must neither reply nor commit, whatever its lease.
  [[nodiscard]] bool is_fenced() const { return *is_fenced_; }
  /// Starts the notifier's work ahead of a core dump. Async-signal-safe.
  void report_crash();

 private:
  struct SharedMemory;

  ExitWatch(UniqueFd descriptor, SharedMemory* memory);
  static NetResult<SharedMemory*> map_memory(int descriptor);

  const UniqueFd descriptor_;
  SharedMemory* const memory_;
  const std::atomic<bool>* const is_fenced_;
  std::jthread mutex_owner_;
};

}  // namespace rangefs
