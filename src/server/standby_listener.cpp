#include "server/standby_listener.h"

#include "base/periodic_thread.h"

namespace rangefs {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};
/// Below the timeout of a client's attempt to connect, which is at least 400 ms.
constexpr std::chrono::milliseconds kMaxAcceptDelay{300};

}  // namespace

StandbyListener::StandbyListener(TransportOptions options, std::function<bool()> is_group_serving)
    : options_(std::move(options)), is_group_serving_(std::move(is_group_serving)) {
  thread_ = start_periodic_thread([this] {
    const std::lock_guard lock{mutex_};
    if (is_suspended_) return kPollInterval;
    if (const auto started = ensure_transport(); !started) {
      failure_log_.log_warning(started.error().message);
    }
    return kPollInterval;
  });
}

NetResult<std::unique_ptr<Transport>> StandbyListener::take_transport() {
  const std::lock_guard lock{mutex_};
  is_suspended_ = true;
  return ensure_transport().map([this] { return std::move(transport_); });
}

void StandbyListener::resume_listening() {
  const std::lock_guard lock{mutex_};
  is_suspended_ = false;
  serving_time_ = BootClock::now();
}

NetResult<void> StandbyListener::ensure_transport() {
  if (transport_) return {};
  return Transport::start_standby(options_, *this).map([this](auto transport) {
    transport_ = std::move(transport);
  });
}

void StandbyListener::handle_record(const std::shared_ptr<Connection>& connection,
                                    std::string_view /*record*/, TimePoint /*now*/) {
  connection->close_connection();
}

// During a failover, each client without a connection here polls every member, possibly with a TLS
// handshake. While its connection waits in the kernel, it costs the successor nothing.
bool StandbyListener::poll_acceptance(TimePoint now) {
  if (!is_group_serving_()) return now - serving_time_.load() >= kMaxAcceptDelay;
  serving_time_ = now;
  return true;
}

}  // namespace rangefs
