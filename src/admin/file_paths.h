#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "storage/store.h"

namespace rangefs {

struct NamedFile {
  FileId file_id = 0;
  std::string path;  ///< From the root of the export, starting with "/".
};

/// The regular file at `path`, or each regular file below the directory at `path`, once.
/// Symbolic links are not followed. Fails with a message if `path` does not exist.
tl::expected<std::vector<NamedFile>, std::string> list_regular_files(const Store& store,
                                                                     std::string_view path);

/// Finds the paths of files, which the store does not index. A cached path is verified before it is
/// returned; the misses of one call share one traversal of the namespace. Thread-safe.
class FilePathCache {
 public:
  /// One path for each of `file_ids`, or "(deleted file ID)".
  std::vector<std::string> find_paths(const Store& store, std::span<const FileId> file_ids);

 private:
  static constexpr size_t kMaxRetainedPaths = 10'000;

  std::mutex mutex_;
  absl::flat_hash_map<FileId, std::string> paths_;
};

}  // namespace rangefs
