#include "client/delegation/range_grant.h"

#include "client/delegation/revalidation.h"
#include "client/session/errors.h"
#include "wire/range_types.h"

namespace rangefs::client {
namespace {

constexpr Duration kErrorRetryTime = std::chrono::seconds{5};
/// Moving more locks between the client and the server delays the request that caused the recall.
constexpr size_t kMaxCheapTransferLockCount = 256;

}  // namespace

void schedule_idle_check(CoreState& core, FileState& file) {
  RangeState& state = file.ranges;
  if (state.idle_timer != TimerQueue::Key{} || !file.locks.take_contents().delegated.has_ranges())
    return;
  if (core.range_check_time < core.now + kRangeIdleTime / 2)
    core.range_check_time = core.now + kRangeIdleTime;
  state.idle_check_use_count = get_use_count(file);
  state.idle_timer =
      core.timers.add_timer(core.range_check_time, [&core, weak = file.weak_from_this()] {
        const FileReference checked = weak.lock();
        if (!checked || checked->final_error) return;
        checked->ranges.idle_timer = {};
        core.schedule_advance(*checked);
        if (get_use_count(*checked) == checked->ranges.idle_check_use_count) {
          return return_all_ranges(core, *checked);
        }
        schedule_idle_check(core, *checked);
      });
}

std::optional<LockKind> select_kept_kind(const CoreState& core, FileState& file) {
  const LocalLocks::Contents& contents = file.locks.take_contents();
  if (!file.ranges.is_requested || core.shared->is_suspended || file.open_count == 0 ||
      contents.table.get_lock_count() > kMaxCheapTransferLockCount ||
      file.ranges.credit.get_balance(get_use_count(file)) < 0) {
    return std::nullopt;
  }
  for (const LockKind kind : {LockKind::kExclusive, LockKind::kShared}) {
    // After a revocation, the file is opened again with only the access that is still in use.
    const uint32_t access = kind == LockKind::kExclusive ? nfs::kShareWrite : nfs::kShareRead;
    if ((file.share_access & access) == 0) continue;
    if (core.now - contents.grant_times.at(static_cast<size_t>(kind)) < kRangeIdleTime) return kind;
  }
  return std::nullopt;
}

uint64_t get_use_count(const FileState& file) {
  return std::max({file.locks.get_local_grant_count() + file.ranges.server_lock_count,
                   file.locks.get_cached_read_count() + file.ranges.server_read_count,
                   file.ranges.unstable_write_count});
}

bool should_return_ranges(FileState& file) {
  return file.ranges.credit.get_balance(get_use_count(file)) < 0 &&
         file.locks.take_contents().table.get_lock_count() <= kMaxCheapTransferLockCount;
}

void encode_range_request(CoreState& core, FileState& file, LockKind kind, CallBuilder& builder) {
  builder.add_operations(
      nfs::RangeGetArgs{.open_stateid = file.open_stateid,
                        .sequence = core.next_serial++,
                        .is_exclusive = kind == LockKind::kExclusive ||
                                        file.locks.get_delegated_bytes().has_exclusive_range(),
                        .requests_file_delegation = file.delegation.is_requested(),
                        .max_foreign_access_count =
                            file.ranges.credit.get_max_foreign_access_count(get_use_count(file))});
}

void handle_failed_grant(CoreState& core, FileState& file, nfs::Status status,
                         bool may_have_executed) {
  // An attempt whose reply was lost may have moved locks out of the server.
  if (may_have_executed) {
    give_up_range(file, {});
  } else if (is_state_lost(status)) {
    core.lose_file(file, status);
  }
  file.ranges.next_request_time = core.now + kErrorRetryTime;
}

void apply_extents(CoreState& core, FileState& file, Reply& reply,
                   std::span<const nfs::Extent> extents) {
  DelegatedBytes& delegated = file.locks.take_contents().delegated;
  apply_changes(core, file, reply, delegated);
  delegated.remove_range({});
  for (const auto& [range, is_exclusive] : extents) {
    delegated.add_range({range.first, range.last},
                        is_exclusive ? LockKind::kExclusive : LockKind::kShared);
  }
  // These recalls overtook the reply.
  for (const LockRange range : file.ranges.recalled) delegated.remove_range(range);
}

bool apply_range_grant(CoreState& core, FileState& file, Reply& reply, bool may_have_executed) {
  RangeState& state = file.ranges;
  nfs::RangeGetResult result;
  if (!reply.take_result(result)) {
    handle_failed_grant(core, file, reply.get_status(), may_have_executed);
    return false;
  }
  apply_extents(core, file, reply, result.extents);
  const DelegatedBytes& delegated = file.locks.get_delegated_bytes();

  // A request that brings nothing is a wasted round trip too.
  state.credit.settle(get_use_count(file),
                      result.foreign_access_count + (delegated.has_ranges() ? 0 : 1));
  if (should_return_ranges(file) || !state.is_requested) return_all_ranges(core, file);
  schedule_idle_check(core, file);
  if (result.retry_milliseconds > 0) {
    state.next_request_time = core.now + std::chrono::milliseconds{result.retry_milliseconds};
    return false;
  }
  file.scans.scans.clear();  // Their windows are part of these ranges now.
  ++core.statistics.range_grant_count;
  return true;
}

void give_up_range(FileState& file, LockRange range) {
  std::vector<LockRange>& recalled = file.ranges.recalled;
  if (recalled.size() == nfs::kMaxExtentCount) range = {};
  file.locks.take_contents().delegated.remove_range(range);
  std::erase_if(recalled, [&](LockRange other) { return range.contains(other); });
  if (std::ranges::none_of(recalled, [&](LockRange other) { return other.contains(range); })) {
    recalled.push_back(range);
  }
}

void return_all_ranges(CoreState& core, FileState& file) {
  if (!file.locks.take_contents().delegated.has_ranges()) return;
  if (!file.delegation.is_busy()) file.ranges.returned_bytes = file.locks.take_contents().delegated;
  give_up_range(file, {});
  core.schedule_advance(file);
}

}  // namespace rangefs::client
