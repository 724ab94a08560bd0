#include "client/driver/host_resolver.h"

#include "client/driver/library_thread.h"

namespace rangefs::client {
namespace {

/// getaddrinfo has no timeout and cannot be cancelled, so it gets a thread that nobody joins.
std::future<HostResolver::Addresses> start_query(const Endpoint& endpoint) {
  const auto promise = std::make_shared<std::promise<HostResolver::Addresses>>();
  std::future<HostResolver::Addresses> query = promise->get_future();
  if (auto thread = start_thread([=] { promise->set_value(resolve_endpoint(endpoint)); })) {
    thread->detach();
  } else {
    promise->set_value(make_net_error(EAGAIN, format_error(thread.error())));
  }
  return query;
}

}  // namespace

HostResolver::Addresses HostResolver::resolve_addresses(const Endpoint& endpoint,
                                                        TimePoint deadline,
                                                        const std::atomic<bool>* is_cancelled) {
  if (endpoint.is_unix() || is_numeric_host(endpoint.host)) return resolve_endpoint(endpoint);
  auto& [query, previous_addresses] = entries_[format_endpoint(endpoint)];
  if (!query.valid()) query = start_query(endpoint);
  // With previous addresses, half of the time is left for the connection to them.
  const Duration timeout = (deadline - BootClock::now()) / (previous_addresses.empty() ? 1 : 2);
  Addresses addresses = make_net_error(
      EAGAIN, fmt::format("cannot resolve host \"{}\": the query timed out", endpoint.host));
  const TimePoint end_time = BootClock::now() + timeout;
  do {
    const Duration interval = std::min(end_time - BootClock::now(), kCancellationCheckInterval);
    if (query.wait_for(interval) == std::future_status::ready) addresses = query.get();
  } while (query.valid() && BootClock::now() < end_time &&
           (is_cancelled == nullptr || !*is_cancelled));
  if (!addresses && addresses.error().error_number == EAGAIN && !previous_addresses.empty()) {
    return previous_addresses;
  }
  previous_addresses = addresses.value_or(std::vector<SocketAddress>{});
  return addresses;
}

}  // namespace rangefs::client
