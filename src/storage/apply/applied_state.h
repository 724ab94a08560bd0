#pragma once

#include "storage/apply/damage_list.h"
#include "storage/apply/file_data.h"
#include "storage/blocks/file_reader.h"
#include "storage/epoch_history.h"

namespace rangefs {

/// A file that an interrupted snapshot installation has brought to the start position of its
/// current version only up to `end_offset`.
struct PartialCopy {
  FileId file_id = 0;
  /// The rest is from this position or a later one. Nothing if the rest is empty.
  std::optional<LogPosition> base_position;
  uint64_t end_offset = 0;
};

/// What a checkpoint records besides rows, block maps and free space.
struct StateHeader {
  enum class Phase : uint32_t {
    kEmpty,  ///< The disk was never initialized.
    kComplete,
    kInstalling,          ///< The block maps are exact at their start positions.
    kInstallingVersion1,  ///< The block maps are of no known position.
    kSlice,               ///< Only in a record that others follow: see CheckpointScope.
  };

  Phase phase = Phase::kEmpty;
  LogAnchor anchor;  ///< Of the last applied frame.
  EpochHistory epochs;
  std::vector<PartialCopy> partial_copies;
  /// Data files of format version 1 may contain mutations up to here that are not committed.
  LogPosition rewind_limit = 0;
  FileId scrub_file_id = 0;  ///< Where the scrub continues; 0 between passes.
  int64_t scrub_start_seconds = 0;
};

/// The store at the last applied log position: what a checkpoint saves and what views read. It
/// trails the state that requests see, which is the StoreState.
///
/// Hold `mutex` to use it, except where noted. That mutex is held during I/O.
class AppliedState {
 public:
  using Rows = VersionTable<std::string>;
  using FileRead = absl::FunctionRef<IoResult<>(FileReader&)>;

  struct Checkpoint {
    XdrWriter record;
    bool is_full = false;
    LogAnchor anchor;
  };

  /// `disk` must outlive the state.
  AppliedState(Disk& disk, const StoreOptions& options);

  /// Loads the disk's checkpoint. The phase stays kEmpty if there is none.
  IoResult<> load_checkpoint();

  /// Applies verified mutations, whose bytes must stay valid until `publish_changes`.
  void apply_mutations(std::string_view bytes, LogPosition max_position = kCurrentPosition);
  void apply_operation(const Operation& operation, LogPosition position);
  /// Writes the new blocks, after which readers see them. After a failure it can be called again.
  IoResult<> publish_changes();

  [[nodiscard]] std::optional<uint64_t> find_file_size(FileId file_id) const;
  /// Of the named snapshots, ascending.
  [[nodiscard]] std::vector<LogPosition> list_snapshot_positions() const;
  /// Ascending.
  [[nodiscard]] std::vector<EpochId> list_epoch_ids(LogPosition position = kCurrentPosition) const;
  /// Without the open views.
  [[nodiscard]] PinnedPositions get_named_pins() const;
  /// The least ID from `file_id` on of a file with a block map or a history, or UINT64_MAX.
  [[nodiscard]] FileId find_next_file(FileId file_id) const;
  /// Returns archived versions to memory. The caller removes them from the file's history.
  void restore_versions(const FileHistory& versions);
  /// See `BlockAllocator::take_excess_region`. Returns false if there is none.
  bool discard_excess_region(bool is_space_low);
  /// Call without `mutex`.
  void unpin_position(LogPosition position, bool is_snapshot);

  // Versions in memory and in the archive. These release `lock`, which holds `mutex`, while they
  // read. Their results hold as of their return.

  /// Its `value` is null if the file has no data at `position`.
  IoResult<MapVersion> find_map_version(std::unique_lock<std::mutex>& lock, FileId file_id,
                                        LogPosition position);
  /// Returns the file's history to memory if it reaches `position`. Only a version in memory can be
  /// rewritten.
  IoResult<> unarchive_versions(std::unique_lock<std::mutex>& lock, FileId file_id,
                                LogPosition position);
  /// Oldest first.
  IoResult<std::vector<MapVersion>> list_map_versions(std::unique_lock<std::mutex>& lock,
                                                      FileId file_id);

