#pragma once

// Enforces a connection's ClientAccess. Rights follow a file's current paths, or its last one, so a
// filehandle gives none. Whatever its rights, a client can release, transfer and reclaim the state
// that it has.

#include "state/model/compound.h"
#include "wire/copy_types.h"
#include "wire/range_types.h"
#include "wire/state_types.h"

namespace rangefs {

/// Sets the compound's caller to the user as whom it runs. `credential` is null for AUTH_NONE.
/// `arguments` is at the COMPOUND4args. Returns false, and reports why, if the request must be
/// refused.
bool authenticate_caller(Compound& compound, const AuthSys* credential, XdrReader arguments);

/// Replaces the groups that the caller claims, under the same rules as those of its credential.
void set_caller_groups(Compound& compound, uint32_t gid, std::span<const uint32_t> groups);

/// Checks that the caller has `level` on the current file or, with a `name`, on that entry of the
/// current directory. Limits the caller's file permissions to its level. No mutex may be held.
Status require_access(Compound& compound, AccessLevel level, std::string_view name = {});

/// Checks that the caller may read at `path`, which need not exist and has no final slash.
Status require_read_access(Compound& compound, const std::string& path);

/// The level that an operation needs on the current file, or on the entry that it names. An
/// operation that is not listed there needs kWrite.
AccessLevel get_required_level(nfs::Op op);

/// The directory entry that the operation names, or nothing.
template <typename Args>
std::string_view get_entry_name(const Args& args) {
  if constexpr (requires { args.claim.name; }) {
    return args.claim.name;
  } else if constexpr (requires { args.target_name; }) {
    return args.target_name;
  } else if constexpr (requires { args.name; }) {
    return args.name;
  }
  return {};
}

/// For an operation on the current file, unless `compound.has_full_access`. No mutex may be held.
template <typename Args>
Status authorize_operation(Compound& compound, const Args& args) {
  const AccessLevel level = get_required_level(Args::kOp);
  // Changing an entry changes its directory.
  return require_access(compound, level, level == AccessLevel::kWrite ? "" : get_entry_name(args));
}
Status authorize_operation(Compound& compound, const nfs::OpenArgs& args);
Status authorize_operation(Compound& compound, const nfs::WantDelegationArgs& args);
Status authorize_operation(Compound& compound, const nfs::LockArgs& args);
Status authorize_operation(Compound& compound, const nfs::RangeGetArgs& args);
Status authorize_operation(Compound& compound, const nfs::CopyArgs& args);
Status authorize_operation(Compound& compound, const nfs::LinkArgs& args);
Status authorize_operation(Compound& compound, const nfs::RenameArgs& args);

/// The level that `access` gives on `file`. Without the namespace mutex, it can be too low during a
/// rename. Requires the file's mutex.
AccessLevel get_file_level(const StoreReader& store, const ClientAccess& access,
                           const FileState& file);

/// Whether moving a directory can lower the level of a file below it. No path has a final slash.
bool may_move_reduce_access(const ClientAccess& access, const std::string& old_path,
                            const std::string& new_path);

/// Whether `access` lets a client look up the file at `path`.
bool is_path_visible(const ClientAccess& access, std::span<const std::string> path);

/// Like `Store::list_directory`, without the entries that the caller cannot reach.
StoreResult<std::vector<StoredEntry>> list_visible_entries(const Compound& compound,
                                                           FileId directory_id, uint64_t cookie,
                                                           size_t max_count);

}  // namespace rangefs
