#include "state/access/access_events.h"

#include <fmt/format.h>

#include "state/model/filehandles.h"

namespace rangefs {
namespace {

using nfs::Op;

/// Bounds the memory of a queued event. Directories nest without a limit.
constexpr size_t kMaxPathSize = 4096;

std::string format_operation(Op op) {
  static constexpr std::pair<Op, const char*> kNames[] = {
      {Op::kAccess, "access"}, {Op::kCreate, "create"},     {Op::kGetAttr, "getattr"},
      {Op::kLink, "link"},     {Op::kLock, "lock"},         {Op::kLockT, "test_lock"},
      {Op::kLookup, "lookup"}, {Op::kLookupP, "lookup"},    {Op::kOpen, "open"},
      {Op::kRead, "read"},     {Op::kReadDir, "readdir"},   {Op::kReadLink, "readlink"},
      {Op::kRemove, "remove"}, {Op::kRename, "rename"},     {Op::kSetAttr, "setattr"},
      {Op::kWrite, "write"},   {Op::kAllocate, "allocate"}, {Op::kDeallocate, "deallocate"},
      {Op::kCopy, "copy"},     {Op::kSeek, "seek"}};
  for (const auto& [named_op, name] : kNames) {
    if (named_op == op) return name;
  }
  return fmt::format("operation {}", static_cast<uint32_t>(op));
}

}  // namespace

void record_refused_request(const Compound& compound) {
  const ClientAccess& access = compound.connection->access;
  AccessRefusal refusal{
      .requester = describe_requester(compound), .operation = "connect", .reason = access.refusal};
  if (access.local_user) {
    refusal.requester.uid = access.local_user->uid;
    refusal.reason = fmt::format(
        "user {} of the server host claimed user {}, but is not listed in trusted_users",
        access.local_user->uid, compound.principal_uid);
  }
  compound.get_server().observer.record_refusal(std::move(refusal));
}

void record_if_refused(Compound& compound, Op op, Status status, std::string_view name) {
  const char* reason = std::exchange(compound.refusal_reason, nullptr);
  if (status != Status::kAccess && status != Status::kPerm && status != Status::kRoFs) return;
  // No user has asked for it yet, and the client repeats it if one does.
  if (op == Op::kOpen && compound.is_speculative()) return;
  // The client asks for delegations by itself, and continues without.
  if (op == Op::kWantDelegation || compound.current.file_id == 0) return;
  compound.get_server().observer.record_refusal(
      {.requester = describe_requester(compound),
       .operation = format_operation(op),
       .path = format_audit_path(compound, compound.current.file_id, name),
       .reason = reason != nullptr ? reason : "file permissions"});
}

Requester describe_requester(const Compound& compound) {
  Requester requester{.client = {.host = std::string{compound.machine_name}},
                      .certificate_subject = compound.connection->peer_identity,
                      .claimed_uid = compound.principal_uid,
                      .uid = compound.caller.uid};
  if (compound.session) requester.client = compound.get_client().name;
  requester.client.address = compound.connection->peer_address;
  return requester;
}

std::string format_audit_path(const Compound& compound, FileId file_id, std::string_view name) {
  const auto paths = compound.get_store().list_paths(file_id, 1);
  std::string path = paths.empty() ? fmt::format("(deleted file {})", file_id) : paths.front();
  if (path.size() > kMaxPathSize) {
    path = path.substr(0, kMaxPathSize / 2) + "(...)" + path.substr(path.size() - kMaxPathSize / 2);
  }
  if (name.empty()) return path;
  return fmt::format("{}/{}", file_id == kRootFileId ? "" : path, name.substr(0, kMaxNameSize));
}

std::vector<FileChange> describe_update(const Compound& compound, const FileMetadata& previous,
                                        const MetadataUpdate& update) {
  FileMetadata updated = previous;
  updated.size = update.size.value_or(previous.size);
  apply_security_update(update, updated);
  std::vector<FileChange> changes;
  const auto add_change = [&](FileChange::Kind kind) {
    changes.push_back({.kind = kind,
                       .requester = describe_requester(compound),
                       .path = format_audit_path(compound, previous.file_id),
                       .previous = previous,
                       .updated = updated});
  };
  if (updated.size < previous.size) add_change(FileChange::Kind::kTruncate);
  if (get_security(updated) != get_security(previous) || updated.acls != previous.acls)
    add_change(FileChange::Kind::kPermissions);
  return changes;
}

}  // namespace rangefs
