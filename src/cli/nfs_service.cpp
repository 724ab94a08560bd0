#include "cli/nfs_service.h"

#include <openssl/rand.h>

#include "base/check.h"

namespace rangefs {

tl::expected<std::unique_ptr<NfsService>, std::string> NfsService::start(
    LogStore& store, NfsServerOptions nfs_options, TransportOptions transport_options) {
  nfs_options.fill_random = [](std::span<uint8_t> output) {
    RANGEFS_CHECK(RAND_bytes(output.data(), output.size()) == 1);
  };
  std::unique_ptr<NfsService> service(new NfsService(store, std::move(nfs_options)));
  auto transport = Transport::start(std::move(transport_options), *service);
  if (!transport) return tl::make_unexpected(transport.error().message);
  service->transport_ = std::move(*transport);
  return service;
}

NfsService::NfsService(LogStore& store, NfsServerOptions options)
    : store_(store),
      may_reply_(options.may_reply),
      server_(store, std::move(options), BootClock::now()) {}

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
