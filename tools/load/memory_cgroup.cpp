#include "load/memory_cgroup.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace rangefs::load {
namespace {

void write_value(const std::filesystem::path& path, uint64_t value) {
  if (!(std::ofstream(path) << value << std::flush)) {
    throw std::runtime_error(
        fmt::format("server.memory_limit_mib: cannot write {} to {}", value, path.string()));
  }
}

}  // namespace

MemoryCgroup::MemoryCgroup(uint32_t limit_mib) {
  // Version 2 allows no controller below a cgroup that has processes, so the parent is the root.
  std::string parent = "/sys/fs/cgroup";
  const char* limit_name = "memory.max";
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.at(1) != "memory") continue;
    parent += "/memory" + fields.at(2);
    limit_name = "memory.limit_in_bytes";
  }
  directory_ = fmt::format("{}/rangefs-load-{}", parent, getpid());
  std::filesystem::create_directory(directory_);
  try {
    write_value(directory_ / limit_name, uint64_t{limit_mib} << 20);
  } catch (const std::runtime_error&) {
    rmdir(directory_.c_str());
    throw;
  }
}

MemoryCgroup::~MemoryCgroup() { rmdir(directory_.c_str()); }

void MemoryCgroup::add_process(pid_t pid) const { write_value(directory_ / "cgroup.procs", pid); }

}  // namespace rangefs::load
