#include "storage/integrity/history_repair.h"

#include "storage/integrity/map_rebuilder.h"

namespace rangefs {
namespace {

/// With the longest names, these take 620 KiB.
constexpr size_t kMaxRowCount = 2048;

struct MapSummary {
  LogPosition start_position = 0;
  LogPosition end_position = 0;
  LogPosition tracked_position = 0;
  uint32_t level = 1;  ///< Of a tree that covers every block that was ever written.
};

struct HistoryResponse {
  std::vector<LogPosition> snapshot_positions;  ///< Ascending. The versions are those of these.
  std::vector<MapSummary> maps;                 ///< Oldest first.
  std::vector<RowVersion> rows;                 ///< In key order. Empty after the last one.
};

MapSummary summarize_map(const MapVersion& version) {
  const BlockMap& map = *version.value;
  uint32_t level = map.root_level;
  const uint64_t end_index =
      std::max(count_blocks(map.legacy_size),
               map.recent_entries.empty() ? 0 : map.recent_entries.back().index + uint64_t{1});
  while (get_level_span(level) < end_index) ++level;
  return {version.start_position, version.key.end_position, map.tracked_position, level};
}

/// One attempt to fetch the versions of an unreadable history. No block that the history may refer
/// to is released meanwhile, so the new versions can share those.
class HistoryFetcher {
 public:
  HistoryFetcher(AppliedState& state, FileId file_id, const HistoryHead& head,
                 const HistorySource& source)
      : state_(state), file_id_(file_id), head_(head), source_(source) {}

  /// Locks the state.
  IoResult<FileHistory> fetch_versions() {
    RANGEFS_RETURN_IF_ERROR(fetch_listing());
    RANGEFS_RETURN_IF_ERROR(check_pins());
    FileHistory versions{std::move(listing_.rows)};
    for (auto summary = listing_.maps.rbegin(); summary != listing_.maps.rend(); ++summary) {
      RANGEFS_RETURN_IF_ERROR(fetch_map(*summary, versions.maps));
    }
    return versions;
  }

  [[nodiscard]] const std::vector<BlockPointer>& get_new_blocks() const { return new_blocks_; }

 private:
  IoResult<HistoryResponse> fetch_page(const VersionKey& previous_row_key) {
    const auto bytes = source_(encode_value(
        HistoryRequest{HistoryRequest::kMagic, file_id_, head_.end_position, previous_row_key}));
    RANGEFS_RETURN_IF_ERROR(bytes);
    const auto is_valid_row = [&](const RowVersion& row) {
      return make_file_key(file_id_).covers(row.key.key) && row.key > previous_row_key &&
             row.key.end_position <= head_.end_position;
    };
    const auto is_valid_map = [](const MapSummary& map) { return BlockMap{map.level}.is_valid(); };
    HistoryResponse page;
    if (!decode_value(*bytes, page) || !std::ranges::all_of(page.rows, is_valid_row) ||
        !std::ranges::all_of(page.maps, is_valid_map)) {
      return make_io_error(IoErrorKind::kInvalid, "the history response is malformed");
    }
    return page;
  }

  IoResult<> fetch_listing() {
    for (VersionKey key{make_file_key(file_id_), 0};; key = listing_.rows.back().key) {
      auto page = fetch_page(key);
      RANGEFS_RETURN_IF_ERROR(page);
      if (listing_.rows.empty()) listing_ = {page->snapshot_positions, std::move(page->maps)};
      std::erase_if(listing_.snapshot_positions, [&](LogPosition position) {
        return !std::ranges::binary_search(page->snapshot_positions, position);
      });
      if (page->rows.empty()) return {};
      std::ranges::move(page->rows, std::back_inserter(listing_.rows));
    }
  }

  IoResult<RepairResponse> fetch_blocks(const RepairRequest& request) {
    if (const auto bytes = source_(encode_value(request))) {
      return decode_repair_response(request, *bytes);
    }
    // If a replica still answers, then none has these blocks intact.
    return fetch_page({make_file_key(file_id_, UINT64_MAX)}).map([&](const HistoryResponse&) {
      return RepairResponse{.next_index = request.range.end};
    });
  }

  /// The first snapshot of the listing that is at or after `start_position`, or kCurrentPosition.
  [[nodiscard]] LogPosition find_snapshot(LogPosition start_position) const {
    const auto position = std::ranges::lower_bound(listing_.snapshot_positions, start_position);
    return position != listing_.snapshot_positions.end() ? *position : kCurrentPosition;
  }

  /// Fails if a local snapshot or view may need a version that the listing lacks.
  IoResult<> check_pins() {
    // Each change of a file replaces its attributes. A snapshot with the same attributes therefore
    // has the same names and data.
    const auto is_listed = [&](LogPosition position) {
      return position >= head_.end_position || find_snapshot(position) == position ||
             std::ranges::any_of(listing_.rows, [&](const RowVersion& row) {
               return row.key.key == make_file_key(file_id_) && row.is_visible(position) &&
                      find_snapshot(row.start_position) < row.key.end_position;
             });
    };
    const std::lock_guard lock{state_.mutex};
    if (std::ranges::all_of(state_.pins.snapshots, is_listed) &&
        std::ranges::all_of(state_.pins.views, is_listed)) {
      return {};
    }
    return make_io_error(IoErrorKind::kInvalid, "the other replica lacks a version of file {}",
                         file_id_);
  }

