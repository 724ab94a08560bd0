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
  /// The server's only evaluation of a FileSecurity. Every other permission rule calls it.
  [[nodiscard]] static AccessMask get_allowed_access(const Credentials& caller,
                                                     const FileSecurity& file);
  /// Fails with kAccess unless the caller has all of `required`.
  [[nodiscard]] static nfs::Status check_access(const Credentials& caller, const FileSecurity& file,
                                                AccessMask required);

  /// Above a volume, the root group's copy of `directory` must permit the search too.
  [[nodiscard]] nfs::Status check_search(const Credentials& caller,
                                         const FileMetadata& directory) const;
  /// For each directory above a local volume: its security in the root group.
  void set_volume_parents(absl::btree_map<FileId, FileSecurity> parents);

 private:
  mutable std::shared_mutex mutex_;
  absl::btree_map<FileId, FileSecurity> volume_parents_;
  std::atomic<bool> has_volume_parents_ = false;
};

}  // namespace rangefs
