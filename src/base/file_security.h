#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace rangefs {

/// Everything about a file that decides who may access it. Part of the on-disk format.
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
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  return (directory.mode & kSearchBits) == kSearchBits;
}

}  // namespace rangefs
