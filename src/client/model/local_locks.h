#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <thread>

#include "base/time.h"
#include "client/model/delegated_bytes.h"
#include "locks/lock_table.h"

namespace rangefs::client {

/// The locks that the application holds on one file, whoever granted them.
///
/// The core owns them, except while it has enabled the fast path: then any thread may use them,
/// one at a time, at the cost of one atomic operation and without the mutex around the core.
class LocalLocks {
 public:
  struct Contents {
    LockTable table;
    DelegatedBytes delegated;
    /// When this client last granted a lock of each LockKind.
    std::array<TimePoint, 2> grant_times{};
    /// The table may grow to this many locks without a check of the client's limit.
    size_t lock_quota = 0;
    /// `LockOwner::process_id` of the owners that gave one.
    absl::flat_hash_map<OwnerId, uint32_t> process_ids;
    /// The file's entries in WriteFence, and a range that contains all their bytes.
    size_t change_count = 0;
    LockRange changing_range;
    bool has_read_during_change = false;  ///< Valid while `change_count` is positive.
  };

  /// Thread-safe. Returns `action(contents)`, or false if the fast path is disabled.
  template <typename Action>
  bool try_fast_path(const Action& action) {
    if (!replace_enabled_state(State::kInUse)) return false;
    const absl::Cleanup leave = [this] {
      state_.store(State::kEnabled, std::memory_order_release);
    };
    return action(contents_);
  }

  /// For the core. Returns `visit(contents)`, and leaves the fast path as it is.
  template <typename Visit>
  auto visit_contents(const Visit& visit) {
    decltype(visit(contents_)) result{};
    const auto action = [&](Contents& contents) {
      result = visit(contents);
      return true;
    };
    if (!try_fast_path(action)) action(contents_);
    return result;
  }
  [[nodiscard]] bool has_locks() {
    return visit_contents(
        [](const Contents& contents) { return contents.table.get_lock_count() > 0; });
  }

  /// For the core. Disables the fast path, waiting for a thread that is in it.
  Contents& take_contents() {
    disable_fast_path();
    return contents_;
  }
  /// For the core, which is the only writer of these.
  [[nodiscard]] const DelegatedBytes& get_delegated_bytes() const { return contents_.delegated; }
  void disable_fast_path() { replace_enabled_state(State::kDisabled); }
  void enable_fast_path() {
    if (state_.load(std::memory_order_relaxed) != State::kDisabled) return;
    state_.store(State::kEnabled, std::memory_order_release);
  }

  /// Requires access to the contents, which makes the caller the only writer.
  void count_local_grant(LockKind kind, TimePoint now) {
    contents_.grant_times[static_cast<size_t>(kind)] = now;
    grant_count_.store(get_local_grant_count() + 1, std::memory_order_relaxed);
  }
  [[nodiscard]] uint64_t get_local_grant_count() const {
    return grant_count_.load(std::memory_order_relaxed);
  }
  /// Requires access to the contents.
  void count_cached_read() {
    read_count_.store(get_cached_read_count() + 1, std::memory_order_relaxed);
  }
  [[nodiscard]] uint64_t get_cached_read_count() const {
    return read_count_.load(std::memory_order_relaxed);
  }
  /// A hint that saves a call which cannot succeed the cost of reading the clock.
  [[nodiscard]] bool is_fast_path_enabled() const {
    return state_.load(std::memory_order_relaxed) != State::kDisabled;
  }

 private:
  enum class State : uint8_t { kDisabled, kEnabled, kInUse };
  static constexpr int kSpinCount = 200;

  bool replace_enabled_state(State replacement) {
    for (int attempt_count = 0;; ++attempt_count) {
      State state = state_.load(std::memory_order_relaxed);
      if (state == State::kDisabled) return false;
      if (state == State::kEnabled &&
          state_.compare_exchange_weak(state, replacement, std::memory_order_acquire)) {
        return true;
      }
      if (attempt_count > kSpinCount) std::this_thread::yield();
    }
  }

  std::atomic<State> state_{State::kDisabled};
  std::atomic<uint64_t> grant_count_{0};
  std::atomic<uint64_t> read_count_{0};
  Contents contents_;
};

}  // namespace rangefs::client
