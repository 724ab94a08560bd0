#pragma once

#include <sys/stat.h>

#include <cstdint>

#include "base/acl.h"

namespace rangefs {

inline constexpr uint32_t kExecuteBits = S_IXUSR | S_IXGRP | S_IXOTH;

/// Everything about a file that decides who may access it.
struct FileSecurity {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Acl acl;  ///< If there is one, it is extended, and decides instead of the mode.

  bool operator==(const FileSecurity&) const = default;
};

/// A mode that allows nothing that `file` denies, for a program that knows no ACLs.
inline uint32_t get_narrowed_mode(const FileSecurity& file) {
  return file.acl ? (file.mode & ~ACCESSPERMS) | file.acl.get_narrowed_mode(file.uid) : file.mode;
}

/// Whether every user may search this directory, so that a lookup in it needs no check.
inline bool is_searchable_by_all(const FileSecurity& directory) {
  return (get_narrowed_mode(directory) & kExecuteBits) == kExecuteBits;
}

}  // namespace rangefs
