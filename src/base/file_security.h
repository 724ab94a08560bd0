#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace rangefs {

inline constexpr uint32_t kExecuteBits = S_IXUSR | S_IXGRP | S_IXOTH;

/// Everything about a file that decides who may access it.
struct FileSecurity {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;

  bool operator==(const FileSecurity&) const = default;
};

/// `file` is the store's metadata or the client's attributes.
template <typename File>
FileSecurity get_security(const File& file) {
  return {file.mode, file.uid, file.gid};
}

/// Whether every user may search this directory, so that a lookup in it needs no check.
inline bool is_searchable_by_all(const FileSecurity& directory) {
  return (directory.mode & kExecuteBits) == kExecuteBits;
}

}  // namespace rangefs
