#include "client/delegation/range_delegation.h"

#include "client/data/read_ahead.h"
#include "client/data/transfer.h"
#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/delegation_request.h"
#include "client/delegation/lock_transfer.h"
#include "client/delegation/revalidation.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// After a grant without the range that it was requested for, which another client is using.
constexpr Duration kMissRetryTime = 20ms;
/// The reply to a RANGE_GET is cached, so it must fit the session's limit of 32 KiB.
constexpr uint64_t kMaxPrefetchSize = 16 << 10;
constexpr size_t kMaxVisitedRecordCount = 4;

/// False during a handoff, whose last compound may ask for ranges.
bool has_file_delegation(const FileState& file) {
  return file.delegation.is_pending() || file.delegation.is_active();
}

std::vector<nfs::ByteRange> encode_ranges(std::span<const LockRange> ranges) {
  std::vector<nfs::ByteRange> encoded;
  for (const LockRange range : ranges) encoded.push_back({range.first, range.last});
  return encoded;
}

/// RANGE_GET, after a WANT_DELEGATION if one is due. It also fills the cache with the visited
/// records, and with `prefetches`, with the data of `range`.
class GrantRequest final : public DelegationRequest {
 public:
  GrantRequest(CoreState& core, FileState& file, std::optional<LockRange> range, LockKind kind,
               bool prefetches)
      : DelegationRequest(core, file), needed_range_(range), needed_kind_(kind) {
    priority = Priority::kNormal;
    if (prefetches) read_ranges_.push_back(*range);
    uint64_t read_size = prefetches ? range->get_length() : 0;
    for (const LockRange record : std::exchange(file.ranges.visited_records, {})) {
      if ((prefetches && range->contains(record)) || file.uncommitted.resend_offset) continue;
      read_size += record.get_length();
      if (read_size <= kMaxPrefetchSize) read_ranges_.push_back(record);
    }
  }

 private:
  void encode_operations(CallBuilder& builder) override {
    is_file_requested_ = is_delegation_request_due(core_, *file_);
    if (is_file_requested_) request_delegation(core_, *file_, builder);
    encode_range_request(core_, *file_, needed_kind_, builder);
    request_changes(core_, *file_, builder);
    cache_version_ = file_->cache.get_version();
    for (const LockRange range : read_ranges_) {
      builder.add_operations(nfs::RangeReadArgs{
          {file_->open_stateid, range.first, static_cast<uint32_t>(range.get_length())}});
    }
  }

  void handle_results(Reply& reply) override {
    finish();
    // This client's own write may have overtaken the reads.
    const bool may_store_data = cache_version_ == file_->cache.get_version();
    if (is_file_requested_) handle_delegation_result(core_, *file_, reply);
    if (!apply_range_grant(core_, *file_, reply, may_have_executed)) return;
    if (needed_range_ &&
        !file_->locks.get_delegated_bytes().may_grant(*needed_range_, needed_kind_)) {
      file_->ranges.next_request_time = core_.now + kMissRetryTime;
    }
    if (may_store_data) store_data(reply);
  }

  void store_data(Reply& reply) {
    for (const LockRange range : read_ranges_) {
      nfs::ReadResult result;
      if (!reply.take_result(result) || result.data.size() > range.get_length()) return;
      PendingIo io;
      file_->cache.track_io(io, range.first, result.data.size());
      store_read_result(core_, *file_, io, range.first, result, AccessPattern::kRandom);
    }
  }

  std::optional<LockRange> needed_range_;
  LockKind needed_kind_;
  std::vector<LockRange> read_ranges_;
  bool is_file_requested_ = false;
  uint64_t cache_version_ = 0;
};

/// Transfers the locks in the recalled ranges, then returns those.
class RangeReturnRequest final : public DelegationRequest {
 public:
  /// A range that is recalled later waits for the next return: the commit that precedes this one
  /// does not cover the writes that are made in that range, or under its locks, meanwhile.
  RangeReturnRequest(CoreState& core, FileState& file)
      : DelegationRequest(core, file), ranges_(std::exchange(file.ranges.recalled, {})) {}

 private:
  void begin_return() override { transfer_.select_locks(*file_, ranges_); }

  void encode_operations(CallBuilder& builder) override {
    is_return_encoded_ = transfer_.encode(core_, *file_, builder);
    if (!is_return_encoded_) return;
    // While the bytes are still delegated, so that the client's own writes stay in its cache.
    lists_changes_ = !may_have_executed && file_->ranges.returned_bytes.has_ranges();
    if (lists_changes_) request_changes(core_, *file_, builder);
    builder.add_operations(nfs::RangeReturnArgs{core_.next_serial++, encode_ranges(ranges_)});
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
  }

  std::vector<LockRange> ranges_;
  LockTransfer transfer_;
  bool is_return_encoded_ = false;
  bool lists_changes_ = false;
};

/// Whether the data of `range` is worth fetching with the grant: it will be read, or has been.
bool should_prefetch(const CoreState& core, const FileState& file, LockRange range,
                     bool will_read) {
  return core.session.has_extensions() && range.last < kMaxFileOffset &&
         range.get_length() <=
             std::min<uint64_t>(kMaxPrefetchSize, core.shared->block_pool.get_capacity_bytes()) &&
         (file.share_access & nfs::kShareRead) != 0 && !file.uncommitted.resend_offset &&
         (will_read || file.cache.find_missing_offset(range.first, range.last + 1) > range.first);
}

