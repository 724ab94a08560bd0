#include "backup/backup_view.h"

#include <absl/container/btree_map.h>
#include <fcntl.h>

#include "backup/store_access.h"
#include "base/unique_fd.h"
#include "storage/extension_row.h"
#include "storage/file_io.h"
#include "storage/migration/legacy_records.h"

namespace rangefs {
namespace {

/// A multiple of every file system's block size, so that no two files share a block.
constexpr uint64_t kRegionAlignment = uint64_t{64} << 10;
/// A file gets a region of the spool file for each part of this size that has data, because the
/// sizes of sparse files can add up to more than the file system allows.
constexpr uint64_t kMaxRegionSize = uint64_t{64} << 20;

class BackupView final : public VerifiedView {
 public:
  IoResult<> load_backup(BackupChain& chain, std::string_view path) {
    BackupFile& newest = chain.get_newest();
    if (!newest.get_header()) return load_version1(newest, path);
    header_ = *newest.get_header();
    RANGEFS_RETURN_IF_ERROR(chain.visit_rows([&](const MetadataKey& key, std::string_view value) {
      rows_.emplace_hint(rows_.end(), key, value);
      if (const auto file_id = decode_restore_mark(key, value)) marked_ids_.insert(*file_id);
      return IoResult<>{};
    }));
    const auto file_ids = allocate_regions(path);
    RANGEFS_RETURN_IF_ERROR(file_ids);
    return chain.visit_data(&*file_ids, [&](const BackupRange& range) {
      if (!range.is_lost) return write_region(range.file_id, range.offset, range.data);
      const auto previous = lost_offsets_.extract({range.file_id, range.offset});
      lost_offsets_[{range.file_id, range.offset + range.length}] =
          previous ? previous.mapped() : range.offset;
      return IoResult<>{};
    });
  }

  [[nodiscard]] uint64_t get_lost_length(FileId file_id, uint64_t offset) const override {
    const auto lost = lost_offsets_.upper_bound({file_id, offset});
    const bool is_lost =
        lost != lost_offsets_.end() && lost->first.first == file_id && lost->second <= offset;
    return is_lost ? lost->first.second - offset : 0;
  }

  [[nodiscard]] bool is_partly_restored(FileId file_id) const override {
    return marked_ids_.contains(file_id);
  }

  [[nodiscard]] LogCursor get_cursor() const override { return header_.cursor; }
  [[nodiscard]] std::array<uint8_t, 16> get_store_id() const override { return header_.store_id; }
  [[nodiscard]] bool has_ancestor(LogPosition /*position*/) const override { return false; }

  IoResult<> visit_rows(RowVisitor visitor) const override {
    for (const auto& [key, value] : rows_) RANGEFS_RETURN_IF_ERROR(visitor(key, value));
    return {};
  }

  [[nodiscard]] StoreResult<FileMetadata> get_metadata(FileId file_id) const override {
    const auto row = rows_.find(make_file_key(file_id));
    auto file = row != rows_.end() ? decode_file_row(row->first, row->second) : std::nullopt;
    if (!file) return tl::make_unexpected(StoreError::kStale);
    return read_extension_row(file_id).map([&](const ExtensionRow& extension) {
      file->acls = extension.acls;
      return *file;
    });
  }

  [[nodiscard]] StoreResult<ExtendedAttributes> get_extended_attributes(
      FileId file_id) const override {
    return read_extension_row(file_id).map(
        [](const ExtensionRow& row) { return row.extended_attributes; });
  }

  [[nodiscard]] StoreResult<std::vector<StoredEntry>> list_directory(
      FileId directory_id, uint64_t cookie, size_t max_count) const override {
    if (get_metadata(directory_id).value_or(FileMetadata{}).type != FileType::kDirectory) {
      return tl::make_unexpected(StoreError::kNotDirectory);
    }
    std::vector<StoredEntry> entries;
    for (auto row =
             rows_.upper_bound(make_file_key(directory_id, std::max(cookie, kExtensionChildId)));
         row != rows_.end() && make_file_key(directory_id).covers(row->first) &&
         entries.size() < max_count;
         ++row) {
      EntryRow entry;
      if (!decode_value(row->second, entry)) return tl::make_unexpected(StoreError::kIo);
      entries.push_back({row->first.child_id, std::string{entry.name}, entry.file_id});
    }
    return entries;
  }

