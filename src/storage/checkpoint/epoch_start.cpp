#include "storage/checkpoint/epoch_start.h"

#include "storage/checkpoint/recovery.h"
#include "storage/log/log_file.h"

namespace rangefs {

IoResult<std::optional<LogPosition>> read_last_epoch_start(Disk& disk) {
  const auto state = load_applied_state(disk, {});
  RANGEFS_RETURN_IF_ERROR(state);
  StateHeader& header = (*state)->header;
  if (header.phase != StateHeader::Phase::kComplete) return std::nullopt;
  LogPosition position = header.anchor.cursor.position;
  const LogFile log{disk, header.anchor};
  RANGEFS_RETURN_IF_ERROR(log.visit_frames(header.anchor, [&](const Frame& frame) {
    for (std::string_view rest = frame.get_payload(); const auto mutation = take_mutation(rest);) {
      header.epochs.advance_position(position, mutation->cursor.position);
      position = mutation->cursor.position;
    }
    return IoResult<>{};
  }));
  const std::vector<LogPosition>& boundaries = header.epochs.boundaries;
  if (boundaries.empty() || get_epoch(boundaries.back()) != get_epoch(position)) {
    return std::nullopt;
  }
  return boundaries.back();
}

}  // namespace rangefs
