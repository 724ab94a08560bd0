#include "storage/migration/legacy_import.h"

#include "storage/log/log_file.h"

namespace rangefs {
namespace {

constexpr MetadataKey kControlKey{MetadataTable::kControl, 1};
constexpr MetadataKey kRewindLimitKey{MetadataTable::kControl, 2};

struct ControlRow {
  uint32_t format_version = 0;
  bool is_installing_snapshot = false;
  LogAnchor anchor;
};

IoResult<> import_control_row(std::string_view value, StateHeader& header) {
  ControlRow control;
  if (!decode_value(value, control) || control.format_version != 1 || !control.anchor.is_valid()) {
    return make_io_error(IoErrorKind::kCorrupt, "the checkpoint record is corrupt");
  }
  header.anchor = control.anchor;
  header.phase = control.is_installing_snapshot ? StateHeader::Phase::kInstallingVersion1
                                                : StateHeader::Phase::kComplete;
  return {};
}

struct Truncations {
  uint64_t min_size = UINT64_MAX;
  LogPosition last_position = 0;
};

/// Of each file that the log after the checkpoint truncates.
absl::flat_hash_map<FileId, Truncations> list_truncations(Disk& disk, const LogAnchor& anchor) {
  absl::flat_hash_map<FileId, Truncations> truncations;
  // The caller's own replay reports a damaged log.
  static_cast<void>(LogFile{disk, anchor}.visit_frames(anchor, [&](const Frame& frame) {
    return visit_mutations(frame.get_payload(),
                           [&](const Operation& operation, LogPosition position) {
                             if (operation.kind == OperationKind::kTruncate) {
                               Truncations& file = truncations[operation.key.id];
                               file = {std::min(file.min_size, operation.offset), position};
                             }
                             return IoResult<>{};
                           });
  }));
  return truncations;
}

}  // namespace

IoResult<> import_legacy_checkpoint(AppliedState& state) {
  LegacyFiles* legacy = state.disk.get_legacy_files();
  if (legacy == nullptr) return {};
  StateHeader& header = state.header;
  std::vector<FileMetadata> regular_files;
  RANGEFS_RETURN_IF_ERROR(
      legacy->scan_rows([&](const MetadataKey& key, std::string_view value) -> IoResult<> {
        if (key == kControlKey) return import_control_row(value, header);
        if (header.phase == StateHeader::Phase::kEmpty) {
          return make_io_error(IoErrorKind::kCorrupt, "the checkpoint record is missing");
        }
        if (key == kRewindLimitKey) {
          if (!decode_value(value, header.rewind_limit)) header.rewind_limit = UINT64_MAX;
        } else if (header.phase == StateHeader::Phase::kComplete) {
          state.rows.put_version({key}, {0, std::string{value}});
          if (FileMetadata file; key == make_file_key(key.id) && decode_value(value, file) &&
                                 file.type == FileType::kRegular) {
            regular_files.push_back(file);
          }
        }
        return {};
      }));
  if (header.phase != StateHeader::Phase::kComplete) return {};
  RANGEFS_RETURN_IF_ERROR(legacy->list_data_files());

  // A data file may be ahead of the checkpoint. Replay repeats its later writes, but a later
  // truncation must not look like damage meanwhile, and its replay cannot tell what it changed.
  const auto truncations = list_truncations(state.disk, header.anchor);
  for (const FileMetadata& file : regular_files) {
    uint64_t legacy_size = file.space_used > 0 ? file.size : 0;
    LogPosition tracked_position = 0;
    if (const auto truncated = truncations.find(file.file_id); truncated != truncations.end()) {
      const auto data_size = legacy->get_data_size(file.file_id);
      RANGEFS_RETURN_IF_ERROR(data_size);
      legacy_size = std::min(legacy_size, std::max(*data_size, truncated->second.min_size));
      tracked_position = truncated->second.last_position;
    }
    state.files.reset_history(file.file_id, file.change, legacy_size, tracked_position);
  }
  return state.publish_changes();
}

}  // namespace rangefs
