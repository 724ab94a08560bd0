// For LD_PRELOAD. While the file $SYNC_FAULT_TRIGGER exists, the call that $SYNC_FAULT_CALL names
// (fdatasync or syncfs) does nothing and fails with errno $SYNC_FAULT_ERRNO, or succeeds if that is
// 0.

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

namespace {

template <typename... Arguments>
int run_sync(const char* name, long number, Arguments... arguments) {
  const char* call = std::getenv("SYNC_FAULT_CALL");
  const char* trigger = std::getenv("SYNC_FAULT_TRIGGER");
  const char* error_number = std::getenv("SYNC_FAULT_ERRNO");
  if (call == nullptr || trigger == nullptr || error_number == nullptr ||
      std::strcmp(call, name) != 0 || access(trigger, F_OK) != 0) {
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
