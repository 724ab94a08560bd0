#include "storage/integrity/repair_protocol.h"

namespace rangefs {
namespace {

using enum BlockRun::Kind;

constexpr size_t kMaxRunCount = 240;

/// Whether `copy` differs from the patched block at most in the bytes of `record`. That is so for a
/// responder that has not applied all of the partial writes yet.
bool is_patch_base(const AppliedState& state, const BlockMap& map, const RetainedRecord& record,
                   const RepairRun& copy) {
  if (!record.is_patch() || copy.data.empty()) return false;
  const BlockPointer& base = record.base.pointer;
  if (record.base.level == 0 && base.is_stored() && BlockSource::verify_block(base, copy.data))
    return true;
  return copy.change >= std::max(base.change, map.tracked_position) &&
         state.header.epochs.is_ancestor(copy.change, record.change);
}

}  // namespace

IoResult<std::string> encode_repair_response(AppliedState& state, const RepairRequest& request) {
  std::unique_lock lock{state.mutex};
  RANGEFS_RETURN_IF_ERROR(state.publish_changes());
  // A response starts no repair, which could wait for the requester's.
  RANGEFS_RETURN_IF_ERROR(
      state.archive.load_local_history(request.file_id, &lock, request.position));
  const bool has_snapshot = state.pins.snapshots.contains(request.position);
  if (!has_snapshot && request.magic == RepairRequest::kSnapshotMagic) {
    return make_io_error(IoErrorKind::kInvalid, "no snapshot is at position {}", request.position);
  }
  const auto version = state.find_map_version(lock, request.file_id,
                                              has_snapshot ? request.position : kCurrentPosition);
  RANGEFS_RETURN_IF_ERROR(version);
  if (!version->value) {
    return make_io_error(IoErrorKind::kInvalid, "file {} has no data", request.file_id);
  }
  const SharedBlockMap map = version->value;
  RepairResponse response{
      .has_seen_change =
          request.change <= map->tracked_position ||
          state.header.epochs.is_ancestor(request.change, state.header.anchor.cursor.position),
      .next_index = request.range.end};
  lock.unlock();

  const BlockSource source{state.disk, ReadMode::kBlocking};
  FileReader reader{source, request.file_id, *map};
  TreeWalker{source, *map}.visit_runs(request.range, std::nullopt, [&](const BlockRun& run) {
    const LogPosition change = std::max(run.pointer.change, map->tracked_position);
    for (uint64_t index = run.range.first; index < run.range.end; ++index) {
      if (response.runs.size() == kMaxRunCount) {
        response.next_index = index;
        return false;
      }
      if (run.kind == kHole) response.runs.push_back({run.range, change});
      std::string block(kBlockSize, '\0');
      if ((run.kind != kStored && run.kind != kLegacy) ||
          !reader.read_range(index * kBlockSize, block)) {
        break;
      }
      response.runs.push_back({{index, index + 1}, change, std::move(block)});
    }
    return true;
  });
  if (response.runs.empty()) {
    return make_io_error(IoErrorKind::kCorrupt, "file {} is damaged at byte {} here too",
                         request.file_id, request.range.first * kBlockSize);
  }
  return encode_value(response);
}

IoResult<RepairResponse> decode_repair_response(const RepairRequest& request,
                                                std::string_view bytes) {
  RepairResponse response;
  bool is_valid = decode_value(bytes, response) && response.next_index > request.range.first;
  uint64_t end_index = request.range.first;
  for (const auto& [range, change, data] : response.runs) {
    is_valid &= end_index <= range.first && range.first < range.end &&
                (data.empty() || (data.size() == kBlockSize && range.get_count() == 1));
    end_index = range.end;
  }
  if (is_valid && end_index <= request.range.end) return response;
  return make_io_error(IoErrorKind::kInvalid, "the repair response is malformed");
}

IoResult<uint64_t> apply_repair_response(AppliedState& state, const RepairRequest& request,
                                         const RepairResponse& response) {
  std::unique_lock lock{state.mutex};
  RANGEFS_RETURN_IF_ERROR(state.unarchive_versions(lock, request.file_id, request.position));
  const auto* entry =
      state.files.get_maps().find_version(make_file_key(request.file_id), request.position);
  if (entry == nullptr) return request.range.end;
  const VersionKey key = entry->first;
  const SharedBlockMap map = entry->second.value;
  const LogPosition last_position = std::min(request.position, state.header.anchor.cursor.position);

  std::vector<BlockEntry> entries;
  std::vector<std::pair<BlockRange, BlockPointer>> holes;
  IoResult<> written;
  TreeWalker walker{state.writer, *map};
  for (const RepairRun& copy : response.runs) {
    // The copy was current from its change until the responder's position, and the damaged block
    // from `request.change` until `last_position`. The two periods must overlap.
    const bool is_same_version =
        response.has_seen_change && (copy.change <= request.change ||
                                     state.header.epochs.is_ancestor(copy.change, last_position));
    walker.visit_runs(copy.range, std::nullopt, [&](const BlockRun& run) {
      if (run.kind == kStored && !copy.data.empty() &&
          BlockSource::verify_block(run.pointer, copy.data)) {
        written = state.disk.write_blocks(get_pool_offset(run.pointer.address), copy.data);
      } else if (run.kind != kStored && run.kind != kHole && is_same_version &&
                 run.pointer.change <= request.change) {
        const LogPosition change = std::max<LogPosition>(run.pointer.change, 1);
        if (copy.data.empty()) {
          holes.emplace_back(run.range, BlockPointer{.change = change});
        } else {
          entries.push_back({static_cast<uint32_t>(run.range.first),
                             state.writer.store_block(copy.data, change)});
        }
      } else if (const RetainedRecord* record =
                     state.files.get_retained_blocks().find_record(request.file_id, run.pointer);
                 record != nullptr && is_patch_base(state, *map, *record, copy)) {
        std::string data = copy.data;
        record->apply_patch(data);
        entries.push_back({static_cast<uint32_t>(run.range.first),
                           state.writer.store_block(data, run.pointer.change)});
      }
      return true;
    });
  }
  if (!entries.empty() || !holes.empty()) {
    state.files.rewrite_version(key, [&](BlockMap&, TreeEditor& editor) {
      editor.put_entries(entries);
      // This also replaces a damaged node.
      editor.merge_recent_entries();
      for (const auto& [range, hole] : holes) {
        editor.fill_range(range, hole, TreeEditor::FillScope::kAll);
      }
    });
  }
  RANGEFS_RETURN_IF_ERROR(state.publish_changes());
  RANGEFS_RETURN_IF_ERROR(written);
  return response.next_index;
}

}  // namespace rangefs
