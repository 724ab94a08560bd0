#pragma once

#include <fcntl.h>

#include <filesystem>
#include <string>

#include "base/unique_fd.h"

namespace rangefs {

inline constexpr const char* kAdminSocketName = "admin.sock";
/// NFS with full access, for commands that change files: no root squashing and no client rules.
inline constexpr const char* kAdminNfsSocketName = "admin-nfs.sock";

/// Names the administration socket through a descriptor of its directory, because sockaddr_un holds
/// only 108 bytes and the path of a data directory may be longer.
class AdminSocketPath {
 public:
  /// If the directory cannot be opened, the object is false and errno is set.
  explicit AdminSocketPath(const std::filesystem::path& data_directory)
      : directory_(open(data_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {}

  explicit operator bool() const { return static_cast<bool>(directory_); }
  /// Valid while this object exists.
  [[nodiscard]] std::string get_path(const char* name = kAdminSocketName) const {
    return "/proc/self/fd/" + std::to_string(directory_.get()) + "/" + name;
  }

 private:
  UniqueFd directory_;
};

}  // namespace rangefs
