#include "base/scheduling.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <fstream>

#include "base/check.h"

namespace rangefs {
namespace {

/// Room for the largest CPU count that Linux supports.
using CpuSet = cpu_set_t[8192 / CPU_SETSIZE];

/// Empty for "max" (version 2), -1 (version 1) and a missing file.
std::optional<double> read_cgroup_quota(const std::filesystem::path& directory) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  if (quota <= 0 || period <= 0) return {};
  return quota / period;
}

/// A `slice` of 0 is the kernel's default, which is at least 0.7 ms.
void set_policy(uint32_t policy, std::chrono::nanoseconds slice) {
  // The first version of struct sched_attr, which glibc 2.36 does not declare.
  struct {
    uint32_t size = sizeof(*this);
    uint32_t policy = 0;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t runtime_nanoseconds = 0;
    uint64_t deadline = 0;
    uint64_t period = 0;
  } attributes{.policy = policy, .runtime_nanoseconds = static_cast<uint64_t>(slice.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

std::vector<int> list_available_cpus() {
  CpuSet set{};
  RANGEFS_CHECK(sched_getaffinity(0, sizeof(set), set) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < static_cast<int>(8 * sizeof(set)); ++cpu) {
    if (CPU_ISSET_S(cpu, sizeof(set), set)) cpus.push_back(cpu);
  }
  return cpus;
}

std::optional<double> read_cpu_quota(const std::filesystem::path& root) {
  std::optional<double> lowest_quota;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(memberships, id, ':') &&
                                          std::getline(memberships, controllers, ':') &&
                                          std::getline(memberships, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos)
      continue;
    // A container's own cgroup can be mounted as the root, so that `path` does not exist there.
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& name : std::filesystem::path(path)) {
      directory /= name.relative_path();
      if (const auto quota = read_cgroup_quota(directory)) {
        lowest_quota = std::min(*quota, lowest_quota.value_or(*quota));
      }
    }
  }
  return lowest_quota;
}

size_t count_usable_cpus() {
  const auto cpu_count = static_cast<double>(list_available_cpus().size());
  return static_cast<size_t>(std::min(cpu_count, std::ceil(read_cpu_quota().value_or(cpu_count))));
}

void restrict_to_cpus(std::span<const int> cpus) {
  CpuSet set{};
  for (const int cpu : cpus) CPU_SET_S(cpu, sizeof(set), set);
  sched_setaffinity(0, sizeof(set), set);
}

void restrict_to_cpu_share(size_t index, size_t count) {
  const std::vector<int> cpus = list_available_cpus();
  if (index >= count || count > cpus.size()) return;
  std::vector<int> share;
  for (; index < cpus.size(); index += count) share.push_back(cpus[index]);
  restrict_to_cpus(share);
}

void request_short_time_slice() { set_policy(SCHED_OTHER, std::chrono::microseconds{100}); }

void request_event_loop_scheduling() { set_policy(SCHED_OTHER, std::chrono::microseconds{500}); }

void request_background_scheduling() { set_policy(SCHED_BATCH, {}); }

bool request_idle_scheduling() {
  const sched_param parameters{};
  return sched_setscheduler(0, SCHED_IDLE, &parameters) == 0;
}

}  // namespace rangefs
