#include "load/usage.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace rangefs::load {
namespace {

double read_process_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (pid == 0 || clock_getcpuclockid(pid, &clock) != 0) return 0;
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

/// Idle and stolen time, summed over all CPUs.
std::pair<double, double> read_machine_seconds() {
  std::ifstream stat("/proc/stat");
  std::string label;
  stat >> label;
  std::array<double, 8> seconds{};  // user, nice, system, idle, iowait, irq, softirq, steal
  for (double& value : seconds) {
    stat >> value;
    value /= static_cast<double>(sysconf(_SC_CLK_TCK));
  }
  return {seconds[3] + seconds[4], seconds[7]};
}

double read_anonymous_mib(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  double kib = 0;
  for (std::string word; status >> word;) {
    if (word == "RssAnon:") status >> kib;
  }
  return kib / 1024;
}

}  // namespace

Usage UsageMonitor::measure_usage(double time, pid_t server_pid, pid_t mount_pid) {
  const auto core_count = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
  const auto [idle_seconds, stolen_seconds] = read_machine_seconds();
  const Usage total{time,
                    read_process_cpu_seconds(server_pid),
                    read_process_cpu_seconds(mount_pid),
                    core_count * time - idle_seconds,
                    stolen_seconds,
                    read_anonymous_mib(server_pid)};
  Usage usage = total;
  for (const auto member :
       {&Usage::server_cores, &Usage::mount_cores, &Usage::machine_cores, &Usage::stolen_cores}) {
    // A restarted server has less CPU time than its predecessor.
    usage.*member = std::max(total.*member - previous_.*member, 0.0) / (time - previous_.time);
  }
  previous_ = total;
  return usage;
}

}  // namespace rangefs::load
