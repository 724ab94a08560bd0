#include "support/cluster_process.h"

#include <absl/strings/str_split.h>

#include <csignal>

namespace rangefs {

ClusterProcess::ClusterProcess(int lease_seconds)
    : process_({get_program_path(), "local-cluster", "--dir", directory_.get_path(), "--groups=2",
                "--members=2", "--port=0", "--", "--threads=1", "--log-size-mib=16",
                "--lease-seconds=" + std::to_string(lease_seconds)}) {
  constexpr std::string_view kPrefix = "listening on ";
  std::string output;
  size_t start = 0;
  size_t end = 0;
  const bool is_serving = wait_until([&] {
    output = process_.get_output();
    start = output.find(kPrefix);
    end = output.find('\n', start);
    return end != std::string::npos;
  });
  if (!is_serving) throw std::runtime_error("local-cluster did not start: " + output);
  start += kPrefix.size();
  addresses_ = absl::StrSplit(output.substr(start, end - start), ',');
}

int ClusterProcess::terminate_process() {
  process_.send_signal(SIGTERM);
  return process_.wait_for_exit();
}

}  // namespace rangefs
