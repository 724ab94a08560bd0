#pragma once

#include <string_view>

namespace rangefs {

/// Whether `path` can only name a directory, as in POSIX pathname resolution.
inline bool requires_directory(std::string_view path) {
  return path.ends_with('/') || path.ends_with("/.");
}

}  // namespace rangefs