  /// Appends to `maps`, which are newest first, unless the version is in memory or not needed.
  IoResult<> fetch_map(const MapSummary& summary, std::vector<MapVersion>& maps) {
    const VersionKey key{make_file_key(file_id_), summary.end_position};
    const LogPosition snapshot_position = find_snapshot(summary.start_position);
    std::unique_lock lock{state_.mutex};
    const FileData::Maps& resident_maps = state_.files.get_maps();
    if (snapshot_position >= key.end_position || key.end_position > head_.map_end_position ||
        !state_.pins.needs_version(key, summary.start_position) ||
        resident_maps.find_version(key.key, snapshot_position) != nullptr) {
      return {};
    }
    MapVersion next = maps.empty() ? MapVersion{{key.key}} : maps.back();
    resident_maps.visit_versions(key.key, [&](const auto& entry) {
      if (entry.first > key && entry.first <= next.key &&
          !state_.files.get_queued_erasures().contains(entry.first)) {
        next = FileData::Maps::copy_entry(entry);
      }
    });
    lock.unlock();

    const bool can_share = next.value && next.value->legacy_size == 0 &&
                           next.value->tracked_position <= snapshot_position;
    const auto map = std::make_shared<BlockMap>(
        can_share ? *next.value : BlockMap{summary.level, {.change = kCurrentPosition}});
    map->tracked_position = std::max(map->tracked_position, summary.tracked_position);
    maps.push_back({key, summary.start_position, map});
    return MapRebuilder{state_,
                        {file_id_, summary.start_position, snapshot_position,
                         std::min(summary.start_position, head_.map_start_position)},
                        std::bind_front(&HistoryFetcher::fetch_blocks, this),
                        new_blocks_}
        .rebuild_map(*map);
  }

  AppliedState& state_;
  const FileId file_id_;
  const HistoryHead& head_;
  const HistorySource& source_;
  HistoryResponse listing_;  ///< All pages.
  std::vector<BlockPointer> new_blocks_;
};

}  // namespace

IoResult<std::string> encode_history_response(AppliedState& state, const HistoryRequest& request) {
  std::unique_lock lock{state.mutex};
  const auto history = state.archive.load_local_history(request.file_id, &lock);
  RANGEFS_RETURN_IF_ERROR(history);
  const auto maps = state.list_map_versions(lock, request.file_id);
  RANGEFS_RETURN_IF_ERROR(maps);
  const EpochHistory& epochs = state.header.epochs;
  const bool is_epoch_forgotten =
      !epochs.boundaries.empty() && request.end_position < epochs.boundaries.front();
  if (!is_epoch_forgotten &&
      !epochs.is_ancestor(request.end_position, state.header.anchor.cursor.position)) {
    return make_io_error(IoErrorKind::kNotInLog, "position {} is not applied here",
                         request.end_position);
  }
  HistoryResponse response{state.list_snapshot_positions()};
  const PinnedPositions pins = state.get_named_pins();
  const auto is_requested = [&](const auto& version) {
    return version.key.end_position <= request.end_position &&
           pins.needs_version(version.key, version.start_position);
  };
  for (const MapVersion& map : *maps) {
    if (is_requested(map)) response.maps.push_back(summarize_map(map));
  }
  std::vector<RowVersion>& rows = response.rows;
  for (auto row = std::ranges::upper_bound((*history)->rows, request.previous_row_key, {},
                                           &RowVersion::key);
       row != (*history)->rows.end() && rows.size() < kMaxRowCount; ++row) {
    if (is_requested(*row)) rows.push_back(*row);
  }
  const auto& resident_rows = state.rows.get_versions();
  for (auto entry = resident_rows.upper_bound(request.previous_row_key);
       entry != resident_rows.end() && make_file_key(request.file_id).covers(entry->first.key) &&
       rows.size() < 2 * kMaxRowCount;
       ++entry) {
    if (entry->first.is_current()) continue;
    if (RowVersion row = AppliedState::Rows::copy_entry(*entry); is_requested(row)) {
      rows.push_back(std::move(row));
    }
  }
  lock.unlock();
  std::ranges::sort(rows, {}, &RowVersion::key);
  rows.resize(std::min(rows.size(), kMaxRowCount));
  return encode_value(response);
}

IoResult<> rebuild_history(AppliedState& state, FileId file_id, const HistorySource& source) {
  VersionArchive& archive = state.archive;
  std::unique_lock lock{state.mutex};
  // The cache may have it.
  auto history = archive.load_local_history(file_id, &lock);
  while (!history) {
    const SharedHistoryHead head = archive.find_head(file_id);
    if (!state.pins.needs_version({make_file_key(file_id), head->end_position}, 0)) {
      history = std::make_shared<const FileHistory>();
      break;
    }
    HistoryFetcher fetcher{state, file_id, *head, source};
    archive.rebuilt_file_id = file_id;
    lock.unlock();
    auto versions = fetcher.fetch_versions();
    lock.lock();
    archive.rebuilt_file_id = 0;
    if (versions && archive.find_head(file_id) == head) {
      history = std::make_shared<const FileHistory>(std::move(*versions));
      break;
    }
    for (const BlockPointer& pointer : fetcher.get_new_blocks())
      state.writer.release_block(pointer);
    RANGEFS_RETURN_IF_ERROR(versions);
    history = archive.load_local_history(file_id, &lock);
  }
  state.restore_versions(**history);
  archive.erase_history(file_id);
  return state.publish_changes();
}

}  // namespace rangefs
