#include "storage/engine/deletion_records.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr Worker::Schedule kSchedule{0ms, 1s};
constexpr size_t kRowsPerStep = 128;

}  // namespace

DeletionRecords::DeletionRecords(LogWriter& log, StoreState& state, const AppliedState& applied)
    : log_(log), state_(state) {
  // The rows of a checkpoint give each snapshot the current ID, which is only an upper bound.
  for (auto& [position, end_id] : state_.snapshot_end_file_ids) {
    if (const auto* row = applied.rows.find_version(kNextFileIdKey, position)) {
      end_id = XdrReader{row->second.value}.read_value<FileId>();
    }
  }
}

bool DeletionRecords::is_in_snapshot(FileId file_id, LogPosition max_position) const {
  const auto later = state_.snapshot_end_file_ids.upper_bound(max_position);
  return later != state_.snapshot_end_file_ids.begin() && file_id < std::prev(later)->second;
}

void DeletionRecords::encode_deletion(const FileMetadata& file, const FileMetadata& directory,
                                      std::string_view name, bool has_space,
                                      OperationWriter& operations) const {
  if (!is_in_snapshot(file.file_id, UINT64_MAX)) return;
  DeletionPathRow path{.snapshot_position = state_.snapshots.rbegin()->first};
  for (FileMetadata ancestor = directory;;
       ancestor = state_.files.get_metadata(ancestor.parent_id).value()) {
    const StoredSecurity security{get_security(ancestor)};
    if (!is_searchable_by_all(security) && std::ranges::count(path.restrictions, security) == 0) {
      path.restrictions.push_back(security);
    }
    if (ancestor.file_id == kRootFileId) break;
  }
  state_.files.get_links().visit_paths(directory.file_id, std::nullopt, [&](std::string text) {
    path.text = directory.file_id == kRootFileId ? "" : std::move(text);
    return false;
  });
  std::string encoded = encode_value(path);
  DeletedFileRow row{path.snapshot_position, 0, std::string{name}, {get_security(file)}};
  if (!has_space || encoded.size() > log_.get_file().get_max_write_size() / 2) {
    encoded = encode_value(DeletionPathRow{path.snapshot_position});
    row = {.snapshot_position = path.snapshot_position,
           .security = {{file.mode & S_IRWXU, file.uid}}};
  }
  uint64_t path_id = compute_checksum(encoded);
  for (;; ++path_id) {
    const MetadataKey key = make_row_key<DeletionPathRow>({path_id});
    const std::string* stored = state_.records.find_value(key);
    if (stored == nullptr) operations.put_row(key, encoded);
    if (stored == nullptr || *stored == encoded) break;
  }
  row.path_id = path_id;
  operations.put_value(make_row_key<DeletedFileRow>({file.file_id}), row);
}

void DeletionRecords::start_thread() {
  worker_.start("store-deleted", kSchedule, [this] {
    const TimePoint start_time = BootClock::now();
    if (!run_step()) return false;
    worker_.sleep_for(BootClock::now() - start_time);  // Leaves the log's lock to requests.
    return true;
  });
}

void DeletionRecords::begin_sweep() {
  unvisited_file_ids_.clear();
  for (const auto& [file_id, record] : state_.records.get_table(DeletedFileRow::kTable)) {
    unvisited_file_ids_.push_back(file_id);
  }
  unreferenced_path_ids_.clear();
  for (const auto& [path_id, record] : state_.records.get_table(DeletionPathRow::kTable)) {
    unreferenced_path_ids_.insert(path_id);
  }
}

bool DeletionRecords::is_file_row_unused(FileId file_id) {
  const auto row = XdrReader{*state_.records.find_value(make_row_key<DeletedFileRow>({file_id}))}
                       .read_value<DeletedFileRow>();
  if (!is_in_snapshot(file_id, row.snapshot_position)) return true;
  unreferenced_path_ids_.erase(row.path_id);
  return false;
}

// A deletion during the sweep refers only to a row of the newest snapshot.
bool DeletionRecords::is_path_row_unused(uint64_t path_id) const {
  const std::string* row = state_.records.find_value(make_row_key<DeletionPathRow>({path_id}));
  return state_.snapshots.empty() ||
         XdrReader{*row}.read_value<LogPosition>() != state_.snapshots.rbegin()->first;
}

bool DeletionRecords::run_step() {
  LogWriter::Lock lock{log_};
  if (!lock.is_primary()) return false;
  if (std::exchange(swept_change_count_, state_.snapshot_change_count) !=
      state_.snapshot_change_count) {
    begin_sweep();
  }
  OperationWriter operations;
  size_t count = 0;
  for (; count < kRowsPerStep && !unvisited_file_ids_.empty(); ++count) {
    const FileId file_id = unvisited_file_ids_.back();
    unvisited_file_ids_.pop_back();
    if (is_file_row_unused(file_id)) operations.erase_row(make_row_key<DeletedFileRow>({file_id}));
  }
  for (; count < kRowsPerStep && !unreferenced_path_ids_.empty(); ++count) {
    const uint64_t path_id = unreferenced_path_ids_.extract(unreferenced_path_ids_.begin()).value();
    if (is_path_row_unused(path_id)) operations.erase_row(make_row_key<DeletionPathRow>({path_id}));
  }
  if (!operations.get_bytes().empty()) lock.append_mutation(operations.get_bytes());
  return count > 0;
}

}  // namespace rangefs
