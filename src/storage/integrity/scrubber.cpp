#include "storage/integrity/scrubber.h"

#include <thread>

namespace rangefs {

void Scrubber::begin_scrub(FileId file_id) {
  positions_.clear();
  next_index_ = 0;
  previous_map_.reset();
  std::unique_lock lock{state_.mutex};
  file_id_ = state_.find_next_file(file_id);
  if (file_id_ == UINT64_MAX) return;
  if (state_.archive.find_head(file_id_)) positions_.push_back(DataDamage::kHistoryPosition);
  // If the history is damaged, the first step reports that.
  for (const MapVersion& map :
       state_.list_map_versions(lock, file_id_).value_or(std::vector<MapVersion>{})) {
    if (!map.key.is_current()) positions_.push_back(map.start_position);
  }
  positions_.push_back(kCurrentPosition);
}

std::optional<uint64_t> Scrubber::scrub_blocks() {
  if (positions_.empty()) return std::nullopt;
  const LogPosition position = positions_.front();
  // The current version is read whole, so that its damage is listed under its own name.
  if (position == kCurrentPosition) previous_map_.reset();
  const auto check = repairer_.check_blocks(file_id_, position, {next_index_, kAllBlocks.end},
                                            previous_map_.get(), ReadMode::kDirect);
  next_index_ = check.next_index;
  has_damage_ |= check.damaged_range.get_count() > 0;
  if (next_index_ == kAllBlocks.end) {
    next_index_ = 0;
    // Not earlier, because a repair may have rewritten it.
    if (!std::exchange(has_damage_, false) && position < DataDamage::kHistoryPosition) {
      previous_map_ = state_.find_map(file_id_, position).value_or(nullptr);
    }
    positions_.pop_front();
    if (positions_.empty()) begin_scrub(file_id_ + 1);
  }
  return check.block_count * kBlockSize;
}

void Scrubber::begin_recheck(bool includes_confirmed) {
  recheck_entries_ = state_.damage.list_entries();
  std::erase_if(recheck_entries_,
                [&](const auto& entry) { return entry.is_confirmed && !includes_confirmed; });
  recheck_index_.reset();
}

std::optional<uint64_t> Scrubber::recheck_damage() {
  if (recheck_entries_.empty()) return std::nullopt;
  const DamageList::Entry& entry = recheck_entries_.back();
  if (!recheck_index_) remaining_range_ = {};
  const uint64_t first = std::min(
      state_.damage.skip_intact_blocks(entry.key, recheck_index_.value_or(entry.range.first)),
      entry.range.end);
  const auto check = repairer_.check_blocks(entry.key.file_id, entry.key.position,
                                            {first, entry.range.end}, nullptr, ReadMode::kDirect);
  if (check.damaged_range.get_count() > 0) {
    if (remaining_range_.get_count() == 0) remaining_range_.first = check.damaged_range.first;
    remaining_range_.end = check.damaged_range.end;
  } else {
    state_.damage.add_intact_range(entry.key, {first, check.next_index});
  }
  recheck_index_ = check.next_index;
  if (check.next_index >= entry.range.end) {
    state_.damage.shrink_damage(entry, remaining_range_);
    recheck_entries_.pop_back();
    recheck_index_.reset();
  }
  return check.block_count * kBlockSize;
}

void scrub_all_files(AppliedState& state, Repairer& repairer,
                     absl::FunctionRef<void(uint64_t byte_count)> on_progress) {
  constexpr size_t kThreadCount = 32;
  std::mutex mutex;
  FileId next_file_id = 0;
  const auto scrub_files = [&] {
    Scrubber scrubber{state, repairer};
    std::unique_lock lock{mutex};
    while (true) {
      scrubber.begin_scrub(next_file_id);
      const FileId file_id = scrubber.get_file_id();
      if (file_id == 0) return;
      next_file_id = file_id + 1;
      while (scrubber.get_file_id() == file_id) {
        lock.unlock();
        const uint64_t byte_count = scrubber.scrub_blocks().value_or(0);
        lock.lock();
        on_progress(byte_count);
      }
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < kThreadCount) threads.emplace_back(scrub_files);
  threads.clear();
  Scrubber scrubber{state, repairer};
  scrubber.begin_recheck(true);
  while (scrubber.recheck_damage()) {
  }
  while (repairer.release_retained_blocks()) {
  }
}

}  // namespace rangefs
