#include "load/usage.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "admin/admin_client.h"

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

/// The number that follows the word `label` in the file, or 0.
double read_labeled_number(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  double value = 0;
  for (std::string word; file >> word;) {
    if (word == label) file >> value;
  }
  return value;
}

/// Of this network namespace.
double read_sent_segment_count() {
  constexpr int kOutSegsColumn = 11;
  std::ifstream file("/proc/net/snmp");
  int label_count = 0;
  for (std::string word; label_count < 2 && file >> word;) label_count += word == "Tcp:" ? 1 : 0;
  double value = 0;
  for (int column = 0; column < kOutSegsColumn; ++column) file >> value;
  return value;
}

}  // namespace

Usage read_usage_totals(TimePoint start_time, const UsageSources& sources) {
  const auto core_count = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
  const double time = convert_to_seconds(BootClock::now() - start_time);
  const auto [idle_seconds, stolen_seconds] = read_machine_seconds();
  Usage total{.time = time,
              .server_cores = read_process_cpu_seconds(sources.server_pid),
              .mount_cores = read_process_cpu_seconds(sources.mount_pid),
              .machine_cores = core_count * time - idle_seconds,
              .stolen_cores = stolen_seconds,
              .server_mib = read_labeled_number(fmt::format("/proc/{}/status", sources.server_pid),
                                                "RssAnon:") /
                            1024,
              .packets = read_sent_segment_count(),
              .context_switches = read_labeled_number("/proc/stat", "ctxt")};
  if (const auto status = call_admin_command(sources.data_directory, "status")) {
    total.callbacks = status->value("/totals/callbacks_sent"_json_pointer, 0.0);
    total.messages = 2 * (total.callbacks + status->value("/totals/compounds"_json_pointer, 0.0));
  }
  for (const pid_t pid : sources.client_pids) total.client_cores += read_process_cpu_seconds(pid);
  return total;
}

std::vector<Usage> compute_usage(const std::vector<Usage>& totals) {
  std::vector<Usage> intervals;
  for (size_t index = 1; index < totals.size(); ++index) {
    const Usage& previous = totals[index - 1];
    Usage& usage = intervals.emplace_back(totals[index]);
    for (const auto member : {&Usage::server_cores, &Usage::mount_cores, &Usage::machine_cores,
                              &Usage::stolen_cores, &Usage::client_cores, &Usage::packets,
                              &Usage::context_switches, &Usage::messages, &Usage::callbacks}) {
      // A restarted server has lower totals than its predecessor.
      usage.*member =
          std::max(usage.*member - previous.*member, 0.0) / (usage.time - previous.time);
    }
  }
  return intervals;
}

}  // namespace rangefs::load