bool request_ranges(CoreState& core, FileState& file, LockRange range, LockKind kind,
                    bool prefetches = false) {
  RangeState& state = file.ranges;
  const bool is_busy = core.now - std::exchange(state.last_use_time, core.now) < kRangeIdleTime ||
                       file.locks.get_delegated_bytes().has_ranges();
  if (!is_busy || !may_request_all_ranges(core, file)) return false;
  core.session.submit(std::make_shared<GrantRequest>(core, file, range, kind, prefetches));
  return true;
}

}  // namespace

void record_visited_record(CoreState& core, FileState& file, LockRange record) {
  if (!should_prefetch(core, file, record, false)) return;
  std::vector<LockRange>& records = file.ranges.visited_records;
  std::erase(records, record);
  if (records.size() == kMaxVisitedRecordCount) records.erase(records.begin());
  records.push_back(record);
  const auto make_request = [&core, weak = file.weak_from_this()]() -> std::shared_ptr<Request> {
    const FileReference visited = weak.lock();
    if (!visited || visited->ranges.visited_records.empty() ||
        !visited->locks.get_delegated_bytes().has_ranges() ||
        !may_request_all_ranges(core, *visited)) {
      return nullptr;
    }
    return std::make_shared<GrantRequest>(core, *visited, std::nullopt, LockKind::kShared, false);
  };
  core.piggyback_queue.add_request(file.serial, file.credentials, core.now + kMissRetryTime,
                                   make_request);
}

bool may_request_ranges(const CoreState& core, const FileState& file) {
  return file.ranges.is_requested && !core.shared->is_suspended && core.session.has_extensions() &&
         !file.delegation.is_held() && !is_range_change_pending(file) &&
         file.submitted_lock_operations.empty() && file.open_count > 0 &&
         file.open_epoch == core.session.get_epoch();
}

bool may_request_all_ranges(const CoreState& core, const FileState& file) {
  return may_request_ranges(core, file) && core.now >= file.ranges.next_request_time &&
         file.ranges.credit.get_balance(get_use_count(file)) >= 0 && !file.scans.is_confined();
}

bool request_ranges_for_lock(CoreState& core, FileState& file, LockRange range, LockKind kind,
                             bool will_read) {
  if (request_ranges(core, file, range, kind, should_prefetch(core, file, range, will_read))) {
    return true;
  }
  ++file.ranges.server_lock_count;
  return false;
}

nfs::CallbackRecallRangeResult recall_ranges(CoreState& core,
                                             const nfs::CallbackRecallRangeArgs& args) {
  nfs::CallbackRecallRangeResult result{.sequence = core.next_serial - 1};
  FileState* file = core.find_file(args.filehandle);
  // A CLOSE is on its way, or the recall is of ranges that have long been returned.
  if (file == nullptr || has_file_delegation(*file)) return result;
  RangeState& state = file->ranges;
  ++core.statistics.range_recall_count;
  if (file->delegation.is_busy()) ++core.statistics.range_race_count;
  core.schedule_advance(*file);
  state.credit.settle(get_use_count(*file), args.foreign_access_count);

  bool needs_request = is_range_change_pending(*file) || has_unstable_writes(core) ||
                       file->submitted_release_count > 0;
  if (should_return_ranges(*file)) {
    needs_request = needs_request || file->locks.take_contents().delegated.has_ranges();
    return_all_ranges(core, *file);
  }
  const LockTable& table = file->locks.take_contents().table;
  for (const auto [first, last] : args.ranges) {
    // With all of each lock that it overlaps, so that LOCKT reports those locks whole.
    LockRange range{first, last};
    for (const HeldLock& lock : table.list_overlapping_locks(range)) {
      range = {std::min(range.first, lock.range.first), std::max(range.last, lock.range.last)};
      needs_request = true;
    }
    give_up_range(*file, range);
    record_visited_record(core, *file, {first, last});
  }
  if (!needs_request) result.returned = encode_ranges(std::exchange(state.recalled, {}));
  return result;
}

void advance_ranges(CoreState& core, FileState& file) {
  // The server delegates the file only to a client without ranges, so any recall is obsolete.
  if (has_file_delegation(file)) return erase_ranges(file);
  RangeState& state = file.ranges;
  // For all files at once. Otherwise a program would wait for one round trip in each.
  if (file.open_epoch == core.session.get_epoch() && std::exchange(state.are_lost, false)) {
    const std::optional<LockKind> kind = select_kept_kind(core, file);
    if (kind && may_request_all_ranges(core, file)) {
      core.session.submit(std::make_shared<GrantRequest>(core, file, std::nullopt, *kind, false));
    }
  }
  if (const auto range = std::exchange(state.missed_write, std::nullopt)) {
    request_ranges(core, file, *range, LockKind::kExclusive);
  }
  if (const auto range = std::exchange(state.missed_read, std::nullopt)) {
    request_ranges(core, file, *range, LockKind::kShared);
  }
  // A LOCKU that the transfer overtook would leave the server with a released lock.
  if (state.recalled.empty() || file.delegation.is_busy() || file.submitted_release_count > 0)
    return;
  std::make_shared<RangeReturnRequest>(core, file)->submit_when_writes_stable();
}

void erase_ranges(FileState& file) {
  if (file.locks.get_delegated_bytes().has_ranges())
    file.locks.take_contents().delegated.remove_range({});
  file.ranges.recalled.clear();
  file.ranges.returned_bytes = {};
  file.ranges.is_upgrade_offered = false;
}

}  // namespace rangefs::client
