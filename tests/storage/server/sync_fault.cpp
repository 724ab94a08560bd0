// For LD_PRELOAD. While the file $SYNC_FAULT_TRIGGER exists, the call that $SYNC_FAULT_CALL names
// misbehaves. fdatasync does nothing and fails with errno $SYNC_FAULT_ERRNO, or succeeds if that is
// 0, on files whose path ends with $SYNC_FAULT_PATH; msync counts as fdatasync. For preadv2, one
// read with RWF_NOWAIT returns 0 and removes the trigger file. For sync_file_range, one call that
// waits fails with EIO and removes it. "zfs" imitates that file system: RWF_NOWAIT is unsupported,
// no page is resident, and posix_fallocate reserves nothing. A read of the pool outside the store's
// threads is then printed.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "../../faults/mapped_file.h"

namespace {

/// Returns the path of the trigger file if the call `name` must fail now, and null otherwise.
const char* find_trigger(const char* name) {
  const char* call = std::getenv("SYNC_FAULT_CALL");
  const char* trigger = std::getenv("SYNC_FAULT_TRIGGER");
  const bool is_selected = call != nullptr && trigger != nullptr && std::strcmp(call, name) == 0;
  return is_selected && access(trigger, F_OK) == 0 ? trigger : nullptr;
}

bool has_selected_path(int descriptor) {
  const char* suffix = std::getenv("SYNC_FAULT_PATH");
  std::array<char, 64> link{};
  std::array<char, 4096> path{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor);
  return suffix == nullptr || (readlink(link.data(), path.data(), path.size() - 1) > 0 &&
                               std::string_view{path.data()}.ends_with(suffix));
}

}  // namespace

extern "C" int fdatasync(int descriptor) {
  const char* error_number = std::getenv("SYNC_FAULT_ERRNO");
  if (error_number == nullptr || find_trigger("fdatasync") == nullptr ||
      !has_selected_path(descriptor)) {
    return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  }
  errno = std::atoi(error_number);
  return errno == 0 ? 0 : -1;
}

extern "C" int msync(void* address, size_t size, int flags) {
  uint64_t offset = 0;
  const int descriptor =
      std::getenv("SYNC_FAULT_ERRNO") != nullptr && find_trigger("fdatasync") != nullptr
          ? open_mapped_file(address, &offset)
          : -1;
  const bool is_selected = descriptor >= 0 && has_selected_path(descriptor);
  if (descriptor >= 0) close(descriptor);
  if (!is_selected) return static_cast<int>(syscall(SYS_msync, address, size, flags));
  errno = std::atoi(std::getenv("SYNC_FAULT_ERRNO"));
  return errno == 0 ? 0 : -1;
}

extern "C" int sync_file_range(int descriptor, off64_t offset, off64_t size, unsigned flags) {
  const char* trigger = flags != SYNC_FILE_RANGE_WRITE ? find_trigger("sync_file_range") : nullptr;
  if (trigger == nullptr)
    return static_cast<int>(syscall(SYS_sync_file_range, descriptor, offset, size, flags));
  unlink(trigger);
  errno = EIO;
  return -1;
}

extern "C" int mincore(void* address, size_t size, unsigned char* residency) noexcept {
  const auto result = static_cast<int>(syscall(SYS_mincore, address, size, residency));
  if (find_trigger("zfs") != nullptr) residency[0] = 0;
  return result;
}

extern "C" int posix_fallocate(int descriptor, off_t offset, off_t size) {
  const int result = find_trigger("zfs") != nullptr ? ftruncate(descriptor, offset + size)
                                                    : fallocate(descriptor, 0, offset, size);
  return result == 0 ? 0 : errno;
}

extern "C" ssize_t preadv2(int descriptor, const iovec* vectors, int count, off_t offset,
                           int flags) {
  if (find_trigger("zfs") != nullptr) {
    if ((flags & RWF_NOWAIT) != 0) {
      errno = EOPNOTSUPP;
      return -1;
    }
    std::array<char, 16> name{};
    prctl(PR_GET_NAME, name.data());
    if (gettid() != getpid() && !std::string_view{name.data()}.starts_with("store-")) {
      std::fprintf(stderr, "blocking read on thread %s\n", name.data());
    }
  }
  const char* trigger = (flags & RWF_NOWAIT) != 0 ? find_trigger("preadv2") : nullptr;
  if (trigger != nullptr) return unlink(trigger);
  return syscall(SYS_preadv2, descriptor, vectors, count, offset, 0L, flags);
}
