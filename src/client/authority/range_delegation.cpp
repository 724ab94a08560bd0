#include "client/authority/range_delegation.h"

#include "client/authority/delegation.h"
#include "client/authority/delegation_request.h"
#include "client/authority/lock_transfer.h"
#include "client/authority/revalidation.h"
#include "client/data/uncommitted_writes.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using nfs::Status;

/// Ranges that go unused for this long are returned, so that a client that stops blocks only the
/// files that it was working in.
constexpr Duration kIdleTime = 2s;
/// After a grant without the range that it was requested for, which another client is using.
constexpr Duration kMissRetryTime = 20ms;
constexpr Duration kErrorRetryTime = 5s;

DelegatedBytes& get_delegated_bytes(FileState& file) {
  return file.locks.take_contents().delegated;
}

/// A record operation is a lock and a read, and counts once.
uint64_t get_use_count(const FileState& file) {
  return std::max(file.locks.get_local_grant_count() + file.ranges.server_lock_count,
                  file.locks.get_cached_read_count() + file.ranges.server_read_count);
}

std::vector<nfs::ByteRange> encode_ranges(std::span<const LockRange> ranges) {
  std::vector<nfs::ByteRange> encoded;
  for (const LockRange range : ranges) encoded.push_back({range.first, range.last});
  return encoded;
}

void give_up_range(FileState& file, LockRange range) {
  std::vector<LockRange>& recalled = file.ranges.recalled;
  if (recalled.size() == nfs::kMaxExtentCount) range = {};
  get_delegated_bytes(file).remove_range(range);
  std::erase_if(recalled, [&](LockRange other) { return range.contains(other); });
  if (std::ranges::none_of(recalled, [&](LockRange other) { return other.contains(range); })) {
    recalled.push_back(range);
  }
}

/// The files of a client share their deadlines, so that it wakes once for all of them.
void schedule_idle_check(CoreState& core, FileState& file) {
  RangeState& state = file.ranges;
  if (state.idle_timer != TimerQueue::Key{} || !get_delegated_bytes(file).has_ranges()) return;
  if (core.range_check_time < core.now + kIdleTime / 2)
    core.range_check_time = core.now + kIdleTime;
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

/// RANGE_GET, after a WANT_DELEGATION if one is due.
class GrantRequest final : public DelegationRequest {
 public:
  GrantRequest(CoreState& core, FileState& file, LockRange range, LockKind kind)
      : DelegationRequest(core, file), needed_range_(range), needed_kind_(kind) {
    priority = Priority::kNormal;
  }

 private:
  void encode_operations(nfs::CompoundBuilder& builder) override {
    const RangeState& state = file_->ranges;
    const uint64_t use_count = get_use_count(*file_);
    is_file_requested_ = is_delegation_request_due(core_, *file_);
    if (is_file_requested_) request_delegation(core_, *file_, builder);
    builder.add_operations(nfs::RangeGetArgs{
        .open_stateid = file_->open_stateid,
        .sequence = core_.next_serial++,
        .is_exclusive = needed_kind_ == LockKind::kExclusive ||
                        get_delegated_bytes(*file_).has_exclusive_range(),
        .wants_file = file_->wants_delegation,
        .max_foreign_access_count = state.credit.get_balance(use_count) < 0
                                        ? 0
                                        : state.credit.get_affordable_count(use_count)});
    request_changes(core_, *file_, builder);
  }

  void handle_results(Reply& reply) override {
    RangeState& state = file_->ranges;
    finish();
    if (is_file_requested_) handle_delegation_result(core_, *file_, reply);
    nfs::RangeGetResult result;
    if (!reply.take_result(result)) {
      state.next_request_time = core_.now + kErrorRetryTime;
      if (is_state_lost(reply.get_status())) return core_.lose_file(*file_, reply.get_status());
      // An attempt whose reply was lost may have moved locks out of the server.
      if (may_have_executed) give_up_range(*file_, {});
      return;
    }
    DelegatedBytes& delegated = get_delegated_bytes(*file_);
    apply_changes(core_, *file_, reply, delegated);
    delegated.remove_range({});
    for (const auto& [range, is_exclusive] : result.extents) {
      delegated.add_range({range.first, range.last},
                          is_exclusive ? LockKind::kExclusive : LockKind::kShared);
    }
    // These recalls overtook the reply.
    for (const LockRange range : state.recalled) delegated.remove_range(range);

    // A request that brings nothing is a wasted round trip too.
    state.credit.settle(get_use_count(*file_),
                        result.foreign_access_count + (delegated.has_ranges() ? 0 : 1));
    if (result.retry_milliseconds > 0) {
      state.next_request_time = core_.now + std::chrono::milliseconds{result.retry_milliseconds};
    } else {
      ++core_.statistics.range_grant_count;
      if (!delegated.may_grant(needed_range_, needed_kind_)) {
        state.next_request_time = core_.now + kMissRetryTime;
      }
    }
    if (state.credit.get_balance(get_use_count(*file_)) < 0) return_all_ranges(core_, *file_);
    schedule_idle_check(core_, *file_);
  }

  LockRange needed_range_;
  LockKind needed_kind_;
  bool is_file_requested_ = false;
};

/// Transfers the locks in the recalled ranges, then returns those.
class RangeReturnRequest final : public DelegationRequest {
 public:
  using DelegationRequest::DelegationRequest;

 private:
  void begin_return() override {
    ranges_ = std::exchange(file_->ranges.recalled, {});
    wants_file_ = std::exchange(file_->ranges.is_file_available, false) && file_->wants_delegation;
    transfer_.select_locks(*file_, ranges_);
  }

  void encode_operations(nfs::CompoundBuilder& builder) override {
    is_return_encoded_ = transfer_.encode(core_, *file_, builder);
    if (!is_return_encoded_) return;
    // While the bytes are still delegated, so that the client's own writes stay in its cache.
    lists_changes_ = !may_have_executed && file_->ranges.returned_bytes.has_ranges();
    if (lists_changes_) request_changes(core_, *file_, builder);
    builder.add_operations(nfs::RangeReturnArgs{core_.next_serial++, encode_ranges(ranges_)});
    if (wants_file_) request_delegation(core_, *file_, builder);
  }

  void handle_results(Reply& reply) override {
    if (!transfer_.decode(*file_, reply)) return retry_or_lose_file(reply.get_status());
    if (!is_return_encoded_) return core_.session.submit(shared_from_this());
    const DelegatedBytes exact_bytes = std::exchange(file_->ranges.returned_bytes, {});
    if (lists_changes_) apply_changes(core_, *file_, reply, exact_bytes);
    if (!reply.take_result()) {
      if (lists_changes_) return core_.session.submit(shared_from_this());
      return retry_or_lose_file(reply.get_status());
    }
    core_.statistics.transferred_lock_count += transfer_.get_lock_count();
    finish();
    if (wants_file_) handle_delegation_result(core_, *file_, reply);
  }

  std::vector<LockRange> ranges_;
  LockTransfer transfer_;
  bool wants_file_ = false;
  bool is_return_encoded_ = false;
  bool lists_changes_ = false;
};

bool request_ranges(CoreState& core, FileState& file, LockRange range, LockKind kind) {
  RangeState& state = file.ranges;
  const bool is_busy = core.now - std::exchange(state.last_use_time, core.now) < kIdleTime ||
                       file.locks.get_delegated_bytes().has_ranges();
  if (!is_busy || !state.is_wanted || core.shared->is_suspended ||
      !core.session.has_feature(nfs::kFeatureRanges) || core.now < state.next_request_time ||
      state.credit.get_balance(get_use_count(file)) < 0 ||
      file.delegation != DelegationState::kNone || is_range_change_pending(file) ||
      !file.submitted_lock_operations.empty() || file.open_count == 0 ||
      file.open_epoch != core.session.get_epoch()) {
    return false;
  }
  core.session.submit(std::make_shared<GrantRequest>(core, file, range, kind));
  return true;
}

/// `range` with all of each lock that overlaps it, so that LOCKT reports those locks whole.
LockRange extend_over_locks(const LockTable& table, LockRange range) {
  LockRange extended = range;
  for (const HeldLock& lock : table.list_locks()) {
    if (!lock.range.overlaps(range)) continue;
    extended = {std::min(extended.first, lock.range.first),
                std::max(extended.last, lock.range.last)};
  }
  return extended;
}

}  // namespace

