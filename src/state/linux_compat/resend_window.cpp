#include "state/linux_compat/resend_window.h"

#include "state/linux_compat/arrival_order.h"
#include "state/linux_compat/pending_changes.h"

namespace rangefs {
namespace {

/// Several times the slots of a session.
constexpr uint32_t kMaxRequestCount = 4096;
/// Linux passes a free slot to its oldest waiting request, so its queue is empty if a request uses
/// the only busy slot. The first such requests can still be its state manager's, which bypass the
/// queue.
constexpr uint32_t kMinIdleRequestCount = 3;
/// Lets the requests that sleep outside that queue enter it.
constexpr Duration kMinDuration = std::chrono::seconds{2};
/// Past this, the LOCKs that have been postponed are forgotten.
constexpr size_t kMaxPostponedLockCount = 4096;
/// Past this, a superseded range extends to the whole file.
constexpr size_t kMaxRangeCount = 4096;
/// The only owner in `Holder::superseded_ranges`.
constexpr OwnerId kOtherClients{0};

/// Returns null, and frees the table, once the holder's window has closed.
LockTable* find_superseded_ranges(Holder& holder) {
  if (holder.superseded_ranges && !holder.client->kernel.resend_window.is_open) {
    holder.superseded_ranges.reset();
  }
  return holder.superseded_ranges.get();
}

/// Call once the client's queue has been empty. Returns whether the changes in it have ended.
bool settle_queued_changes(ServerState& server, Client& client) {
  ResendWindow& window = client.kernel.resend_window;
  window.drain_time = std::min(window.drain_time, server.get_lease_time());
  window.postponed_lock_keys.clear();
  return settle_changes(server, client, window.drain_time);
}

}  // namespace

void open_resend_window(Holder& holder, OpenState& open) {
  if ((open.access & nfs::kShareWrite) == 0) return;
  open.may_resend_writes = true;
  holder.client->kernel.resend_window.is_open = true;
  if (!holder.superseded_ranges) holder.superseded_ranges = std::make_unique<LockTable>();
}

void advance_resend_window(ServerState& server, Client& client, const nfs::SequenceArgs& sequence) {
  ResendWindow& window = client.kernel.resend_window;
  if (!window.is_open || window.start_time == kNever) return;
  ++window.request_count;
  if (sequence.highest_slot_id == 0) ++window.idle_request_count;
  const bool is_drained = window.idle_request_count >= kMinIdleRequestCount ||
                          (window.request_count > kMaxRequestCount &&
                           !has_several_connections(client.kernel.arrival_order));
  if (is_drained && server.get_lease_time() >= window.start_time + kMinDuration &&
      settle_queued_changes(server, client)) {
    window.is_open = false;
  }
}

bool admit_lock(const Compound& compound, uint64_t key) {
  Client& client = compound.get_client();
  ResendWindow& window = client.kernel.resend_window;
  if (!window.is_open || window.has_admitted_lock) return true;
  // Until the retry of a LOCK, the requests that slept during the recovery enter the queue.
  if (window.drain_time == kNever && !window.postponed_lock_keys.contains(key)) {
    if (window.postponed_lock_keys.size() >= kMaxPostponedLockCount) {
      window.postponed_lock_keys.clear();
    }
    window.postponed_lock_keys.insert(key);
    return false;
  }
  if (window.drain_time == kNever && !have_earlier_requests_arrived(compound, key)) return false;
  if (!settle_queued_changes(compound.get_server(), client)) return false;
  window.has_admitted_lock = true;
  return true;
}

bool is_superseded_write(const FileState& file, Holder& holder, const OpenState* open,
                         LockRange range) {
  const LockTable* superseded = find_superseded_ranges(holder);
  if (superseded == nullptr || (open != nullptr && !open->may_resend_writes)) return false;
  return !file.locks.list_overlapping_locks(range).empty() ||
         superseded->find_first_lock(kOtherClients, range);
}

void supersede_range(FileState& file, const Holder* writer, LockRange range) {
  for (const auto& [client_serial, other] : file.holders) {
    LockTable* superseded = other.get() == writer ? nullptr : find_superseded_ranges(*other);
    if (superseded == nullptr) continue;
    const LockRange added = superseded->get_lock_count() < kMaxRangeCount ? range : LockRange{};
    static_cast<void>(superseded->acquire_lock({kOtherClients, added, LockKind::kShared}));
  }
}

}  // namespace rangefs
