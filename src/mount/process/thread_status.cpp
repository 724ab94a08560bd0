#include "mount/process/thread_status.h"

#include <absl/hash/hash.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "base/process_status.h"
#include "base/unique_fd.h"
#include "mount/process/isolated_call.h"
#include "mount/process/system_call.h"

namespace rangefs::mount {
namespace {

/// Empty if the thread's memory cannot be read.
template <typename Element>
std::vector<Element> read_array(pid_t thread_id, uint64_t address, uint64_t count) {
  if (count > uint64_t{2} * IOV_MAX) return {};
  std::vector<Element> elements(count);
  const iovec local{elements.data(), count * sizeof(Element)};
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) !=
      static_cast<ssize_t>(local.iov_len)) {
    return {};
  }
  return elements;
}

/// Reads an array of the caller's pointers or sizes.
std::vector<uint64_t> read_words(pid_t thread_id, const SystemCall& call, uint64_t address,
                                 uint64_t count) {
  if (!call.is_32_bit) return read_array<uint64_t>(thread_id, address, count);
  const auto words = read_array<uint32_t>(thread_id, address, count);
  return {words.begin(), words.end()};
}

struct Buffer {
  uint64_t address = 0;
  uint64_t size = 0;
};

std::vector<Buffer> read_buffers(pid_t thread_id, const SystemCall& call, uint64_t address,
                                 uint64_t count) {
  const auto words = read_words(thread_id, call, address, 2 * count);
  std::vector<Buffer> buffers;
  for (size_t index = 0; index < words.size(); index += 2)
    buffers.push_back({words[index], words[index + 1]});
  return buffers;
}

uint64_t read_vector_size(pid_t thread_id, const SystemCall& call, uint64_t address,
                          uint64_t count) {
  uint64_t size = 0;
  for (const Buffer& buffer : read_buffers(thread_id, call, address, count)) size += buffer.size;
  return size;
}

bool is_append(uint64_t write_flags, bool is_append_mode) {
  constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
  return is_append_mode ? (write_flags & kNoAppendFlag) == 0 : (write_flags & RWF_APPEND) != 0;
}

/// Nothing shows which control block of an io_submit is running, so all that can have caused a
/// write at `offset` must agree.
std::optional<WriteCall> read_submitted_write(pid_t thread_id, const SystemCall& call,
                                              uint64_t offset, bool is_append_mode) {
  std::optional<WriteCall> result;
  for (const auto address : read_words(thread_id, call, call.arguments[2], call.arguments[1])) {
    const auto blocks = read_array<iocb>(thread_id, address, 1);
    if (blocks.empty()) return std::nullopt;
    const iocb& block = blocks.front();
    const bool is_vector = block.aio_lio_opcode == IOCB_CMD_PWRITEV;
    if (!is_vector && block.aio_lio_opcode != IOCB_CMD_PWRITE) continue;
    const WriteCall candidate{
        is_append(block.aio_rw_flags, is_append_mode),
        is_vector ? read_vector_size(thread_id, call, block.aio_buf, block.aio_nbytes)
                  : block.aio_nbytes};
    if (!candidate.is_append && offset - block.aio_offset >= candidate.size) continue;
    if (!result) result = candidate;
    if (result->is_append != candidate.is_append) return std::nullopt;
    if (result->size != candidate.size) result->size = 0;
  }
  return result;
}

/// The index of the path argument, if the call is an open.
std::optional<size_t> find_open_path_index(int system_call_number) {
#ifdef SYS_open
  if (system_call_number == SYS_open) return 0;
#endif
  return system_call_number == SYS_openat ? std::optional<size_t>{1} : std::nullopt;
}

bool is_link(int system_call_number) {
#ifdef SYS_link
  if (system_call_number == SYS_link) return true;
#endif
  return system_call_number == SYS_linkat;
}

bool is_rename(int system_call_number) {
#ifdef SYS_rename
  if (system_call_number == SYS_rename) return true;
#endif
  return system_call_number == SYS_renameat || system_call_number == SYS_renameat2;
}

