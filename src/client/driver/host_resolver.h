#pragma once

#include <future>
#include <map>
#include <vector>

#include "base/time.h"
#include "net/address.h"

namespace rangefs::client {

/// Resolves endpoints within a deadline, and uses a name's previous addresses while DNS is
/// unavailable. Not thread-safe.
class HostResolver {
 public:
  using Addresses = NetResult<std::vector<SocketAddress>>;

  /// A query that is unanswered at `deadline` continues, and the next call takes its result.
  [[nodiscard]] Addresses resolve_addresses(const Endpoint& endpoint, TimePoint deadline);

 private:
  struct Entry {
    std::future<Addresses> query;
    std::vector<SocketAddress> previous_addresses;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace rangefs::client
