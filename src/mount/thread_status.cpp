#include "mount/thread_status.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/unique_fd.h"

namespace rangefs::mount {
namespace {

std::string read_status(pid_t thread_id) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{}/status", thread_id)).rdbuf();
  return std::move(text).str();
}

/// Empty if there is no such field. The kernel escapes line breaks in the thread's name.
std::string get_field(const std::string& status, std::string_view name) {
  const std::string label = fmt::format("\n{}:", name);
  const size_t position = status.find(label);
  if (position == std::string::npos) return {};
  const size_t start = position + label.size();
  return status.substr(start, status.find('\n', start) - start);
}

struct SystemCall {
  int number = -1;
  std::array<uint64_t, 6> arguments{};
};

/// The call in which the thread waits. Its number is -1 if this process may not trace the thread.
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
    break;
  }
  return call;
}

struct MemoryMapping {
  std::string address_range;
  bool is_shared = false;
  ino_t inode_number = 0;
  std::string path;
};

std::optional<std::vector<MemoryMapping>> read_mappings(pid_t thread_id) {
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  if (!maps) return std::nullopt;
  std::vector<MemoryMapping> mappings;
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    MemoryMapping mapping;
    std::string permissions;
    std::string offset;
    std::string device;
    fields >> mapping.address_range >> permissions >> offset >> device >> mapping.inode_number;
    if (mapping.inode_number == 0) continue;
    mapping.is_shared = permissions.ends_with('s');
    std::getline(fields >> std::ws, mapping.path);
    mappings.push_back(std::move(mapping));
  }
  return mappings;
}

/// Returns false if `path` is another file.
bool refresh_size_at(const std::string& path, ino_t inode_number) {
  // The kernel discards a size if a write completed while it was requested.
  constexpr int kMaxAttemptCount = 100;
  struct statx cached {};
  struct statx requested {};
  const auto get_status = [&](int flags, struct statx& status) {
    return statx(AT_FDCWD, path.c_str(), flags, STATX_INO | STATX_SIZE, &status) == 0 &&
           status.stx_ino == inode_number;
  };
  for (int attempt = 0; attempt < kMaxAttemptCount && get_status(AT_STATX_DONT_SYNC, cached);
       ++attempt) {
    if (attempt > 0 && cached.stx_size == requested.stx_size) return true;
    if (!get_status(AT_STATX_FORCE_SYNC, requested)) break;
  }
  return false;
}

}  // namespace

ThreadIdentity read_identity(pid_t thread_id) {
  const std::string status = read_status(thread_id);
  ThreadIdentity identity;
  std::istringstream(get_field(status, "Tgid")) >> identity.process_id;
  std::istringstream groups(get_field(status, "Groups"));
  identity.groups.assign(std::istream_iterator<uint32_t>(groups), {});
  return identity;
}

bool has_fatal_signal(pid_t thread_id) {
  const std::string status = read_status(thread_id);
  const auto get_mask = [&](std::string_view name) {
    return std::strtoull(get_field(status, name).c_str(), nullptr, 16);
  };
  uint64_t harmless_mask = get_mask("SigBlk") | get_mask("SigIgn") | get_mask("SigCgt");
  for (const int number :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    harmless_mask |= uint64_t{1} << (number - 1);
  }
  return ((get_mask("SigPnd") | get_mask("ShdPnd")) & ~harmless_mask) != 0;
}

bool has_mapped_program(pid_t thread_id) {
  const std::string status = read_status(thread_id);
  const auto get_size = [&](std::string_view name) {
    return std::strtoull(get_field(status, name).c_str(), nullptr, 10);
  };
  return get_size("VmExe") + get_size("VmLib") > 0;
}

int read_write_flags(pid_t thread_id) {
  const SystemCall call = read_system_call(thread_id);
  return call.number == SYS_pwritev2 ? static_cast<int>(call.arguments.back()) : 0;
}

bool is_renaming(pid_t thread_id) {
  const int number = read_system_call(thread_id).number;
#ifdef SYS_rename
  if (number == SYS_rename) return true;
#endif
  return number == SYS_renameat || number == SYS_renameat2;
}

std::optional<std::vector<ino_t>> list_shared_mappings(pid_t thread_id) {
  const auto mappings = read_mappings(thread_id);
  if (!mappings) return std::nullopt;
  std::vector<ino_t> inode_numbers;
  for (const MemoryMapping& mapping : *mappings) {
    if (mapping.is_shared) inode_numbers.push_back(mapping.inode_number);
  }
  return inode_numbers;
}

bool refresh_file_size(pid_t thread_id, ino_t inode_number) {
  const std::string directory = fmt::format("/proc/{}/fd", thread_id);
  // The descriptor that is being locked.
  const uint64_t descriptor = read_system_call(thread_id).arguments.front();
  if (refresh_size_at(fmt::format("{}/{}", directory, descriptor), inode_number)) return true;
  bool is_refreshed = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    // A file of another file system can have the same number, so the first match does not end it.
    is_refreshed = refresh_size_at(entry->path(), inode_number) || is_refreshed;
  }
  // A mapping outlives its descriptor. Only a privileged process may follow a link in map_files.
  for (const MemoryMapping& mapping :
       read_mappings(thread_id).value_or(std::vector<MemoryMapping>{})) {
    if (mapping.inode_number != inode_number) continue;
    const std::string link = fmt::format("/proc/{}/map_files/{}", thread_id, mapping.address_range);
    is_refreshed = refresh_size_at(link, inode_number) ||
                   refresh_size_at(mapping.path, inode_number) || is_refreshed;
  }
  return is_refreshed;
}

}  // namespace rangefs::mount