/// `index` counts the fields of the thread's stat file after its name. Allocates no memory.
std::optional<int64_t> read_stat_field(pid_t thread_id, size_t index) {
  std::array<char, 64> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/{0}/task/{0}/stat", thread_id);
  const UniqueFd file(open(path.data(), O_RDONLY | O_CLOEXEC));
  std::array<char, 2048> text{};
  if (read(file.get(), text.data(), text.size() - 1) <= 0) return std::nullopt;
  const char* field = std::strrchr(text.data(), ')');
  for (size_t count = 0; count <= index && field != nullptr; ++count) {
    field = std::strchr(field + 1, ' ');
  }
  if (field == nullptr) return std::nullopt;
  return std::strtoll(field, nullptr, 10);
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

/// The buffers of the thread's read of the file `inode_number`, from the byte for `offset` on.
std::vector<Buffer> list_read_buffers(pid_t thread_id, ino_t inode_number, uint64_t offset) {
  const SystemCall call = read_system_call(thread_id);
  const bool is_vector =
      call.number == SYS_readv || call.number == SYS_preadv || call.number == SYS_preadv2;
  if (!is_vector && call.number != SYS_read && call.number != SYS_pread64) return {};
  std::map<std::string, uint64_t> fields;
  std::ifstream info(
      fmt::format("/proc/{}/fdinfo/{}", thread_id, static_cast<int>(call.arguments[0])));
  for (std::string name; info >> name;) info >> fields[name];
  if (fields["ino:"] != inode_number) return {};
  const bool uses_position =
      call.number == SYS_read || call.number == SYS_readv || call.arguments[3] == UINT64_MAX;
  uint64_t filled_size = offset - (uses_position ? fields["pos:"] : call.arguments[3]);
  auto buffers = is_vector ? read_buffers(thread_id, call, call.arguments[1], call.arguments[2])
                           : std::vector{Buffer{call.arguments[1], call.arguments[2]}};
  for (Buffer& buffer : buffers) {
    const uint64_t skipped_size = std::min(filled_size, buffer.size);
    buffer = {buffer.address + skipped_size, buffer.size - skipped_size};
    filled_size -= skipped_size;
  }
  return buffers;
}

/// This too pins each page before it copies, so it repeats until the process has `data`.
bool store_bytes(pid_t thread_id, uint64_t address, std::string_view data) {
  constexpr int kMaxAttemptCount = 100;
  constexpr size_t kPartSize = 4096;
  for (int attempt_count = 0; !data.empty();) {
    std::string part{data.substr(0, kPartSize - address % kPartSize)};
    const iovec local{part.data(), part.size()};
    const iovec remote{reinterpret_cast<void*>(address), part.size()};
    if (++attempt_count > kMaxAttemptCount ||
        process_vm_writev(thread_id, &local, 1, &remote, 1, 0) != std::ssize(part) ||
        process_vm_readv(thread_id, &local, 1, &remote, 1, 0) != std::ssize(part)) {
      return false;
    }
    if (!data.starts_with(part)) continue;
    attempt_count = 0;
    address += part.size();
    data.remove_prefix(part.size());
  }
  return true;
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
    if (!call_without_descriptors([&] { return get_status(AT_STATX_FORCE_SYNC, requested); }))
      break;
  }
  return false;
}

}  // namespace

bool has_fatal_signal(pid_t thread_id) {
  const StatusFile status{thread_id};
  const auto get_mask = [&](std::string_view name) {
    return std::strtoull(status.get_field(name).c_str(), nullptr, 16);
  };
  uint64_t nonfatal_signal_mask = get_mask("SigBlk") | get_mask("SigIgn") | get_mask("SigCgt");
  for (const int number :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    nonfatal_signal_mask |= uint64_t{1} << (number - 1);
  }
  return ((get_mask("SigPnd") | get_mask("ShdPnd")) & ~nonfatal_signal_mask) != 0;
}

bool has_mapped_program(pid_t thread_id) {
  const StatusFile status{thread_id};
  const auto get_size = [&](std::string_view name) {
    return std::strtoull(status.get_field(name).c_str(), nullptr, 10);
  };
  return status.get_field("Tgid").empty() || get_size("VmExe") + get_size("VmLib") > 0;
}

