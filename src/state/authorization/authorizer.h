#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <shared_mutex>

#include "state/authorization/credentials.h"
#include "storage/store.h"
#include "wire/status.h"

namespace rangefs {

/// The permissions that the root group had for a directory above a local volume, between two log
/// positions of this group. Both are inclusive.
struct ParentPeriod {
  FileId directory_id = 0;
  LogPosition start_position = 0;
  LogPosition end_position = 0;
  FileSecurity security;
};

/// Decides what a caller may do with a file. Thread-safe.
class Authorizer {
 public:
  /// Each permission that `check_access` grants on its own.
  [[nodiscard]] static AccessMask get_allowed_access(const Credentials& caller,
                                                     const FileSecurity& file);
  /// The server's only evaluation of a FileSecurity. Every other permission rule calls it. Fails
  /// with kAccess unless the caller has all of `required`, and under an ACL from one entry.
  [[nodiscard]] static nfs::Status check_access(const Credentials& caller, const FileSecurity& file,
                                                AccessMask required);

  /// Whether every user may search and list the directory.
  [[nodiscard]] static bool is_public(const FileSecurity& directory);
  /// False only if everyone who may search or list a directory with `previous` may with `updated`.
  [[nodiscard]] static bool may_restrict_access(const FileSecurity& previous,
                                                const FileSecurity& updated);

  /// Above a volume, the root group's copy of `directory` must permit the access too. Fails with
  /// kDelay while that is unknown.
  [[nodiscard]] nfs::Status check_directory_access(const Credentials& caller,
                                                   const FileMetadata& directory,
                                                   AccessMask required) const;
  [[nodiscard]] nfs::Status check_search(const Credentials& caller,
                                         const FileMetadata& directory) const {
    return check_directory_access(caller, directory, kMaySearch);
  }
  /// The same for `file` in the named snapshot at `position`.
  [[nodiscard]] nfs::Status check_former_access(const Credentials& caller, const FileMetadata& file,
                                                LogPosition position, AccessMask required) const;
  /// Fails with kRoFs if `directory` is no part of the namespace, because it is outside the volumes
  /// of a group other than the root group. Root is exempt.
  [[nodiscard]] nfs::Status check_new_entry(const Credentials& caller,
                                            const FileMetadata& directory) const;

  /// By directory above a local volume: its security in the root group, and any that it is about to
  /// get there.
  using ParentTable = absl::btree_multimap<FileId, FileSecurity>;
  /// Only outside the root group. Without `parents`, they are unknown.
  void set_volume_parents(std::optional<ParentTable> parents);
  void set_parent_history(const std::vector<ParentPeriod>& periods);

 private:
  mutable std::shared_mutex mutex_;
  std::optional<ParentTable> volume_parents_ = ParentTable{};
  std::atomic<bool> has_volume_parents_ = false;  ///< Also true while they are unknown.
  std::atomic<bool> holds_namespace_root_ = true;
  absl::btree_multimap<FileId, ParentPeriod> parent_history_;
};

}  // namespace rangefs
