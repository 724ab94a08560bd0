#pragma once
// The network's limit for a server: TCP echo between machines, without a file server.

#include <nlohmann/json.hpp>

#include "base/time.h"
#include "net/address.h"

namespace rangefs::load {

constexpr size_t kMaxEchoSize = 65536;
constexpr uint16_t kDefaultEchoPort = 2051;

struct EchoOptions {
  Endpoint endpoint;
  bool listens = false;
  uint32_t connection_count = 1;
  size_t message_size = 200;
  double duration_seconds = 3;
};

/// Echoes on `options.endpoint` with one epoll loop for each core, until the process is killed.
[[noreturn]] void serve_echo(const EchoOptions& options);

/// Closed loop, one thread for each connection. Returns the rate and quantiles of the round trips.
nlohmann::ordered_json measure_echo(const EchoOptions& options);

/// The echo server's Unix time minus this machine's BootClock, within half the shortest of several
/// round trips. `address` is HOST[:PORT].
Duration measure_clock_offset(const std::string& address);

}  // namespace rangefs::load
