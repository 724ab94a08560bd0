#include "storage/integrity/scrubber.h"

#include <thread>

#include "storage/blocks/block_release.h"

namespace rangefs {

void Scrubber::find_next_version(VersionKey previous_key) {
  const std::optional<Version> previous = std::exchange(version_, std::nullopt);
  const std::lock_guard lock{state_.mutex};
  const auto& versions = state_.files.get_maps().get_versions();
  const auto entry = versions.upper_bound(previous_key);
  if (entry == versions.end()) return;
  version_key_ = entry->first;
  version_ = {version_key_.key.id, entry->second.start_position, entry->second.value};
  // The current version is read whole, so that its damage is listed under its own name.
  if (version_key_.is_current()) {
    version_->position = kCurrentPosition;
  } else if (previous && previous->file_id == version_->file_id) {
    version_->previous_map = previous->map;
  }
}

void Scrubber::begin_scrub(FileId file_id) {
  version_.reset();
  find_next_version({make_file_key(file_id), 0});
}

std::optional<uint64_t> Scrubber::scrub_blocks() {
  if (!version_) return std::nullopt;
  const auto check = repairer_.check_blocks(version_->file_id, version_->position,
                                            {version_->next_index, kAllBlocks.end},
                                            version_->previous_map.get(), ReadMode::kDirect);
  version_->next_index = check.next_index;
  if (check.next_index == kAllBlocks.end) find_next_version(version_key_);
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
  const auto check = repairer_.check_blocks(
      entry.key.file_id, entry.key.position,
      {recheck_index_.value_or(entry.range.first), entry.range.end}, nullptr, ReadMode::kDirect);
  if (check.damaged_range.get_count() > 0) {
    if (remaining_range_.get_count() == 0) remaining_range_.first = check.damaged_range.first;
    remaining_range_.end = check.damaged_range.end;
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
}

IoResult<std::vector<std::string>> check_allocation(AppliedState& state) {
  const std::lock_guard lock{state.mutex};
  RANGEFS_RETURN_IF_ERROR(state.publish_changes());
  std::vector<std::string> problems;
  std::vector<bool> is_referenced(state.allocator.get_end_index());
  bool has_read_all_nodes = true;
  const auto& versions = state.files.get_maps().get_versions();
  for (auto entry = versions.begin(); entry != versions.end();) {
    const FileId file_id = entry->first.key.id;
    std::vector<uint64_t> indexes;
    for (; entry != versions.end() && entry->first.key.id == file_id; ++entry) {
      const size_t old_count = indexes.size();
      has_read_all_nodes &=
          visit_block_addresses(state.writer, *entry->second.value,
                                [&](uint64_t address) { indexes.push_back(address - 1); });
      std::sort(indexes.begin() + old_count, indexes.end());
      std::inplace_merge(indexes.begin(), indexes.begin() + old_count, indexes.end());
      indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
    }
    uint64_t wrong_count = 0;
    for (const uint64_t index : indexes) {
      if (!state.allocator.is_used(index) || is_referenced[index]) ++wrong_count;
      if (index < is_referenced.size()) is_referenced[index] = true;
    }
    if (wrong_count == 0) continue;
    problems.push_back(fmt::format("file {} has {} blocks that are free or belong to another file",
                                   file_id, wrong_count));
  }
  if (!has_read_all_nodes || !problems.empty()) return problems;
  // Blocks below an index node that was lost to damage.
  uint64_t leaked_count = 0;
  for (uint64_t index = 0; index < is_referenced.size(); ++index) {
    if (is_referenced[index] || !state.allocator.is_used(index)) continue;
    state.allocator.release_block(index);
    ++leaked_count;
  }
  if (leaked_count > 0) {
    problems.push_back(fmt::format("{} blocks belonged to no file, and are freed", leaked_count));
  }
  return problems;
}

}  // namespace rangefs
