#include "cli/store_monitor.h"

#include "admin/health.h"

namespace rangefs {
namespace {

constexpr size_t kMaxListedFileCount = 10;

void check_store_health(const LogStore& store, Health& health) {
  const std::vector<DataDamage> damage = store.list_damage();
  for (size_t index = 0; index < std::min(damage.size(), kMaxListedFileCount); ++index) {
    health.problems.push_back(fmt::format(
        "damaged data gives I/O errors: {}; restore, overwrite or delete it, and check the disk",
        store.describe_damage(damage[index])));
  }
  if (damage.size() > kMaxListedFileCount) {
    health.problems.push_back(
        fmt::format("{} more files have damaged data; the audit events `data_damaged` name them",
                    damage.size() - kMaxListedFileCount));
  }
  const StoreStatistics statistics = store.get_statistics();
  if (statistics.rollback_report_count > 0) {
    health.problems.push_back(fmt::format(
        "the store lacks acknowledged changes, as after the return of older disk images; reports "
        "from clients: {}; check the files, and then restart this server",
        statistics.rollback_report_count));
  }
  if (statistics.repaired_bytes > 0) {
    health.warnings.push_back(
        fmt::format("{} damaged bytes were repaired since the start; check the disk",
                    statistics.repaired_bytes));
  }
  if (statistics.unmigrated_bytes > 0) {
    health.warnings.push_back(
        fmt::format("up to {} MiB of data from version 0.1.0 have no checksums yet; they are being "
                    "migrated",
                    (statistics.unmigrated_bytes >> 20) + 1));
  }
}

std::vector<MetricSample> collect_store_metrics(const StoreStatistics& store) {
  std::vector<MetricSample> samples;
  const auto add = [&samples](const char* name, const char* help, double value) {
    samples.push_back({.name = name, .help = help, .value = value});
  };
  add("pool_used_bytes", "File data and its index, snapshots included", store.pool_used_bytes);
  add("pool_free_bytes", "Space that the block pool holds for later writes", store.pool_free_bytes);
  add("unmigrated_bytes", "Data still in format version 1, holes included", store.unmigrated_bytes);
  add("scrubbed_bytes_total", "Bytes that the scrub has verified", store.scrubbed_bytes);
  add("repaired_bytes_total", "Damaged bytes that were repaired", store.repaired_bytes);
  add("damaged_files", "Files with damage that could not be repaired", store.damaged_file_count);
  return samples;
}

}  // namespace

void StoreMonitor::report_damage(const DataDamage& damage, const std::string& description,
                                 bool is_repaired) {
  const std::lock_guard lock{mutex_};
  events_.push_back({is_repaired ? "data_repaired" : "data_damaged",
                     {{"description", description},
                      {"offset", damage.range.offset},
                      {"length", damage.range.length}},
                     damage.file_id});
  flush_events();
}

void StoreMonitor::flush_events() {
  if (admin_ == nullptr) return;
  for (const Event& event : std::exchange(events_, {})) {
    admin_->append_audit_event(event.name, event.details, {event.file_id});
  }
}

void StoreMonitor::attach_admin(AdminService& admin, const StoreAccess& with_store) {
  admin.add_health_source([with_store](Health& health) {
    with_store([&](const LogStore& store) { check_store_health(store, health); });
  });
  admin.add_metrics([with_store] {
    std::vector<MetricSample> samples;
    with_store([&](LogStore& store) { samples = collect_store_metrics(store.get_statistics()); });
    return samples;
  });
  const std::lock_guard lock{mutex_};
  admin_ = &admin;
  flush_events();
}

void StoreMonitor::detach_admin() {
  const std::lock_guard lock{mutex_};
  admin_ = nullptr;
}

}  // namespace rangefs
