#include "state/linux_compat/pending_changes.h"

#include "state/linux_compat/overdue_retries.h"
#include "state/linux_compat/stored_changes.h"

namespace rangefs {
namespace {

/// For each client. Further changes share one entry, which awaits no retry past kRetryMargin.
constexpr size_t kMaxPendingChangeCount = 4096;
constexpr uint64_t kOverflowKey = 0;
/// For each client. A further LOCKU also waits for the changes that begin after its first attempt.
constexpr size_t kMaxPostponedUnlockCount = 4096;
/// Linux doubles its pause before each retry of a RENAME, within these bounds.
constexpr Duration kMinRetryPause = std::chrono::milliseconds{100};
constexpr Duration kMaxRetryPause = std::chrono::seconds{15};
constexpr Duration kMaxRetryDelay = std::chrono::seconds{20};

/// Until then, a retry can follow although an identical request has been counted for it.
LeaseTime get_margin_end(const PendingChange& change) {
  // A timer of Linux fires up to an eighth of its timeout late.
  return change.retry_reply_time + change.retry_pause + change.retry_pause / 8 + kRetryMargin;
}

bool is_pending(const PendingChange& change, LeaseTime now) {
  return change.executing_count > 0 || change.awaited_retry_count > 0 ||
         now < get_margin_end(change);
}

void erase_if_finished(const ServerState& server, KernelClientState& state, uint64_t key) {
  const auto entry = state.pending_changes.find(key);
  if (entry == state.pending_changes.end() || entry->second.refused_retry_count > 0 ||
      entry->second.unacknowledged_refusal_count > 0 ||
      is_pending(entry->second, server.get_lease_time())) {
    return;
  }
  state.pending_changes.erase(entry);
  if (std::ranges::all_of(state.pending_changes, [&](const auto& other) {
        return other.second.refused_retry_count >= kUnlimitedRefusalCount &&
               !is_pending(other.second, server.get_lease_time());
      })) {
    state.unlock_start_times.clear();
  }
}

void schedule_erasure(ServerState& server, const std::shared_ptr<Client>& client, uint64_t key) {
  server.timers.add_timer(get_margin_end(client->kernel.pending_changes.at(key)), client,
                          [key](EventContext& context, const auto& alive) {
                            const std::scoped_lock lock{alive->mutex};
                            erase_if_finished(context.server, alive->kernel, key);
                          });
}

/// Returns the entry for `key`, or the shared one if the table is full.
auto& add_change(KernelClientState& state, uint64_t key, LeaseTime now) {
  auto& changes = state.pending_changes;
  if (changes.size() >= kMaxPendingChangeCount && !changes.contains(key)) key = kOverflowKey;
  auto& entry = *changes.try_emplace(key).first;
  if (PendingChange& change = entry.second; !is_pending(change, now)) {
    change = {.start_time = now,
              .refused_retry_count = change.refused_retry_count,
              .unacknowledged_refusal_count = change.unacknowledged_refusal_count,
              .is_stored = change.is_stored};
  }
  return entry;
}

}  // namespace

NfsResult<uint64_t> begin_attempt(ServerState& server, Client& client, uint64_t key,
                                  uint32_t slot_id, std::optional<WrittenBytes> written_bytes) {
  auto& [entry_key, change] = add_change(client.kernel, key, server.get_lease_time());
  if (change.refused_retry_count >= kUnlimitedRefusalCount) {
    if (change.awaited_retry_count > 0) --change.awaited_retry_count;
    store_change(server, client, entry_key, change);
    return Failure{Status::kIo};
  }
  if (change.refused_retry_count > 0) {
    --change.refused_retry_count;
    record_refusal(client, entry_key, slot_id);
    store_change(server, client, entry_key, change);
    erase_if_finished(server, client.kernel, entry_key);
    return Failure{Status::kIo};
  }
  if (change.awaited_retry_count > 0) --change.awaited_retry_count;
  ++change.executing_count;
  if (entry_key != kOverflowKey) change.written_bytes = written_bytes;
  return entry_key;
}

void record_refusal(Client& client, uint64_t key, uint32_t slot_id) {
  // Two sessions of one client can have the slot at once.
  if (client.kernel.refusals.try_emplace(slot_id, ChangeRefusal{key}).second) {
    ++client.kernel.pending_changes.at(key).unacknowledged_refusal_count;
  }
}

void acknowledge_refusals(ServerState& server, Client& client, const nfs::SequenceArgs& sequence) {
  auto& refusals = client.kernel.refusals;
  for (auto entry = refusals.begin(); entry != refusals.end();) {
    auto& [slot_id, refusal] = *entry;
    // Linux may have encoded the first request on another slot before the refused one.
    const bool is_fresh = sequence.slot_id == 0 && std::exchange(refusal.has_used_first_slot, true);
    if (slot_id != sequence.slot_id && !(is_fresh && sequence.highest_slot_id < slot_id)) {
      ++entry;
      continue;
    }
    PendingChange& change = client.kernel.pending_changes.at(refusal.key);
    --change.unacknowledged_refusal_count;
    store_change(server, client, refusal.key, change);
    erase_if_finished(server, client.kernel, refusal.key);
    entry = refusals.erase(entry);
  }
}

void end_attempt(ServerState& server, const std::shared_ptr<Client>& client,
                 const ChangeAttempt& attempt, bool causes_retry) {
  const uint64_t key = attempt.key;
  PendingChange& change = client->kernel.pending_changes.at(key);
  if (causes_retry && attempt.has_growing_pauses) {
    change.retry_pause = std::clamp(2 * change.retry_pause, kMinRetryPause, kMaxRetryPause);
  }
  if (causes_retry && attempt.survives_its_program) await_retry(server, client, key);
  --change.executing_count;
  store_change(server, *client, key, change);
  erase_if_finished(server, client->kernel, key);
}

void await_retry(ServerState& server, const std::shared_ptr<Client>& client, uint64_t key) {
  const LeaseTime now = server.get_lease_time();
  auto& [entry_key, change] = add_change(client->kernel, key, now);
  if (entry_key != kOverflowKey) ++change.awaited_retry_count;
  change.retry_reply_time = now;
  schedule_erasure(server, client, entry_key);
}

void adopt_stored_changes(ServerState& server, const std::shared_ptr<Client>& client) {
  auto& changes = client->kernel.pending_changes;
  for (const auto& [key, row] : load_stored_changes(server, *client)) {
    // The rows came from a table with the same bound.
    PendingChange& change = changes[key];
    // A lost request with this key is one of the requests that the row counts.
    const uint32_t lost_count = change.awaited_retry_count;
    change = {
        .start_time = server.get_lease_time(),
        .executing_count = change.executing_count,
        .awaited_retry_count = std::max(lost_count, row.retry_count + row.refused_retry_count) -
                               row.refused_retry_count,
        .refused_retry_count = row.refused_retry_count,
        .unacknowledged_refusal_count = change.unacknowledged_refusal_count,
        .is_superseded = row.is_superseded,
        .is_stored = true};
    if (row.written_file_id != 0) {
      change.written_bytes = {row.written_file_id, {row.first_offset, row.last_offset}};
    } else if (row.retry_count > 0) {
      // It may be a RENAME, whose pause began before the start of this server.
      change.retry_reply_time = {};
      change.retry_pause = kMaxRetryPause;
      schedule_erasure(server, client, key);
    }
  }
  for (auto& [key, change] : changes) store_change(server, *client, key, change);
}

void supersede_pending_writes(ServerState& server, Client& client, WrittenBytes bytes,
                              LeaseTime start_time, std::optional<uint64_t> own_key) {
  for (auto& [key, change] : client.kernel.pending_changes) {
    const auto& pending = change.written_bytes;
    if (key != own_key && change.start_time <= start_time && pending &&
        pending->file_id == bytes.file_id && pending->range.overlaps(bytes.range) &&
        !std::exchange(change.is_superseded, true)) {
      store_change(server, client, key, change);
    }
  }
}

bool settle_changes(ServerState& server, Client& client, LeaseTime start_time) {
  const LeaseTime now = server.get_lease_time();
  const Duration timeout = std::min<Duration>(server.options.lease, kMaxRetryDelay);
  bool is_settled = true;
  for (auto& [key, change] : client.kernel.pending_changes) {
    if (change.start_time > start_time) continue;
    if (change.awaited_retry_count > 0 &&
        now >= std::max(change.retry_reply_time, start_time) + timeout) {
      change.awaited_retry_count = 0;
      change.refused_retry_count = kUnlimitedRefusalCount;
      store_change(server, client, key, change);
    }
    is_settled &= !is_pending(change, now);
  }
  return is_settled;
}

bool admit_unlock(ServerState& server, Client& client, uint64_t key) {
  auto& start_times = client.kernel.unlock_start_times;
  const auto entry = start_times.extract(key);
  const LeaseTime start_time = entry ? entry.mapped() : server.get_lease_time();
  if (settle_changes(server, client, start_time)) return true;
  if (start_times.size() < kMaxPostponedUnlockCount) start_times.emplace(key, start_time);
  return false;
}

}  // namespace rangefs
