#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <shared_mutex>

#include "state/authorization/credentials.h"
#include "storage/store.h"
#include "wire/status.h"

namespace rangefs {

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

  /// False only if everyone who may search a directory with `previous` may with `updated` too.
  [[nodiscard]] static bool may_restrict_search(const FileSecurity& previous,
                                                const FileSecurity& updated);

  /// Above a volume, the root group's copy of `directory` must permit the search too. Fails with
  /// kDelay while that is unknown.
  [[nodiscard]] nfs::Status check_search(const Credentials& caller,
                                         const FileMetadata& directory) const;
  /// By directory above a local volume: its security in the root group, and any that it is about to
  /// get there.
  using ParentTable = absl::btree_multimap<FileId, FileSecurity>;
  /// Without `parents`, they are unknown.
  void set_volume_parents(std::optional<ParentTable> parents);

 private:
  mutable std::shared_mutex mutex_;
  std::optional<ParentTable> volume_parents_ = ParentTable{};
  std::atomic<bool> has_volume_parents_ = false;  ///< Also true while they are unknown.
};

}  // namespace rangefs