  [[nodiscard]] StoreResult<std::string> read_symlink(FileId file_id) const override {
    const auto row = rows_.find(make_file_key(file_id, kSymlinkChildId));
    if (row == rows_.end()) return tl::make_unexpected(StoreError::kInvalid);
    return row->second;
  }

  IoResult<> read_file_blocking(FileId file_id, uint64_t offset,
                                std::span<char> output) const override {
    if (const auto lost = lost_offsets_.upper_bound({file_id, offset});
        lost != lost_offsets_.end() && lost->first.first == file_id &&
        lost->second < offset + output.size()) {
      return make_io_error(IoErrorKind::kCorrupt, "the backup lacks byte {}", lost->second);
    }
    std::ranges::fill(output, '\0');
    return visit_regions(
        file_id, {offset, output.size()}, [&](uint64_t start, DataExtent part) -> IoResult<> {
          const auto read =
              read_fully(spool_.get(), part.offset, output.subspan(start - offset, part.length));
          if (!read) return make_system_error(read.error(), "read", spool_name_);
          return {};
        });
  }

  [[nodiscard]] IoResult<DataExtent> find_data_extent(FileId file_id,
                                                      uint64_t offset) const override {
    auto extent = find_spooled_extent(file_id, offset);
    RANGEFS_RETURN_IF_ERROR(extent);
    // A lost range counts as data, so that its reader gets an error.
    if (const auto lost = lost_offsets_.upper_bound({file_id, offset});
        lost != lost_offsets_.end() && lost->first.first == file_id &&
        (extent->length == 0 || lost->second < extent->offset)) {
      const uint64_t lost_start = std::max(lost->second, offset);
      return DataExtent{lost_start, lost->first.second - lost_start};
    }
    return extent;
  }

  [[nodiscard]] IoResult<std::vector<DataExtent>> list_changed_ranges(
      FileId file_id, LogPosition /*since_position*/) const override {
    return std::vector<DataExtent>{{0, file_sizes_.at(file_id)}};
  }

 private:
  [[nodiscard]] StoreResult<ExtensionRow> read_extension_row(FileId file_id) const {
    const auto row = rows_.find(make_file_key(file_id, kExtensionChildId));
    ExtensionRow extension;
    if (row == rows_.end() || decode_value(row->second, extension)) return extension;
    return tl::make_unexpected(StoreError::kIo);
  }

  /// Its operations interleave the files with their later changes, so the names are known only at
  /// the end.
  IoResult<> load_version1(BackupFile& file, std::string_view path) {
    const auto visit_backup = [&](OperationVisitor visitor) {
      return file.visit_chunks([&](const OperationChunk& chunk, std::string_view) {
        return visit_operations(chunk.operations, visitor);
      });
    };
    RANGEFS_RETURN_IF_ERROR(visit_backup([&](const Operation& operation) {
      if (operation.kind == OperationKind::kPutRow) rows_[operation.key] = operation.bytes;
      if (operation.kind == OperationKind::kEraseRow) {
        auto row = rows_.lower_bound(operation.key);
        while (row != rows_.end() && operation.key.covers(row->first)) row = rows_.erase(row);
      }
      return IoResult<>{};
    }));
    RANGEFS_RETURN_IF_ERROR(allocate_regions(path));
    return visit_backup([&](const Operation& operation) -> IoResult<> {
      if (!file_sizes_.contains(operation.key.id)) return {};
      if (operation.kind == OperationKind::kTruncate) {
        return truncate_region(operation.key.id, operation.offset);
      }
      if (operation.kind != OperationKind::kWrite) return {};
      return write_region(operation.key.id, operation.offset, operation.bytes);
    });
  }

  /// Selects the files of the subtree, and creates the sparse spool file.
  IoResult<FileIdSet> allocate_regions(std::string_view path) {
    const auto components = resolve_view_path(*this, path);
    RANGEFS_RETURN_IF_ERROR(components);
    FileIdSet file_ids;
    for (std::vector<FileId> pending_ids = {components->back().file_id}; !pending_ids.empty();) {
      const FileId file_id = pending_ids.back();
      pending_ids.pop_back();
      if (!file_ids.insert(file_id).second) continue;
      if (const auto entries = list_directory(file_id, 0, SIZE_MAX)) {
        for (const StoredEntry& entry : *entries) pending_ids.push_back(entry.file_id);
      } else if (const auto file = get_metadata(file_id)) {
        file_sizes_[file_id] = file->size;
      }
    }
    const std::filesystem::path directory = std::filesystem::temp_directory_path();
    spool_name_ = fmt::format("a temporary file in {} (TMPDIR)", directory.native());
    spool_ = UniqueFd{::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)};
    if (!spool_) {
      return make_system_error(errno, "create", spool_name_);
    }
    return file_ids;
  }

