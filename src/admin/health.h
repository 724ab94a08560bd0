#pragma once

#include <string>
#include <vector>

namespace rangefs {

struct AttachedServer;

/// The one source of `rangefs admin health`, /health, the health metrics and the live page's
/// headline. Each entry is a sentence that says what to do.
struct Health {
  std::vector<std::string> problems;  ///< Users are affected. /health answers 503.
  std::vector<std::string> warnings;  ///< Needs attention, but is no reason to avoid the server.
};

/// Adds what the protocol core and its store report.
void check_server_health(const AttachedServer& attached, Health& health);

}  // namespace rangefs
