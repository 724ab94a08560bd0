#include "access/group_cache.h"

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>

#include "access/user_database.h"
#include "base/time.h"
#include "net/throttled_log.h"

namespace rangefs {
namespace {

constexpr Duration kEntryTimeout = std::chrono::seconds{10};
constexpr Duration kLookupTimeout = std::chrono::seconds{1};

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
  [[nodiscard]] std::optional<Groups> find_entry(uint32_t uid) {
    const auto entry = entries.find(uid);
    const TimePoint now = BootClock::now();
    if (entry == entries.end() || (now >= entry->second.expiry && now < lookup_deadline)) {
      return std::nullopt;
    }
    if (now >= entry->second.expiry) unverified_uids.insert(uid);
    return entry->second.groups;
  }

  /// Releases `lock` during the lookup.
  void load_entry(std::unique_lock<std::mutex>& lock, uint32_t uid) {
    const uint64_t start_generation = generation;
    lookup_deadline = BootClock::now() + kLookupTimeout;
    lock.unlock();
    Groups groups = list_user_groups(uid);
    lock.lock();
    lookup_deadline = TimePoint::max();
    if (generation != start_generation) return;
    is_outdated |= unverified_uids.erase(uid) > 0 && entries[uid].groups != groups;
    entries[uid] = {BootClock::now() + kEntryTimeout, std::move(groups)};
  }

  void wake_waits(const std::function<bool(uint32_t uid)>& is_ready) {
    absl::erase_if(waits, [&](const auto& item) {
      if (!is_ready(item.second.uid)) return false;
      item.second.on_ready();
      return true;
    });
  }

  void serve_waits() {
    std::unique_lock lock{mutex};
    while (!waits.empty() || !unverified_uids.empty()) {
      const uint32_t uid = waits.empty() ? *unverified_uids.begin() : waits.begin()->second.uid;
      load_entry(lock, uid);
      wake_waits([uid](uint32_t waiting_uid) { return waiting_uid == uid; });
    }
    has_thread = false;
  }

  ThrottledLog failure_log;
  std::mutex mutex;  ///< Guards the members below.
  absl::flat_hash_map<uint32_t, Entry> entries;
  absl::flat_hash_map<const void*, Wait> waits;
  uint64_t generation = 0;                       ///< Counts the calls of `expire_entries`.
  TimePoint lookup_deadline = TimePoint::max();  ///< Of the lookup in progress.
  std::set<uint32_t> unverified_uids;            ///< Users whose expired entry was used.
  bool is_outdated = false;
  bool has_thread = false;
};

GroupCache::GroupCache() : state_(std::make_shared<State>()) {}

GroupCache::Groups GroupCache::get_groups(uint32_t uid) {
  std::condition_variable ready;
  while (true) {
    if (auto groups = find_groups(uid, &ready, [&ready] { ready.notify_one(); })) {
      cancel_wait(&ready);
      return std::move(*groups);
    }
    std::unique_lock lock{state_->mutex};
    ready.wait_for(lock, kLookupTimeout, [&] { return !state_->waits.contains(&ready); });
  }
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

void GroupCache::wake_overdue_waits() {
  const std::lock_guard lock{state_->mutex};
  state_->wake_waits([this](uint32_t uid) { return state_->find_entry(uid).has_value(); });
}

bool GroupCache::take_outdated_flag() {
  const std::lock_guard lock{state_->mutex};
  return std::exchange(state_->is_outdated, false);
}

void GroupCache::expire_entries(const std::set<uint32_t>& kept_uids) {
  const std::lock_guard lock{state_->mutex};
  absl::erase_if(state_->entries,
                 [&](const auto& item) { return !kept_uids.contains(item.first); });
  for (auto& [uid, entry] : state_->entries) entry.expiry = {};
  ++state_->generation;
}

}  // namespace rangefs
