#include "access/group_cache.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <system_error>
#include <thread>

#include "access/user_database.h"
#include "base/time.h"
#include "net/throttled_log.h"

namespace rangefs {
namespace {

constexpr Duration kEntryTimeout = std::chrono::seconds{10};

}  // namespace

struct GroupCache::State {
  struct Entry {
    TimePoint expiry;
    Groups groups;
  };
  struct Wait {
    uint32_t uid = 0;
    std::function<void()> on_ready;
  };

  /// Requires `mutex`.
  [[nodiscard]] std::optional<Groups> find_entry(uint32_t uid) const {
    const auto entry = entries.find(uid);
    if (entry == entries.end() || BootClock::now() >= entry->second.expiry) return std::nullopt;
    return entry->second.groups;
  }

  /// Releases `lock` during the lookup.
  Groups load_entry(std::unique_lock<std::mutex>& lock, uint32_t uid) {
    const uint64_t start_generation = generation;
    lock.unlock();
    Groups groups = list_user_groups(uid);
    lock.lock();
    if (generation == start_generation) entries[uid] = {BootClock::now() + kEntryTimeout, groups};
    return groups;
  }

  void serve_waits() {
    std::unique_lock lock{mutex};
    while (!waits.empty()) {
      const uint32_t uid = waits.begin()->second.uid;
      load_entry(lock, uid);
      absl::erase_if(waits, [uid](const auto& item) {
        if (item.second.uid != uid) return false;
        item.second.on_ready();
        return true;
      });
    }
    has_thread = false;
  }

  ThrottledLog failure_log;
  std::mutex mutex;  ///< Guards the members below.
  absl::flat_hash_map<uint32_t, Entry> entries;
  absl::flat_hash_map<const void*, Wait> waits;
  uint64_t generation = 0;  ///< Counts the calls of `clear_entries`.
  bool has_thread = false;
};

GroupCache::GroupCache() : state_(std::make_shared<State>()) {}

GroupCache::Groups GroupCache::get_groups(uint32_t uid) {
  std::unique_lock lock{state_->mutex};
  if (auto groups = state_->find_entry(uid)) return std::move(*groups);
  return state_->load_entry(lock, uid);
}

std::optional<GroupCache::Groups> GroupCache::find_groups(uint32_t uid, const void* waiter,
                                                          std::function<void()> on_ready) {
  const std::lock_guard lock{state_->mutex};
  if (auto groups = state_->find_entry(uid)) return groups;
  state_->waits[waiter] = {uid, std::move(on_ready)};
  try {
    if (!state_->has_thread) std::thread{&State::serve_waits, state_}.detach();
    state_->has_thread = true;
  } catch (const std::system_error& error) {
    // The next call tries again.
    state_->failure_log.log_warning(std::string{"cannot start a group lookup: "} + error.what());
  }
  return std::nullopt;
}

void GroupCache::cancel_wait(const void* waiter) {
  const std::lock_guard lock{state_->mutex};
  state_->waits.erase(waiter);
}

void GroupCache::clear_entries() {
  const std::lock_guard lock{state_->mutex};
  state_->entries.clear();
  ++state_->generation;
}

}  // namespace rangefs
