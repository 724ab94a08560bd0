#include "cluster/referral_addresses.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/thread_start.h"
#include "replication/transport/group_config.h"

namespace rangefs {
namespace {

/// How long `list_addresses` waits for a resolution that it has started.
constexpr std::chrono::seconds kResolutionWait{1};
constexpr std::chrono::seconds kRetryInterval{10};

}  // namespace

ReferralAddresses::ReferralAddresses(std::vector<std::string> configured)
    : configured_(std::move(configured)) {}

ReferralAddresses::Resolutions ReferralAddresses::resolve_missing_names(
    Resolutions resolutions) const {
  for (const std::string& address : configured_) {
    if (resolutions.contains(address)) continue;
    const auto resolved = parse_endpoint(address).and_then(resolve_endpoint);
    if (!resolved) {
      spdlog::warn("referrals have no numeric address for {}: {}", address,
                   resolved.error().message);
      continue;
    }
    resolutions[address] = *resolved;
  }
  return resolutions;
}

std::vector<std::string> ReferralAddresses::list_addresses(bool includes_host_names) {
  const auto is_resolved = [this](const std::string& name) { return resolutions_.contains(name); };
  std::chrono::seconds wait{};
  if (!pending_resolutions_.valid() && BootClock::now() >= retry_time_ &&
      !std::ranges::all_of(configured_, is_resolved)) {
    pending_resolutions_ =
        try_start_task([this, known = resolutions_] { return resolve_missing_names(known); });
    retry_time_ = BootClock::now() + kRetryInterval;
    wait = kResolutionWait;
  }
  if (pending_resolutions_.valid() &&
      pending_resolutions_.wait_for(wait) == std::future_status::ready) {
    resolutions_ = pending_resolutions_.get();
  }

  std::vector<std::string> addresses;
  const auto add_address = [&](const std::string& address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  const bool has_remote_member = std::ranges::any_of(resolutions_, [](const auto& entry) {
    return !std::ranges::all_of(entry.second, is_local_address);
  });
  std::vector<std::string> aliases;
  for (const std::string& address : configured_) {
    if (!is_resolved(address)) continue;
    const bool is_alias =
        has_remote_member && is_loopback_alias(*parse_endpoint(address), resolutions_[address]);
    if (is_alias) {
      aliases.push_back(address);
      continue;
    }
    for (const SocketAddress& numeric : resolutions_[address]) {
      add_address(format_endpoint(convert_to_endpoint(numeric)));
    }
  }
  std::ranges::for_each(aliases, add_address);
  if (includes_host_names) std::ranges::for_each(configured_, add_address);
  return addresses;
}

}  // namespace rangefs
