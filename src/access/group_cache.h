#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

namespace rangefs {

/// Recent results of `list_user_groups`, which may block on a directory service. Once a lookup
/// has blocked for a second, expired results apply, as they do to a user's open connections.
/// Thread-safe.
class GroupCache {
 public:
  using Groups = std::vector<uint32_t>;

  GroupCache();

  /// Waits for the result of `find_groups`.
  Groups get_groups(uint32_t uid);
  /// Never blocks. If the result is empty, another thread reads the groups and then calls
  /// `on_ready`, which must not block or call this object. Each `waiter` has one such callback.
  std::optional<Groups> find_groups(uint32_t uid, const void* waiter,
                                    std::function<void()> on_ready);
  /// After this, the callback of `waiter` is not running and will not run.
  void cancel_wait(const void* waiter);
  /// Runs the callbacks of the waiters to which an expired result has begun to apply.
  void wake_overdue_waits();
  /// Whether an expired result that was used has proved wrong since the last call.
  bool take_outdated_flag();
  /// Makes the results of `kept_uids` expire, and erases the others.
  void expire_entries(const std::set<uint32_t>& kept_uids);

 private:
  struct State;

  /// Shared with the lookup thread, so that a blocked lookup does not delay the destructor.
  const std::shared_ptr<State> state_;
};

}  // namespace rangefs
