#include "cluster/parent_history.h"

#include <fmt/format.h>

#include "cluster/volume_directories.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr LogPosition kOpenEnd = std::numeric_limits<LogPosition>::max();

}  // namespace

VolumeParents list_stored_parents(const LogStore& store) {
  VolumeParents parents;
  for (const auto& [key, row] : store.list_rows<ParentPeriodRow>()) {
    if (row.end_position != kOpenEnd) continue;
    for (const std::string& path : store.list_paths(row.directory_id)) {
      parents.emplace(split_volume_path(path), row.security);
    }
  }
  return parents;
}

std::vector<ParentPeriod> update_parent_history(LogStore& store, const VolumeParents& parents,
                                                bool is_complete) {
  Authorizer::ParentTable new_parents;
  for (const auto& [names, security] : parents) {
    const auto directory = lookup_volume_path(store, fmt::format("{}", fmt::join(names, "/")));
    if (directory) new_parents.emplace(directory->file_id, security);
  }
  const LogPosition end_position = store.get_last_position();
  const std::vector<NamedSnapshot> snapshots = store.list_named_snapshots();

  std::vector<ParentPeriod> periods;
  const auto add_period = [&](const ParentPeriodRow& row) {
    periods.push_back({row.directory_id, row.start_position, row.end_position, row.security});
  };
  uint64_t last_serial = 0;
  for (auto& [key, row] : store.list_rows<ParentPeriodRow>()) {
    last_serial = key.id;
    const FileSecurity& security = row.security;
    const auto [first, end] = new_parents.equal_range(row.directory_id);
    const auto parent =
        std::find_if(first, end, [&](const auto& entry) { return entry.second == security; });
    bool has_ended_now = false;
    if (row.end_position == kOpenEnd && parent != end) {
      new_parents.erase(parent);
    } else if (row.end_position == kOpenEnd && is_complete) {
      row.end_position = end_position;
      store.put_row(key, row);
      has_ended_now = true;  // Its last snapshot may still be in the making.
    }
    const auto is_included = [&period = row](const NamedSnapshot& snapshot) {
      return period.start_position <= snapshot.position && snapshot.position <= period.end_position;
    };
    if (row.end_position == kOpenEnd || has_ended_now ||
        std::ranges::any_of(snapshots, is_included)) {
      add_period(row);
    } else {
      store.erase_row<ParentPeriodRow>(key);
    }
  }
  // The first known permissions also apply to the snapshots that predate the history. Position 0
  // stands for the directory of all snapshots.
  const bool has_history = store.find_row<ParentHistoryRow>({}).has_value();
  const LogPosition start_position = has_history ? end_position + 1 : 1;
  for (const auto& [directory_id, security] : new_parents) {
    const ParentPeriodRow row{directory_id, start_position, kOpenEnd, {security}};
    store.put_row({++last_serial}, row);
    add_period(row);
  }
  if (is_complete && !has_history) store.put_row({}, ParentHistoryRow{});
  return periods;
}

}  // namespace rangefs
