#include "state/arbitration/record_leases.h"

#include "state/delegation/delegations.h"
#include "state/model/file_waits.h"
#include "wire/prefetch_types.h"

namespace rangefs {
namespace {

constexpr size_t kMaxLeaseCount = 64;

void remove_ended_leases(FileState& file, TimePoint now) {
  std::erase_if(file.record_leases, [&](const RecordLease& lease) {
    return lease.expiry <= now || !file.locks.find_covering_kind(lease.owner, lease.range);
  });
}

}  // namespace

bool try_lease_record(const ServerState& server, FileState& file, OwnerId owner, LockRange range) {
  // The event's time can precede the sending of its request, from which the client counts.
  const TimePoint now = server.options.read_clock();
  remove_ended_leases(file, now);
  if (!file.waits.empty() || file.record_leases.size() == kMaxLeaseCount ||
      !file.locks.find_covering_kind(owner, range) ||
      is_reserved_for_others(server, file, *file.lock_owners.at(owner).holder->client)) {
    return false;
  }
  std::erase_if(file.record_leases, [&](const RecordLease& lease) {
    return lease.owner == owner && lease.range == range;
  });
  file.record_leases.push_back({owner, range, now + nfs::kRecordLease});
  return true;
}

Status wait_for_record_leases(Compound& compound, FileState& file, LockRange range) {
  remove_ended_leases(file, compound.context->now);
  const bool is_leased = std::ranges::any_of(file.record_leases, [&](const RecordLease& lease) {
    return lease.range.overlaps(range) &&
           file.lock_owners.at(lease.owner).holder->client.get() != &compound.get_client();
  });
  if (!is_leased) return Status::kOk;
  // A write into another client's lock is rare, so it polls, and an unlock has nothing to wake.
  ServerState& server = compound.get_server();
  server.timers.add_timer(server.get_lease_time() + kTickInterval, compound.shared_from_this(),
                          wake_compound);
  return park_on_file(compound, file, Status::kDelay, FileUse::kWrite, range);
}

}  // namespace rangefs
