#include "support/cluster_process.h"

#include <csignal>
#include <regex>

namespace rangefs {

ClusterProcess::ClusterProcess()
    : process_({get_program_path(), "local-cluster", "--dir", directory_.get_path(), "--groups=2",
                "--members=2", "--port=0", "--", "--threads=1", "--log-size-mib=16"}) {
  std::smatch match;
  std::string output;
  const bool is_serving = wait_until([&] {
    output = process_.get_output();
    return std::regex_search(output, match, std::regex{"listening on (.*),(.*)\n"});
  });
  if (!is_serving) throw std::runtime_error("local-cluster did not start: " + output);
  addresses_ = {match[1], match[2]};
}

int ClusterProcess::terminate_process() {
  process_.send_signal(SIGTERM);
  return process_.wait_for_exit();
}

}  // namespace rangefs
