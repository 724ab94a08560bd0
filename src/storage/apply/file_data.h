#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "storage/apply/retained_blocks.h"
#include "storage/apply/version_archive.h"
#include "storage/blocks/tree_editor.h"

namespace rangefs {

/// The block maps of all files, in every version that is needed and not archived. Applies
/// operations on data. Not thread-safe, except where noted.
class FileData {
 public:
  using Maps = VersionTable<SharedBlockMap>;
  /// Gets blocks of the current version that became lost because they could not be read.
  using LossHandler = std::function<void(FileId, BlockRange)>;
  /// The size of a file before the operation that is being applied; nothing if it is unknown.
  using SizeSource = std::function<std::optional<uint64_t>(FileId)>;

  /// See `StoreOptions::recent_entry_budget`.
  FileData(BlockWriter& writer, VersionArchive& archive, const PinnedPositions& pins,
           size_t recent_entry_budget, LossHandler on_lost, SizeSource get_file_size)
      : writer_(writer),
        archive_(archive),
        pins_(pins),
        recent_entry_budget_(recent_entry_budget),
        on_lost_(std::move(on_lost)),
        get_file_size_(std::move(get_file_size)) {}

  /// The bytes of a write must stay valid until `finish_edits`.
  /// Precondition: `operation.changes_data()`.
  void apply_operation(const Operation& operation, LogPosition position);
  /// See `VersionTable::prefetch_versions`.
  void prefetch_maps(std::span<const MetadataKey> keys) const;
  /// Makes `position` the start of a new current version, whether or not operations follow.
  /// Precondition: no edit is open.
  void begin_version(FileId file_id, LogPosition position, bool is_whole_copy);
  /// Replaces every block of the range with a hole or with lost blocks, as a change at `position`.
  void fill_blocks(FileId file_id, BlockRange range, uint64_t address, LogPosition position);
  /// Ends the current version, if there is one.
  void erase_file(FileId file_id, LogPosition position);
  /// Turns the operations so far into versions. Must precede a new pinned position.
  void finish_edits();
  /// Finishes the edits, writes the new blocks, and then shows the new versions to
  /// `find_published_map`. After a failure it can be called again.
  IoResult<> publish_edits();
  [[nodiscard]] bool has_unpublished_edits(FileId file_id) const {
    return unpublished_file_ids_.contains(file_id);
  }
  /// Limits the index nodes that merges store beyond `count_included_nodes`. The entries of a merge
  /// that exceeds the limit stay in the block map until a later edit.
  void set_merge_budget(uint64_t node_count) { merge_budget_ = node_count; }
  /// The index nodes for which space is set aside with each write of `block_count` blocks.
  static constexpr uint64_t count_included_nodes(uint64_t block_count) {
    return 1 + block_count / 8;
  }

  // These require that no edit is open.

  [[nodiscard]] const Maps& get_maps() const { return maps_; }
  /// Oldest first.
  [[nodiscard]] std::vector<VersionKey> list_versions(FileId file_id) const;
  /// Changes how a version is stored, but not its position.
  void rewrite_version(const VersionKey& key, absl::FunctionRef<void(BlockMap&, TreeEditor&)> edit);
  /// Declares that the current version, which may be empty, is the file's data at `position`, and
  /// that nothing is known of the changes up to there, or up to a later `tracked_position`.
  void reset_history(FileId file_id, LogPosition position, uint64_t legacy_size,
                     LogPosition tracked_position = 0);
  /// Releases its blocks too: `unshared_blocks`, if the caller has listed them.
  void erase_version(VersionKey key, const std::vector<BlockPointer>* unshared_blocks = nullptr);
  /// Releases part of a large old version, or erases it. The work is bounded.
  void shrink_version(const VersionKey& key);
  /// Takes back a version that has left the archive.
  void restore_version(const MapVersion& version);
  [[nodiscard]] RetainedBlocks& get_retained_blocks() { return retained_; }
  /// Erases the file's retained records that `is_unused` selects, and releases the blocks that only
  /// they refer to.
  void release_retained_blocks(FileId file_id, RetainedBlocks::RecordFilter is_unused);
  /// Marks an old version that nothing is pinned at.
  void queue_erasure(const VersionKey& key) { queued_erasures_.insert(key); }
  [[nodiscard]] const absl::btree_set<VersionKey>& get_queued_erasures() const {
    return queued_erasures_;
  }

