#include "admin/state_commands.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <tuple>

#include "admin/encoded_table.h"
#include "admin/fence_commands.h"
#include "admin/owner_names.h"
#include "admin/quota_commands.h"
#include "admin/report_json.h"
#include "admin/revoke_command.h"
#include "admin/text_format.h"
#include "admin/top_command.h"
#include "admin/wait_command.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Keeps the `limit` elements with the largest keys, largest first.
template <typename Element, typename KeyFunction>
void keep_largest(std::vector<Element>& elements, size_t limit, const KeyFunction& get_key) {
  const auto end = elements.begin() + std::min(limit, elements.size());
  std::partial_sort(
      elements.begin(), end, elements.end(),
      [&](const auto& left, const auto& right) { return get_key(left) > get_key(right); });
  elements.erase(end, elements.end());
}

AdminResult list_clients(AttachedServer& attached, const AdminJson& arguments) {
  const std::string host = arguments.value("host", "");
  auto clients = attached.server.list_clients();
  std::erase_if(clients, [&](const ClientReport& client) {
    return !host.empty() && !absl::EqualsIgnoreCase(client.name.host, host);
  });
  std::sort(clients.begin(), clients.end(), [](const auto& left, const auto& right) {
    return std::tie(left.name.host, left.name.owner) < std::tie(right.name.host, right.name.owner);
  });
  EncodedTable rows;
  for (const auto& client : clients) rows.append_row(describe_client(client));
  return AdminJson{{"clients", std::move(rows).finish_table()}};
}

/// Runs `command` on this server's files at the argument "path". The result fails if the path has
/// files in other groups, unless the caller asks every group ("all_groups").
AdminResult run_on_path(const AttachedServer& attached, const AdminJson& arguments,
                        absl::FunctionRef<AdminResult(std::vector<NamedFile>&)> command) {
  const Store& store = attached.store;
  const bool asks_all_groups = arguments.value("all_groups", false);
  auto listing = list_regular_files(store, arguments.value("path", "/"));
  if (asks_all_groups && (!listing || listing->is_remote)) return AdminJson{{"has_path", false}};
  if (!listing) return tl::make_unexpected(listing.error());
  if (arguments.contains("path") && !attached.server.holds_namespace_root() &&
      !listing->is_in_volume) {
    listing->remote_volumes.emplace_back("every path outside this group's volumes");
  }
  if (asks_all_groups || listing->remote_volumes.empty()) return command(listing->files);

  const std::string message = fmt::format(
      "other groups hold {}; run the command on their primaries (`rangefs cluster status` names "
      "them), or a read-only one with --cluster",
      fmt::join(listing->remote_volumes, ", "));
  if (listing->is_remote) return tl::make_unexpected(message);
  AdminResult result = command(listing->files);
  if (result) result->update({{"ok", false}, {"incomplete", message}});
  return result;
}

AdminJson append_process_columns(AdminJson row, const OwnerName& name) {
  row["user"] = name.user;
  row["program"] = name.program;
  row["pid"] = name.process_id == 0 ? AdminJson{} : AdminJson(name.process_id);
  return row;
}

AdminJson describe_lock(const std::string& path, const LockReport& lock, OwnerNameResolver& namer) {
  AdminJson row = append_range_columns({{"path", path}}, lock.range);
  row["kind"] = lock.kind == LockKind::kExclusive ? "exclusive" : "shared";
  row = append_process_columns(std::move(row),
                               namer.resolve_name({lock.client, lock.uid, lock.owner}));
  row["lock_owner"] = make_printable(lock.owner.substr(0, lock.owner.find(" uid ")));
  return row;
}

AdminJson describe_delegation(const std::string& path, const DelegationReport& delegation,
                              OwnerNameResolver& namer) {
  static constexpr std::array kKindNames{"write", "read", "ranges"};
  const auto& recall_age = delegation.recall_age;
  const char* state = recall_age ? "recalled" : "held";
  const AdminJson row{
      {"path", path},
      {"kind", kKindNames.at(static_cast<size_t>(delegation.kind))},
      {"state", delegation.is_overdue ? "overdue" : state},
      {"age_seconds", to_seconds(delegation.age)},
      {"recall_age_seconds", recall_age ? AdminJson(to_seconds(*recall_age)) : AdminJson{}}};
  return append_client_columns(
      append_process_columns(row, namer.resolve_name({delegation.client, delegation.uid})),
      delegation.client);
}

