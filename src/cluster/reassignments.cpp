#include "cluster/reassignments.h"

#include "state/linux_compat/request_keys.h"
#include "storage/schema/tables.h"

namespace rangefs {

LogPosition store_reassignments(RecoveryStore& store, const VolumeMap& map,
                                const std::string& root_group) {
  LogPosition position = 0;
  for (const auto& [path, reassignment] : map.reassignments) {
    const RowKey key{hash_bytes(path, hash_bytes(root_group, 0))};
    const auto stored = store.find_row<ReassignmentRow>(key);
    if (stored && stored->version >= reassignment.version) continue;
    const ReassignmentRow row{root_group, path, reassignment.group, reassignment.version};
    position = store.put_row(key, row, /*starts_sync=*/true);
  }
  return position;
}

void restore_reassignments(const RecoveryStore& store, VolumeMap& map,
                           const std::string& root_group) {
  for (const auto& [key, row] : store.list_rows<ReassignmentRow>()) {
    if (row.root_group == root_group) map.restore_reassignment(row.path, {row.group, row.version});
  }
}

}  // namespace rangefs