  void encode_checkpoint(XdrWriter& writer, CheckpointScope& scope);
  void decode_checkpoint(XdrReader& reader);
  /// Call after the last `decode_checkpoint`.
  void publish_decoded_maps();

  /// The current version, as of the last `publish_edits`. Never null. Thread-safe.
  [[nodiscard]] SharedBlockMap find_published_map(FileId file_id) const;
  /// The limit on the recent entries of one block map. Thread-safe.
  [[nodiscard]] size_t get_max_recent_count() const { return max_recent_count_; }

  /// Frees a subtree that shares no block with any version or retained record.
  void release_subtree(const LocatedBlock& root);
  /// The nodes that `release_subtree` could not read. They and their subtrees are still allocated.
  /// No checkpoint has the list.
  std::deque<LocatedBlock>& get_unreleased_nodes() { return unreleased_nodes_; }

 private:
  /// The new contents of a block.
  struct DirtyBlock {
    const char* data = nullptr;  ///< Null if it is lost.
    std::unique_ptr<std::array<char, kBlockSize>> copy;
    LogPosition change = 0;
    uint64_t record_id = 0;  ///< In `retained_`, if it is lost.
  };

  struct Edit {
    BlockMap map;
    absl::btree_map<uint32_t, DirtyBlock> dirty_blocks;
    LogPosition position = 0;
    /// Whether `map` equals the current version, so that only `dirty_blocks` have changed.
    bool has_current_map = false;
  };

  struct alignas(64) Shard {
    mutable std::mutex mutex;
    absl::flat_hash_map<FileId, SharedBlockMap> maps;
  };

  /// If the current version has a stored node, queues the erasure of a copy of it, so that the
  /// mutation at `position` does not wait for its nodes to be read.
  void defer_release(FileId file_id, LogPosition position);
  Edit& open_edit(FileId file_id, LogPosition position);
  void finish_edit(FileId file_id, Edit& edit);
  /// Makes `map` the current version, from which it differs only by `entries`.
  void update_map(FileId file_id, LogPosition position, SharedBlockMap map,
                  const std::vector<BlockEntry>& entries);
  void decode_updates(XdrReader& reader);
  /// Whether it is certain, without a read, that only this version has the blocks of its tree.
  [[nodiscard]] bool is_tree_unshared(const VersionKey& key) const;
  TreeEditor make_editor(const VersionKey& key, BlockMap& map);
  /// Returns false if the block is damaged. Waits while the process has no free descriptor.
  bool load_block(FileId file_id, const BlockMap& map, uint64_t index, std::span<char> output);
  /// The ID of a record that can take partial writes to the unreadable block `index`.
  uint64_t retain_block(FileId file_id, const Edit& edit, uint64_t index);
  void patch_lost_block(FileId file_id, DirtyBlock& block, DataExtent extent, const char* bytes);
  /// Replaces part of one block with `bytes`, or with zeros if that is null.
  void patch_block(FileId file_id, Edit& edit, DataExtent extent, const char* bytes);
  void write_range(FileId file_id, Edit& edit, uint64_t offset, std::string_view data);
  void zero_range(FileId file_id, Edit& edit, uint64_t offset, uint64_t end_offset);

  BlockWriter& writer_;
  VersionArchive& archive_;
  const PinnedPositions& pins_;
  const size_t recent_entry_budget_;
  std::atomic<size_t> max_recent_count_ = BlockMap::kMinRecentLimit;
  const LossHandler on_lost_;
  const SizeSource get_file_size_;
  Maps maps_;
  XdrWriter map_updates_;  ///< The calls of `update_map` since the last checkpoint.
  RetainedBlocks retained_;
  uint64_t merge_budget_ = UINT64_MAX;
  absl::btree_map<FileId, Edit> edits_;
  absl::btree_set<VersionKey> queued_erasures_;
  absl::btree_set<FileId> unpublished_file_ids_;
  std::array<Shard, 256> published_shards_;
  std::deque<LocatedBlock> unreleased_nodes_;
};

}  // namespace rangefs
