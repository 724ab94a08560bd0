#include "client/driver/default_mode.h"

#include <sys/stat.h>

#include <fstream>

#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// umask(2) cannot read the mask without changing it for the other threads.
Result<uint32_t> read_umask() {
  constexpr std::string_view kKey = "Umask:";
  std::ifstream status{"/proc/thread-self/status"};
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kKey)) return std::stoul(line.substr(kKey.size()), nullptr, 8);
  }
  return tl::make_unexpected(make_errno_error(
      EIO, "cannot read the umask from /proc/thread-self/status; pass an explicit mode"));
}

}  // namespace

Result<void> resolve_mode(FileType type, std::optional<uint32_t>& mode, uint32_t& umask) {
  if (mode) return {};
  mode = type == FileType::kDirectory || type == FileType::kSymlink ? ACCESSPERMS : DEFFILEMODE;
  if (type == FileType::kSymlink) return {};
  return read_umask().map([&](uint32_t mask) { umask = mask; });
}

}  // namespace rangefs::client
