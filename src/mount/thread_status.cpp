#include "mount/thread_status.h"

#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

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

}  // namespace

std::vector<uint32_t> read_groups(pid_t thread_id) {
  std::istringstream field(get_field(read_status(thread_id), "Groups"));
  return {std::istream_iterator<uint32_t>(field), {}};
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

}  // namespace rangefs::mount
