#include "client/delegation/scan_window.h"

#include "client/data/read_ahead.h"
#include "client/data/transfer.h"
#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation_request.h"
#include "client/delegation/range_delegation.h"
#include "client/delegation/revalidation.h"
#include "wire/prefetch_types.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxScanCount = 8;
/// A run is a scan from this lock on. One that starts at offset 0 counts its first lock twice.
constexpr uint32_t kMinScanLockCount = 3;
constexpr uint64_t kMinWindowRecordCount = 16;
constexpr uint32_t kMinMissCount = 4;
/// The window is sized to last between a quarter of this and all of it. The longer it lasts, the
/// more of other clients' locks fall into it.
constexpr Duration kWindowDuration = 400ms;
/// Other local locks in the file must not keep the window of a finished scan for longer.
constexpr Duration kMaxWindowAge = 4s;

/// RANGE_RETURN of `returned`, WINDOW_GET, LIST_CHANGES and RANGE_READ.
class WindowRequest final : public DelegationRequest {
 public:
  WindowRequest(CoreState& core, const OpenInstance& open, const nfs::WindowGetArgs& args,
                std::optional<LockRange> returned)
      : DelegationRequest(core, *open.file),
        args_(args),
        returned_(returned),
        pattern_(get_scan_pattern(core, open)) {
    priority = Priority::kNormal;
    is_idempotent = true;  // The data does not fit the server's reply cache.
  }

 private:
  [[nodiscard]] LockRange get_window() const { return {args_.range.first, args_.range.last}; }

  void encode_operations(CallBuilder& builder) override {
    may_have_executed = may_have_executed || args_.sequence != 0;
    if (returned_) {
      builder.add_operations(
          nfs::RangeReturnArgs{core_.next_serial++, {{returned_->first, returned_->last}}});
    }
    args_.open_stateid = file_->open_stateid;
    args_.sequence = core_.next_serial++;
    builder.add_operations(args_);
    request_changes(core_, *file_, builder);
    const auto [first, last] = get_window();
    reads_data_ = core_.shared->block_pool.get_capacity_bytes() > 0 &&
                  !file_->uncommitted.resend_offset &&
                  file_->cache.find_missing_offset(first, last + 1) <= last;
    if (!reads_data_) return;
    cache_version_ = file_->cache.get_version();
    builder.add_operations(
        nfs::RangeReadArgs{{file_->open_stateid, first, static_cast<uint32_t>(last - first + 1)}});
  }

  void handle_results(Reply& reply) override {
    finish();
    // This client's own write may have overtaken the read.
    const bool may_store_data = reads_data_ && cache_version_ == file_->cache.get_version();
    if (returned_ && !reply.take_result()) give_up_range(*file_, *returned_);
    nfs::WindowGetResult result;
    if (!reply.take_result(result)) {
      return handle_failed_grant(core_, *file_, reply.get_status(), may_have_executed);
    }
    file_->scans.has_other_writer = result.has_other_writer;
    apply_extents(core_, *file_, reply, result.extents);
    if (!file_->ranges.is_requested || core_.shared->is_suspended) return_all_ranges(core_, *file_);
    schedule_idle_check(core_, *file_);
    ++core_.statistics.range_grant_count;
    if (may_store_data) store_data(reply);
  }

  /// The data of a hole stays unused until a later grant, which lists its changes.
  void store_data(Reply& reply) {
    nfs::ReadResult result;
    if (!reply.take_result(result) || result.data.size() > get_window().get_length()) return;
    PendingIo io;
    file_->cache.track_io(io, args_.range.first, result.data.size());
    file_->cache.store_read(io, std::as_bytes(std::span{result.data}), pattern_);
  }

  nfs::WindowGetArgs args_;
  std::optional<LockRange> returned_;
  AccessPattern pattern_;
  bool reads_data_ = false;
  uint64_t cache_version_ = 0;
};

void give_up_window(CoreState& core, FileState& file, const Scan& scan) {
  if (!scan.window || !file.locks.get_delegated_bytes().overlaps(*scan.window)) {
    return;
  }
  give_up_range(file, *scan.window);
  file.cache.evict_scanned_blocks(scan.window->first, scan.window->get_length());
  core.schedule_advance(file);
}

/// Gives back the windows once the client has stopped granting locks in them.
void schedule_scan_check(CoreState& core, FileState& file) {
  if (file.scans.idle_timer != TimerQueue::Key{}) return;
  file.scans.idle_timer = core.timers.add_timer(
      core.now + kWindowDuration / 2,
      [&core, weak = file.weak_from_this(), grant_count = file.locks.get_local_grant_count()] {
        const FileReference checked = weak.lock();
        if (!checked || checked->final_error) return;
        checked->scans.idle_timer = {};
        std::vector<Scan>& scans = checked->scans.scans;
        if (checked->delegation.is_held()) return scans.clear();
        const bool is_idle =
            checked->locks.get_local_grant_count() == grant_count && !checked->delegation.is_busy();
        std::erase_if(scans, [&](const Scan& scan) {
          const bool has_ended =
              scan.window && (is_idle || core.now - scan.request_time > kMaxWindowAge);
          if (has_ended) give_up_window(core, *checked, scan);
          return has_ended;
        });
        if (checked->scans.has_window()) schedule_scan_check(core, *checked);
      });
}