  /// Passes the offset in the file, and the extent in the spool file, of each part of `range` that
  /// has a region.
  IoResult<> visit_regions(FileId file_id, DataExtent range,
                           absl::FunctionRef<IoResult<>(uint64_t, DataExtent)> visitor) const {
    const uint64_t end_offset = range.offset + range.length;
    for (auto region =
             regions_.lower_bound({file_id, range.offset - range.offset % kMaxRegionSize});
         region != regions_.end() && region->first < std::pair{file_id, end_offset}; ++region) {
      const uint64_t region_start = region->first.second;
      const uint64_t start = std::max(range.offset, region_start);
      const uint64_t end = std::min(end_offset, region_start + region->second.length);
      if (start >= end) continue;
      RANGEFS_RETURN_IF_ERROR(
          visitor(start, {region->second.offset + start - region_start, end - start}));
    }
    return {};
  }

  [[nodiscard]] IoResult<DataExtent> find_spooled_extent(FileId file_id, uint64_t offset) const {
    DataExtent found;
    const auto seek_data = [&](uint64_t start, DataExtent part) -> IoResult<> {
      const auto extent = seek_data_extent(spool_.get(), part.offset);
      if (!extent) return make_system_error(extent.error(), "seek in", spool_name_);
      const uint64_t distance = extent->offset - part.offset;
      if (extent->length == 0 || distance >= part.length) return {};
      found = {start + distance, std::min(extent->length, part.length - distance)};
      return tl::make_unexpected(IoError{});  // Ends the visit.
    };
    const auto visited = visit_regions(file_id, {offset, Store::kMaxFileSize}, seek_data);
    if (found.length == 0) RANGEFS_RETURN_IF_ERROR(visited);
    return found;
  }

  IoResult<> write_region(FileId file_id, uint64_t offset, std::string_view data) {
    const uint64_t file_size = file_sizes_[file_id];
    for (uint64_t start = offset - offset % kMaxRegionSize;
         start < std::min(offset + data.size(), file_size); start += kMaxRegionSize) {
      const DataExtent region{spool_size_, std::min(file_size - start, kMaxRegionSize)};
      if (!regions_.try_emplace({file_id, start}, region).second) continue;
      spool_size_ += (region.length / kRegionAlignment + 1) * kRegionAlignment;
      if (ftruncate(spool_.get(), spool_size_) != 0)
        return make_system_error(errno, "extend", spool_name_);
    }
    return visit_regions(
        file_id, {offset, data.size()}, [&](uint64_t start, DataExtent part) -> IoResult<> {
          const auto written =
              write_fully(spool_.get(), part.offset, data.substr(start - offset, part.length));
          if (!written) return make_system_error(written.error(), "write", spool_name_);
          return {};
        });
  }

  IoResult<> truncate_region(FileId file_id, uint64_t size) {
    return visit_regions(file_id, {size, Store::kMaxFileSize},
                         [&](uint64_t, DataExtent part) -> IoResult<> {
                           if (fallocate(spool_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                         part.offset, part.length) == 0)
                             return {};
                           return make_system_error(errno, "write", spool_name_);
                         });
  }

  BackupHeader header_;
  FileIdSet marked_ids_;
  absl::btree_map<MetadataKey, std::string> rows_;
  absl::flat_hash_map<FileId, uint64_t> file_sizes_;
  /// By file and offset in that.
  absl::btree_map<std::pair<FileId, uint64_t>, DataExtent> regions_;
  uint64_t spool_size_ = 0;
  /// The start of each lost range, by its file and its end.
  absl::btree_map<std::pair<FileId, uint64_t>, uint64_t> lost_offsets_;
  UniqueFd spool_;
  std::string spool_name_;
};

}  // namespace

IoResult<std::unique_ptr<VerifiedView>> load_backup_view(BackupChain& chain,
                                                         std::string_view path) {
  auto view = std::make_unique<BackupView>();
  RANGEFS_RETURN_IF_ERROR(view->load_backup(chain, path));
  return view;
}

}  // namespace rangefs
