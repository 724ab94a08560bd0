#include "state/access/authorization.h"

#include "state/access/access_events.h"
#include "state/access/former_user.h"

namespace rangefs {
namespace {

using enum AccessLevel;
using nfs::Op;

constexpr size_t kScannedEntryCount = 512;
constexpr const char* kUserRefusedReason = "the client's rule does not list this user";
constexpr const char* kPathRefusedReason = "the client's rule does not include this path";

AccessLevel get_root_level(const ClientAccess& access) {
  const auto root = access.subtrees.find("");
  return root == access.subtrees.end() ? kNone : root->second;
}

bool has_subtree_with_prefix(const ClientAccess& access, const std::string& prefix) {
  const auto subtree = access.subtrees.lower_bound(prefix);
  return subtree != access.subtrees.end() && subtree->first.starts_with(prefix);
}

/// `path` has no final slash.
AccessLevel get_path_level(const ClientAccess& access, const std::string& path) {
  const std::string prefix = path + '/';
  AccessLevel level = kNone;
  for (size_t end = 0; end != std::string::npos; end = prefix.find('/', end + 1)) {
    const auto subtree = access.subtrees.find(std::string_view{prefix}.substr(0, end));
    if (subtree != access.subtrees.end()) level = std::max(level, subtree->second);
  }
  if (level != kNone) return level;
  return has_subtree_with_prefix(access, prefix) ? kTraverse : kNone;
}

/// The highest level over the file's links or, with a `name`, over that entry's paths. Nothing if
/// the file has no path.
std::optional<AccessLevel> find_link_level(const StoreReader& store, const ClientAccess& access,
                                           FileId file_id, std::string_view name = {}) {
  const AccessLevel root_level = get_root_level(access);
  if (root_level != kNone && access.subtrees.size() == 1) return root_level;
  std::optional<AccessLevel> level;
  size_t max_subtree_size = 0;
  for (const auto& subtree : access.subtrees) {
    max_subtree_size = std::max(max_subtree_size, subtree.first.size());
  }
  // One more byte tells a path below the longest subtree from that of a longer name.
  store.visit_paths(file_id, max_subtree_size + 1, [&](std::string path) {
    if (file_id == kRootFileId) path.clear();
    if (!name.empty()) path.append("/").append(name);
    level = std::max(level.value_or(kNone), get_path_level(access, path));
    return level != kWrite;
  });
  return level;
}

AccessLevel get_orphan_level(const ClientAccess& access, const FileState& file) {
  return file.last_path ? get_path_level(access, file.last_path->path) : get_root_level(access);
}

/// Stops once it reaches `required_level`.
AccessLevel find_level(Compound& compound, FileId file_id, std::string_view name,
                       AccessLevel required_level) {
  ServerState& server = compound.get_server();
  const ClientAccess& access = compound.connection->access;
  auto link_level = find_link_level(server.store, access, file_id, name);
  if (!link_level) {
    // The paths may have been read during a rename or a removal.
    const std::scoped_lock lock{server.namespace_mutex};
    link_level = find_link_level(server.store, access, file_id, name);
  }
  AccessLevel level = link_level ? *link_level : get_root_level(access);
  if (level >= required_level || (link_level && !name.empty())) return level;
  const LockedFile file = server.files.lock_file_if_present(file_id);
  if (!file) return level;
  if (!link_level) level = get_orphan_level(access, *file);
  // A client reads a file's attributes while it returns or reclaims its state.
  const bool has_state = name.empty() && file->find_holder(compound.get_client()) != nullptr;
  return std::max(level, has_state ? kTraverse : kNone);
}

Status require_file_access(Compound& compound, FileId file_id, AccessLevel required_level,
                           std::string_view name = {}) {
  compound.caller.permission_mask = Credentials::kAllPermissions;
  if (required_level == kNone) return Status::kOk;
  if (compound.is_user_refused && required_level > kTraverse) {
    compound.refusal_reason = kUserRefusedReason;
    return Status::kAccess;
  }
  const AccessLevel level = find_level(compound, file_id, name, required_level);
  if (level < kWrite) compound.caller.permission_mask &= ~kMayWrite;
  if (compound.is_user_refused) compound.caller.permission_mask = kMayExecute | kMaySearch;
  if (level >= required_level) return Status::kOk;
  if (level == kRead) {
    compound.refusal_reason = "the client's rule makes this path read-only";
    return Status::kRoFs;
  }
  // A file that was deleted has no path, but its filehandle is stale, not forbidden.
  const auto metadata = compound.get_store().get_metadata(file_id);
  if (!metadata || (metadata->link_count == 0 && level == kNone)) return Status::kStale;
  compound.refusal_reason = kPathRefusedReason;
  return Status::kAccess;
}

/// For an operation that changes the current file, and needs `saved_level` on the saved one.
Status require_access_to_both(Compound& compound, AccessLevel saved_level) {
  if (compound.saved.file_id == 0) return Status::kNoFileHandle;
  RANGEFS_RETURN_IF_ERROR(require_file_access(compound, compound.saved.file_id, saved_level));
  return require_access(compound, kWrite);
}

void remove_groups(Credentials& caller, const auto& is_allowed) {
  if (!is_allowed(caller.gid)) caller.gid = Credentials::kNoGroup;
  caller.groups.erase(std::remove_if(caller.groups.begin(), caller.groups.end(),
                                     [&](uint32_t group) { return !is_allowed(group); }),
                      caller.groups.end());
}

Credentials convert_identity(const UserIdentity& user) {
  if (user.groups.empty()) return {.uid = user.uid, .gid = Credentials::kNoGroup};
  return {user.uid, user.groups.front(), {user.groups.begin() + 1, user.groups.end()}};
}

/// Returns false if the caller claims a user that the connection's rule does not list.
bool restrict_credentials(const ClientAccess& access, Credentials& caller) {
  if (access.local_user) {
    const auto& groups = access.local_user->groups;
    remove_groups(caller, [&](uint32_t id) { return std::ranges::count(groups, id) > 0; });
  }
  if (access.groups)
    remove_groups(caller, [&](uint32_t id) { return access.groups->contains(id); });
  return !access.users || access.users->contains(caller.uid);
}

/// Turns the claimed identity in `compound.caller` into the one as whom the request runs.
void apply_client_rule(Compound& compound) {
  const ClientAccess& access = compound.connection->access;
  Credentials& caller = compound.caller;
  compound.is_user_refused = !restrict_credentials(access, caller);
  std::optional<AccessLevel>& root_level = compound.connection->core_state.root_level;
  if (!root_level) root_level = get_root_level(access);
  compound.has_full_access = !compound.is_user_refused && root_level == kWrite;
  if (compound.is_user_refused) {
    caller = {};
  } else if (const auto& mapped = access.mapped_user) {
    caller = convert_identity(*mapped);
  } else if (access.squash_root.value_or(compound.get_server().options.squash_root)) {
    squash_root(caller);
  }
}

}  // namespace

bool authenticate_caller(Compound& compound, const AuthSys* credential, XdrReader arguments) {
  const ClientAccess& access = compound.connection->access;
  Credentials& caller = compound.caller;
  if (credential != nullptr) {
    caller = make_credentials(*credential);
    compound.principal_uid = credential->uid;
    compound.machine_name = credential->machine_name;
  }
  const bool claims_other_user = access.local_user && access.local_user->uid != caller.uid;
  if (!access.refusal.empty() ||
      (claims_other_user && !is_claim_of_former_user(compound, arguments))) {
    record_refused_request(compound);
    return false;
  }
  // The claim then only names the principal.
  if (claims_other_user) caller = convert_identity(*access.local_user);
  apply_client_rule(compound);
  return true;
}

void set_caller_groups(Compound& compound, uint32_t gid, std::span<const uint32_t> groups) {
  const auto& local_user = compound.connection->access.local_user;
  compound.caller = {
      local_user ? local_user->uid : compound.principal_uid, gid, {groups.begin(), groups.end()}};
  apply_client_rule(compound);
}

Status require_access(Compound& compound, AccessLevel level, std::string_view name) {
  return require_file_access(compound, compound.current.file_id, level, name);
}

Status require_read_access(Compound& compound, const std::string& path) {
  compound.caller.permission_mask = Credentials::kAllPermissions;
  if (!compound.is_user_refused && get_path_level(compound.connection->access, path) >= kRead) {
    return Status::kOk;
  }
  compound.refusal_reason = compound.is_user_refused ? kUserRefusedReason : kPathRefusedReason;
  return Status::kAccess;
}

AccessLevel get_required_level(Op op) {
  switch (op) {
    case Op::kGetFh:
    case Op::kSaveFh:
    case Op::kOpenDowngrade:
    case Op::kClose:
    case Op::kDelegReturn:
    case Op::kLockTransfer:
    case Op::kHandOver:
    case Op::kRangeReturn:
    case Op::kListChanges:
    case Op::kReportLocalWait:
    case Op::kLockU:
    case Op::kCommit:
    case Op::kBeginResend:
      return kNone;
    case Op::kLookup:
    case Op::kLookupP:
    case Op::kSecInfo:
    case Op::kSecInfoNoName:
    case Op::kAccess:
    case Op::kGetAttr:
    case Op::kVerify:
    case Op::kNVerify:
    case Op::kReadDir:
    case Op::kCacheDirectory:
    case Op::kLeaseEntries:
      return kTraverse;
    case Op::kReadLink:
    case Op::kGetXattr:
    case Op::kListXattrs:
    case Op::kLockT:
    case Op::kListBlockers:
    case Op::kSeek:
    case Op::kWatchData:
    case Op::kWindowGet:
    case Op::kLeaseRecord:
    case Op::kRead:
    case Op::kRangeRead:
      return kRead;
    default:
      return kWrite;
  }
}

Status authorize_operation(Compound& compound, const nfs::OpenArgs& args) {
  // These need a recovery record or a delegation, and neither create nor truncate.
  if (args.claim.type == nfs::ClaimType::kPrevious ||
      args.claim.type == nfs::ClaimType::kDelegateCurrentFilehandle) {
    return require_access(compound, kNone);
  }
  const bool may_write = args.create || (args.share_access & nfs::kShareWrite) != 0;
  return require_access(compound, may_write ? kWrite : kRead, args.claim.name);
}

Status authorize_operation(Compound& compound, const nfs::WantDelegationArgs& args) {
  return require_access(compound, args.claim.type == nfs::ClaimType::kPrevious ? kNone : kRead);
}

Status authorize_operation(Compound& compound, const nfs::RangeGetArgs& args) {
  return require_access(compound, args.is_exclusive ? kWrite : kRead);
}

Status authorize_operation(Compound& compound, const nfs::LockArgs& args) {
  const bool is_shared =
      args.type == nfs::LockType::kRead || args.type == nfs::LockType::kBlockingRead;
  const Status status =
      require_access(compound, args.is_reclaim ? kNone : (is_shared ? kRead : kWrite));
  if (status == Status::kOk) return status;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  const Delegation* own = file->delegations.find_delegation(compound.get_client());
  const bool is_transfer = own != nullptr && (own->kind == DelegationKind::kWrite ||
                                              (own->kind == DelegationKind::kRead && is_shared));
  return is_transfer ? require_access(compound, kNone) : status;
}

Status authorize_operation(Compound& compound, const nfs::CopyArgs& /*args*/) {
  return require_access_to_both(compound, kRead);
}

Status authorize_operation(Compound& compound, const nfs::LinkArgs& /*args*/) {
  return require_access_to_both(compound, kWrite);
}

Status authorize_operation(Compound& compound, const nfs::RenameArgs& /*args*/) {
  return require_access_to_both(compound, kWrite);
}

AccessLevel get_file_level(const StoreReader& store, const ClientAccess& access,
                           const FileState& file) {
  const auto link_level = find_link_level(store, access, file.id);
  return link_level ? *link_level : get_orphan_level(access, file);
}

bool may_move_reduce_access(const ClientAccess& access, const std::string& old_path,
                            const std::string& new_path) {
  return get_path_level(access, new_path) < get_path_level(access, old_path) ||
         has_subtree_with_prefix(access, old_path + '/');
}

bool is_path_visible(const ClientAccess& access, std::span<const std::string> path) {
  std::string text;
  for (const std::string& name : path) text.append("/").append(name);
  return get_path_level(access, text) != kNone;
}

StoreResult<std::vector<StoredEntry>> list_visible_entries(const Compound& compound,
                                                           FileId directory_id, uint64_t cookie,
                                                           size_t max_count) {
  const ClientAccess& access = compound.connection->access;
  const StoreReader& store = compound.get_store();
  if (get_root_level(access) != kNone) return store.list_directory(directory_id, cookie, max_count);
  const auto paths = store.list_paths(directory_id);
  const std::string path = directory_id == kRootFileId || paths.empty() ? "" : paths.back();
  if (get_path_level(access, path) >= kRead) {
    return store.list_directory(directory_id, cookie, max_count);
  }
  std::vector<StoredEntry> visible_entries;
  while (true) {
    auto entries = store.list_directory(directory_id, cookie, kScannedEntryCount);
    if (!entries) return entries;
    if (entries->empty()) return visible_entries;
    cookie = entries->back().cookie;
    for (StoredEntry& entry : *entries) {
      if (get_path_level(access, path + '/' + entry.name) == kNone) continue;
      visible_entries.push_back(std::move(entry));
      if (visible_entries.size() == max_count) return visible_entries;
    }
  }
}

}  // namespace rangefs
