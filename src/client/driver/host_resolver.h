#pragma once

#include <atomic>
#include <future>
#include <map>
#include <vector>

#include "base/time.h"
#include "net/address.h"

namespace rangefs::client {

/// For the waits of a connection attempt that no other thread can interrupt.
inline constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds{100};

/// Resolves endpoints within a deadline, and uses a name's previous addresses while DNS is
/// unavailable. Not thread-safe.
class HostResolver {
 public:
  using Addresses = NetResult<std::vector<SocketAddress>>;

  /// A query that is unanswered at `deadline` continues, and the next call takes its result.
  [[nodiscard]] Addresses resolve_addresses(const Endpoint& endpoint, TimePoint deadline,
                                            const std::atomic<bool>* is_cancelled = nullptr);

 private:
  struct Entry {
    std::future<Addresses> query;
    std::vector<SocketAddress> previous_addresses;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace rangefs::client
