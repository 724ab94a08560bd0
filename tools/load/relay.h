#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/unique_fd.h"
#include "net/address.h"

namespace rangefs::load {

/// Forwards one connection at a time from a loopback port to a server.
/// While `is_reading` returns false it does not read from the server, and the server
/// sees a client that sends but does not receive.
class Relay {
 public:
  Relay(const std::string& server_address, std::function<bool()> is_reading);
  [[nodiscard]] std::string get_address() const;

 private:
  void relay_connection(int client, const std::stop_token& stop_token) const;

  Endpoint server_;
  std::function<bool()> is_reading_;
  UniqueFd listener_;
  std::jthread thread_;
};

}  // namespace rangefs::load
