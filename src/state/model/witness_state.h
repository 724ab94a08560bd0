#pragma once

// The state of witnessed opens. See state/delegation/witnessed_opens.h.

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "state/authorization/credentials.h"
#include "state/model/timer_queue.h"
#include "storage/store_types.h"
#include "wire/witness_types.h"

namespace rangefs {

struct Client;
struct EventContext;

/// A recovery entry that a reply needs in the log or at `witness`, whichever is first. Thread-safe.
class PendingEntry {
 public:
  PendingEntry(const nfs::WitnessedEntry& logged_entry, const std::shared_ptr<Client>& holder,
               bool is_writer)
      : entry(logged_entry), witness(holder), may_send_alone(is_writer) {}

  /// True for the first caller, which must send the entry.
  bool claim_transmission() { return !is_sent_.exchange(true); }
  [[nodiscard]] bool is_settled() const { return state_ == State::kSettled; }
  /// Returns false, and drops `action`, if the entry is settled. At most one call.
  bool defer_until_settled(std::function<void(EventContext&)> action) {
    action_ = std::move(action);
    State expected = State::kPending;
    if (state_.compare_exchange_strong(expected, State::kAwaited)) return true;
    action_ = nullptr;
    return false;
  }
  /// The entry is durable or witnessed. No mutex may be held.
  void settle_entry(EventContext& context) {
    if (state_.exchange(State::kSettled) == State::kAwaited) std::exchange(action_, {})(context);
  }

  const nfs::WitnessedEntry entry;
  const std::weak_ptr<Client> witness;
  /// The entry is worth a callback of its own, if no recall has carried it.
  const bool may_send_alone;

 private:
  enum class State : uint8_t { kPending, kAwaited, kSettled };

  std::atomic<bool> is_sent_ = false;
  std::atomic<State> state_ = State::kPending;
  std::function<void(EventContext&)> action_;
};

// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector allocates nothing.
struct VisitingUser {
  Credentials credentials;
  LogPosition position = 0;  ///< Of the first VisitorRow that lists the user.
};

/// A client's VisitorRow. Guarded by the client's mutex.
struct VisitorRecord {
  std::vector<VisitingUser> users;  ///< Empty if the client has no row.
  LeaseTime last_use_time{};
};

/// See state/recovery/witness_recovery.h.
struct FileReservations {
  std::mutex mutex;  ///< Comes last in the order.
  // Guarded by `mutex`.
  size_t unresolved_visitor_count = 0;
  std::vector<FileId> file_ids;  ///< Each has a grace reference and a ReservedFileRow.
};

}  // namespace rangefs
