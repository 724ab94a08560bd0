#include "storage/disk_update.h"
#include "storage/snapshot_format.h"

namespace rangefs {
namespace {

constexpr size_t kMaxDeltaRowCount = 100'000;

class SnapshotInstallerImpl final : public SnapshotInstaller {
 public:
  SnapshotInstallerImpl(std::shared_ptr<Disk> disk, StoreOptions options)
      : disk_(std::move(disk)), options_(std::move(options)) {}

  /// Leaves the manifest empty if the disk holds no usable store.
  IoResult<> build_manifest() {
    const auto loaded = load_manifest();
    if (loaded) return {};
    manifest_.clear();
    manifest_file_ids_.clear();
    const IoErrorKind kind = loaded.error().kind;
    if (kind == IoErrorKind::kCorrupt || kind == IoErrorKind::kIncompleteSnapshot) return {};
    return loaded;
  }

  [[nodiscard]] const std::string& get_manifest() const override { return manifest_; }

  IoResult<bool> install_chunk(std::string_view bytes) override {
    XdrReader reader{bytes};
    const auto chunk = reader.read_value<SnapshotChunk>();
    const std::string_view encoding = bytes.substr(0, bytes.size() - reader.get_remaining().size());
    if (reader.read_value<uint64_t>() != compute_checksum(encoding) ||
        chunk.magic != SnapshotChunk::kMagic || chunk.index != chunk_count_) {
      return make_io_error(IoErrorKind::kCorrupt,
                           "snapshot chunk {} is damaged, out of order or not of format version {}",
                           chunk_count_, kFormatVersion);
    }
    if (chunk_count_++ == 0) RANGEFS_RETURN_IF_ERROR(discard_store());
    RANGEFS_RETURN_IF_ERROR(visit_operations(chunk.operations, [&](const Operation& operation) {
      if (is_data_operation(operation)) return apply_data_operation(*disk_, operation);
      merge_row_operation(delta_, operation);
      return IoResult<>{};
    }));
    disk_->write_back_data();
    if (chunk.is_last) {
      RANGEFS_RETURN_IF_ERROR(disk_->sync_data());
      control_.cursor = chunk.cursor;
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
      if (key == make_file_key(key.id) && decode_value(value, file) && file.space_used > 0) {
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
    const auto control =
        create_log(*disk_, options_.log_bytes, make_random_source(options_.random_seed)());
    RANGEFS_RETURN_IF_ERROR(control);
    control_ = *control;
    return {};
  }

  const std::shared_ptr<Disk> disk_;
  const StoreOptions options_;
  std::string manifest_;
  absl::btree_set<FileId> manifest_file_ids_;
  uint64_t chunk_count_ = 0;
  ControlRow control_;
  MetadataDelta delta_;
};

}  // namespace

IoResult<std::unique_ptr<SnapshotInstaller>> SnapshotInstaller::create(std::shared_ptr<Disk> disk,
                                                                       StoreOptions options) {
  auto installer = std::make_unique<SnapshotInstallerImpl>(std::move(disk), std::move(options));
  RANGEFS_RETURN_IF_ERROR(installer->build_manifest());
  return installer;
}

}  // namespace rangefs