std::optional<WriteCall> read_write_call(pid_t thread_id, uint64_t offset, bool is_append_mode,
                                         bool may_read_memory) {
  const SystemCall call = read_system_call(thread_id);
  switch (call.number) {
    case SYS_write:
    case SYS_pwrite64:
      return WriteCall{is_append_mode, call.arguments[2]};
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
      if (!is_append(call.number == SYS_pwritev2 ? call.arguments.back() : 0, is_append_mode)) {
        return WriteCall{};
      }
      if (!may_read_memory) return WriteCall{.needs_memory = true};
      return WriteCall{true,
                       read_vector_size(thread_id, call, call.arguments[1], call.arguments[2])};
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
      return WriteCall{};
    case SYS_io_submit:
      if (!may_read_memory) return WriteCall{.needs_memory = true};
      return read_submitted_write(thread_id, call, offset, is_append_mode);
    default:
      return std::nullopt;
  }
}

bool fill_mapped_buffers(pid_t thread_id, ino_t inode_number, uint64_t offset,
                         std::string_view data, const std::vector<ino_t>& mapped_numbers) {
  const std::vector<Buffer> buffers = list_read_buffers(thread_id, inode_number, offset);
  if (buffers.empty()) return true;
  for (const MemoryMapping& mapping :
       read_mappings(thread_id).value_or(std::vector<MemoryMapping>{})) {
    if (!mapping.is_shared || std::ranges::count(mapped_numbers, mapping.inode_number) == 0)
      continue;
    char* separator = nullptr;
    const uint64_t start_address = std::strtoull(mapping.address_range.c_str(), &separator, 16);
    const uint64_t end_address = std::strtoull(separator + 1, nullptr, 16);
    std::string_view remainder = data;
    for (const Buffer& buffer : buffers) {
      const std::string_view part = remainder.substr(0, buffer.size);
      remainder.remove_prefix(part.size());
      const uint64_t start = std::max(buffer.address, start_address);
      const uint64_t end = std::min(buffer.address + part.size(), end_address);
      if (start < end &&
          !store_bytes(thread_id, start, part.substr(start - buffer.address, end - start))) {
        return false;
      }
    }
  }
  return true;
}

TimePoint read_start_time(pid_t thread_id) {
  constexpr size_t kStartTimeIndex = 19;
  const std::optional<int64_t> tick_count = read_stat_field(thread_id, kStartTimeIndex);
  if (!tick_count) return TimePoint::max();
  return TimePoint{(*tick_count + 1) * (Duration{std::chrono::seconds{1}} / sysconf(_SC_CLK_TCK))};
}

std::optional<int> read_last_cpu(pid_t thread_id) {
  constexpr size_t kProcessorIndex = 36;
  return read_stat_field(thread_id, kProcessorIndex);
}

std::optional<OpenCall> read_open_call(pid_t thread_id) {
  // Aligned parts of this size never cross a page boundary.
  constexpr size_t kPartSize = 256;
  const SystemCall call = read_system_call(thread_id);
  const std::optional<size_t> path_index = find_open_path_index(call.number);
  for (std::string path; path_index && path.size() < PATH_MAX;) {
    const uint64_t address = call.arguments[*path_index] + path.size();
    const auto part = read_array<char>(thread_id, address, kPartSize - address % kPartSize);
    if (part.empty()) break;
    const auto end = std::ranges::find(part, '\0');
    path.append(part.begin(), end);
    if (end != part.end()) return OpenCall{path, static_cast<int>(call.arguments[*path_index + 1])};
  }
  return std::nullopt;
}

bool is_opening(pid_t thread_id) {
  return find_open_path_index(read_system_call(thread_id).number).has_value();
}

static size_t hash_call(const SystemCall& call) {
  return absl::HashOf(call.number, call.arguments);
}

static bool may_send_open(const SystemCall& call) {
  const int number = call.number;
  if (const std::optional<size_t> path_index = find_open_path_index(number))
    return (call.arguments[*path_index + 1] & (O_PATH | O_DIRECTORY)) == 0;
#ifdef SYS_creat
  if (number == SYS_creat) return true;
#endif
  return number == SystemCall::kUnknown || number == SYS_openat2 || number == SYS_io_uring_enter;
}