AdminResult list_locks(AttachedServer& attached, const AdminJson& arguments,
                       const std::vector<NamedFile>& files) {
  const uint64_t offset = arguments.value("offset", uint64_t{0});
  const uint64_t length = arguments.value("length", LockRange::kLastOffset);
  const auto range = LockRange::from_length(offset, length);
  if (!range) {
    return tl::make_unexpected(
        fmt::format("offset={} and length={} give an empty range or overflow", offset, length));
  }

  OwnerNameResolver namer;
  EncodedTable holders;
  EncodedTable waiters;
  EncodedTable delegations;
  EncodedTable parked_requests;
  for (const auto& [file_id, path] : files) {
    FileReport report = attached.server.describe_file(file_id);
    std::sort(report.locks.begin(), report.locks.end(), [](const auto& left, const auto& right) {
      return left.range.first < right.range.first;
    });
    for (const auto& lock : report.locks) {
      if (!lock.range.overlaps(*range)) continue;
      holders.append_row(append_client_columns(describe_lock(path, lock, namer), lock.client));
    }
    for (const auto& waiter : report.lock_waiters) {
      if (!waiter.range.overlaps(*range)) continue;
      AdminJson row = describe_lock(path, waiter, namer);
      row["wait_seconds"] = to_seconds(waiter.wait);
      waiters.append_row(append_client_columns(std::move(row), waiter.client));
    }
    for (const auto& delegation : report.delegations) {
      delegations.append_row(describe_delegation(path, delegation, namer));
    }
    for (const auto& client : report.parked_clients) {
      parked_requests.append_row(append_client_columns(
          {{"path", path}, {"waits_for", report.is_in_grace ? "grace" : "recall"}}, client));
    }
  }
  const bool has_delegation = !delegations.is_empty();
  AdminJson result{
      {"note", "a delegation's holder grants locks itself; recall the file to list them"},
      {"holders", std::move(holders).finish_table()},
      {"waiters", std::move(waiters).finish_table()},
      {"delegations", std::move(delegations).finish_table()},
      {"parked_requests", std::move(parked_requests).finish_table()}};
  if (!has_delegation) result.erase("note");
  return result;
}

AdminResult list_delegations(AttachedServer& attached, const AdminJson& arguments,
                             const std::vector<NamedFile>& files) {
  const bool only_overdue = arguments.value("overdue", false);
  const bool only_recalled = only_overdue || arguments.value("recalled", false);

  absl::flat_hash_map<FileId, std::vector<DelegationReport>> delegations;
  for (auto& delegation : attached.server.list_delegations(only_recalled)) {
    if (only_overdue && !delegation.is_overdue) continue;
    const FileId file_id = delegation.file_id;
    delegations[file_id].push_back(std::move(delegation));
  }
  OwnerNameResolver namer;
  EncodedTable rows;
  for (const auto& [file_id, path] : files) {
    if (const auto entry = delegations.extract(file_id)) {
      for (const auto& delegation : entry.mapped())
        rows.append_row(describe_delegation(path, delegation, namer));
    }
  }
  return AdminJson{{"delegations", std::move(rows).finish_table()}};
}

AdminResult describe_grace(AttachedServer& attached, const AdminJson& /*arguments*/) {
  const GraceReport grace = attached.server.get_grace_report();
  auto missing_clients = AdminJson::array();
  for (const auto& client : grace.missing_clients) {
    missing_clients.push_back(append_client_columns(AdminJson::object(), client));
  }
  return AdminJson{{"in_grace", grace.is_active},
                   {"remaining_seconds", to_seconds(grace.remaining)},
                   {"recorded_clients", grace.recorded_client_count},
                   {"waiting_files", grace.waiting_file_count},
                   {"missing_clients", std::move(missing_clients)}};
}

void add_hottest_files(AdminJson& result, AttachedServer& attached, size_t limit) {
  auto files = attached.server.list_file_activity();
  result["active_files"] = files.size();
  keep_largest(files, limit, [](const FileActivity& file) {
    return std::tuple{file.waiter_count, file.lock_conflict_count, file.lock_request_count};
  });
  auto rows = AdminJson::array();
  for (const FileActivity& file : files) {
    rows.push_back({{"path", find_path(attached.store, file.file_id)},
                    {"waiters", file.waiter_count},
                    {"conflicts", file.lock_conflict_count},
                    {"lock_requests", file.lock_request_count}});
  }
  result["hottest_files"] = std::move(rows);
}

/// Clients with unanswered recalls come first, then those with the longest completed recall.
void add_slowest_holders(AdminJson& result, const AttachedServer& attached, size_t limit) {
  struct OpenRecalls {
    Duration oldest_age{};
    size_t count = 0;
  };
  absl::flat_hash_map<uint64_t, OpenRecalls> open_recalls;
  for (const auto& delegation : attached.server.list_delegations(true)) {
    auto& recalls = open_recalls[delegation.client.client_id];
    recalls.oldest_age = std::max(recalls.oldest_age, delegation.recall_age.value_or(Duration{}));
    ++recalls.count;
  }
  auto clients = attached.server.list_clients();
  std::erase_if(clients, [&](const ClientReport& client) {
    return open_recalls[client.name.client_id].count == 0 && client.longest_recall == Duration{};
  });
  result["recalled_clients"] = clients.size();
  keep_largest(clients, limit, [&](const ClientReport& client) {
    return std::tuple{open_recalls[client.name.client_id].oldest_age, client.longest_recall};
  });
  auto rows = AdminJson::array();
  for (const auto& client : clients) {
    const OpenRecalls recalls = open_recalls[client.name.client_id];
    const bool has_returned = client.longest_recall > Duration{};
    rows.push_back(append_client_columns(
        {{"open_recalls", recalls.count},
         {"oldest_recall_seconds",
          recalls.count > 0 ? AdminJson(to_seconds(recalls.oldest_age)) : AdminJson{}},
         {"slowest_return_seconds",
          has_returned ? AdminJson(to_seconds(client.longest_recall)) : AdminJson{}},
         {"silent_seconds", to_seconds(client.silence)}},
        client.name));
  }
  result["slowest_holders"] = std::move(rows);
}

