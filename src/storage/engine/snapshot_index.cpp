#include "storage/engine/snapshot_index.h"

#include "storage/snapshot/pinned_view.h"

namespace rangefs {
namespace {

/// The newest listing stays even if it alone has more entries.
constexpr size_t kMaxCachedEntryCount = 200000;
constexpr size_t kMaxListingCount = 64;
constexpr uint64_t kMinCookie = 3;

StoreError convert_read_error(const IoError& error) {
  return error.kind == IoErrorKind::kWouldBlock ? StoreError::kWouldBlock : StoreError::kIo;
}

}  // namespace

class SnapshotIndex::Tree final : public SnapshotTree {
 public:
  /// Hold the applied state's mutex.
  Tree(SnapshotIndex& index, LogPosition position)
      : index_(index), view_(index.applied_, index.pipeline_.get_repairer(), position) {}

  StoreResult<FileMetadata> get_metadata(FileId file_id) override {
    return view_.get_metadata(file_id);
  }
  StoreResult<std::vector<StoredEntry>> list_directory(FileId directory_id, uint64_t cookie,
                                                       size_t max_count) override {
    return view_.list_directory(directory_id, cookie, max_count);
  }
  StoreResult<std::string> read_symlink(FileId file_id) override {
    return view_.read_symlink(file_id);
  }
  StoreResult<ExtendedAttributes> get_extended_attributes(FileId file_id) override {
    return view_.get_extended_attributes(file_id);
  }
  StoreResult<void> read_file_blocking(FileId file_id, uint64_t offset,
                                       std::span<char> output) override {
    return view_.read_file_blocking(file_id, offset, output).map_error(convert_read_error);
  }
  StoreResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) override {
    return view_.find_data_extent(file_id, offset).map_error(convert_read_error);
  }

  StoreResult<StoredEntry> get_entry(FileId directory_id, uint64_t cookie) override {
    if (cookie < kMinCookie) return tl::make_unexpected(StoreError::kNotFound);
    const auto row = view_.find_row(make_file_key(directory_id, cookie));
    if (!row) return tl::make_unexpected(StoreError::kIo);
    EntryRow entry;
    if (!*row || !decode_value(**row, entry)) return tl::make_unexpected(StoreError::kNotFound);
    return StoredEntry{cookie, std::string{entry.name}, entry.file_id};
  }

  StoreResult<StoredEntry> find_entry(FileId directory_id, std::string_view name) override {
    if (auto entry = find_unchanged_entry(directory_id, name)) return std::move(*entry);
    const auto listing = index_.load_listing(view_, directory_id);
    RANGEFS_RETURN_IF_ERROR(listing);
    const std::vector<StoredEntry>& entries = (*listing)->entries;
    const auto entry = std::ranges::lower_bound(entries, name, {}, &StoredEntry::name);
    if (entry != entries.end() && entry->name == name) return *entry;
    return tl::make_unexpected(StoreError::kNotFound);
  }

  StoreResult<StoredEntry> find_own_entry(const FileMetadata& directory) override {
    auto unchanged = find_unchanged_entry(
        directory.parent_id, index_.state_.files.get_links().find_name(directory.file_id));
    if (unchanged && unchanged->file_id == directory.file_id) return std::move(*unchanged);
    const auto listing = index_.load_listing(view_, directory.parent_id);
    RANGEFS_RETURN_IF_ERROR(listing);
    const std::vector<StoredEntry>& entries = (*listing)->entries;
    const auto entry = std::ranges::find(entries, directory.file_id, &StoredEntry::file_id);
    if (entry != entries.end()) return *entry;
    return tl::make_unexpected(StoreError::kNotFound);
  }

 private:
  std::optional<StoredEntry> find_unchanged_entry(FileId directory_id, std::string_view name) {
    const auto link = index_.state_.files.find_entry(directory_id, name);
    if (!link) return std::nullopt;
    auto entry = get_entry(directory_id, link->cookie);
    if (!entry || entry->name != name) return std::nullopt;
    return std::move(*entry);
  }

  SnapshotIndex& index_;
  PinnedView view_;
};

std::vector<NamedSnapshot> SnapshotIndex::list_snapshots() const {
  const LogWriter::Lock lock{pipeline_.get_log()};
  std::vector<NamedSnapshot> snapshots;
  snapshots.reserve(state_.snapshots.size());
  for (const auto& [position, snapshot] : state_.snapshots) snapshots.push_back(snapshot);
  return snapshots;
}

StoreResult<std::unique_ptr<SnapshotTree>> SnapshotIndex::open_snapshot(LogPosition position) {
  LogWriter& log = pipeline_.get_log();
  if (const LogWriter::Lock lock{log}; !state_.snapshots.contains(position)) {
    return tl::make_unexpected(StoreError::kStale);
  }
  if (log.get_progress().applied_position < position && !pipeline_.wait_until_applied()) {
    return tl::make_unexpected(StoreError::kWouldBlock);
  }
  const std::lock_guard lock{applied_.mutex};
  if (applied_.rows.find_version(make_snapshot_key(position), kCurrentPosition) == nullptr) {
    return tl::make_unexpected(StoreError::kStale);
  }
  return std::make_unique<Tree>(*this, position);
}

StoreResult<std::shared_ptr<const SnapshotIndex::Listing>> SnapshotIndex::load_listing(
    const StoreView& view, FileId directory_id) {
  const std::pair key{view.get_cursor().position, directory_id};
  std::unique_lock lock{mutex_};
  if (const auto cached = std::ranges::find(listings_, key, &Listing::key);
      cached != listings_.end()) {
    listings_.splice(listings_.begin(), listings_, cached);
    return listings_.front();
  }
  lock.unlock();
  auto entries = view.list_directory(directory_id, 0, SIZE_MAX);
  RANGEFS_RETURN_IF_ERROR(entries);
  std::ranges::sort(*entries, {}, &StoredEntry::name);
  lock.lock();
  entry_count_ += entries->size();
  listings_.push_front(std::make_shared<Listing>(Listing{key, std::move(*entries)}));
  while (listings_.size() > kMaxListingCount ||
         (listings_.size() > 1 && entry_count_ > kMaxCachedEntryCount)) {
    entry_count_ -= listings_.back()->entries.size();
    listings_.pop_back();
  }
  return listings_.front();
}

}  // namespace rangefs
