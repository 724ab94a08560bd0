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

/// The regular file at `path`, or each regular file below the directory at `path`, once.
/// Symbolic links are not followed. Fails with a message if `path` does not exist.
tl::expected<std::vector<NamedFile>, std::string> list_regular_files(const Store& store,
                                                                     std::string_view path);

/// One path of the file, or "(deleted file ID)".
std::string find_path(const Store& store, FileId file_id);

}  // namespace rangefs
