#include "admin/access_audit.h"

#include <fmt/format.h>

#include "admin/report_json.h"
#include "admin/text_format.h"

namespace rangefs {
namespace {

AdminJson append_requester_columns(AdminJson row, const Requester& requester) {
  row["uid"] = requester.uid;
  row["claimed_uid"] = requester.claimed_uid;
  if (!requester.certificate_subject.empty()) row["certificate"] = requester.certificate_subject;
  return append_client_columns(std::move(row), requester.client);
}

AdminJson describe_refusal(const AccessRefusal& refusal, uint64_t count) {
  AdminJson row{{"operation", refusal.operation}, {"reason", refusal.reason}, {"count", count}};
  if (!refusal.path.empty()) row["path"] = refusal.path;
  row = append_requester_columns(std::move(row), refusal.requester);
  if (refusal.requester.claimed_uid == kUnknownUser) row["claimed_uid"] = nullptr;
  if (refusal.requester.uid == kUnknownUser) row["uid"] = nullptr;
  return row;
}

AdminJson describe_permissions(const FileMetadata& file) {
  return {{"mode", fmt::format("{:04o}", file.mode)}, {"uid", file.uid}, {"gid", file.gid}};
}

AdminJson describe_change(const FileChange& change) {
  AdminJson row{{"path", change.path}};
  if (change.kind == FileChange::Kind::kRename) {
    row.update({{"new_path", change.new_path}, {"replaced_file", change.replaces_file}});
  } else if (change.kind == FileChange::Kind::kTruncate) {
    row.update({{"old_size", change.previous.size}, {"new_size", change.updated.size}});
  } else if (change.kind == FileChange::Kind::kPermissions) {
    row["old"] = describe_permissions(change.previous);
    row["new"] = describe_permissions(change.updated);
  }
  return append_requester_columns(std::move(row), change.requester);
}

}  // namespace

void AccessAudit::record_refusal(AccessRefusal refusal) {
  ++refusal_count_;
  const Requester& requester = refusal.requester;
  const std::string& address = requester.client.address;
  // Without the port or process ID, which change with each connection.
  const std::string source =
      fmt::format("{} {}", address.substr(0, address.rfind(':')), requester.certificate_subject);
  std::string key = fmt::format("{} {} {} {} {} {}", source, requester.uid, requester.claimed_uid,
                                refusal.operation, refusal.reason, refusal.path);
  const std::lock_guard lock{mutex_};
  if (!repetitions_.contains(key)) {
    const bool is_full = repetitions_.size() >= kMaxRefusals;
    if (is_full || ++counts_by_source_[source] > kMaxRefusalsPerSource) {
      key = is_full ? "" : source;
      refusal = {.requester = is_full ? Requester{} : requester,
                 .operation = "various",
                 .reason = "too many refusals to list each"};
    }
  }
  const auto [entry, is_new] = repetitions_.try_emplace(key, Repetitions{refusal});
  if (!is_new) {
    ++entry->second.count;
    return;
  }
  log_.append_frequent_event(
      "access_refused", [refusal = std::move(refusal)] { return describe_refusal(refusal, 1); });
}

void AccessAudit::finish_interval() {
  std::unique_lock lock{mutex_};
  const auto repetitions = std::exchange(repetitions_, {});
  counts_by_source_.clear();
  lock.unlock();
  for (const auto& [key, entry] : repetitions) {
    if (entry.count > 0)
      log_.append_event("access_refused", describe_refusal(entry.refusal, entry.count));
  }
}

void AccessAudit::record_file_change(FileChange change) {
  static constexpr std::array kEventNames{"remove", "rename", "truncate", "permissions"};
  const char* name = kEventNames.at(static_cast<size_t>(change.kind));
  log_.append_frequent_event(name,
                             [change = std::move(change)] { return describe_change(change); });
}

}  // namespace rangefs
