#include "base/scheduling.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/check.h"

namespace rangefs {
namespace {

/// Room for the largest CPU count that Linux supports.
using CpuSet = cpu_set_t[8192 / CPU_SETSIZE];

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

void restrict_to_cpu_share(size_t index, size_t count) {
  const std::vector<int> cpus = list_available_cpus();
  if (index >= count || count > cpus.size()) return;
  CpuSet set{};
  for (; index < cpus.size(); index += count) CPU_SET_S(cpus[index], sizeof(set), set);
  sched_setaffinity(0, sizeof(set), set);
}

void request_short_time_slice() {
  // The first version of struct sched_attr, which glibc 2.36 does not declare.
  struct {
    uint32_t size = sizeof(*this);
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t runtime_nanoseconds = 100'000;
    uint64_t deadline = 0;
    uint64_t period = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace rangefs
