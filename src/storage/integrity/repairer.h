#pragma once

#include <shared_mutex>

#include "storage/apply/applied_state.h"

namespace rangefs {

using DamageListener = std::function<void(const DataDamage&, bool is_repaired)>;

/// Verifies blocks, repairs damaged ones from the page cache or from another replica, and lists
/// the rest. Calls block. Thread-safe. A `position` selects a version of a file, as in
/// `AppliedState::read_version`.
class Repairer {
 public:
  struct Hooks {
    DamageListener on_damage;
    std::function<void()> request_checkpoint;
    /// Fails if a long repair must end, because the store stops or has no space for more blocks.
    std::function<IoResult<>()> check_writable;
    /// Blocks until the mutations that are logged so far are applied, if a thread applies them.
    std::function<IoResult<>()> wait_until_applied;
  };

  struct Check {
    uint64_t next_index = 0;  ///< Where to continue.
    uint64_t block_count = 0;
    BlockRange damaged_range;        ///< Covers what could not be repaired.
    bool has_failed_repair = false;  ///< A replica has supplied a block that is still unreadable.
  };

  /// `state` must outlive the repairer.
  Repairer(AppliedState& state, Hooks hooks);

  /// Reads file data, after repairing it if necessary.
  IoResult<> read_range(FileId file_id, LogPosition position, uint64_t offset,
                        std::span<char> output);
  /// See `StoreView::get_lost_length`. Counts no byte from `end_offset` on.
  uint64_t get_lost_length(FileId file_id, LogPosition position, uint64_t offset,
                           uint64_t end_offset);
  /// Verifies and repairs up to 1 MiB from the start of `range`; see `FileReader::verify_blocks`.
  Check check_blocks(FileId file_id, LogPosition position, BlockRange range,
                     const BlockMap* skipped_map, ReadMode mode);
  /// Releases the retained blocks of one file that no longer needs them. Returns whether it did.
  bool release_retained_blocks();

  // See LogStore.
  void set_repair_source(RepairSource source);
  IoResult<std::string> read_repair_data(std::string_view request);
  [[nodiscard]] uint64_t get_repaired_bytes() const { return repaired_bytes_; }
  // See StoreStatistics.
  [[nodiscard]] uint64_t get_failed_repair_count() const { return failed_repair_count_; }

 private:
  /// One pass over the damage of a check. What it leaves is asked of the replicas that follow.
  struct Round {
    size_t replica_index = 0;
    size_t next_replica_index = SIZE_MAX;  ///< Follows the first replica that has answered.
    std::vector<BlockRange> supplied_ranges;
  };

  /// The key under which damage of that version is listed; nothing if only a view has it.
  std::optional<DamageList::Key> find_damage_key(FileId file_id, LogPosition position);
  /// Tries to repair the ranges that may depend on retained blocks, in each version that can be
  /// read. Returns true if there were none.
  bool repair_retained_ranges(FileId file_id);
  /// Rewrites a block whose copy in the page cache or on the device is intact.
  bool repair_locally(const BlockPointer& pointer, ReadMode failed_mode);
  IoResult<std::string> fetch_repair_data(std::string_view request, Round& round);
  void repair_history(FileId file_id, Round& round);
  /// Returns `Check::has_failed_repair`.
  bool repair_range(FileId file_id, LogPosition position, BlockRange range);
  /// `change` is the latest one of the blocks of `range`.
  void repair_from_replica(FileId file_id, LogPosition position, BlockRange range,
                           LogPosition change, Round& round);
  /// Replaces damage past the end of the current version with the hole that belongs there.
  void repair_past_end(FileId file_id, uint64_t end_index);
  void repair_runs(FileId file_id, LogPosition position, std::span<const BlockRun> runs,
                   ReadMode failed_mode, Round& round);

  AppliedState& state_;
  const Hooks hooks_;
  std::atomic<uint64_t> repaired_bytes_ = 0;
  std::atomic<uint64_t> failed_repair_count_ = 0;
  std::shared_mutex source_mutex_;
  RepairSource source_;
  std::mutex history_mutex_;  ///< Held while a history is rebuilt.
};

/// How a DamageList entry is reported.
DataDamage make_data_damage(const DamageList::Key& key, BlockRange range);

}  // namespace rangefs
