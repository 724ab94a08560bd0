#include "client/driver/instance_file.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/unique_fd.h"
#include "wire/process_types.h"

namespace rangefs::client {
namespace {

constexpr const char* kSweepStampName = "last-sweep";
constexpr time_t kSweepIntervalSeconds = 600;
/// How long the file of an ended process stays after a sweep has first found it so.
constexpr time_t kRetentionSeconds = 3600;
constexpr mode_t kLiveMode = 0600;
constexpr mode_t kEndedMode = 0400;
/// Follows the first line, and precedes the groups in XDR.
constexpr uint32_t kFormatVersion = 2;
constexpr off_t kMaxFileSize = 1 << 20;

std::string get_directory_path() { return fmt::format("/dev/shm/rangefs-{}", geteuid()); }

/// Fails unless only this user can enter the directory.
UniqueFd open_directory() {
  const std::string path = get_directory_path();
  mkdir(path.c_str(), 0700);
  UniqueFd directory{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)};
  struct stat status {};
  const bool is_private = fstat(directory.get(), &status) == 0 && status.st_uid == geteuid() &&
                          (status.st_mode & 077) == 0;
  return is_private ? std::move(directory) : UniqueFd{};
}

/// Fails while the file's process lives.
UniqueFd open_if_ended(const UniqueFd& directory, std::string_view name) {
  if (name.size() != nfs::kInstanceNameSize || !std::ranges::all_of(name, absl::ascii_isxdigit)) {
    return {};
  }
  UniqueFd file{
      openat(directory.get(), std::string{name}.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)};
  return flock(file.get(), LOCK_SH | LOCK_NB) == 0 ? std::move(file) : UniqueFd{};
}

/// The token, and what distinguishes `file` from any copy of it.
std::string format_first_line(std::string_view token, const UniqueFd& file) {
  std::string boot_id;
  std::ifstream{"/proc/sys/kernel/random/boot_id"} >> boot_id;
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) return {};
  return fmt::format("{} {} {}:{} {} {}.{}\n", token, boot_id, status.stx_dev_major,
                     status.stx_dev_minor, status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

/// Removes the files of processes that ended long ago. Most calls only read a timestamp.
void sweep_directory(const UniqueFd& directory) {
  const time_t now = time(nullptr);
  struct stat status {};
  if (fstatat(directory.get(), kSweepStampName, &status, 0) == 0 &&
      std::abs(now - status.st_mtime) < kSweepIntervalSeconds) {
    return;
  }
  const UniqueFd stamp{
      openat(directory.get(), kSweepStampName, O_WRONLY | O_CREAT | O_CLOEXEC, kLiveMode)};
  futimens(stamp.get(), nullptr);
  std::error_code error;
  for (std::filesystem::directory_iterator entry{get_directory_path(), error}, end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const UniqueFd file = open_if_ended(directory, name);
    if (!file || fstat(file.get(), &status) != 0) continue;
    if ((status.st_mode & 0777) != kEndedMode) {
      fchmod(file.get(), kEndedMode);
    } else if (now - status.st_ctime >= kRetentionSeconds) {
      unlinkat(directory.get(), name.c_str(), 0);
    }
  }
}

}  // namespace

std::unique_ptr<InstanceFile> InstanceFile::create() {
  const UniqueFd directory = open_directory();
  if (!directory) return nullptr;
  sweep_directory(directory);
  std::random_device device;
  std::uniform_int_distribution<uint64_t> distribution;
  const std::string name = fmt::format("{:016x}", distribution(device));
  std::string token = fmt::format("{}{:016x}", name, distribution(device));
  UniqueFd file{
      openat(directory.get(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, kLiveMode)};
  if (!file) return nullptr;
  const std::string contents = format_first_line(token, file) + encode_xdr(kFormatVersion);
  const bool is_written =
      flock(file.get(), LOCK_EX | LOCK_NB) == 0 &&
      write(file.get(), contents.data(), contents.size()) == std::ssize(contents);
  // A mapping keeps the lock without a descriptor, which the program might close by mistake.
  void* mapping = is_written ? mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  file.reset();
  std::unique_ptr<InstanceFile> instance;
  if (mapping != MAP_FAILED) instance.reset(new InstanceFile{std::move(token), mapping});
  if (instance && !open_if_ended(directory, name)) return instance;
  unlinkat(directory.get(), name.c_str(), 0);
  return nullptr;
}

InstanceFile::~InstanceFile() { munmap(mapping_, 1); }

void InstanceFile::remove_file() const {
  unlinkat(open_directory().get(), token_.substr(0, nfs::kInstanceNameSize).c_str(), 0);
}

void InstanceFile::add_group(const Group& group) const {
  const UniqueFd file{openat(open_directory().get(),
                             token_.substr(0, nfs::kInstanceNameSize).c_str(),
                             O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC)};
  const std::string entry = encode_xdr(group);
  if (write(file.get(), entry.data(), entry.size()) == std::ssize(entry)) return;
  // Through the mapping, which also works after a change of the user or the root directory.
  *static_cast<volatile char*>(mapping_) = 0;
}

std::optional<InstanceFile::Contents> InstanceFile::prove_death(std::string_view name) {
  const UniqueFd file = open_if_ended(open_directory(), name);
  const off_t size = file ? lseek(file.get(), 0, SEEK_END) : -1;
  if (size < 0 || size > kMaxFileSize) return std::nullopt;
  std::string bytes(size, '\0');
  if (pread(file.get(), bytes.data(), size, 0) != size) return std::nullopt;
  Contents contents{bytes.substr(0, 2 * nfs::kInstanceNameSize)};
  const std::string first_line = format_first_line(contents.token, file);
  if (!bytes.starts_with(name) || first_line.empty() || !bytes.starts_with(first_line)) {
    return std::nullopt;
  }
  XdrReader reader{std::string_view{bytes}.substr(first_line.size())};
  if (reader.read_value<uint32_t>() != kFormatVersion) return std::nullopt;
  while (!reader.get_remaining().empty()) {
    if (!reader(contents.groups.emplace_back())) return std::nullopt;
  }
  return contents;
}

}  // namespace rangefs::client
