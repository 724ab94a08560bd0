#include "simulation/model/bounds_checker.h"

namespace rangefs::simulation {
namespace {

using Extent = ClientFileRow::Bounds::Extent;

std::vector<Extent> list_extents(const ClientFileRow& row) {
  return row.bounds ? row.bounds->extents : std::vector<Extent>{{0, UINT64_MAX}};
}

bool is_covered(const std::optional<ClientFileRow>& row, Extent bytes) {
  return row && std::ranges::any_of(list_extents(*row), [&](Extent extent) {
           return extent.first_offset <= bytes.first_offset &&
                  bytes.last_offset <= extent.last_offset;
         });
}

}  // namespace

BoundsChecker::BoundsChecker(Scheduler& scheduler, const NfsServer& server, const Store& store)
    : scheduler_(scheduler),
      server_(server),
      store_(store),
      initial_rows_(store.list_rows<ClientFileRow>()) {}

void BoundsChecker::check_unreclaimed_bounds() {
  if (initial_rows_.empty()) return;
  const std::vector<ClientName> missing_clients = server_.get_grace_report().missing_clients;
  std::erase_if(initial_rows_, [&](const auto& entry) {
    const auto client = store_.find_row<ClientRow>({entry.key.id});
    return !client || std::ranges::count(missing_clients, client->owner, &ClientName::owner) == 0;
  });
  for (const auto& [key, initial_row] : initial_rows_) {
    const auto row = store_.find_row<ClientFileRow>(key);
    for (const Extent extent : list_extents(initial_row)) {
      if (is_covered(row, extent)) continue;
      scheduler_.report_violation(
          "bounds: record {} loses bytes in {}-{} of file ID {} in a reclaim", key.id,
          extent.first_offset, extent.last_offset, key.child_id);
    }
  }
}

void BoundsChecker::check_granted_locks() const {
  std::multimap<std::string, uint64_t> record_ids;
  for (const auto& [key, client] : store_.list_rows<ClientRow>()) {
    record_ids.emplace(client.owner, key.id);
  }
  for (const FileActivity& activity : server_.list_file_activity()) {
    for (const LockReport& lock : server_.describe_file(activity.file_id).locks) {
      const auto [first, last] = record_ids.equal_range(lock.client.owner);
      const auto has_lock = [&](const auto& record) {
        return is_covered(store_.find_row<ClientFileRow>({record.second, activity.file_id}),
                          {lock.range.first, lock.range.last});
      };
      // A dormant client has no record.
      if (first == last || std::any_of(first, last, has_lock)) continue;
      scheduler_.report_violation("bounds: the record of {} lacks bytes {}-{} of file ID {}",
                                  lock.client.owner, lock.range.first, lock.range.last,
                                  activity.file_id);
    }
  }
}

}  // namespace rangefs::simulation