/// Returns the owner's scan, which has been restarted unless `lock` continues it.
Scan& update_scan(CoreState& core, FileState& file, const HeldLock& lock) {
  std::vector<Scan>& scans = file.scans.scans;
  auto found = std::ranges::find(scans, lock.owner, &Scan::owner);
  const bool is_new = found == scans.end();
  if (is_new) found = scans.size() < kMaxScanCount ? scans.emplace(found) : scans.begin();
  std::rotate(found, found + 1, scans.end());
  Scan& scan = scans.back();
  const uint64_t end_offset = std::max(scan.next_offset, scan.window ? scan.window->last + 1 : 0);
  if (is_new || lock.range.first < scan.next_offset ||
      lock.range.first >= end_offset + lock.range.get_length()) {
    give_up_window(core, file, scan);
    scan = {.owner = lock.owner, .lock_count = lock.range.first == 0 ? 1U : 0U};
  }
  ++scan.lock_count;
  scan.next_offset = lock.range.last + 1;
  return scan;
}

uint64_t select_window_size(const CoreState& core, const Scan& scan, uint64_t record_size) {
  uint64_t size = scan.window_size;
  if (core.now - scan.request_time < kWindowDuration / 4) size *= 2;
  if (core.now - scan.request_time > kWindowDuration) size /= 2;
  size = std::max(size, kMinWindowRecordCount * record_size);
  if (const uint64_t cache_size = core.shared->block_pool.get_scan_bytes(); cache_size > 0) {
    size = std::min(size, cache_size / 2);
  }
  return std::max<uint64_t>(std::min(size, nfs::kMaxWindowSize) / record_size, 2) * record_size;
}

/// Gives up the bytes of the window before `offset`, as far as a bare RANGE_RETURN may return them.
std::optional<LockRange> take_passed_bytes(CoreState& core, FileState& file, const Scan& scan,
                                           uint64_t offset) {
  // The locks that were held there may have guarded those writes.
  if (!scan.window || has_unstable_writes(core)) return std::nullopt;
  LocalLocks::Contents& contents = file.locks.take_contents();
  for (const HeldLock& held : contents.table.list_overlapping_locks(*scan.window)) {
    offset = std::min(offset, held.range.first);
  }
  if (offset <= scan.window->first) return std::nullopt;
  const LockRange passed{scan.window->first, std::min(offset - 1, scan.window->last)};
  contents.delegated.remove_range(passed);
  // The next window reuses this memory. Touching new memory costs more than the READ.
  file.cache.evict_scanned_blocks(passed.first, passed.get_length());
  return passed;
}

void request_window(CoreState& core, const OpenInstance& open, Scan& scan, LockRange record) {
  FileState& file = *open.file;
  scan.window_size = select_window_size(core, scan, record.get_length());
  const bool is_established = scan.lock_count >= kMinScanLockCount;
  const LockRange window{record.first, record.first + scan.window_size - 1};
  const std::optional<LockRange> passed = take_passed_bytes(core, file, scan, record.first);
  // The rest is returned after this request, with its locks and after a commit.
  if (const uint64_t first = passed ? passed->last + 1 : scan.window.value_or(window).first;
      first < record.first) {
    give_up_window(core, file, {.window = LockRange{first, record.first - 1}});
  }
  scan.window = {window.first, std::max(window.last, scan.window.value_or(window).last)};
  scan.request_time = core.now;
  scan.max_miss_count = scan.miss_count < std::max(scan.max_miss_count, kMinMissCount)
                            ? kMinMissCount
                            : 2 * scan.miss_count;
  scan.miss_count = 0;
  const nfs::WindowGetArgs args{.range = {window.first, window.last},
                                .record_size = record.get_length(),
                                .recalls_all = is_established};
  core.session.submit(std::make_shared<WindowRequest>(core, open, args, passed));
  schedule_scan_check(core, file);
}

}  // namespace

ScanAction advance_scan(CoreState& core, const OpenInstance& open, const HeldLock& lock) {
  FileState& file = *open.file;
  const LockRange record = lock.range;
  if (lock.kind != LockKind::kShared || record.last >= kMaxFileOffset - nfs::kMaxWindowSize ||
      record.get_length() > nfs::kMaxWindowSize / 2 || !file.ranges.is_requested ||
      !core.session.has_extensions() || file.locks.get_delegated_bytes().has_exclusive_range()) {
    return ScanAction::kNone;
  }
  const bool is_first_lock = get_use_count(file) == 0;
  Scan& scan = update_scan(core, file, lock);
  // Nothing would be left of a small file once its scan was certain.
  const uint64_t file_size = open.node.attributes.size;
  const bool starts_small_file = is_first_lock && record.first == 0 &&
                                 file_size > record.get_length() &&
                                 file_size <= kMinWindowRecordCount * record.get_length();
  if (scan.lock_count < kMinScanLockCount && !starts_small_file) return ScanAction::kNone;
  // Shared ranges of the whole file then delay nobody, and serve later scans too.
  if (scan.window && !file.scans.has_other_writer && may_request_all_ranges(core, file)) {
    return ScanAction::kNone;
  }
  const bool is_hole = scan.window && record.last <= scan.window->last &&
                       scan.lock_count > kMinScanLockCount &&
                       ++scan.miss_count < scan.max_miss_count;
  if (is_hole || !may_request_ranges(core, file)) {
    ++file.ranges.server_lock_count;
    return ScanAction::kLockAtServer;
  }
  request_window(core, open, scan, record);
  return ScanAction::kWait;
}

}  // namespace rangefs::client
