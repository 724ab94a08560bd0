#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/utsname.h>

#include <cstring>
#include <string>

#include "base/unique_fd.h"

namespace rangefs {

inline bool has_kernel(const char* minimum_release) {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, minimum_release) >= 0;
}

/// A file that this process has opened and mapped shared.
class Mapping {
 public:
  Mapping(const std::string& path, size_t size, int flags = O_RDWR)
      : descriptor_(open(path.c_str(), flags | O_CLOEXEC)), size_(size) {
    const int protection = flags == O_RDONLY ? PROT_READ : PROT_READ | PROT_WRITE;
    bytes_ = static_cast<char*>(mmap(nullptr, size, protection, MAP_SHARED, descriptor_.get(), 0));
    if (bytes_ == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  }
  ~Mapping() { munmap(bytes_, size_); }

  void set_lock(short type, off_t offset, off_t length = 4) const {
    ASSERT_EQ(try_set_lock(type, offset, length, F_OFD_SETLKW), 0);
  }
  /// Returns 0 or the errno.
  [[nodiscard]] int try_set_lock(short type, off_t offset, off_t length,
                                 int command = F_OFD_SETLK) const {
    struct flock lock {
      .l_type = type, .l_start = offset, .l_len = length
    };
    return fcntl(descriptor_.get(), command, &lock) == 0 ? 0 : errno;
  }
  void store_text(size_t offset, std::string_view text) { text.copy(bytes_ + offset, text.size()); }
  [[nodiscard]] std::string load_text(size_t offset, size_t size = 4) const {
    return {bytes_ + offset, size};
  }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  UniqueFd descriptor_;
  size_t size_;
  char* bytes_ = nullptr;
};

}  // namespace rangefs
