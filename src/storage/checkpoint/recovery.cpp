#include "storage/checkpoint/recovery.h"

#include "storage/log/log_file.h"
#include "storage/migration/legacy_import.h"

namespace rangefs {
namespace {

IoResult<> check_disk_is_empty(Disk& disk) {
  const auto mark = disk.read_log_mark();
  RANGEFS_RETURN_IF_ERROR(mark);
  std::array<char, kBlockSize> block;
  LegacyFiles* legacy = disk.get_legacy_files();
  if (!mark->empty() || !disk.read_log_mark_copy().empty() ||
      disk.read_blocks(0, block, ReadMode::kBlocking) ||
      (legacy != nullptr && !legacy->list_data_files().value_or(std::vector<FileId>{}).empty())) {
    return make_io_error(IoErrorKind::kCorrupt, "it has a log or file data, but no metadata");
  }
  return {};
}

/// A new file in the place of an absent one would take writes that its return then hides.
IoResult<> check_pool_files(const AppliedState& state) {
  constexpr uint64_t kRegionSize = BlockAllocator::kRegionBlockCount;
  for (uint64_t first = 0; first < state.allocator.get_end_index(); first += kRegionSize) {
    auto present = state.disk.check_block_file(first * kBlockSize);
    for (uint64_t index = first; !present && index < first + kRegionSize; ++index) {
      if (state.allocator.is_used(index)) return present;
    }
  }
  return {};
}

bool needs_legacy_files(const AppliedState& state) {
  const auto& versions = state.files.get_maps().get_versions();
  return std::any_of(versions.begin(), versions.end(),
                     [](const auto& entry) { return entry.second.value->legacy_size > 0; });
}

IoResult<> replay_frames(AppliedState& state, LogPosition max_position,
                         absl::FunctionRef<void(const Frame&)> on_frame) {
  const LogAnchor anchor = state.header.anchor;
  return LogFile{state.disk, anchor}.replay_frames(anchor, [&](const Frame& frame) -> IoResult<> {
    RANGEFS_RETURN_IF_ERROR(check_operations(frame.get_payload()));
    on_frame(frame);
    state.apply_mutations(frame.get_payload(), max_position);
    return state.publish_changes();
  });
}

}  // namespace

std::unique_ptr<AppliedState> make_empty_state(Disk& disk, const StoreOptions& options) {
  return std::make_unique<AppliedState>(disk, options);
}

IoResult<std::unique_ptr<AppliedState>> load_applied_state(Disk& disk,
                                                           const StoreOptions& options) {
  auto state = make_empty_state(disk, options);
  const auto is_empty = [&] { return state->header.phase == StateHeader::Phase::kEmpty; };
  RANGEFS_RETURN_IF_ERROR(state->load_checkpoint());
  if (is_empty()) RANGEFS_RETURN_IF_ERROR(import_legacy_checkpoint(*state));
  if (is_empty()) RANGEFS_RETURN_IF_ERROR(check_disk_is_empty(disk));
  if (disk.get_legacy_files() == nullptr && needs_legacy_files(*state)) {
    return make_io_error(IoErrorKind::kCorrupt,
                         "its directory \"data\" is missing, and not all of it has been migrated");
  }
  RANGEFS_RETURN_IF_ERROR(check_pool_files(*state));
  return state;
}

IoResult<> replay_into_state(AppliedState& state, LogPosition max_position) {
  return replay_frames(state, max_position, [](const Frame&) {});
}

uint64_t make_log_salt(uint64_t old_salt, uint64_t random_value) {
  return compute_checksum(encode_value(random_value), old_salt);
}

IoResult<> write_first_checkpoint(AppliedState& state) {
  RANGEFS_RETURN_IF_ERROR(state.write_checkpoint());
  const LogAnchor& anchor = state.header.anchor;
  return LogFile{state.disk, anchor}.write_mark(anchor.log_offset);
}

IoResult<bool> has_complete_store(Disk& disk) {
  return load_applied_state(disk, {}).map(
      [](const auto& state) { return state->header.phase == StateHeader::Phase::kComplete; });
}

// Writes a checkpoint at `position`. Blocks are never overwritten, so whatever was applied after
// the previous checkpoint has left no trace.
IoResult<> rewind_store(Disk& disk, LogPosition position, const StoreOptions& options) {
  const auto state = load_applied_state(disk, options);
  RANGEFS_RETURN_IF_ERROR(state);
  StateHeader& header = (*state)->header;
  if (header.phase != StateHeader::Phase::kComplete ||
      std::max(header.anchor.cursor.position, header.rewind_limit) > position) {
    return make_io_error(IoErrorKind::kNotInLog, "the checkpoint of {} is past position {}",
                         disk.get_name(), position);
  }
  const LogAnchor anchor = header.anchor;
  std::optional<uint64_t> fork_offset;
  if (anchor.cursor.position == position) fork_offset = anchor.log_offset;
  RANGEFS_RETURN_IF_ERROR(replay_frames(**state, position, [&](const Frame& frame) {
    if (frame.last.position == position) fork_offset = frame.get_end_offset();
  }));
  // A new salt invalidates the discarded frames. If no frame spans the fork, the log continues
  // there, and the earlier frames stay readable for a standby that lacks them.
  header.anchor.log_offset = fork_offset.value_or(anchor.log_offset);
  header.anchor.log_salt =
      fork_offset ? anchor.log_salt + 1
                  : make_log_salt(anchor.log_salt, make_random_source(options.random_seed)());
  return write_first_checkpoint(**state);
}

}  // namespace rangefs
