#include "storage/snapshot/snapshot_reader.h"

#include "storage/snapshot/copy_plan.h"

namespace rangefs {
namespace {

using Kind = ReplicaOperationKind;

constexpr size_t kChunkSize = size_t{1} << 20;
constexpr uint64_t kBlocksPerStep = 256;

/// Every version of the rows, and the blocks that a replica lacks.
class ReplicaReader final : public SnapshotReader {
 public:
  ReplicaReader(AppliedState& state, Repairer& repairer, std::unique_ptr<CopyPlan> plan)
      : state_(state), repairer_(repairer), plan_(std::move(plan)), file_ids_(plan_->list_files()) {
    progress_.total_file_count = file_ids_.size();
  }

  IoResult<std::string> read_chunk() override {
    if (is_complete_) return std::string{};
    while (!is_complete_ && output_.get_size() < kChunkSize) {
      const auto has_more = copy_part();
      RANGEFS_RETURN_IF_ERROR(has_more);
      is_complete_ = !*has_more;
    }
    XdrWriter writer;
    writer(SnapshotChunk{SnapshotChunk::kReplicaMagic, chunk_count_++, is_complete_,
                         plan_->get_view().get_cursor(), output_.get_bytes()});
    writer(compute_checksum(writer.get_bytes()));
    output_.truncate(0);
    progress_.byte_count += writer.get_size();
    return std::string{writer.get_bytes()};
  }

  [[nodiscard]] SnapshotProgress get_progress() const override { return progress_; }

 private:
  enum class Phase : uint8_t { kDiscardFiles, kRows, kData };

  struct Segment {
    BlockRange range;
    bool is_hole = false;
  };

  /// Appends to `output_`, and returns whether more remains.
  IoResult<bool> copy_part() {
    if (phase_ == Phase::kDiscardFiles) {
      RANGEFS_RETURN_IF_ERROR(discard_next_file());
    } else if (phase_ == Phase::kRows) {
      const auto rows = plan_->get_view().list_row_versions(row_key_, 0);
      RANGEFS_RETURN_IF_ERROR(rows);
      for (const RowVersion& row : *rows) copy_row(row);
      if (rows->empty()) phase_ = Phase::kData;
    } else if (progress_.copied_file_count < file_ids_.size()) {
      RANGEFS_RETURN_IF_ERROR(copy_file_part(file_ids_[progress_.copied_file_count]));
    } else {
      return false;
    }
    return true;
  }

  IoResult<> discard_next_file() {
    if (discard_index_ < file_ids_.size()) {
      const FileId file_id = file_ids_[discard_index_++];
      return plan_->plan_file(file_id).map([&](const CopyPlan::File& file) {
        if (file.is_discarded) output_(Kind::kDiscardFile, file_id);
      });
    }
    // The receiver's manifest relies on these rows, so no checkpoint may lack them.
    output_(Kind::kResetRows, plan_->get_view().get_epochs());
    const std::lock_guard lock{state_.mutex};
    const LogPosition position = plan_->get_view().get_cursor().position;
    const auto copy_key = [&](const MetadataKey& key) {
      copy_row(AppliedState::Rows::copy_entry(*state_.rows.find_version(key, position)));
    };
    copy_key(kStoreIdKey);
    for (const EpochId& id : state_.list_epoch_ids(position)) copy_key(make_epoch_key(id.epoch));
    for (const LogPosition snapshot_position : plan_->get_snapshot_positions()) {
      copy_key(make_snapshot_key(snapshot_position));
    }
    phase_ = Phase::kRows;
    return {};
  }

  void copy_row(const RowVersion& row) {
    VersionKey key = row.key;
    if (!plan_->has_version(key, row.start_position)) return;
    if (key.end_position > plan_->get_view().get_cursor().position) key = {key.key};
    output_(Kind::kPutRow, key, row.start_position, row.value);
  }

  IoResult<> copy_file_part(FileId file_id) {
    if (!file_) {
      auto file = plan_->plan_file(file_id);
      RANGEFS_RETURN_IF_ERROR(file);
      file_ = std::move(*file);
      version_index_ = 0;
    }
    if (version_index_ == file_->versions.size()) {
      if (file_->erase_position) output_(Kind::kEraseFile, file_id, *file_->erase_position);
      file_.reset();
      ++progress_.copied_file_count;
      return {};
    }
    const CopyPlan::Version& version = file_->versions[version_index_];
    if (block_index_ == 0) {
      output_(Kind::kBeginVersion, file_id, version.start_position, version.base_position);
    }
    const auto segments = list_segments(file_id, version);
    RANGEFS_RETURN_IF_ERROR(segments);
    for (const auto& [range, is_hole] : *segments) {
      if (is_hole) {
        output_(Kind::kFillBlocks, range, false);
      } else {
        RANGEFS_RETURN_IF_ERROR(copy_blocks(file_id, version.start_position, range));
      }
    }
    if (block_index_ == kAllBlocks.end) {
      output_(Kind::kCompleteVersion);
      block_index_ = 0;
      ++version_index_;
    }
    return {};
  }

