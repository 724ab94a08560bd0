#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.h"
#include "rangefs/types.h"

namespace rangefs::load {

/// Where and how a workload runs. `rangefs-load run --help` describes each member.
struct RunOptions {
  std::filesystem::path output_directory;
  std::filesystem::path data_directory;
  std::filesystem::path server_program;
  bool reuses_files = false;
  std::vector<std::string> server_addresses;
  std::vector<std::string> server_arguments;
  std::vector<std::string> mount_arguments;
  pid_t server_pid = 0;
  std::string mount_directory;
  std::vector<int> server_cpus;
  std::vector<int> mount_cpus;
  std::vector<int> client_cpus;
  client::TlsOptions tls;
  uint32_t part = 0;
  uint32_t part_count = 1;
  double start_at_unix_seconds = 0;
  std::string clock_server;
  double ramp_seconds = 0;
  Duration timeout = std::chrono::seconds{300};
  bool allows_lock_loss = false;
  bool spins_client_cpus = false;
  bool is_quiet = false;
};

}  // namespace rangefs::load
