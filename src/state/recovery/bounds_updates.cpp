#include "state/recovery/bounds_updates.h"

#include "state/model/file_waits.h"
#include "state/session/client_record.h"
#include "wire/prefetch_types.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// How long an open without a lock stays unbounded.
constexpr Duration kFirstLockTimeout = 100ms;
/// How long bounds that are wider than necessary outlast their last use.
constexpr Duration kRetentionTime = 1s;
/// A scan waits for the log once in this many bytes.
constexpr uint64_t kScanLookahead = 16 * nfs::kMaxWindowSize;
/// With more locks, owners and waiters than this, the timer trims the bounds, and not each unlock.
constexpr size_t kMaxExaminedCount = 128;

bool may_trim(const FileState& file, const Holder& holder) {
  const BoundsState& state = holder.bounds_state;
  if (!holder.client->is_rangefs_library) {
    return !state.is_pinned && (holder.recorded_access & nfs::kShareWrite) == 0;
  }
  const auto kind = file.delegations.find_kind(*holder.client);
  return kind.value_or(DelegationKind::kRanges) == DelegationKind::kRanges &&
         (file.denying_open_count == 0 || std::ranges::all_of(holder.opens, [](const auto& entry) {
            return entry.second.deny == 0;
          }));
}

void set_trim_time(ServerState& server, FileState& file, Holder& holder, Duration delay) {
  holder.bounds_state.trim_time = server.get_lease_time() + delay;
  schedule_file_check(server, file, holder.bounds_state.trim_time);
}

void retain_bounds(ServerState& server, FileState& file, Holder& holder) {
  holder.bounds_state.is_retained = true;
  set_trim_time(server, file, holder, kRetentionTime);
}

void store_bounds(ServerState& server, const FileState& file, Holder& holder,
                  ReclaimBounds bounds) {
  BoundsState& state = holder.bounds_state;
  Client& client = *holder.client;
  bounds.caches_size = bounds != ReclaimBounds{} && client.has_feature(nfs::kFeatureChangeReports);
  if (bounds == state.bounds) return;
  const bool is_widening = !state.bounds.includes(bounds);
  const std::scoped_lock lock{client.mutex};
  const LogPosition position = record_file_bounds(server, client, file.id, bounds, is_widening);
  if (is_widening) state.position = position;
  state.bounds = std::move(bounds);
  server.statistics.add(is_widening ? &ServerStatistics::bounds_widenings
                                    : &ServerStatistics::bounds_trims);
}

void widen_bounds(ServerState& server, const FileState& file, Holder& holder, LockRange range,
                  bool is_delegated) {
  const ReclaimBounds& current = holder.bounds_state.bounds;
  if (current.contains(range) && (current.is_delegated || !is_delegated)) return;
  ReclaimBounds bounds = current;
  bounds.add_ranges({&range, 1});
  bounds.is_delegated |= is_delegated;
  store_bounds(server, file, holder, std::move(bounds));
}

void remove_bounds(ServerState& server, const FileState& file, Holder& holder) {
  widen_bounds(server, file, holder, {}, /*is_delegated=*/true);
}

/// Whether the server does not know yet what else the client holds in the file.
bool is_reclaim_pending(const FileState& file, Client& client) {
  const std::scoped_lock lock{client.mutex};
  return is_reclaiming_file(client, file.id);
}

/// Replaces the bounds by those of the holder's locks, ranges and waiting requests, and
/// `requested_range`. No other function removes a byte from them.
void trim_bounds(ServerState& server, FileState& file, Holder& holder,
                 std::optional<LockRange> requested_range = {}) {
  BoundsState& state = holder.bounds_state;
  state.trim_time = kNever;
  state.is_retained = false;
  if (!may_trim(file, holder)) return;
  if (file.grace_count > 0 && is_reclaim_pending(file, *holder.client)) return;
  state.was_delegated = false;
  boost::container::small_vector<LockRange, 4> ranges;
  const auto add_wait = [&](const auto& wait) {
    if (wait.client == holder.client && state.bounds.contains(wait.range)) {
      ranges.push_back(wait.range);
    }
  };
  std::ranges::for_each(file.lock_waiters, add_wait);
  for (const FileWait& wait : file.waits) {
    if (wait.use == FileUse::kSharedLock || wait.use == FileUse::kExclusiveLock) add_wait(wait);
  }
  if (!ranges.empty()) set_trim_time(server, file, holder, kRetentionTime);
  if (requested_range) ranges.push_back(*requested_range);
  for (const auto& [name, owner_id] : holder.lock_owner_ids) {
    for (const HeldLock& lock : file.locks.list_locks(owner_id)) ranges.push_back(lock.range);
  }
  const Delegation* delegation = file.delegations.find_delegation(*holder.client);
  if (delegation != nullptr) {
    for (const HeldLock& extent : file.delegations.list_extents(*delegation)) {
      ranges.push_back(extent.range);
    }
  }
  ReclaimBounds bounds{.extents = {},
                       .is_delegated = delegation != nullptr,
                       .caches_pages = state.bounds.caches_pages};
  bounds.add_ranges({ranges.data(), ranges.size()});
  store_bounds(server, file, holder, std::move(bounds));
}

bool is_trim_cheap(const FileState& file, const Holder& holder) {
  return file.locks.get_lock_count() + holder.lock_owner_ids.size() + file.waits.size() +
             file.lock_waiters.size() <=
         kMaxExaminedCount;
}

