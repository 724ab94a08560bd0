#include "mount/process/system_call.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/unique_fd.h"

namespace rangefs::mount {
namespace {

constexpr int kFirstForeignNumber = 1 << 20;

struct CallTranslation {
  int number = 0;
  int native_number = 0;
  bool has_split_offset = false;  ///< In the arguments 3 and 4.
};

#ifdef __x86_64__
/// From Linux's arch/x86/entry/syscalls/syscall_32.tbl.
constexpr auto kTranslations = std::to_array<CallTranslation>({{3, SYS_read},
                                                               {4, SYS_write},
                                                               {5, SYS_open},
                                                               {9, SYS_link},
                                                               {10, SYS_unlink},
                                                               {11, SYS_execve},
                                                               {12, SYS_chdir},
                                                               {14, SYS_mknod},
                                                               {33, SYS_access},
                                                               {38, SYS_rename},
                                                               {39, SYS_mkdir},
                                                               {40, SYS_rmdir},
                                                               {55, SYS_fcntl},
                                                               {83, SYS_symlink},
                                                               {85, SYS_readlink},
                                                               {93, SYS_ftruncate},
                                                               {99, SYS_statfs},
                                                               {106, SYS_stat},
                                                               {107, SYS_lstat},
                                                               {143, SYS_flock},
                                                               {145, SYS_readv},
                                                               {146, SYS_writev},
                                                               {180, SYS_pread64, true},
                                                               {181, SYS_pwrite64, true},
                                                               {187, SYS_sendfile},
                                                               {194, SYS_ftruncate},
                                                               {195, SYS_stat},
                                                               {196, SYS_lstat},
                                                               {221, SYS_fcntl},
                                                               {239, SYS_sendfile},
                                                               {248, SYS_io_submit},
                                                               {268, SYS_statfs},
                                                               {295, SYS_openat},
                                                               {296, SYS_mkdirat},
                                                               {297, SYS_mknodat},
                                                               {300, SYS_newfstatat},
                                                               {301, SYS_unlinkat},
                                                               {302, SYS_renameat},
                                                               {303, SYS_linkat},
                                                               {304, SYS_symlinkat},
                                                               {305, SYS_readlinkat},
                                                               {307, SYS_faccessat},
                                                               {313, SYS_splice},
                                                               {333, SYS_preadv, true},
                                                               {334, SYS_pwritev, true},
                                                               {353, SYS_renameat2},
                                                               {377, SYS_copy_file_range},
                                                               {378, SYS_preadv2, true},
                                                               {379, SYS_pwritev2, true},
                                                               {383, SYS_statx},
                                                               {437, SYS_openat2},
                                                               {439, SYS_faccessat2}});
#else
constexpr std::array<CallTranslation, 0> kTranslations{};
#endif

/// The auxiliary vector has the program's word size, and starts with a small type and a value that
/// is not 0.
bool is_32_bit_program(pid_t thread_id) {
  const UniqueFd file(open(fmt::format("/proc/{}/auxv", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  uint64_t first_bytes = 0;
  return read(file.get(), &first_bytes, sizeof first_bytes) > 0 && first_bytes > UINT32_MAX;
}

void translate_32_bit_call(SystemCall& call) {
  constexpr uint64_t kSetLock64 = 13;
  constexpr uint64_t kSetLockWait64 = 14;
  call.is_32_bit = true;
  for (uint64_t& argument : call.arguments) argument &= UINT32_MAX;
  const auto* entry = std::ranges::find(kTranslations, call.number, &CallTranslation::number);
  if (entry == kTranslations.end()) {
    call.number += kFirstForeignNumber;
    return;
  }
  call.number = entry->native_number;
  if (entry->has_split_offset) call.arguments[3] |= call.arguments[4] << 32;
  if (call.number != SYS_fcntl) return;
  if (call.arguments[1] == kSetLock64) call.arguments[1] = F_SETLK;
  if (call.arguments[1] == kSetLockWait64) call.arguments[1] = F_SETLKW;
}

}  // namespace

SystemCall read_system_call(pid_t thread_id) {
  // The file reads "running" until the thread has gone to sleep after queuing its request.
  constexpr int kMaxAttemptCount = 100'000;
  const UniqueFd file(
      open(fmt::format("/proc/{}/syscall", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  SystemCall call;
  for (int attempt = 0; file && attempt < kMaxAttemptCount; ++attempt) {
    std::array<char, 256> text{};
    if (pread(file.get(), text.data(), text.size() - 1, 0) <= 0) break;
    if (text[0] == 'r') {
      std::this_thread::yield();
      continue;
    }
    char* position = nullptr;
    call.number = static_cast<int>(std::strtol(text.data(), &position, 10));
    for (uint64_t& argument : call.arguments) argument = std::strtoull(position, &position, 16);
    // A worker of io_uring shows the call of the thread that created it, but no stack pointer.
    const uint64_t stack_pointer = std::strtoull(position, nullptr, 16);
    if (stack_pointer == 0) return {};
    if (stack_pointer <= UINT32_MAX && is_32_bit_program(thread_id)) translate_32_bit_call(call);
    break;
  }
  return call;
}

}  // namespace rangefs::mount
