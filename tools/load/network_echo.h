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
  uint32_t messages_per_second = 0;  ///< Of all connections; 0 is closed loop.
};

/// Echoes on `options.endpoint` with one epoll loop for each core, until the process is killed.
[[noreturn]] void serve_echo(const EchoOptions& options);

/// One thread for each connection. Returns the rate and quantiles of the round trips, which count
/// from their scheduled start.
nlohmann::ordered_json measure_echo(const EchoOptions& options);

/// The echo server's Unix time minus this machine's BootClock, within half the shortest of several
/// round trips. `address` is HOST[:PORT].
Duration measure_clock_offset(const std::string& address);

/// Waits until each of the `part_count` parts of `run_id` has made this call to the echo server at
/// `address`, and returns that server's Unix time of the last one. Throws after `timeout`.
Duration wait_for_parts(const std::string& address, uint32_t run_id, uint32_t part,
                        uint32_t part_count, Duration timeout);

}  // namespace rangefs::load
