#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

namespace rangefs {

/// Recent results of `list_user_groups`, which may block on a directory service. Thread-safe.
class GroupCache {
 public:
  using Groups = std::vector<uint32_t>;

  GroupCache();

  /// Blocks unless the groups of `uid` are cached.
  Groups get_groups(uint32_t uid);
  /// Never blocks. If the result is empty, another thread reads the groups and then calls
  /// `on_ready`, which must not block or call this object. Each `waiter` has one such callback.
  std::optional<Groups> find_groups(uint32_t uid, const void* waiter,
                                    std::function<void()> on_ready);
  /// After this, the callback of `waiter` is not running and will not run.
  void cancel_wait(const void* waiter);
  void clear_entries();

 private:
  struct State;

  /// Shared with the lookup thread, so that a blocked lookup does not delay the destructor.
  const std::shared_ptr<State> state_;
};

}  // namespace rangefs