AdminResult describe_contention(AttachedServer& attached, const AdminJson& arguments) {
  const size_t limit = arguments.value("limit", size_t{10});
  AdminJson result;
  add_hottest_files(result, attached, limit);
  add_slowest_holders(result, attached, limit);
  return result;
}

/// Starts the recalls, then waits for the returns without holding the server between polls.
AdminResult recall_files(const ServerSlot& slot, std::shared_ptr<AttachedServer>& attached,
                         const AdminRequest& request, std::vector<NamedFile>& files) {
  const Duration holdoff = get_duration_argument(request.arguments, "hold_seconds");
  const TimePoint start = BootClock::now();
  const TimePoint deadline = start + get_duration_argument(request.arguments, "wait_seconds");
  AdminJson result{{"files", files.size()}};
  std::erase_if(files, [&](const NamedFile& file) {
    return !attached->server.recall_file(file.file_id, holdoff, BootClock::now());
  });
  result["recalled"] = files.size();

  for (TimePoint next_report = start + 1s;;) {
    std::erase_if(files, [&](const NamedFile& file) {
      const auto delegation = attached->server.describe_file(file.file_id).delegation;
      return !delegation || !delegation->recall_age;
    });
    if (files.empty() || BootClock::now() >= deadline) break;
    attached.reset();
    std::this_thread::sleep_for(20ms);
    if (BootClock::now() >= next_report) {
      next_report += 1s;
      if (!request.report_progress(fmt::format("waiting for {} delegations", files.size()))) {
        return tl::make_unexpected("the wait was interrupted; the recalls continue");
      }
    }
    attached = slot.get_server();
    if (!attached) return tl::make_unexpected(kNotServingMessage);
  }

  OwnerNameResolver namer;
  auto outstanding = AdminJson::array();
  for (const auto& [file_id, path] : files) {
    for (const auto& delegation : attached->server.describe_file(file_id).delegations) {
      if (delegation.recall_age)
        outstanding.push_back(describe_delegation(path, delegation, namer));
    }
  }
  result["elapsed_seconds"] = to_seconds(BootClock::now() - start);
  result["hold_seconds"] = to_seconds(holdoff);
  result["ok"] = outstanding.empty();
  result["not_returned"] = std::move(outstanding);
  return result;
}

}  // namespace

void add_state_commands(const CommandRegistrar& register_command, const ServerSlot& slot) {
  const auto add_command = [&](const char* name, AdminAccess access, auto run) {
    register_command(name, access, [&slot, run](const AdminRequest& request) -> AdminResult {
      if (!request.may_see_names) return tl::make_unexpected(kNamesHiddenMessage);
      const auto attached = slot.wait_for_serving_server();
      if (!attached) return tl::make_unexpected(kNotServingMessage);
      return run(*attached, request.arguments);
    });
  };
  const auto add_path_command = [&](const char* name, auto run) {
    add_command(
        name, AdminAccess::kReadOnly, [run](AttachedServer& attached, const AdminJson& arguments) {
          return run_on_path(attached, arguments,
                             [&](const auto& files) { return run(attached, arguments, files); });
        });
  };
  add_command("clients", AdminAccess::kReadOnly, list_clients);
  add_path_command("locks", list_locks);
  add_path_command("delegations", list_delegations);
  add_command("grace", AdminAccess::kReadOnly, describe_grace);
  add_command("contention", AdminAccess::kReadOnly, describe_contention);
  add_command("waits", AdminAccess::kReadOnly, list_waits);
  register_command("top", AdminAccess::kReadOnly, [&slot](const AdminRequest& request) {
    return report_top_activity(slot, request);
  });
  add_command("quotas", AdminAccess::kReadOnly, list_quotas);
  for (const char* name : {"set-quota", "remove-quota"}) {
    register_command(name, AdminAccess::kPrivileged,
                     [&slot](const AdminRequest& request) { return set_quota(slot, request); });
  }
  register_command("revoke", AdminAccess::kPrivileged,
                   [&slot](const AdminRequest& request) { return revoke_locks(slot, request); });
  // A fence's ID would let anybody guess the client's verifier.
  add_command("fences", AdminAccess::kPrivileged, list_fences);
  register_command("unfence", AdminAccess::kPrivileged,
                   [&slot](const AdminRequest& request) { return clear_fence(slot, request); });
  register_command("recall", AdminAccess::kPrivileged,
                   [&slot](const AdminRequest& request) -> AdminResult {
                     auto attached = slot.wait_for_serving_server();
                     if (!attached) return tl::make_unexpected(kNotServingMessage);
                     return run_on_path(*attached, request.arguments, [&](auto& files) {
                       return recall_files(slot, attached, request, files);
                     });
                   });
}

}  // namespace rangefs
