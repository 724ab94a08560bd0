#include <map>
#include <set>

#include "load/worker.h"

namespace rangefs::load {

void run_auditor(Worker& worker) {
  const RunContext& context = worker.get_context();
  const Plan& plan = worker.get_plan();
  const uint32_t auditor = worker.get_process().index % kMaxAuditorCount;
  const auto is_assigned = [&](uint32_t file) {
    return file / context.part_count % context.auditor_count == auditor;
  };
  // Only desktops of this machine are known to hold their locks until the audit ends.
  const auto is_probed = [&](uint32_t file) {
    return file < plan.get_workload().files.count &&
           plan.get_file_part(file, context.part_count) == context.part;
  };

  std::map<uint32_t, std::set<uint32_t>> records_by_file;
  for (const auto& [file, record] : worker.get_shared().get_updated_records()) {
    if (is_assigned(file)) records_by_file[file].insert(record);
  }
  for (uint32_t file = 0; file < plan.get_workload().files.count; ++file) {
    if (is_assigned(file) && is_probed(file)) records_by_file[file];
  }

  for (const auto& [number, records] : records_by_file) {
    WorkFile file{number};
    if (!worker.open_file(file, false)) continue;
    for (uint32_t index = 0; is_probed(number) && index < plan.get_held_lock_count(number);
         ++index) {
      worker.probe_held_lock(file, index);
    }
    for (const uint32_t record : records) {
      if (const auto hold = worker.lock_and_read(file, {record, false})) {
        worker.complete_hold(file, *hold, Access::kRead);
        worker.get_shared().add_count(Counter::kAuditedRecords);
      }
    }
    worker.close_file(file);
  }
}

}  // namespace rangefs::load
