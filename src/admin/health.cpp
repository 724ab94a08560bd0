#include "admin/health.h"

#include <fmt/format.h>

#include "admin/quota_commands.h"
#include "admin/report_json.h"
#include "admin/server_slot.h"

namespace rangefs {
namespace {

void check_fences(const std::vector<FenceReport>& fences, Health& health) {
  const auto has_returned = [](const FenceReport& fence) { return fence.client.client_id != 0; };
  if (const auto count = std::ranges::count_if(fences, has_returned); count > 0) {
    health.warnings.push_back(
        fmt::format("kernel clients that have lost a lock, and can change no file until they "
                    "remount: {}; `rangefs admin fences` names them",
                    count));
  }
  if (const auto count = std::ranges::count(fences, false, &FenceReport::is_confirmed); count > 0) {
    health.warnings.push_back(
        fmt::format("fences of kernel clients that wait for etcd or another replica group: {}; "
                    "their lost locks do not pass on until then",
                    count));
  }
}

}  // namespace

void check_server_health(const AttachedServer& attached, Health& health) {
  const ServerStatistics statistics = attached.server.get_statistics();
  if (statistics.overdue_recalls > 0) {
    health.problems.push_back(
        fmt::format("recalls unanswered for more than one lease: {}; `rangefs admin delegations "
                    "--overdue` names the holders",
                    statistics.overdue_recalls));
  }
  if (const auto file_ids = attached.server.list_restore_marks(); !file_ids.empty()) {
    const auto paths = attached.store.list_paths(file_ids.front());
    health.warnings.push_back(
        fmt::format("{} files, such as {}, are partly restored and cannot be locked or read; "
                    "unless a restore is "
                    "running, restore them again, replace them, or run `rangefs admin "
                    "accept-partial-restore PATH`",
                    file_ids.size(), paths.empty() ? "" : paths.front()));
  }
  check_fences(attached.server.list_fences(), health);
  add_quota_warning(attached.store, health.warnings);
  const GraceReport grace = attached.server.get_grace_report();
  if (grace.is_active && grace.waiting_file_count > 0) {
    health.warnings.push_back(fmt::format(
        "grace period: {} files wait for {} of {} clients, for at most {:.0f} s; `rangefs admin "
        "grace` names them",
        grace.waiting_file_count, grace.missing_clients.size(), grace.recorded_client_count,
        to_seconds(grace.remaining)));
  }
}

}  // namespace rangefs
