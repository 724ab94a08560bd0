#pragma once

#include "client/core/client_core.h"
#include "client/model/shared_state.h"
#include "simulation/model/world.h"
#include "wire/status.h"

namespace rangefs::simulation {

/// What the threads of a library client need from their process.
struct ProcessContext {
  World& world;
  Host& host;
  ClientStatus& status;
  std::vector<std::unique_ptr<client::ClientCore>> cores;  ///< By volume index.
  /// Must run after each call of a core.
  Action finish_core_call;
  std::shared_ptr<client::SharedState> shared_state;
  /// The threads then start no call, and ignore the results of their pending ones.
  bool is_shutting_down = false;

  /// Runs `step` of a thread, which waits for the calls that it starts.
  void schedule_step(Duration delay, Action step) {
    host.schedule(delay, [this, step = std::move(step)] {
      if (is_shutting_down) return;
      shared_state->is_caller_blocked = true;
      step();
      shared_state->is_caller_blocked = false;
      finish_core_call();
    });
  }

  /// Whether any call that began at `start_time` may fail with `error`: after a loss or an overdue
  /// recall, or if a read-only rule has refused a request since then.
  [[nodiscard]] bool is_expected_error(const client::Error& error, Time start_time) const {
    const nfs::Status nfs_status{error.nfs_status};
    return error.code == client::ErrorCode::kLockLost || nfs_status == nfs::Status::kIo ||
           (nfs_status == nfs::Status::kRoFs && start_time <= status.read_only_refusal_time);
  }

  [[nodiscard]] client::ClientCore& get_core(size_t file_index) const {
    return *cores[world.parameters.files[file_index].volume_index];
  }
};

/// The users of a schedule with `kUsers`. Each has one of the groups.
inline constexpr uint32_t kFirstUserId = 1000;
inline constexpr uint32_t kUserCount = 3;
inline constexpr uint32_t kFirstGroupId = 100;
inline constexpr uint32_t kGroupCount = 2;

}  // namespace rangefs::simulation
