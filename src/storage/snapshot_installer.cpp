#include "storage/disk_update.h"
#include "storage/snapshot_format.h"

namespace rangefs {
namespace {

constexpr size_t kMaxDeltaRowCount = 100'000;
/// A restored store skips epochs, so that it does not reuse the change attributes that its source
/// issued after the backup.
constexpr uint64_t kMinSkippedEpochs = 4096;

class SnapshotInstallerImpl final : public SnapshotInstaller {
 public:
  SnapshotInstallerImpl(std::shared_ptr<Disk> disk, StoreOptions options, SnapshotUse use)
      : disk_(std::move(disk)),
        options_(std::move(options)),
        use_(use),
        random_source_(make_random_source(options_.random_seed)) {}

  /// Leaves the manifest empty if the disk holds no usable store.
  IoResult<> build_manifest() {
    auto loaded = load_manifest();
    if (loaded) return {};
    manifest_.clear();
    manifest_file_ids_.clear();
    const IoErrorKind kind = loaded.error().kind;
    if (kind == IoErrorKind::kCorrupt || kind == IoErrorKind::kIncompleteSnapshot) return {};
    return loaded;
  }

  [[nodiscard]] const std::string& get_manifest() const override { return manifest_; }

  IoResult<bool> install_chunk(std::string_view bytes) override {
    const auto decoded_chunk = decode_snapshot_chunk(bytes, chunk_count_);
    RANGEFS_RETURN_IF_ERROR(decoded_chunk);
    const SnapshotChunk& chunk = *decoded_chunk;
    if (chunk_count_++ == 0) RANGEFS_RETURN_IF_ERROR(discard_store());
    RANGEFS_RETURN_IF_ERROR(visit_operations(chunk.operations, [&](const Operation& operation) {
      if (is_data_operation(operation)) return apply_data_operation(*disk_, operation);
      if (use_ == SnapshotUse::kReplica || operation.key.table != MetadataTable::kClients) {
        merge_row_operation(delta_, operation);
      }
      return IoResult<>{};
    }));
    disk_->write_back_data([](double) {});
    if (chunk.is_last) {
      RANGEFS_RETURN_IF_ERROR(disk_->sync_data());
      control_.cursor = chunk.cursor;
      if (use_ == SnapshotUse::kRestore) {
        control_.cursor.position += (kMinSkippedEpochs + random_source_() % kMinSkippedEpochs)
                                    << kEpochShift;
      }
      delta_.rows[kControlKey] = encode_value(control_);
    }
    if (chunk.is_last || delta_.rows.size() + delta_.erased_keys.size() >= kMaxDeltaRowCount) {
      RANGEFS_RETURN_IF_ERROR(disk_->commit_metadata(std::exchange(delta_, {})));
    }
    return chunk.is_last;
  }

 private:
  IoResult<> load_manifest() {
    const auto control = read_control_row(*disk_);
    RANGEFS_RETURN_IF_ERROR(control);
    if (!*control) return {};
    StoreOptions options = options_;
    options.role = StoreRole::kStandby;
    options.has_threads = false;
    options.on_failure = [](const IoError&) {};
    const auto store = LogStore::open(disk_, options);
    RANGEFS_RETURN_IF_ERROR(store);
    RANGEFS_RETURN_IF_ERROR((*store)->write_checkpoint());
    return disk_->scan_metadata([&](const MetadataKey& key, std::string_view value) {
      FileMetadata file;
      if (key == make_file_key(key.id) && decode_value(value, file) &&
          file.type == FileType::kRegular && file.size > 0) {
        manifest_ += encode_value(ManifestEntry{key.id, compute_checksum(value)});
        manifest_file_ids_.insert(key.id);
      }
      return IoResult<>{};
    });
  }

  IoResult<> discard_store() {
    const ControlRow marker{.is_installing_snapshot = true, .log_bytes = options_.log_bytes};
    RANGEFS_RETURN_IF_ERROR(disk_->commit_metadata(
        {.erases_all_rows = true, .rows = {{kControlKey, encode_value(marker)}}}));
    const auto data_files = disk_->list_data_files();
    RANGEFS_RETURN_IF_ERROR(data_files);
    for (const FileId file_id : *data_files) {
      if (manifest_file_ids_.contains(file_id)) continue;
      RANGEFS_RETURN_IF_ERROR(disk_->truncate_data(file_id, 0));
    }
    const auto control = create_log(*disk_, options_.log_bytes, random_source_());
    RANGEFS_RETURN_IF_ERROR(control);
    control_ = *control;
    return {};
  }

  const std::shared_ptr<Disk> disk_;
  const StoreOptions options_;
  const SnapshotUse use_;
  std::function<uint64_t()> random_source_;
  std::string manifest_;
  absl::btree_set<FileId> manifest_file_ids_;
  uint64_t chunk_count_ = 0;
  ControlRow control_;
  MetadataDelta delta_;
};

}  // namespace

IoResult<std::unique_ptr<SnapshotInstaller>> SnapshotInstaller::create(std::shared_ptr<Disk> disk,
                                                                       StoreOptions options,
                                                                       SnapshotUse use) {
  auto installer =
      std::make_unique<SnapshotInstallerImpl>(std::move(disk), std::move(options), use);
  RANGEFS_RETURN_IF_ERROR(installer->build_manifest());
  return installer;
}

}  // namespace rangefs
