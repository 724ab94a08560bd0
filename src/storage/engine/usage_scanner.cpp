#include "storage/engine/usage_scanner.h"

#include <spdlog/spdlog.h>

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr Worker::Schedule kSchedule{0ms, 500ms};
constexpr size_t kChargesPerStep = 128;
/// The thread pauses as long as it has worked, which leaves the lock and the device to requests.
constexpr auto kWorkSlice = 100us;
/// No count starts while this much of the log is not applied.
constexpr uint64_t kMaxBacklogBytes = uint64_t{8} << 20;

}  // namespace

void UsageScanner::start_thread() {
  worker_.start("store-usage", kSchedule, [this] {
    const TimePoint start_time = BootClock::now();
    while (BootClock::now() < start_time + kWorkSlice) {
      if (!run_step()) return false;
    }
    worker_.sleep_for(BootClock::now() - start_time);
    return true;
  });
}

// A mutation charges its own files, so the list needs only those that exist when a generation
// begins.
bool UsageScanner::charge_files() {
  const std::lock_guard charge_lock{charge_mutex_};
  {
    const LogWriter::Lock lock{log_};
    QuotaTable& quotas = state_.quotas;
    if (!quotas.is_charging_files()) return false;
    if (std::exchange(quota_generation_, quotas.get_generation()) == quotas.get_generation()) {
      for (size_t count = 0; count < kChargesPerStep && !uncharged_ids_.empty(); ++count) {
        quotas.charge_file(uncharged_ids_.back());
        uncharged_ids_.pop_back();
      }
      if (uncharged_ids_.empty()) {
        uncharged_ids_.shrink_to_fit();
        quotas.complete_generation();
      }
      return true;
    }
  }
  uncharged_ids_ = state_.files.find_files([](const FileMetadata&) { return true; });
  return true;
}

void UsageScanner::charge_all_files() {
  while (charge_files()) {
  }
}

bool UsageScanner::begin_search() {
  UncountedFilesRow uncounted;
  if (const LogWriter::Lock lock{log_}; lock.is_primary() && state_.uncounted_files) {
    uncounted = *state_.uncounted_files;
  }
  if (uncounted.first_file_id >= uncounted.end_file_id) return false;
  const LogProgress progress = log_.get_progress();
  if (progress.end_offset - progress.applied_offset > kMaxBacklogBytes) return false;
  if (uncounted_ids_.empty()) {
    uncounted_ids_ = state_.files.find_files([&](const FileMetadata& file) {
      return file.type == FileType::kRegular && file.file_id >= uncounted.first_file_id &&
             file.file_id + 1 < uncounted.end_file_id;
    });
    // Whether or not that file exists, its count ends the range.
    uncounted_ids_.push_back(uncounted.end_file_id - 1);
    std::ranges::reverse(uncounted_ids_);
    spdlog::info("counting the blocks of {} files in {}", uncounted_ids_.size(),
                 applied_.disk.get_name());
  }
  const FileId file_id = uncounted_ids_.back();
  // The holes of a data file of format version 1 are certain only once it has moved to the pool.
  if (applied_.files.find_published_map(file_id)->legacy_size > 0 &&
      !applied_.damage.has_damage({file_id})) {
    return false;
  }
  uncounted_ids_.pop_back();
  const LogWriter::Lock lock{log_};
  accounting_.begin_count(file_id);
  search_ = {file_id};
  return true;
}

bool UsageScanner::count_blocks() {
  if (!search_ && !begin_search()) return false;
  const DataExtent extent =
      reader_.find_data_range(search_->file_id, search_->offset, ReadMode::kBlocking)
          .value_or(DataExtent{});
  if (extent.length > 0) {
    const BlockRange range = BlockRange::cover_extent(extent);
    fill_block_set(search_->blocks, range, true);
    search_->offset = range.end * kBlockSize;
    return true;
  }
  if (LogWriter::Lock lock{log_}; lock.is_primary()) {
    accounting_.complete_count(lock, std::move(search_->blocks));
  }
  search_.reset();
  return true;
}

}  // namespace rangefs
