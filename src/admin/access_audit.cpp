#include "admin/access_audit.h"

#include <absl/time/clock.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/report_json.h"
#include "admin/text_format.h"
#include "state/model/connection.h"
#include "version/compatibility.h"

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
  AdminJson row{{"mode", fmt::format("{:04o}", file.mode)}, {"uid", file.uid}, {"gid", file.gid}};
  if (file.acls.access_acl) row["acl"] = file.acls.access_acl.format_text();
  if (file.acls.default_acl) row["default_acl"] = file.acls.default_acl.format_text();
  return row;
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

std::string format_change_event(uint64_t id, const FileChange& change) {
  static constexpr std::array kEventNames{"remove", "rename", "truncate", "permissions"};
  AdminJson details{{"id", fmt::format("{:016x}", id)}};
  details.update(describe_change(change));
  return format_audit_line(absl::Now(), kEventNames.at(static_cast<size_t>(change.kind)), details);
}

void AccessAudit::record_refusal(AccessRefusal refusal) {
  ++refusal_count_;
  const Requester& requester = refusal.requester;
  const std::string source =
      fmt::format("{} {}", get_peer_host(requester.client.address), requester.certificate_subject);
  const std::string details = fmt::format("{} {} {} {} {}", requester.uid, requester.claimed_uid,
                                          refusal.operation, refusal.reason, refusal.path);
  count_refusal(source, details, [this, first = std::move(refusal)](Scope scope, uint64_t count) {
    AccessRefusal event = first;
    if (scope != Scope::kIdentical) {
      event = {.requester = scope == Scope::kSameSource ? first.requester : Requester{},
               .operation = "various",
               .reason = "too many refusals to list each"};
    }
    log_.append_frequent_event("access_refused", [event = std::move(event), count] {
      return describe_refusal(event, count);
    });
  });
}

void AccessAudit::record_refused_reclaim(const RefusedReclaim& refusal) {
  const std::string source = fmt::format("reclaims of {}", get_peer_host(refusal.client.address));
  const std::string details =
      fmt::format("{} {} {}", refusal.client.client_id, refusal.file_id, refusal.status);
  count_refusal(source, details, [this, refusal](Scope scope, uint64_t count) {
    const bool is_identical = scope == Scope::kIdentical;
    log_.append_event("refused_reclaim",
                      append_client_columns(
                          {{"status", is_identical ? refusal.status : "various"}, {"count", count}},
                          scope == Scope::kAnySource ? ClientName{} : refusal.client),
                      std::vector<FileId>(is_identical ? 1 : 0, refusal.file_id));
  });
}

void AccessAudit::record_outdated_client(const ClientName& client) {
  const std::string source = fmt::format("extensions of {}", get_peer_host(client.address));
  count_refusal(source, "", [this, client](Scope /*scope*/, uint64_t count) {
    const std::string reason = fmt::format(
        "its rangefs library is older than {0}, so it gets standard NFS only; upgrade the client "
        "to "
        "{0} or later",
        kMinClientVersion);
    spdlog::warn("refused the private extensions of the client at {}: {}", client.address, reason);
    log_.append_event("outdated_client",
                      append_client_columns({{"reason", reason}, {"count", count}}, client));
  });
}

void AccessAudit::count_refusal(const std::string& source, const std::string& details,
                                EventWriter write_event) {
  std::string key = source + ' ' + details;
  Scope scope = Scope::kIdentical;
  const std::lock_guard lock{mutex_};
  if (!repetitions_.contains(key)) {
    const bool is_full = repetitions_.size() >= kMaxRefusals;
    if (is_full || ++counts_by_source_[source] > kMaxRefusalsPerSource) {
      key = is_full ? "" : source;
      scope = is_full ? Scope::kAnySource : Scope::kSameSource;
    }
  }
  const auto [entry, is_new] =
      repetitions_.try_emplace(key, Repetitions{std::move(write_event), scope});
  if (is_new) return entry->second.write_event(scope, 1);
  ++entry->second.count;
}

void AccessAudit::finish_interval() {
  std::unique_lock lock{mutex_};
  const auto repetitions = std::exchange(repetitions_, {});
  counts_by_source_.clear();
  lock.unlock();
  for (const auto& [key, entry] : repetitions) {
    if (entry.count > 0) entry.write_event(entry.scope, entry.count);
  }
}

}  // namespace rangefs
