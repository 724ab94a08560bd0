#pragma once

// A process announces itself to others with a shared lock on one byte of a file or directory. That
// needs only read access, and ends with the process.

#include <fcntl.h>

#include <filesystem>

#include "base/unique_fd.h"

namespace rangefs {

/// Invalid if `path` cannot be opened.
inline UniqueFd lock_byte(const std::filesystem::path& path, off_t offset) {
  UniqueFd file{open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  struct flock lock = {.l_type = F_RDLCK, .l_start = offset, .l_len = 1};
  fcntl(file.get(), F_OFD_SETLK, &lock);
  return file;
}

/// Ignores a lock of `file` itself.
inline bool is_byte_locked(const UniqueFd& file, off_t offset) {
  struct flock lock = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  return fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace rangefs
