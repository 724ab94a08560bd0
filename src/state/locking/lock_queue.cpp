#include "state/locking/lock_queue.h"

#include <boost/range/adaptor/map.hpp>
#include <boost/range/iterator_range.hpp>

#include "locks/yield_policy.h"
#include "state/model/file_waits.h"
#include "state/model/filehandles.h"
#include "state/session/callbacks.h"
#include "state/session/state_limits.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// How long a waiter that is not parked keeps its priority after a reply or a notification. Short,
/// because Linux does not tell the server when it stops waiting.
constexpr Duration kPriorityDuration = 250ms;
/// Linux polls every 30 s when it expects a notification.
constexpr Duration kWaiterLifetime = 35s;
constexpr Duration kCheckInterval = 250ms;
/// Further requests are answered without a position in the queue.
constexpr size_t kMaxWaiterCount = 4096;

LockRequest get_request(const FileState& file, const LockWaiter& waiter) {
  return {waiter.owner,
          {find_owner_id(file, *waiter.client, waiter.owner), waiter.range, waiter.kind}};
}

bool conflicts_with(const LockWaiter& waiter, const Client& client, const LockRequest& request) {
  return waiter.range.overlaps(request.lock.range) &&
         (waiter.kind == LockKind::kExclusive || request.lock.kind == LockKind::kExclusive) &&
         (waiter.client.get() != &client || waiter.owner != request.owner);
}

/// Whether any waiter needs a lock that the owner of `request` holds. Only then can the owner's
/// yielding close a cycle on this file.
bool is_blocking_a_waiter(const FileState& file, const Client& client, const LockRequest& request) {
  return std::ranges::any_of(file.lock_waiters, [&](const LockWaiter& waiter) {
    return std::ranges::any_of(file.locks.list_locks(request.lock.owner, waiter.range),
                               [&](const HeldLock& lock) {
                                 return conflicts_with(waiter, client, {request.owner, lock});
                               });
  });
}

/// Makes a waiter that is not parked poll. It has priority until it can have done so.
void notify_waiter(ServerState& server, FileState& file, LockWaiter& waiter) {
  waiter.awaits_probe = false;
  waiter.priority_end = server.get_lease_time() + kPriorityDuration;

  auto callback = std::make_shared<Callback>();
  callback->op = nfs::CallbackOp::kNotifyLock;
  callback->arguments =
      encode_xdr(nfs::CallbackNotifyLockArgs{encode_filehandle(server, file.id, file.generation),
                                             {waiter.client->name.client_id, waiter.owner}});
  send_callback(server, *waiter.client, std::move(callback));
}

bool has_expired_blocker(const FileState& file, const HeldLock& lock, LeaseTime now) {
  const auto conflict = file.locks.find_conflict(lock);
  return conflict &&
         now >= file.lock_owners.at(conflict->owner).holder->client->lease_expiry.load();
}

/// An owner with a lock on all of `range`, or null. That lock blocks every other owner's waiter
/// that a shared lock on `range` would block.
const LockOwner* find_remaining_reader(const FileState& file, LockRange range) {
  const auto held = file.locks.find_conflict({kUnknownOwner, range, LockKind::kExclusive});
  return held && held->range.contains(range) ? &file.lock_owners.at(held->owner) : nullptr;
}

auto list_owner_waiters(FileState& file, const LockOwner& owner) {
  const auto [first, last] =
      file.lock_waiter_index.equal_range({owner.holder->client->serial, owner.name});
  return boost::make_iterator_range(first, last) | boost::adaptors::map_values;
}

/// True only if one lock blocks every exclusive waiter that overlaps `range`.
bool are_writers_blocked(FileState& file, LockRange range) {
  const LockOwner* reader = find_remaining_reader(file, range);
  return reader != nullptr && list_owner_waiters(file, *reader).empty();
}

/// Tells whether waiters conflict with a held lock. One lock usually blocks most of a queue, so it
/// tries the previous one before it searches the table. The locks must not change meanwhile.
class BlockerCache {
 public:
  explicit BlockerCache(const FileState& file) : file_(file) {}

  bool is_blocked(const LockWaiter& waiter) {
    if (owner_ != nullptr &&
        conflicts_with(waiter, *owner_->holder->client, {owner_->name, lock_})) {
      return true;
    }
    const auto conflict = file_.locks.find_conflict(get_request(file_, waiter).lock);
    if (!conflict) return false;
    lock_ = *conflict;
    owner_ = &file_.lock_owners.at(lock_.owner);
    return true;
  }

 private:
  const FileState& file_;
  HeldLock lock_;
  const LockOwner* owner_ = nullptr;
};

