#pragma once

#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "storage/store.h"

namespace rangefs {

struct NamedFile {
  FileId file_id = 0;
  std::string path;  ///< From the root of the export, starting with "/".
};

struct FileListing {
  std::vector<NamedFile> files;  ///< Each file once, ordered by path.
  /// The volumes of other replica groups that contain the listed path, or lie below it.
  std::vector<std::string> remote_volumes;
  bool is_remote = false;     ///< The listed path is in `remote_volumes[0]`.
  bool is_in_volume = false;  ///< The listed path is a volume's root, or lies below one.
};

/// The regular file at `path`, or each regular file below the directory at `path`. Symbolic links
/// are not followed. Fails with a message if `path` does not exist.
tl::expected<FileListing, std::string> list_regular_files(const Store& store,
                                                          std::string_view path);

/// The file at `path`, or the referral of the remote volume that has it.
tl::expected<FileMetadata, std::string> find_file(const Store& store, std::string_view path);

/// One path of the file, or "(deleted file ID)".
std::string find_path(const Store& store, FileId file_id);

}  // namespace rangefs
