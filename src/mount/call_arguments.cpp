#include "mount/call_arguments.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>
#include <filesystem>

#include "base/unique_fd.h"
#include "mount/isolated_call.h"
#include "mount/thread_status.h"

namespace rangefs::mount {

bool is_locking_description(pid_t thread_id) {
  const SystemCall call = read_system_call(thread_id);
  const auto command = static_cast<int>(call.arguments[1]);
  return call.number == SYS_flock ||
         (call.number == SYS_fcntl && (command == F_OFD_SETLK || command == F_OFD_SETLKW));
}

bool is_locking_closed_descriptor(pid_t thread_id, ino_t inode_number) {
  if (!has_mapped_program(thread_id)) return false;
  const SystemCall call = read_system_call(thread_id);
  const auto command = static_cast<int>(call.arguments[1]);
  if (call.number != SYS_fcntl || (command != F_SETLK && command != F_SETLKW)) return false;
  const auto path = fmt::format("/proc/{}/fd/{}", thread_id, static_cast<int>(call.arguments[0]));
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0
             ? status.stx_ino != inode_number
             : errno == ENOENT;
}

bool repeats_stale_lookup(pid_t thread_id) {
  switch (read_system_call(thread_id).number) {
#ifdef SYS_open
    case SYS_open:
    case SYS_stat:
    case SYS_lstat:
    case SYS_access:
    case SYS_readlink:
#endif
    case SYS_openat:
    case SYS_openat2:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_statfs:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_readlinkat:
    case SYS_chdir:
      return true;
    default:
      return false;
  }
}

bool is_link_source(pid_t thread_id, ino_t directory_number, const std::string& name) {
  const SystemCall call = read_system_call(thread_id);
  const bool has_descriptors = call.number == SYS_linkat;
  const UniqueFd memory(open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, PATH_MAX + 1> text{};
  if (pread(memory.get(), text.data(), PATH_MAX,
            static_cast<off_t>(call.arguments[has_descriptors ? 3 : 1])) <= 0) {
    return false;
  }
  const std::filesystem::path new_path{text.data()};
  if (!new_path.has_filename()) return false;
  if (new_path.filename() != name) return true;
  const int descriptor = has_descriptors ? static_cast<int>(call.arguments[2]) : AT_FDCWD;
  std::string base = descriptor == AT_FDCWD ? "cwd" : fmt::format("fd/{}", descriptor);
  if (new_path.is_absolute()) base = "root";
  const auto parent =
      fmt::format("/proc/{}/{}/{}", thread_id, base, new_path.parent_path().string());
  return call_without_descriptors([&] {
    struct statx status {};
    return statx(AT_FDCWD, parent.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
           status.stx_ino != directory_number;
  });
}

}  // namespace rangefs::mount
