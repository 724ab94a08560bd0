#pragma once

#include <future>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/address.h"

namespace rangefs {

/// Resolves a group's addresses for its referrals, because Linux follows only numeric ones without
/// further set-up. Resolution has its own thread, and repeats for names that fail. Not thread-safe.
class ReferralAddresses {
 public:
  /// `configured` are HOST:PORT.
  explicit ReferralAddresses(std::vector<std::string> configured);

  /// Every numeric address found so far. With `includes_host_names`, the host names follow them.
  /// A name also replaces its loopback addresses, unless the whole group is on loopback.
  [[nodiscard]] std::vector<std::string> list_addresses(bool includes_host_names);

 private:
  /// Numeric addresses by configured address.
  using Resolutions = std::map<std::string, std::vector<SocketAddress>>;

  [[nodiscard]] Resolutions resolve_missing_names(Resolutions resolutions) const;

  const std::vector<std::string> configured_;
  Resolutions resolutions_;
  TimePoint retry_time_;
  std::future<Resolutions> pending_resolutions_;
};

}  // namespace rangefs