  /// The next changed blocks, whose reads it starts. Advances `block_index_`.
  IoResult<std::vector<Segment>> list_segments(FileId file_id, const CopyPlan::Version& version) {
    const auto map = state_.find_map(file_id, version.start_position);
    RANGEFS_RETURN_IF_ERROR(map);
    const bool is_resumed = block_index_ < version.resume_index;
    const BlockRange range{block_index_, is_resumed ? version.resume_index : kAllBlocks.end};
    const BlockSource source{state_.disk, ReadMode::kBlocking};
    FileReader reader{source, file_id, **map};
    std::vector<Segment> segments;
    uint64_t block_count = 0;
    block_index_ = range.end;
    const auto add_run = [&](const BlockRun& run) {
      const bool is_hole = run.kind == BlockRun::Kind::kHole;
      if (is_hole && run.pointer.is_unwritten()) return true;
      BlockRange blocks = run.range;
      if (run.kind == BlockRun::Kind::kLegacy) blocks = reader.find_data_blocks(blocks, 1);
      if (!is_hole) blocks.end = std::min(blocks.end, blocks.first + kBlocksPerStep - block_count);
      if (blocks.get_count() == 0) return true;
      if (segments.empty() || segments.back().range.end != blocks.first ||
          segments.back().is_hole != is_hole) {
        segments.push_back({blocks, is_hole});
        if (run.kind == BlockRun::Kind::kStored) source.read_ahead(run.pointer.address, 1);
      }
      segments.back().range.end = blocks.end;
      block_count += is_hole ? 0 : blocks.get_count();
      if (block_count < kBlocksPerStep && blocks.end == run.range.end) return true;
      block_index_ = blocks.end;
      return false;
    };
    TreeWalker{source, **map}.visit_runs(
        range, is_resumed ? version.resume_position : version.base_position, add_run);
    return segments;
  }

  IoResult<> copy_blocks(FileId file_id, LogPosition position, BlockRange range) {
    const auto [offset, length] = range.get_extent();
    buffer_.resize(length);
    auto read = repairer_.read_range(file_id, position, offset, buffer_);
    if (read) {
      output_(Kind::kWriteBlocks, offset, buffer_);
      return {};
    }
    if (read.error().kind == IoErrorKind::kWouldBlock) return read;
    buffer_.resize(kBlockSize);
    for (uint64_t index = range.first; index < range.end; ++index) {
      if (state_.read_version(file_id, position, ReadMode::kBlocking, [&](FileReader& reader) {
            return reader.read_range(index * kBlockSize, buffer_);
          })) {
        output_(Kind::kWriteBlocks, index * kBlockSize, buffer_);
      } else {
        output_(Kind::kFillBlocks, BlockRange{index, index + 1}, true);
      }
    }
    return {};
  }

  AppliedState& state_;
  Repairer& repairer_;
  const std::unique_ptr<CopyPlan> plan_;
  const std::vector<FileId> file_ids_;
  Phase phase_ = Phase::kDiscardFiles;
  size_t discard_index_ = 0;
  MetadataKey row_key_;
  std::optional<CopyPlan::File> file_;
  size_t version_index_ = 0;
  uint64_t block_index_ = 0;
  XdrWriter output_;
  SnapshotProgress progress_;
  std::string buffer_;
  uint64_t chunk_count_ = 0;
  bool is_complete_ = false;
};

}  // namespace

IoResult<std::unique_ptr<SnapshotReader>> create_snapshot_reader(AppliedState& state,
                                                                 Repairer& repairer,
                                                                 std::string_view manifest) {
  std::unique_lock lock{state.mutex};
  auto plan = std::make_unique<CopyPlan>(state, repairer);
  lock.unlock();
  RANGEFS_RETURN_IF_ERROR(plan->load_manifest(manifest));
  return std::make_unique<ReplicaReader>(state, repairer, std::move(plan));
}

}  // namespace rangefs