/// For a waiter that no lock blocks. Returns false if it yields to an earlier one.
bool wake_unless_yielding(EventContext& context, FileState& file, WaiterPosition position) {
  ServerState& server = context.server;
  LockWaiter& waiter = *position;
  if (LockWaiter* earlier =
          find_earlier_waiter(server, file, position, *waiter.client, get_request(file, waiter))) {
    // Linux neither polls without a notification nor says when it stops waiting.
    if (server.get_lease_time() >= earlier->priority_end) notify_waiter(server, file, *earlier);
    return false;
  }
  if (waiter.parked_compound) {
    // The waiter keeps the compound, and so its position, until the request has run again.
    wake_compound(context, waiter.parked_compound);
  } else if (!waiter.is_notified) {
    notify_waiter(server, file, waiter);
    waiter.is_notified = true;
    waiter.expiry = waiter.priority_end;
  }
  return true;
}

/// Returns whether any waiter matched.
bool erase_waiters(EventContext& context, FileState& file, auto matches) {
  const size_t previous_count = file.lock_waiters.size();
  for (auto position = file.lock_waiters.begin(); position != file.lock_waiters.end();) {
    const auto current = position++;
    if (matches(*current)) erase_lock_waiter(context, file, current);
  }
  return file.lock_waiters.size() != previous_count;
}

}  // namespace

OwnerId find_owner_id(const FileState& file, const Client& client, std::string_view owner) {
  const Holder* holder = file.find_holder(client);
  if (holder == nullptr) return kUnknownOwner;
  const auto iterator = holder->lock_owner_ids.find(absl::string_view{owner.data(), owner.size()});
  return iterator == holder->lock_owner_ids.end() ? kUnknownOwner : iterator->second;
}

WaiterPosition find_lock_waiter(FileState& file, const Client& client, const LockRequest& request) {
  const auto [first, last] = file.lock_waiter_index.equal_range({client.serial, request.owner});
  const auto entry = std::find_if(first, last, [&](const auto& other) {
    return other.second->range == request.lock.range && other.second->kind == request.lock.kind;
  });
  return entry == last ? file.lock_waiters.end() : entry->second;
}

LockWaiter* find_earlier_waiter(const ServerState& server, FileState& file, WaiterPosition position,
                                const Client& client, const LockRequest& request) {
  if (position == file.lock_waiters.begin()) return nullptr;
  const LeaseTime now = server.get_lease_time();
  const Duration request_age =
      position == file.lock_waiters.end() ? Duration{} : now - position->start_lease_time;
  bool is_oldest = true;
  BlockerCache blockers{file};
  for (auto earlier = file.lock_waiters.begin(); earlier != position; ++earlier) {
    if ((now >= earlier->priority_end && !earlier->awaits_probe) ||
        !conflicts_with(*earlier, client, request)) {
      continue;
    }
    if (!blockers.is_blocked(*earlier)) return &*earlier;
    // The first conflicting waiter is the oldest, so it decides for the later ones too.
    if (!std::exchange(is_oldest, false)) continue;
    const Duration age = now - earlier->start_lease_time;
    if (earlier->yield_policy.get_remaining_yield(file.locks, get_request(file, *earlier).lock, age,
                                                  request.lock, request_age) > Duration{} &&
        (!file.locks.has_locks(request.lock.owner) ||
         (age >= kStarvationThreshold && !is_blocking_a_waiter(file, client, request)))) {
      return &*earlier;
    }
    if (request.lock.kind == LockKind::kShared && are_writers_blocked(file, request.lock.range))
      break;
  }
  return nullptr;
}

bool has_unblocked_writer(FileState& file, LockRange range) {
  BlockerCache blockers{file};
  const auto is_unblocked_writer = [&](const LockWaiter& waiter) {
    return waiter.kind == LockKind::kExclusive && waiter.range.overlaps(range) &&
           !blockers.is_blocked(waiter);
  };
  const LockOwner* reader = find_remaining_reader(file, range);
  if (reader == nullptr) return std::ranges::any_of(file.lock_waiters, is_unblocked_writer);
  const auto positions = list_owner_waiters(file, *reader);
  return std::any_of(positions.begin(), positions.end(),
                     [&](WaiterPosition position) { return is_unblocked_writer(*position); });
}

