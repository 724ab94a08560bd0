#include "state/delegation/scan_windows.h"

#include "state/delegation/delegations.h"
#include "state/delegation/range_grants.h"
#include "state/delegation/recalls.h"
#include "state/model/file_waits.h"

namespace rangefs {
namespace {

/// Meanwhile the scanner answers no recall of its own ranges in the file.
constexpr Duration kRecallTimeout = std::chrono::milliseconds{60};

/// Returns kSuspended while a holder that may answer soon has exclusive bytes in `range`.
Status wait_for_returns(Compound& compound, FileState& file, LockRange range) {
  ServerState& server = compound.get_server();
  const Client& client = compound.get_client();
  const LeaseTime now = server.get_lease_time();
  std::vector<uint64_t> blocker_serials;
  for (const Delegation* other :
       file.delegations.find_conflicts(client, FileUse::kSharedLock, range)) {
    const bool is_late =
        other->recall && now - other->recall->ranges.front().start_lease_time >= kRecallTimeout;
    if (other->client == &client || is_late || now >= other->client->lease_expiry.load()) continue;
    begin_recall(*compound.context, file, *other, range);
    blocker_serials.push_back(other->client->serial);
    if (other->kind == DelegationKind::kWrite) compound.wait_kind = WaitKind::kHandoff;
  }
  if (blocker_serials.empty() || compound.context->now - compound.arrival_time >= kRecallTimeout ||
      !try_park(compound)) {
    return Status::kOk;
  }
  server.timers.add_timer(now + kRecallTimeout, compound.shared_from_this(), wake_compound);
  return park_on_file(compound, file, Status::kDelay, FileUse::kSharedLock, range, blocker_serials);
}

/// The part of `window` before the first byte that a parked request would recall at once.
std::optional<LockRange> clip_to_waits(const FileState& file, LockRange window) {
  for (const FileWait& wait : file.waits) {
    if (wait.use == FileUse::kSharedLock || !wait.range.overlaps(window)) continue;
    if (wait.range.first <= window.first) return std::nullopt;
    window.last = wait.range.first - 1;
  }
  return window;
}

}  // namespace

NfsResult<nfs::WindowGetResult> grant_window(Compound& compound, FileState& file, Holder& holder,
                                             const OpenState& open,
                                             const nfs::WindowGetArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file.id));
  const LockRange record{args.range.first, args.range.first + args.record_size - 1};
  const LockRange window{record.first, std::clamp(std::max<uint64_t>(metadata.size, 1) - 1,
                                                  record.last, args.range.last)};
  const bool is_eligible = may_receive_ranges(compound.get_server(), file, *holder.client);
  if (is_eligible) {
    RANGEFS_RETURN_IF_ERROR(wait_for_returns(compound, file, args.recalls_all ? window : record));
  }
  RANGEFS_RETURN_IF_ERROR(advance_sequence(holder, args.sequence));
  const Delegation* own = file.delegations.find_delegation(*holder.client);
  const std::optional<LockRange> range = clip_to_waits(file, window);
  const bool is_granted =
      is_eligible && range && (own == nullptr || !own->recall) &&
      !delegate_free_bytes(compound, file, holder, open, LockKind::kShared, *range);
  compound.add_statistic(is_granted ? &ServerStatistics::range_grants
                                    : &ServerStatistics::range_refusals);
  const auto own_writer_count = std::ranges::count_if(holder.opens, [](const auto& entry) {
    return (entry.second.access & nfs::kShareWrite) != 0;
  });
  return nfs::WindowGetResult{std::cmp_greater(file.writing_open_count, own_writer_count),
                              report_extents(compound, file, holder, open)};
}

}  // namespace rangefs
