#include "storage/integrity/repairer.h"

#include <spdlog/spdlog.h>

#include "storage/integrity/block_restoration.h"
#include "storage/integrity/history_repair.h"
#include "storage/integrity/repair_protocol.h"

namespace rangefs {
namespace {

constexpr uint64_t kBlocksPerCheck = 256;
constexpr int kMaxRepairAttemptCount = 3;

BlockRange cover_runs(std::span<const BlockRun> runs) {
  return runs.empty() ? BlockRange{} : BlockRange{runs.front().range.first, runs.back().range.end};
}

uint64_t count_run_blocks(std::span<const BlockRun> runs) {
  uint64_t count = 0;
  for (const BlockRun& run : runs) count += run.range.get_count();
  return count;
}

}  // namespace

DataDamage make_data_damage(const DamageList::Key& key, BlockRange range) {
  return {key.file_id, key.position == kCurrentPosition ? 0 : key.position, range.get_extent()};
}

Repairer::Repairer(AppliedState& state, Hooks hooks) : state_(state), hooks_(std::move(hooks)) {
  state.archive.repair_history = [this](FileId file_id) {
    repair_range(file_id, DataDamage::kHistoryPosition, kAllBlocks);
  };
}

void Repairer::set_repair_source(RepairSource source) {
  const std::lock_guard lock{source_mutex_};
  source_ = std::move(source);
}

IoResult<std::string> Repairer::read_repair_data(std::string_view bytes) {
  if (HistoryRequest request;
      decode_value(bytes, request) && request.magic == HistoryRequest::kMagic) {
    return encode_history_response(state_, request);
  }
  RepairRequest request;
  if (!decode_value(bytes, request) ||
      (request.magic != RepairRequest::kMagic && request.magic != RepairRequest::kSnapshotMagic) ||
      request.range.end > kAllBlocks.end) {
    return make_io_error(IoErrorKind::kInvalid, "the repair request is malformed");
  }
  return encode_repair_response(state_, request);
}

std::optional<DamageList::Key> Repairer::find_damage_key(FileId file_id, LogPosition position) {
  if (position >= DataDamage::kHistoryPosition) return DamageList::Key{file_id, position};
  std::unique_lock lock{state_.mutex};
  const auto version = state_.find_map_version(lock, file_id, position);
  if (!version || !version->value) return std::nullopt;
  if (version->key.is_current()) return DamageList::Key{file_id};
  const auto snapshot = state_.pins.snapshots.lower_bound(version->start_position);
  if (snapshot == state_.pins.snapshots.end() || *snapshot >= version->key.end_position) {
    return std::nullopt;
  }
  return DamageList::Key{file_id, *snapshot};
}

bool Repairer::repair_locally(const BlockPointer& pointer, ReadMode failed_mode) {
  const BlockSource source{
      state_.disk, failed_mode == ReadMode::kDirect ? ReadMode::kCachedOnly : ReadMode::kDirect};
  std::string block(kBlockSize, '\0');
  // With the mutex held, a block that passes verification has not been reused.
  const std::lock_guard lock{state_.mutex};
  return pointer.is_stored() && source.read_block(pointer, block) &&
         state_.disk.write_blocks(get_pool_offset(pointer.address), block);
}

IoResult<std::string> Repairer::fetch_repair_data(std::string_view request, Round& round) {
  const std::shared_lock lock{source_mutex_};
  if (!source_) return make_io_error(IoErrorKind::kCorrupt, "the store has no other replica");
  size_t index = round.replica_index;
  IoResult<std::string> response = source_(request, index);
  if (index > round.replica_index)
    round.next_replica_index = std::min(round.next_replica_index, index);
  return response;
}

void Repairer::repair_history(FileId file_id, Round& round) {
  const std::lock_guard lock{history_mutex_};
  const auto rebuilt = rebuild_history(state_, file_id, [&](std::string_view request) {
    return hooks_.check_writable().and_then([&] { return fetch_repair_data(request, round); });
  });
  if (!rebuilt)
    spdlog::debug("cannot rebuild the history of file {}: {}", file_id, rebuilt.error().message);
}

void Repairer::repair_from_replica(FileId file_id, LogPosition position, BlockRange range,
                                   LogPosition change, Round& round) {
  if (range.get_count() == 0) return;
  if (position == DataDamage::kHistoryPosition) return repair_history(file_id, round);
  const auto map = state_.find_map(file_id, position);
  if (!map) return;
  // The responder finds an old version only by the position of a snapshot.
  std::unique_lock lock{state_.mutex};
  const bool is_snapshot = state_.pins.snapshots.contains(position);
  lock.unlock();
  if (const auto key = find_damage_key(file_id, position);
      !is_snapshot && key && key->position != kCurrentPosition) {
    position = key->position;
  }
  RepairRequest request{.file_id = file_id,
                        .position = position,
                        .range = range,
                        .change = std::max(change, (*map)->tracked_position)};
  while (request.range.first < range.end) {
    const auto next_index = fetch_repair_data(encode_value(request), round)
                                .and_then(std::bind_front(decode_repair_response, request))
                                .and_then([&](const RepairResponse& response) {
                                  // The responder may have applied a write that is still in the
                                  // local write buffer.
                                  if (std::ranges::any_of(response.runs, [&](const RepairRun& run) {
                                        return run.change > request.change;
                                      })) {
                                    static_cast<void>(hooks_.wait_until_applied());
                                  }
                                  for (const RepairRun& run : response.runs)
                                    round.supplied_ranges.push_back(run.range);
                                  return apply_repair_response(state_, request, response);
                                });
    request.range.first = next_index.value_or(range.end);
  }
}

void Repairer::repair_past_end(FileId file_id, uint64_t end_index) {
  const std::lock_guard lock{state_.mutex};
  const auto* entry =
      state_.files.get_maps().find_version(make_file_key(file_id), kCurrentPosition);
  const uint64_t first = count_blocks(state_.find_file_size(file_id).value_or(Store::kMaxFileSize));
  if (entry == nullptr || first >= end_index) return;
  // An unreadable node that the file needs stays in the tree, which spares its restoration.
  const BlockRange last_blocks{first - std::min(first, BlockMap::kMaxRecentLimit + 1), first};
  TreeWalker walker{state_.writer, *entry->second.value};
  BlockPointer needed_node;
  walker.visit_runs(last_blocks, std::nullopt, [&](const BlockRun& run) {
    if (run.kind == BlockRun::Kind::kUnreadable) needed_node = run.pointer;
    return true;
  });
  std::vector<BlockRun> runs;
  walker.visit_runs({first, end_index}, std::nullopt, [&](const BlockRun& run) {
    const bool is_unreadable = run.kind == BlockRun::Kind::kUnreadable;
    if (is_unreadable && run.pointer == needed_node) {
      runs.clear();
    } else if (is_unreadable || run.kind == BlockRun::Kind::kLost) {
      runs.push_back(run);
    }
    return true;
  });
  if (runs.empty()) return;
  LogPosition change = 1;
  for (const BlockRun& run : runs) change = std::max(change, run.pointer.change);
  state_.files.rewrite_version(entry->first, [&](BlockMap&, TreeEditor& editor) {
    editor.fill_range(cover_runs(runs), {.change = change}, TreeEditor::FillScope::kNonHoles);
  });
  // After a failure, the next checkpoint or mutation writes the new nodes, or reports the error.
  static_cast<void>(state_.publish_changes());
}

void Repairer::repair_runs(FileId file_id, LogPosition position, std::span<const BlockRun> runs,
                           ReadMode failed_mode, Round& round) {
  BlockRange range;
  LogPosition change = 0;
  for (const BlockRun& run : runs) {
    if (repair_locally(run.pointer, failed_mode)) continue;
    if (run.range.first != range.end) {
      repair_from_replica(file_id, position, range, std::exchange(change, 0), round);
      range.first = run.range.first;
    }
    range.end = run.range.end;
    change = std::max(change, run.pointer.change);
  }
  repair_from_replica(file_id, position, range, change, round);
  if (position == kCurrentPosition) repair_past_end(file_id, range.end);
}

Repairer::Check Repairer::check_blocks(FileId file_id, LogPosition position, BlockRange range,
                                       const BlockMap* skipped_map, ReadMode mode) {
  const auto verify_blocks = [&](BlockRange blocks, uint64_t max_block_count) {
    FileReader::Verification result{.next_index = blocks.end};
    static_cast<void>(state_.read_version(file_id, position, mode, [&](FileReader& reader) {
      result = reader.verify_blocks(blocks, skipped_map, max_block_count);
      return result.damaged_runs.empty() ? IoResult<>{} : tl::make_unexpected(IoError{});
    }));
    return result;
  };
  const FileReader::Verification before = verify_blocks(range, kBlocksPerCheck);
  Check check{before.next_index, before.block_count};
  if (before.damaged_runs.empty()) return check;

  std::vector<BlockRun> runs = before.damaged_runs;
  if (std::ranges::any_of(runs, &BlockPointer::is_retained, &BlockRun::pointer) &&
      restore_lost_blocks(state_, file_id, position, cover_runs(runs))) {
    runs = verify_blocks(cover_runs(runs), kBlocksPerCheck).damaged_runs;
  }
  FileReader::Verification after;
  Round round;
  do {
    repair_runs(file_id, position, runs, mode, round);
    // Below a repaired node there may be more blocks than one check reads.
    after = verify_blocks(cover_runs(before.damaged_runs), kBlocksPerCheck);
    runs = after.damaged_runs;
    round.replica_index = std::exchange(round.next_replica_index, SIZE_MAX);
  } while (!runs.empty() && round.replica_index != SIZE_MAX);
  check.has_failed_repair =
      !runs.empty() && std::ranges::any_of(round.supplied_ranges, [&](BlockRange supplied) {
        return supplied.first <= runs.front().range.first &&
               runs.front().range.first < supplied.end;
      });
  if (after.next_index < cover_runs(before.damaged_runs).end) check.next_index = after.next_index;
  check.damaged_range = cover_runs(after.damaged_runs);
  const auto key = find_damage_key(file_id, position);
  if (after.damaged_runs.empty()) {
    // The versions of a rebuilt history are in memory.
    const uint64_t block_count =
        position == DataDamage::kHistoryPosition ? before.damaged_runs.size() : after.block_count;
    repaired_bytes_ += std::min(count_run_blocks(before.damaged_runs), block_count) * kBlockSize;
    if (key) hooks_.on_damage(make_data_damage(*key, cover_runs(before.damaged_runs)), true);
  } else if (key && state_.damage.add_damage(*key, check.damaged_range, true)) {
    hooks_.on_damage(make_data_damage(*key, check.damaged_range), false);
  } else {
    return check;
  }
  hooks_.request_checkpoint();
  return check;
}

bool Repairer::repair_range(FileId file_id, LogPosition position, BlockRange range) {
  bool has_failed_repair = false;
  while (range.first < range.end) {
    const Check check = check_blocks(file_id, position, range, nullptr, ReadMode::kBlocking);
    has_failed_repair |= check.has_failed_repair;
    range.first = check.next_index;
  }
  return has_failed_repair;
}

bool Repairer::repair_retained_ranges(FileId file_id) {
  std::unique_lock lock{state_.mutex};
  auto versions = state_.list_map_versions(lock, file_id);
  if (!versions) return false;
  std::erase_if(*versions, [&](const MapVersion& version) {
    return !version.key.is_current() &&
           !state_.pins.needs_version(version.key, version.start_position);
  });
  lock.unlock();
  const BlockSource source{state_.disk, ReadMode::kBlocking};
  bool is_independent = true;
  for (const MapVersion& version : *versions) {
    std::vector<BlockRange> ranges;
    TreeWalker{source, *version.value}.visit_runs(
        kAllBlocks, std::nullopt, [&](const BlockRun& run) {
          if (run.kind != BlockRun::Kind::kUnreadable && !run.pointer.is_retained()) return true;
          if (ranges.empty() || ranges.back().end != run.range.first) ranges.push_back(run.range);
          ranges.back().end = run.range.end;
          return true;
        });
    is_independent &= ranges.empty();
    for (const BlockRange range : ranges) {
      repair_range(file_id, version.key.is_current() ? kCurrentPosition : version.start_position,
                   range);
    }
  }
  return is_independent;
}

bool Repairer::release_retained_blocks() {
  std::unique_lock lock{state_.mutex};
  const RetainedBlocks& retained = state_.files.get_retained_blocks();
  for (FileId file_id = 0; (file_id = retained.get_records().find_next_file(file_id)) != UINT64_MAX;
       ++file_id) {
    // The second attempt sees the repairs of the first.
    for (int count = 0; count < 2 && !state_.damage.has_damaged_version(file_id); ++count) {
      const uint64_t record_id = retained.get_last_record_id(file_id);
      lock.unlock();
      const bool is_independent = repair_retained_ranges(file_id);
      lock.lock();
      // Without a new record, no later version has a lost pointer that the listed ones lack.
      if (!is_independent || record_id != retained.get_last_record_id(file_id)) continue;
      state_.files.release_retained_blocks(file_id,
                                           [](uint64_t, const RetainedRecord&) { return true; });
      static_cast<void>(state_.publish_changes());
      return true;
    }
  }
  return false;
}

uint64_t Repairer::get_lost_length(FileId file_id, LogPosition position, uint64_t offset,
                                   uint64_t end_offset) {
  const auto find_lost_blocks = [&] {
    BlockRange lost{offset / kBlockSize, offset / kBlockSize};
    static_cast<void>(
        state_.read_version(file_id, position, ReadMode::kBlocking, [&](FileReader& reader) {
          lost.end = reader.find_lost_end({lost.first, count_blocks(end_offset)});
          return lost.get_count() == 0 ? IoResult<>{} : tl::make_unexpected(IoError{});
        }));
    return lost;
  };
  const BlockRange lost = find_lost_blocks();
  if (lost.get_count() == 0) return 0;
  repair_range(file_id, position, lost);
  return find_lost_blocks().clip_extent(offset, end_offset).length;
}

IoResult<> Repairer::read_range(FileId file_id, LogPosition position, uint64_t offset,
                                std::span<char> output) {
  const auto read_data = [&] {
    return state_.read_version(file_id, position, ReadMode::kBlocking, [&](FileReader& reader) {
      return reader.read_range(offset, output);
    });
  };
  auto result = read_data();
  if (result || result.error().kind == IoErrorKind::kWouldBlock) return result;
  // A write that is applied during a repair can make the fetched blocks obsolete, and further
  // blocks can go bad meanwhile.
  bool has_failed_repair = false;
  for (int count = 0; count < kMaxRepairAttemptCount; ++count) {
    const SharedBlockMap map = state_.find_map(file_id, position).value_or(nullptr);
    const uint64_t repaired_bytes = repaired_bytes_;
    has_failed_repair =
        repair_range(file_id, position, BlockRange::cover_extent({offset, output.size()}));
    result = read_data();
    if (result) return result;
    if (state_.find_map(file_id, position).value_or(nullptr) == map &&
        repaired_bytes_ == repaired_bytes)
      break;
  }
  // For another position, the replica may have supplied another version.
  if (has_failed_repair && position == kCurrentPosition) ++failed_repair_count_;
  return make_io_error(result.error().kind, "cannot read {} bytes at offset {} of file {}: {}",
                       output.size(), offset, file_id, result.error().message);
}

}  // namespace rangefs