bool request_ranges_for_lock(CoreState& core, FileState& file, LockRange range, LockKind kind) {
  if (request_ranges(core, file, range, kind)) return true;
  ++file.ranges.server_lock_count;
  return false;
}

nfs::CallbackRecallRangeResult recall_ranges(CoreState& core,
                                             const nfs::CallbackRecallRangeArgs& args) {
  nfs::CallbackRecallRangeResult result{.sequence = core.next_serial - 1};
  FileState* file = core.find_file(args.filehandle);
  // A CLOSE is on its way, or the recall is of ranges that have long been returned.
  if (file == nullptr || file->delegation != DelegationState::kNone) return result;
  RangeState& state = file->ranges;
  ++core.statistics.range_recall_count;
  if (file->is_delegation_busy) ++core.statistics.range_race_count;
  core.schedule_advance(*file);
  state.credit.settle(get_use_count(*file), args.foreign_access_count);
  state.is_file_available = state.is_file_available || args.is_file_available;

  bool needs_request = is_range_change_pending(*file) || args.is_file_available ||
                       has_unstable_writes(core) || file->submitted_release_count > 0;
  if (args.is_file_available || state.credit.get_balance(get_use_count(*file)) < 0) {
    needs_request = needs_request || get_delegated_bytes(*file).has_ranges();
    return_all_ranges(core, *file);
  }
  const LockTable& table = file->locks.take_contents().table;
  for (const auto [first, last] : args.ranges) {
    const bool is_locked = table.has_lock_in({first, last});
    needs_request = needs_request || is_locked;
    give_up_range(*file,
                  is_locked ? extend_over_locks(table, {first, last}) : LockRange{first, last});
  }
  if (!needs_request) result.returned = encode_ranges(std::exchange(state.recalled, {}));
  return result;
}

void return_all_ranges(CoreState& core, FileState& file) {
  if (!get_delegated_bytes(file).has_ranges()) return;
  if (!file.is_delegation_busy) file.ranges.returned_bytes = get_delegated_bytes(file);
  give_up_range(file, {});
  core.schedule_advance(file);
}

void advance_ranges(CoreState& core, FileState& file) {
  // The server delegates the file only to a client without ranges, so any recall is obsolete.
  if (file.delegation != DelegationState::kNone) return forget_ranges(file);
  RangeState& state = file.ranges;
  if (const auto range = std::exchange(state.missed_read, std::nullopt)) {
    request_ranges(core, file, *range, LockKind::kShared);
  }
  // A LOCKU that the transfer overtook would leave the server with a released lock.
  if (state.recalled.empty() || file.is_delegation_busy || file.submitted_release_count > 0) return;
  std::make_shared<RangeReturnRequest>(core, file)->submit_when_writes_stable();
}

void forget_ranges(FileState& file) {
  if (file.locks.get_delegated_bytes().has_ranges()) get_delegated_bytes(file).remove_range({});
  file.ranges.recalled.clear();
  file.ranges.returned_bytes = {};
  file.ranges.is_file_available = false;
}

}  // namespace rangefs::client
