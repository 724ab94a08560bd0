#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/time.h"

namespace rangefs::load {

struct RooflineOptions {
  std::filesystem::path directory = "/var/tmp";
  std::vector<int> server_cpus;
  std::vector<int> client_cpus;
  uint32_t connection_count = 460;
  Duration duration = std::chrono::seconds{2};
};

/// Measures this machine without a file server: TCP echo, synced log writes and the clock. Forks.
nlohmann::ordered_json measure_roofline(const RooflineOptions& options);

}  // namespace rangefs::load