bool wait_for_lock(Compound& compound, FileState& file, WaiterPosition position,
                   const LockRequest& request) {
  ServerState& server = compound.get_server();
  const LeaseTime now = server.get_lease_time();
  if (position == file.lock_waiters.end()) {
    Client& client = compound.get_client();
    if (compound.is_wait_cancelled || file.lock_waiters.size() >= kMaxWaiterCount ||
        client.lock_waiter_count >= server.options.limits.max_lock_waiters_per_client ||
        !has_host_capacity(server, client, false)) {
      return false;
    }
    ++client.lock_waiter_count;
    client.host_usage->state_bytes += estimate_state_bytes(request.owner);
    position = file.lock_waiters.insert(
        position,
        {.client = compound.session->client,
         .owner = std::string{request.owner},
         .range = request.lock.range,
         .kind = request.lock.kind,
         .start_time = take_lock_wait_start(compound, file, request.owner, request.lock.range),
         .start_lease_time = now});
    file.lock_waiter_index.insert({{client.serial, position->owner}, position});
    position->yield_policy.observe_blocker(file.locks, request.lock, {});
  }
  LockWaiter& waiter = *position;
  waiter.uid = compound.caller.uid;
  if (waiter.parked_compound && waiter.parked_compound.get() != &compound) return false;
  end_recall_wait(compound);
  const bool is_parked = try_park(compound);
  waiter.parked_compound = is_parked ? compound.shared_from_this() : nullptr;
  waiter.is_notified = waiter.is_notified_of_expiry = false;
  waiter.awaits_probe = !is_parked;
  waiter.priority_end = (is_parked ? compound.park_deadline : now) + kPriorityDuration;
  waiter.expiry = now + kWaiterLifetime;
  schedule_file_check(server, file, now + kCheckInterval);
  return is_parked;
}

void erase_lock_waiter(EventContext& context, FileState& file, WaiterPosition position) {
  if (position->parked_compound) {
    position->parked_compound->is_wait_cancelled = true;
    wake_compound(context, std::move(position->parked_compound));
  }
  --position->client->lock_waiter_count;
  position->client->host_usage->state_bytes -= estimate_state_bytes(position->owner);
  auto entry = file.lock_waiter_index.lower_bound({position->client->serial, position->owner});
  while (entry->second != position) ++entry;
  file.lock_waiter_index.erase(entry);
  file.lock_waiters.erase(position);
}

void cancel_lock_waiter(EventContext& context, FileState& file, WaiterPosition position) {
  const LockRange range = position->range;
  erase_lock_waiter(context, file, position);
  wake_lock_waiters(context, file, range);
}

void remove_lock_waiters(EventContext& context, FileState& file, const Client& client) {
  if (erase_waiters(context, file,
                    [&](const LockWaiter& waiter) { return waiter.client.get() == &client; })) {
    wake_lock_waiters(context, file, LockRange{});
  }
}

void wake_lock_waiters(EventContext& context, FileState& file, LockRange range) {
  const LeaseTime now = context.server.get_lease_time();
  BlockerCache blockers{file};
  for (auto position = file.lock_waiters.begin(); position != file.lock_waiters.end(); ++position) {
    if (!position->range.overlaps(range) || blockers.is_blocked(*position)) continue;
    const bool has_priority =
        wake_unless_yielding(context, file, position) || now < position->priority_end;
    // Every other waiter for part of the range must now yield to this waiter.
    if (has_priority && position->kind == LockKind::kExclusive && position->range.contains(range)) {
      return;
    }
  }
}

void wake_owner_waiters(EventContext& context, FileState& file, LockRange range,
                        const LockOwner& owner) {
  BlockerCache blockers{file};
  for (const auto position : list_owner_waiters(file, owner)) {
    if (position->range.overlaps(range) && !blockers.is_blocked(*position)) {
      wake_unless_yielding(context, file, position);
    }
  }
}

void wake_after_unlock(EventContext& context, FileState& file, LockRange range) {
  if (file.lock_waiters.empty()) return;
  const LockOwner* reader = find_remaining_reader(file, range);
  reader != nullptr ? wake_owner_waiters(context, file, range, *reader)
                    : wake_lock_waiters(context, file, range);
}

void check_lock_waiters(
    EventContext& context, FileState& file,
    absl::FunctionRef<void(const Client&, const HeldLock&)> drop_expired_blockers) {
  const LeaseTime now = context.server.get_lease_time();
  erase_waiters(context, file, [&](const LockWaiter& waiter) { return now >= waiter.expiry; });
  // Copied, because dropping a holder changes the queue.
  std::vector<std::pair<std::shared_ptr<Client>, HeldLock>> requests;
  for (LockWaiter& waiter : file.lock_waiters) {
    // A request that failed after it was woken has left its compound here.
    if (now >= waiter.priority_end && waiter.parked_compound) {
      wake_compound(context, std::exchange(waiter.parked_compound, nullptr));
    }
    const HeldLock lock = get_request(file, waiter).lock;
    waiter.yield_policy.observe_blocker(file.locks, lock, now - waiter.start_lease_time);
    if (waiter.parked_compound) {
      requests.emplace_back(waiter.client, lock);
    } else if (has_expired_blocker(file, lock, now) &&
               !std::exchange(waiter.is_notified_of_expiry, true)) {
      // Its program may be gone. If it is not, its next request revokes the blocker.
      notify_waiter(context.server, file, waiter);
    }
  }
  for (const auto& [client, lock] : requests) drop_expired_blockers(*client, lock);
  wake_lock_waiters(context, file, LockRange{});
  if (!file.lock_waiters.empty()) schedule_file_check(context.server, file, now + kCheckInterval);
}

}  // namespace rangefs
