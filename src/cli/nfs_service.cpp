#include "cli/nfs_service.h"

#include <openssl/rand.h>

#include "base/check.h"
#include "base/pause_aware_clock.h"

namespace rangefs {
namespace {

NfsServerOptions add_host_functions(NfsServerOptions options) {
  options.fill_random = [](std::span<uint8_t> output) {
    RANGEFS_CHECK(RAND_bytes(output.data(), output.size()) == 1);
  };
  options.get_uncounted_time = [] { return PauseAwareClock::read_clock().uncounted_time; };
  return options;
}

}  // namespace

NfsService::NfsService(LogStore& store, NfsServerOptions options)
    : store_(store),
      may_reply_(options.may_reply),
      server_(store, add_host_functions(std::move(options)), BootClock::now()) {}

NetResult<void> NfsService::start_transport(TransportOptions options) {
  return Transport::start(std::move(options), *this).map([this](auto transport) {
    transport_ = std::move(transport);
  });
}

NetResult<void> NfsService::promote_transport(std::unique_ptr<Transport> transport) {
  transport_ = std::move(transport);
  return transport_->promote(*this);
}

NfsService::~NfsService() {
  if (transport_) transport_->stop();
  store_.stop();
}

void NfsService::handle_record(const std::shared_ptr<Connection>& connection,
                               std::string_view record, TimePoint now) {
  server_.handle_record(connection, record, now);
}

void NfsService::handle_disconnect(const std::shared_ptr<Connection>& connection) {
  server_.handle_disconnect(connection);
}

void NfsService::advance_time(TimePoint now) { server_.advance_time(now); }

}  // namespace rangefs
