#include "client/core/suspension.h"

#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/handoff.h"
#include "client/delegation/range_delegation.h"

namespace rangefs::client {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds{2};

/// Starts to return what the core has. Returns true if no server has to recall anything from it.
bool return_authority(CoreState& core) {
  bool is_done =
      core.session.count_requests(Priority::kUrgent) == 0 && !core.session.awaits_delegation();
  for (const auto& [handle, file] : core.files) {
    mark_recalled(core, *file);
    return_all_ranges(core, *file);
    confirm_handoff(core, *file);
    start_commit(core, *file);
    is_done = is_done && !file->delegation.is_held() && !is_range_change_pending(*file);
  }
  return is_done;
}

/// Polls, because a grant that was in flight at the start must be returned too.
void poll_cores(CoreState& core, TimePoint deadline,
                const std::shared_ptr<Callback<void>>& callback) {
  const auto fail_call = [&](ErrorCode code) {
    complete_once(*callback, tl::make_unexpected(Error{.code = code}));
  };
  if (core.final_error) return fail_call(ErrorCode::kShutDown);
  if (!core.shared->is_suspended) return fail_call(ErrorCode::kCancelled);
  bool is_done = true;
  for (CoreState* other : core.shared->cores) {
    other->execute(core.now, [&](CoreState& state) {
      is_done &= !has_unstable_writes(state);
      is_done &= return_authority(state);
    });
  }
  if (is_done) return complete_once(*callback, {});
  if (core.now >= deadline) return fail_call(ErrorCode::kTimedOut);
  core.timers.add_timer(core.now + kPollInterval,
                        [&core, deadline, callback] { poll_cores(core, deadline, callback); });
}

}  // namespace

void prepare_for_suspend(CoreState& core, Timeout timeout, Callback<void> callback) {
  core.shared->is_suspended = true;
  const auto pending = std::make_shared<Callback<void>>(std::move(callback));
  std::erase_if(core.polled_calls, [](const auto& call) { return !*call; });
  core.polled_calls.push_back(pending);
  poll_cores(core, core.now + std::min<Duration>(timeout, TimePoint::max() - core.now), pending);
}

}  // namespace rangefs::client
