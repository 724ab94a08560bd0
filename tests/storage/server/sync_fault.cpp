// For LD_PRELOAD. While the file $SYNC_FAULT_TRIGGER exists, the call that $SYNC_FAULT_CALL names
// (fdatasync or syncfs) does nothing and fails with errno $SYNC_FAULT_ERRNO, or succeeds if that is
// 0. If it names preadv2, one read with RWF_NOWAIT returns 0 and removes the file.

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

namespace {

/// Returns the path of the trigger file if the call `name` must fail now, and null otherwise.
const char* find_trigger(const char* name) {
  const char* call = std::getenv("SYNC_FAULT_CALL");
  const char* trigger = std::getenv("SYNC_FAULT_TRIGGER");
  const bool is_selected = call != nullptr && trigger != nullptr && std::strcmp(call, name) == 0;
  return is_selected && access(trigger, F_OK) == 0 ? trigger : nullptr;
}

template <typename... Arguments>
int run_sync(const char* name, long number, Arguments... arguments) {
  const char* error_number = std::getenv("SYNC_FAULT_ERRNO");
  if (error_number == nullptr || find_trigger(name) == nullptr) {
    return static_cast<int>(syscall(number, arguments...));
  }
  errno = std::atoi(error_number);
  return errno == 0 ? 0 : -1;
}

}  // namespace

extern "C" int fdatasync(int descriptor) {
  return run_sync("fdatasync", SYS_fdatasync, descriptor);
}
// Early writeback would otherwise do the work of a suppressed syncfs.
extern "C" int sync_file_range(int descriptor, off64_t offset, off64_t length, unsigned flags) {
  return run_sync("syncfs", SYS_sync_file_range, descriptor, offset, length, flags);
}
extern "C" int syncfs(int descriptor) noexcept {
  return run_sync("syncfs", SYS_syncfs, descriptor);
}
extern "C" ssize_t preadv2(int descriptor, const iovec* vectors, int count, off_t offset,
                           int flags) {
  const char* trigger = (flags & RWF_NOWAIT) != 0 ? find_trigger("preadv2") : nullptr;
  if (trigger != nullptr) return unlink(trigger);
  return syscall(SYS_preadv2, descriptor, vectors, count, offset, 0L, flags);
}
