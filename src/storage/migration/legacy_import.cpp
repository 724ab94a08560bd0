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

/// The least size that the log after the checkpoint gives each file that it truncates.
absl::flat_hash_map<FileId, uint64_t> list_truncations(Disk& disk, const LogAnchor& anchor) {
  absl::flat_hash_map<FileId, uint64_t> sizes;
  // The caller's own replay reports a damaged log.
  static_cast<void>(LogFile{disk, anchor}.visit_frames(anchor, [&](const Frame& frame) {
    return visit_mutations(frame.get_payload(), [&](const Operation& operation, LogPosition) {
      if (operation.kind == OperationKind::kTruncate) {
        uint64_t& size = sizes.try_emplace(operation.key.id, operation.offset).first->second;
        size = std::min(size, operation.offset);
      }
      return IoResult<>{};
    });
  }));
  return sizes;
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
  // truncation must not look like damage meanwhile.
  const auto truncated_sizes = list_truncations(state.disk, header.anchor);
  for (const FileMetadata& file : regular_files) {
    uint64_t legacy_size = file.space_used > 0 ? file.size : 0;
    if (const auto truncated = truncated_sizes.find(file.file_id);
        truncated != truncated_sizes.end()) {
      const auto data_size = legacy->get_data_size(file.file_id);
      RANGEFS_RETURN_IF_ERROR(data_size);
      legacy_size = std::min(legacy_size, std::max(*data_size, truncated->second));
    }
    state.files.reset_history(file.file_id, file.change, legacy_size);
  }
  return state.publish_changes();
}

}  // namespace rangefs
