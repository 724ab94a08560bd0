#pragma once

#include "storage/integrity/repairer.h"

namespace rangefs {

/// Verifies every version of every file on the device, one part at a time. Each step returns the
/// number of bytes that it read, or nothing if the pass is over. Not thread-safe.
class Scrubber {
 public:
  /// The references must outlive the scrubber.
  Scrubber(AppliedState& state, Repairer& repairer) : state_(state), repairer_(repairer) {}

  /// Starts a pass over the files from `file_id` on.
  void begin_scrub(FileId file_id);
  std::optional<uint64_t> scrub_blocks();
  /// The file that `scrub_blocks` has reached, or 0.
  [[nodiscard]] FileId get_file_id() const { return positions_.empty() ? 0 : file_id_; }

  /// Starts a pass over the DamageList: all of it, or the entries that are not confirmed.
  void begin_recheck(bool includes_confirmed);
  /// Tries to repair a part of an entry. Removes the entry once it has no damage.
  std::optional<uint64_t> recheck_damage();

 private:
  AppliedState& state_;
  Repairer& repairer_;
  FileId file_id_ = 0;
  std::deque<LogPosition> positions_;               ///< Of the file's versions that remain.
  uint64_t next_index_ = 0;                         ///< In the first of them.
  bool has_damage_ = false;                         ///< Likewise.
  SharedBlockMap previous_map_;                     ///< The last one without damage.
  std::vector<DamageList::Entry> recheck_entries_;  ///< The last one is in progress.
  std::optional<uint64_t> recheck_index_;
  BlockRange remaining_range_;
};

/// See `LogStore::scrub_data`. Reads many files at once; `on_progress` runs on one thread at a
/// time.
void scrub_all_files(AppliedState& state, Repairer& repairer,
                     absl::FunctionRef<void(uint64_t byte_count)> on_progress);

}  // namespace rangefs
