#include "storage/blocks/file_reader.h"

#include <absl/container/inlined_vector.h>

namespace rangefs {

using enum BlockRun::Kind;

void FileReader::read_stored_runs(
    std::span<const BlockRun> runs, absl::FunctionRef<char*(const BlockRun&)> get_output,
    absl::FunctionRef<bool(const BlockRun&, const IoError&)> on_failure) const {
  absl::InlinedVector<std::span<const BlockRun>, 2> requests;
  for (size_t first = 0, end = 0; first < runs.size(); first = end) {
    while (end < runs.size() &&
           runs[end].pointer.address == runs[first].pointer.address + (end - first) &&
           get_output(runs[end]) == get_output(runs[first]) + (end - first) * kBlockSize) {
      ++end;
    }
    requests.push_back(runs.subspan(first, end - first));
  }
  for (size_t index = 0; requests.size() > 1 && index < requests.size(); ++index) {
    source_.read_ahead(requests[index].front().pointer.address, requests[index].size());
  }
  for (const auto request : requests) {
    const auto read =
        source_.read_unverified(request.front().pointer.address,
                                {get_output(request.front()), request.size() * kBlockSize});
    for (const BlockRun& run : request) {
      // After a failed request, each block gets one of its own.
      const auto verified =
          read ? BlockSource::verify_block(run.pointer, {get_output(run), kBlockSize})
          : request.size() == 1 ? read
                                : source_.read_block(run.pointer, {get_output(run), kBlockSize});
      if (!verified && !on_failure(run, verified.error())) return;
    }
  }
}

IoResult<> FileReader::read_legacy_blocks(BlockRange range, char* output) const {
  const auto [offset, length] = range.get_extent();
  const size_t size = std::min(length, map_.legacy_size - offset);
  std::fill(output + size, output + length, '\0');
  return source_.get_disk().get_legacy_files()->read_data(file_id_, offset, {output, size},
                                                          source_.get_mode());
}

BlockRange FileReader::find_missing_legacy_blocks(BlockRange range) const {
  const uint64_t size = source_.get_disk().get_legacy_files()->get_data_size(file_id_).value_or(0);
  if (size >= map_.legacy_size) return {range.end, range.end};
  return {std::clamp(size / kBlockSize, range.first, range.end), range.end};
}

BlockRange FileReader::find_legacy_data_blocks(BlockRange range) const {
  const auto extent =
      source_.get_disk().get_legacy_files()->find_data_extent(file_id_, range.first * kBlockSize);
  // After the search: the migration may shorten the data file at any time.
  if (!extent || find_missing_legacy_blocks(range).get_count() > 0) return range;
  const BlockRange blocks = BlockRange::cover_extent(*extent);
  if (extent->length == 0 || blocks.first >= range.end) return {range.end, range.end};
  return {blocks.first, std::min(blocks.end, range.end)};
}

IoResult<> FileReader::read_blocks(BlockRange range, char* output) {
  const auto get_output = [&](const BlockRun& run) {
    return output + (run.range.first - range.first) * kBlockSize;
  };
  absl::InlinedVector<BlockRun, 4> stored_runs;
  IoResult<> result;
  walker_.visit_runs(range, std::nullopt, [&](const BlockRun& run) {
    switch (run.kind) {
      case kStored:
        stored_runs.push_back(run);
        break;
      case kHole:
        std::fill_n(get_output(run), run.range.get_count() * kBlockSize, '\0');
        break;
      case kLegacy:
        result = read_legacy_blocks(run.range, get_output(run));
        break;
      case kLost:
        result = make_io_error(IoErrorKind::kCorrupt, "the block at byte {} was lost to damage",
                               run.range.first * kBlockSize);
        break;
      case kUnreadable:
        result = tl::make_unexpected(walker_.get_node_error());
    }
    return result.has_value();
  });
  if (!result) return result;
  read_stored_runs(stored_runs, get_output, [&](const BlockRun&, const IoError& error) {
    result = tl::make_unexpected(error);
    return false;
  });
  return result;
}

IoResult<> FileReader::read_range(uint64_t offset, std::span<char> output) {
  while (!output.empty()) {
    const size_t skipped_size = offset % kBlockSize;
    const uint64_t first = offset / kBlockSize;
    size_t size = output.size() / kBlockSize * kBlockSize;
    if (skipped_size == 0 && size > 0) {
      RANGEFS_RETURN_IF_ERROR(read_blocks({first, first + size / kBlockSize}, output.data()));
    } else {
      std::array<char, kBlockSize> block;
      RANGEFS_RETURN_IF_ERROR(read_blocks({first, first + 1}, block.data()));
      size = std::min(output.size(), kBlockSize - skipped_size);
      std::copy_n(block.data() + skipped_size, size, output.data());
    }
    offset += size;
    output = output.subspan(size);
  }
  return {};
}

FileReader::Verification FileReader::verify_blocks(BlockRange range, const BlockMap* skipped_map,
                                                   uint64_t max_block_count) {
  Verification result{.next_index = range.end};
  std::vector<BlockRun> stored_runs;
  std::optional<TreeWalker> skipped_walker;
  if (skipped_map != nullptr) skipped_walker.emplace(source_, *skipped_map);
  uint64_t run_count = 0;
  const auto count_nodes = [&] { return run_count / IndexNode::kChildCount; };
  uint64_t legacy_block_count = 0;
  const auto may_continue_at = [&](uint64_t index) {
    const uint64_t block_count =
        stored_runs.size() + legacy_block_count + result.damaged_runs.size();
    if (std::max(block_count, count_nodes()) < max_block_count) return true;
    result.next_index = index;
    return false;
  };
  const auto verify_legacy_blocks = [&](BlockRange blocks) {
    std::array<char, kBlockSize> block;
    while (blocks.get_count() > 0) {
      const BlockRange data_blocks = find_legacy_data_blocks(blocks);
      for (uint64_t index = data_blocks.first; index < data_blocks.end; ++index) {
        if (!may_continue_at(index)) return false;
        const auto read = read_legacy_blocks({index, index + 1}, block.data());
        if (read || read.error().kind == IoErrorKind::kWouldBlock) {
          ++legacy_block_count;
        } else {
          result.damaged_runs.push_back({kLegacy, {index, index + 1}, {}});
        }
      }
      blocks.first = data_blocks.end;
    }
    return true;
  };
  const auto add_run = [&](BlockRun run) {
    if (!may_continue_at(run.range.first)) return false;
    ++run_count;
    if (run.kind == kStored && skipped_walker &&
        skipped_walker->find_run(run.range.first).pointer == run.pointer) {
      return true;
    }
    if (run.kind == kLegacy) {
      const BlockRange missing_blocks = find_missing_legacy_blocks(run.range);
      if (!verify_legacy_blocks({run.range.first, missing_blocks.first})) return false;
      run.range = missing_blocks;
    }
    if (run.kind != kHole && run.range.get_count() > 0) {
      (run.kind == kStored ? stored_runs : result.damaged_runs).push_back(run);
    }
    return true;
  };
  if (skipped_map != nullptr && map_.legacy_size == 0 && skipped_map->root == map_.root) {
    // Two versions with one tree differ only in the recent entries of the later one.
    for (auto entry = map_.find_recent_entry(range.first);
         entry != map_.recent_entries.end() && entry->index < result.next_index; ++entry) {
      add_run(walker_.find_run(entry->index));
    }
  } else {
    walker_.visit_runs(range, std::nullopt, add_run);
  }
  result.block_count = stored_runs.size() + legacy_block_count + count_nodes();
  const auto buffer = std::make_unique_for_overwrite<char[]>(stored_runs.size() * kBlockSize);
  const auto get_output = [&](const BlockRun& run) {
    return buffer.get() + (&run - stored_runs.data()) * kBlockSize;
  };
  read_stored_runs(stored_runs, get_output, [&](const BlockRun& run, const IoError&) {
    result.damaged_runs.push_back(run);
    return true;
  });
  std::sort(result.damaged_runs.begin(), result.damaged_runs.end(),
            [](const BlockRun& left, const BlockRun& right) {
              return left.range.first < right.range.first;
            });
  return result;
}

BlockRange FileReader::find_data_blocks(BlockRange range, uint64_t max_block_count) {
  BlockRange result{range.end, range.end};
  const auto add_blocks = [&](BlockRange blocks) {
    if (result.get_count() == 0) result = {blocks.first, blocks.first};
    if (blocks.first != result.end) return false;
    result.end = blocks.end;
    return result.get_count() < max_block_count;
  };
  walker_.visit_runs(range, std::nullopt, [&](const BlockRun& run) {
    if (run.kind == kHole) return result.get_count() == 0;
    if (run.kind != kLegacy || source_.get_mode() == ReadMode::kCachedOnly) {
      return add_blocks(run.range);
    }
    const BlockRange blocks = find_legacy_data_blocks(run.range);
    return blocks.get_count() > 0 ? add_blocks(blocks) : result.get_count() == 0;
  });
  return result;
}

uint64_t FileReader::find_lost_end(BlockRange range) {
  uint64_t end = range.first;
  walker_.visit_runs(range, std::nullopt, [&](const BlockRun& run) {
    const bool is_lost =
        run.kind == kLost ||
        (run.kind == kUnreadable && walker_.get_node_error().kind != IoErrorKind::kWouldBlock);
    if (is_lost) end = run.range.end;
    return is_lost;
  });
  return end;
}

void FileReader::list_changed_blocks(BlockRange range, LogPosition since_position, size_t max_count,
                                     std::vector<BlockRange>& ranges) {
  const auto add_blocks = [&](BlockRange blocks) {
    if (!ranges.empty() && ranges.back().end == blocks.first) {
      ranges.back().end = blocks.end;
    } else if (ranges.size() < max_count) {
      ranges.push_back(blocks);
    } else {
      ranges.back().end = range.end;
      return false;
    }
    return true;
  };
  if (since_position < map_.tracked_position) {
    if (range.get_count() > 0) add_blocks(range);
    return;
  }
  constexpr size_t kExactRunCountPerRange = 16;
  for (size_t run_count = 0; range.get_count() > 0;) {
    uint64_t next_first = range.end;
    walker_.visit_runs(range, since_position, [&](const BlockRun& run) {
      if (!add_blocks(run.range)) return false;
      if (++run_count / kExactRunCountPerRange <= max_count) return true;
      BlockRange& last = ranges.back();
      last.end = next_first = std::min(last.end + last.get_count(), range.end);
      return false;
    });
    range.first = next_first;
  }
}

}  // namespace rangefs