  // Checkpoints. Call these without `mutex`, on one thread at a time.

  /// Encodes the changes since the previous checkpoint, or everything if those have piled up and
  /// `may_compact`. `commit_checkpoint` must succeed before the next call.
  IoResult<Checkpoint> encode_checkpoint(bool may_compact,
                                         absl::FunctionRef<void(LogAnchor&)> update_anchor);
  /// Whether the records on the disk have piled up.
  [[nodiscard]] bool is_compaction_due() const;
  /// Appends a slice of everything to `record`, and returns whether it is the last one. Not while
  /// a checkpoint is encoded but not committed.
  bool encode_slice(XdrWriter& record, bool is_first_slice);
  /// Call when records of `stored_bytes`, of which `full_bytes` are not changes, have replaced all.
  void complete_compaction(uint64_t full_bytes, uint64_t stored_bytes);
  /// Makes the next checkpoint replace all records.
  void request_full_record() { stored_record_bytes_ = 0; }
  /// Call after `Disk::sync_blocks`. After a failure it can be called again.
  IoResult<> commit_checkpoint(const Checkpoint& checkpoint);
  /// Encodes, syncs and commits.
  IoResult<> write_checkpoint();

  /// Runs `read` on the version of a file at `position`, and again if it fails because the blocks
  /// were reused meanwhile. Call without `mutex`; with kCurrentPosition it does not take it.
  IoResult<> read_version(FileId file_id, LogPosition position, ReadMode mode, FileRead read);
  /// Never null. `DataDamage::kHistoryPosition` selects the blocks of the history. Call without
  /// `mutex`.
  IoResult<SharedBlockMap> find_map(FileId file_id, LogPosition position);

  /// Thread-safe.
  struct Counters {
    std::atomic<uint64_t> used_bytes = 0;
    std::atomic<uint64_t> free_bytes = 0;
    std::atomic<uint64_t> released_bytes = 0;  ///< The next checkpoint frees them.
    std::atomic<uint64_t> unused_bytes = 0;    ///< See `BlockAllocator::get_unused_count`.
    std::atomic<uint64_t> full_record_bytes = 0;
    std::atomic<uint64_t> next_full_record_bytes = 0;  ///< An upper estimate.
    std::atomic<uint64_t> retained_record_count = 0;
    std::atomic<uint64_t> encoded_checkpoint_count = 0;
    std::atomic<uint64_t> committed_checkpoint_count = 0;
    /// Whether a full record would be far smaller than the last one, and so shorten a start.
    std::atomic<bool> has_shrunk = false;
    std::atomic<bool> has_queued_erasures = false;  ///< As of a large truncation or deletion.
    /// From the opening of a view until the versions that only views needed are erased.
    std::atomic<bool> may_have_view_blocks = false;
    std::atomic<bool> may_grow_pool = true;  ///< An input: see `BlockAllocator::set_may_grow`.
  };

  Disk& disk;
  const size_t slice_bytes;  ///< See `StoreOptions::compaction_slice_bytes`.
  std::mutex mutex;
  StateHeader header;
  PinnedPositions pins;
  uint64_t unpin_count = 0;
  Rows rows;
  BlockAllocator allocator;
  BlockWriter writer;
  VersionArchive archive;
  FileData files;
  DamageList damage;  ///< Thread-safe.
  Counters counters;

 private:
  /// For the writes among the first few mutations of `bytes`. Returns the number of mutations.
  size_t prefetch_files(std::string_view bytes) const;
  void erase_rows(const MetadataKey& key, LogPosition position);
  [[nodiscard]] uint64_t count_versions() const;
  void update_counters();
  /// What follows the header and the damage in a record.
  void encode_tables(XdrWriter& record, CheckpointScope& scope);

  /// Of the records on the disk. 0 forces a full record.
  uint64_t stored_record_bytes_ = 0;
  uint64_t full_version_count_ = 0;  ///< In the last full record.
  uint64_t last_record_bytes_ = 0;   ///< Of the latest record that was not full.
};

}  // namespace rangefs
