#pragma once

// The file in which a backup is written before it gets its name. A process has at most one.

#include <filesystem>

#include "base/unique_fd.h"

namespace rangefs {

/// Creates `path`.partial-XXXXXX, which SIGHUP, SIGINT and SIGTERM remove. Removes those that
/// killed processes have left. On failure, sets errno.
UniqueFd create_partial_file(const std::filesystem::path& path);
/// On failure, returns false and sets errno.
bool rename_partial_file(const std::filesystem::path& path);
/// Does nothing if there is none. Async-signal-safe.
void remove_partial_file();

}  // namespace rangefs
