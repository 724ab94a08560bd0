#pragma once

#include <cstdint>
#include <filesystem>

namespace rangefs::load {

/// A new cgroup that limits the memory of its processes, page cache included. It needs root. The
/// destructor removes it, after its processes have exited.
class MemoryCgroup {
 public:
  explicit MemoryCgroup(uint32_t limit_mib);
  MemoryCgroup(const MemoryCgroup&) = delete;
  MemoryCgroup& operator=(const MemoryCgroup&) = delete;
  ~MemoryCgroup();

  /// Memory that the process has allocated before is not counted.
  void add_process(pid_t pid) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace rangefs::load