std::optional<size_t> read_possible_open_hash(pid_t thread_id) {
  const SystemCall call = read_system_call(thread_id);
  return may_send_open(call) ? std::optional{hash_call(call)} : std::nullopt;
}

bool is_in_open_call(pid_t thread_id, size_t call_hash) {
  const SystemCall call = read_system_call(thread_id);
  return find_open_path_index(call.number) && hash_call(call) == call_hash;
}

size_t read_call_hash(pid_t thread_id) { return hash_call(read_system_call(thread_id)); }

/// Empty if the thread does not wait in FUSE, or the stack is hidden.
static std::string read_kernel_stack(pid_t thread_id) {
  // The stack is empty while the thread runs, as it does before its wait and for each signal.
  constexpr int kMaxAttemptCount = 8;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    std::ignore = read_system_call(thread_id);  // Returns once the thread sleeps.
    const UniqueFd file(
        open(fmt::format("/proc/{}/stack", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
    std::array<char, 4096> text{};
    if (read(file.get(), text.data(), text.size() - 1) < 0) return {};
    const std::string_view stack{text.data()};
    if (stack.find(" fuse_") != std::string_view::npos) return std::string{stack};
  }
  return {};
}

bool is_checking_search(pid_t thread_id) {
  const std::string stack = read_kernel_stack(thread_id);
  return stack.find(" link_path_walk", stack.find(" fuse_permission")) != std::string::npos;
}

bool is_looking_up_new_name(pid_t thread_id) {
  const std::string stack = read_kernel_stack(thread_id);
  return stack.find(" filename_create") != std::string::npos &&
         stack.find(" link_path_walk") == std::string::npos;
}

bool is_renaming(pid_t thread_id) { return is_rename(read_system_call(thread_id).number); }

bool is_linking(pid_t thread_id) { return is_link(read_system_call(thread_id).number); }

bool is_truncating(pid_t thread_id) { return read_system_call(thread_id).number == SYS_ftruncate; }

bool is_splicing(pid_t thread_id) {
  const int number = read_system_call(thread_id).number;
  return number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range;
}

bool may_be_linking(pid_t thread_id) {
  const int number = read_system_call(thread_id).number;
  return number == SystemCall::kUnknown || is_link(number);
}

bool may_read_extended_attributes(pid_t thread_id) {
  constexpr int kGetxattrat = 464;  // Linux 6.13, on all architectures.
  constexpr int kListxattrat = 465;
  const SystemCall call = read_system_call(thread_id);
  constexpr std::array<int, 9> kNumbers{SystemCall::kUnknown, SYS_getxattr,  SYS_lgetxattr,
                                        SYS_fgetxattr,        SYS_listxattr, SYS_llistxattr,
                                        SYS_flistxattr,       kGetxattrat,   kListxattrat};
  return call.is_32_bit || std::ranges::count(kNumbers, call.number) > 0;
}

bool is_changing_name(pid_t thread_id) {
  const int number = read_system_call(thread_id).number;
#ifdef SYS_unlink
  if (number == SYS_unlink || number == SYS_link) return true;
#endif
  return number == SYS_unlinkat || number == SYS_linkat || is_rename(number);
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

std::set<ino_t> find_used_files(pid_t thread_id, const std::set<ino_t>& inode_numbers) {
  std::set<ino_t> used_numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end;
       entry != end; entry.increment(error)) {
    struct statx status {};
    if (statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
      if (errno != ENOENT) return inode_numbers;
    } else if (inode_numbers.contains(status.stx_ino)) {
      used_numbers.insert(status.stx_ino);
      if (used_numbers.size() == inode_numbers.size()) return used_numbers;
    }
  }
  const auto mappings = read_mappings(thread_id);
  if (error || !mappings || mappings->empty()) return inode_numbers;
  for (const MemoryMapping& mapping : *mappings) {
    if (inode_numbers.contains(mapping.inode_number)) used_numbers.insert(mapping.inode_number);
  }
  return used_numbers;
}

bool refresh_file_size(pid_t thread_id, ino_t inode_number) {
  const std::string directory = fmt::format("/proc/{}/fd", thread_id);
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
