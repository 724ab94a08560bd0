#include "server/standby_listener.h"

#include "base/periodic_thread.h"

namespace rangefs {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};

}  // namespace

StandbyListener::StandbyListener(TransportOptions options) : options_(std::move(options)) {
  std::erase_if(options_.listen_endpoints, std::mem_fn(&Endpoint::is_unix));
  thread_ = start_periodic_thread([this] {
    start_transport_if_due();
    return kPollInterval;
  });
}

void StandbyListener::suspend_listening() { set_start_time(TimePoint::max()); }

void StandbyListener::resume_listening(Duration delay) { set_start_time(BootClock::now() + delay); }

void StandbyListener::set_start_time(TimePoint start_time) {
  const std::lock_guard lock{mutex_};
  start_time_ = start_time;
  transport_.reset();
}

void StandbyListener::start_transport_if_due() {
  const std::lock_guard lock{mutex_};
  if (transport_ || BootClock::now() < start_time_) return;
  auto transport = Transport::start(options_, *this);
  if (!transport) return failure_log_.log_warning(transport.error().message);
  transport_ = std::move(*transport);
}

void StandbyListener::handle_record(const std::shared_ptr<Connection>& connection,
                                    std::string_view /*record*/, TimePoint /*now*/) {
  connection->close_connection();
}

}  // namespace rangefs
