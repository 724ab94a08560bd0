#include "storage/integrity/scrub_schedule.h"

#include "storage/integrity/record_collection.h"

namespace rangefs {
namespace {

constexpr std::chrono::milliseconds kListingInterval{250};
/// From the end of one attempt to repair the known damage to the next.
constexpr std::chrono::seconds kRecheckInterval{2};
/// A small store is verified more often: each pass starts after this many times its duration.
constexpr int64_t kIdleFactor = 10;
constexpr int64_t kMinIntervalSeconds = 60;
/// With fewer retained records, those of a file stay until all of its damage has ended.
constexpr uint64_t kMinCollectionRecordCount = RetainedBlocks::kMaxRecordCount / 4;

}  // namespace

void ScrubSchedule::begin_due_pass(int64_t time_seconds) {
  std::unique_lock lock{state_.mutex};
  StateHeader& header = state_.header;
  const FileId file_id = header.scrub_file_id;
  if (file_id == 0) {
    const int64_t pass_seconds =
        state_.counters.used_bytes / std::max<uint64_t>(options_.scrub_bytes_per_second, 1);
    const int64_t interval_seconds =
        std::min(options_.max_scrub_interval_seconds,
                 std::max(kMinIntervalSeconds, kIdleFactor * pass_seconds));
    // The clock may have gone back.
    if (std::abs(time_seconds - header.scrub_start_seconds) < interval_seconds) return;
    header.scrub_start_seconds = time_seconds;
  }
  lock.unlock();
  scrubber_.begin_scrub(file_id);
}

bool ScrubSchedule::check_suspected_damage() {
  if (scrubber_.recheck_damage()) return true;
  scrubber_.begin_recheck(false);
  return scrubber_.recheck_damage().has_value() || repairer_.release_retained_blocks();
}

std::optional<uint64_t> ScrubSchedule::run_step(TimePoint now, int64_t time_seconds) {
  if (state_.counters.retained_record_count >= kMinCollectionRecordCount &&
      now >= collection_time_) {
    const TimePoint start_time = BootClock::now();
    collect_unused_records(state_);
    collection_time_ =
        now + std::max<Duration>(kListingInterval, kIdleFactor * (BootClock::now() - start_time));
  }
  auto byte_count = scrubber_.recheck_damage();
  if (!byte_count && now >= listing_time_) {
    if (repairer_.release_retained_blocks()) return 0;
    recheck_start_time_ = now;
    scrubber_.begin_recheck(now >= recheck_time_);
    byte_count = scrubber_.recheck_damage();
    listing_time_ = now + kListingInterval;
  }
  if (byte_count) {
    // However much is damaged, the pass over all files gets half of the time.
    recheck_time_ = now + std::max<Duration>(kRecheckInterval, now - recheck_start_time_);
    return byte_count;
  }
  if (options_.scrub_bytes_per_second == 0) return std::nullopt;
  if (scrubber_.get_file_id() == 0) begin_due_pass(time_seconds);
  byte_count = scrubber_.scrub_blocks();
  const std::lock_guard lock{state_.mutex};
  state_.header.scrub_file_id = scrubber_.get_file_id();
  return byte_count;
}

}  // namespace rangefs
