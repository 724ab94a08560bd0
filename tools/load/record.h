#pragma once

#include <span>

#include "history/history.h"
#include "load/workload.h"

namespace rangefs::load {

using RecordWords = std::span<uint64_t, kRecordSize / sizeof(uint64_t)>;

struct RecordLocation {
  uint32_t file = 0;
  uint32_t record = 0;
  /// False for a hole, which reads as zeros until its first update.
  bool is_populated = false;
};

/// Fills `words` so that each depends on the location and the version: a torn or misplaced record
/// does not decode. Version {0, 0} is the initial contents of a populated record.
void encode_record(RecordLocation location, history::RecordVersion version, uint32_t run_id,
                   RecordWords words);

/// Verifies every word, and returns `history::kCorruptVersion` as the number if one differs. An
/// intact record that another run wrote counts as the initial version.
history::RecordVersion decode_record(RecordLocation location, uint32_t run_id, RecordWords words);

}  // namespace rangefs::load
