#include "storage/disk_update.h"
#include "storage/log_file.h"

namespace rangefs {

// Writes a checkpoint at `position`. Its new salt invalidates every frame in the log.
IoResult<> rewind_store(Disk& disk, LogPosition position, const StoreOptions& options) {
  const auto checkpoint = read_control_row(disk);
  RANGEFS_RETURN_IF_ERROR(checkpoint);
  const auto limit = read_rewind_limit(disk);
  RANGEFS_RETURN_IF_ERROR(limit);
  if (!*checkpoint || (*checkpoint)->is_installing_snapshot ||
      std::max((*checkpoint)->cursor.position, *limit) > position) {
    return make_io_error(IoErrorKind::kNotInLog, "the data files of {} are past position {}",
                         disk.get_name(), position);
  }
  RANGEFS_RETURN_IF_ERROR(write_rewind_limit(disk, position));

  ControlRow control = **checkpoint;
  MetadataDelta delta;
  const auto apply_operation = [&](const Operation& operation) {
    if (is_data_operation(operation)) return apply_data_operation(disk, operation);
    merge_row_operation(delta, operation);
    return IoResult<>{};
  };
  RANGEFS_RETURN_IF_ERROR(
      LogFile(disk, control).replay_frames(**checkpoint, [&](const Frame& frame) -> IoResult<> {
        for (std::string_view rest = frame.get_payload();
             const auto mutation = take_mutation(rest);) {
          if (mutation->cursor.position > position) break;
          RANGEFS_RETURN_IF_ERROR(visit_operations(mutation->operations, apply_operation));
          control.cursor = mutation->cursor;
        }
        return {};
      }));
  RANGEFS_RETURN_IF_ERROR(disk.sync_data());
  control.log_salt =
      compute_checksum(encode_value(make_random_source(options.random_seed)()), control.log_salt);
  delta.rows[kControlKey] = encode_value(control);
  return disk.commit_metadata(delta);
}

}  // namespace rangefs
