#include "mount/process/call_arguments.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <filesystem>

#include "base/unique_fd.h"
#include "mount/process/isolated_call.h"
#include "mount/process/system_call.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// Empty if the thread's memory cannot be read.
std::filesystem::path read_path(pid_t thread_id, uint64_t address) {
  const UniqueFd memory(open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, PATH_MAX + 1> text{};
  if (pread(memory.get(), text.data(), PATH_MAX, static_cast<off_t>(address)) <= 0) return {};
  return text.data();
}

/// The indexes of the path arguments, if the call changes names.
std::vector<size_t> list_changed_path_indexes(const SystemCall& call) {
  switch (call.number) {
#ifdef SYS_mkdir
    case SYS_mkdir:
    case SYS_mknod:
    case SYS_rmdir:
    case SYS_unlink:
      return {0};
    case SYS_link:
    case SYS_rename:
      return {0, 1};
    case SYS_symlink:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_unlinkat:
      return {1};
    case SYS_symlinkat:
      return {2};
    case SYS_linkat:
    case SYS_renameat:
    case SYS_renameat2:
      return {1, 3};
    default:
      return {};
  }
}

/// The inode number of the directory with the last name of `path`, which is the call's argument
/// `index`. The previous argument is its directory descriptor if `has_descriptor`.
std::optional<ino_t> find_parent_number(pid_t thread_id, const SystemCall& call, size_t index,
                                        bool has_descriptor, const std::filesystem::path& path) {
  const int descriptor = has_descriptor ? static_cast<int>(call.arguments[index - 1]) : AT_FDCWD;
  std::string base = descriptor == AT_FDCWD ? "cwd" : fmt::format("fd/{}", descriptor);
  if (path.is_absolute()) base = "root";
  const auto parent = fmt::format("/proc/{}/{}/{}", thread_id, base, path.parent_path().string());
  struct statx status {};
  const bool is_found = call_without_descriptors(
      [&] { return statx(AT_FDCWD, parent.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0; });
  return is_found ? std::optional<ino_t>{status.stx_ino} : std::nullopt;
}

bool is_posix_lock(const SystemCall& call) {
  const auto command = static_cast<int>(call.arguments[1]);
  return call.number == SYS_fcntl && (command == F_SETLK || command == F_SETLKW);
}

}  // namespace

bool is_requesting_posix_lock(pid_t thread_id) {
  return is_posix_lock(read_system_call(thread_id));
}

bool may_lock_closed_descriptor(pid_t thread_id, ino_t inode_number) {
  if (!has_mapped_program(thread_id)) return false;
  const SystemCall call = read_system_call(thread_id);
  if (!is_posix_lock(call)) return call.number == SystemCall::kUnknown;
  const auto path = fmt::format("/proc/{}/fd/{}", thread_id, static_cast<int>(call.arguments[0]));
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
         status.stx_ino != inode_number;
}

bool is_changing_entry(pid_t thread_id, const std::string& name) {
  const SystemCall call = read_system_call(thread_id);
  return std::ranges::any_of(list_changed_path_indexes(call), [&](size_t index) {
    const auto path = read_path(thread_id, call.arguments[index]);
    return path.empty() || (path.has_filename() ? path : path.parent_path()).filename() == name;
  });
}

bool repeats_stale_lookup(pid_t thread_id, const std::string& name) {
  const SystemCall call = read_system_call(thread_id);
  switch (call.number) {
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
      return !list_changed_path_indexes(call).empty() && !is_changing_entry(thread_id, name);
  }
}

bool is_link_source(pid_t thread_id, ino_t directory_number, const std::string& name) {
  const SystemCall call = read_system_call(thread_id);
  const bool has_descriptors = call.number == SYS_linkat;
  const auto new_path = read_path(thread_id, call.arguments[has_descriptors ? 3 : 1]);
  if (!new_path.has_filename()) return false;
  if (new_path.filename() != name) return true;
  return find_parent_number(thread_id, call, 3, has_descriptors, new_path)
             .value_or(directory_number) != directory_number;
}

bool is_rename_target(pid_t thread_id, const EntryName& entry, const EntryName& previous) {
  if (!is_renaming(thread_id)) return false;
  const SystemCall call = read_system_call(thread_id);
  const std::vector<size_t> indexes = list_changed_path_indexes(call);
  if (indexes.size() != 2) return false;
  const auto read_entry_path = [&](size_t index) {
    const std::filesystem::path path = read_path(thread_id, call.arguments[index]);
    return path.has_filename() ? path : path.parent_path();
  };
  const std::filesystem::path source = read_entry_path(indexes[0]);
  const std::filesystem::path target = read_entry_path(indexes[1]);
  if (source.filename() != previous.name || target.filename() != entry.name) return false;
  if (entry.name != previous.name) return true;
  // The call has looked such a parent up, so `previous` is not from an earlier call.
  const auto names_parent = [](const std::filesystem::path& path, const EntryName& child) {
    return !child.directory_name.empty() && path.parent_path().filename() == child.directory_name;
  };
  if (names_parent(source, previous) || names_parent(target, entry)) return true;
  const auto has_parent = [&](size_t index, const std::filesystem::path& path,
                              const EntryName& child) {
    return find_parent_number(thread_id, call, index, /*has_descriptor=*/indexes[0] == 1, path) ==
           child.directory_number;
  };
  return has_parent(indexes[1], target, entry) && has_parent(indexes[0], source, previous);
}

}  // namespace rangefs::mount