bool has_retained_ranges(const FileState& file, const Holder& holder) {
  return holder.bounds_state.was_delegated && file.delegations.has_delegation(*holder.client);
}

}  // namespace

BoundsState make_bounds_state(const Client& client, FileId file_id) {
  BoundsState state{.bounds = client.files.at(file_id).bounds};
  state.was_delegated = state.is_pinned =
      state.bounds.is_unbounded() &&
      (is_reclaiming_file(client, file_id) || client.kernel.resend_file_ids.contains(file_id));
  return state;
}

void bound_open(Compound& compound, FileState& file, Holder& holder, uint32_t deny) {
  ServerState& server = compound.get_server();
  const BoundsState& state = holder.bounds_state;
  if (deny != 0 && !holder.client->is_rangefs_library) holder.bounds_state.is_pinned = true;
  if (!may_trim(file, holder)) {
    remove_bounds(server, file, holder);
    require_durable_bounds(compound, holder);
  } else if (state.bounds.is_unbounded() && !state.was_delegated && state.trim_time == kNever) {
    set_trim_time(server, file, holder, kFirstLockTimeout);
  }
}

void bound_lock_request(Compound& compound, FileState& file, Holder& holder, std::string_view owner,
                        LockRange range) {
  ServerState& server = compound.get_server();
  BoundsState& state = holder.bounds_state;
  if (!holder.client->is_rangefs_library) {
    state.is_pinned = true;
    return remove_bounds(server, file, holder);
  }
  if (has_retained_ranges(file, holder)) return;
  const LeaseTime now = server.get_lease_time();
  const bool is_in_closed_loop =
      server.lock_paces.record_lock(holder.client->serial, owner, compound.context->now);
  const bool is_repeated = now < std::exchange(state.last_lock_time, now) + kRetentionTime;
  if (state.was_delegated || (is_in_closed_loop && is_repeated)) {
    widen_bounds(server, file, holder, {}, /*is_delegated=*/false);
    return retain_bounds(server, file, holder);
  }
  if (!state.is_retained && state.bounds.is_unbounded() && is_trim_cheap(file, holder)) {
    trim_bounds(server, file, holder, range);
  } else {
    widen_bounds(server, file, holder, range, /*is_delegated=*/false);
  }
  // The request may never be granted.
  if (state.trim_time == kNever) set_trim_time(server, file, holder, kRetentionTime);
}

void require_durable_bounds(Compound& compound, const Holder& holder) {
  compound.require_durable(holder.bounds_state.position);
}

void bound_delegation(Compound& compound, FileState& file, Holder& holder,
                      std::optional<LockRange> window) {
  ServerState& server = compound.get_server();
  BoundsState& state = holder.bounds_state;
  if (!window) {
    state.was_delegated = state.is_pinned = true;
    remove_bounds(server, file, holder);
  } else if (!state.bounds.is_delegated || !state.bounds.contains(*window)) {
    window->last += std::min(kScanLookahead, LockRange::kLastOffset - window->last);
    widen_bounds(server, file, holder, *window, /*is_delegated=*/true);
  }
  if (window && state.trim_time == kNever) retain_bounds(server, file, holder);
  require_durable_bounds(compound, holder);
}

void bound_page_cache(Compound& compound, FileState& file, Holder& holder) {
  if (ReclaimBounds bounds = holder.bounds_state.bounds;
      !std::exchange(bounds.caches_pages, true)) {
    store_bounds(compound.get_server(), file, holder, std::move(bounds));
  }
  require_durable_bounds(compound, holder);
}

void trim_bounds_after_release(ServerState& server, FileState& file, Holder& holder) {
  const BoundsState& state = holder.bounds_state;
  if (state.is_retained || state.was_delegated || !may_trim(file, holder)) return;
  if (is_trim_cheap(file, holder) && !file.delegations.has_delegation(*holder.client)) {
    trim_bounds(server, file, holder);
  } else if (state.trim_time == kNever) {
    set_trim_time(server, file, holder, kRetentionTime);
  }
}

void schedule_bounds_trim(ServerState& server, FileState& file, Holder& holder) {
  if (may_trim(file, holder) && !holder.bounds_state.bounds.extents.empty()) {
    set_trim_time(server, file, holder, kRetentionTime);
  }
}

void trim_due_bounds(ServerState& server, FileState& file) {
  for (const auto& [client_serial, holder] : file.holders) {
    LeaseTime& trim_time = holder->bounds_state.trim_time;
    if (trim_time == kNever) continue;
    if (has_retained_ranges(file, *holder)) {
      trim_time = kNever;
    } else if (trim_time <= server.get_lease_time()) {
      trim_bounds(server, file, *holder);
    } else {
      schedule_file_check(server, file, trim_time);
    }
  }
}

void trim_all_bounds(ServerState& server, FileState& file) {
  const auto is_in_contact = [&](Client& client) {
    const std::scoped_lock lock{client.mutex};
    return server.get_lease_time() < client.contact_time + kRetentionTime;
  };
  for (const auto& [client_serial, holder] : file.holders) {
    // Without an open, its first OPEN is still waiting.
    if (holder->opens.empty() || !may_trim(file, *holder)) continue;
    if (!has_retained_ranges(file, *holder) || !is_in_contact(*holder->client)) {
      trim_bounds(server, file, *holder);
    }
  }
}

}  // namespace rangefs
