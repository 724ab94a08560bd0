#include "cluster/primary_link.h"

#include "client/driver/server_greeting.h"
#include "net/socket.h"
#include "wire/rpc.h"

namespace rangefs {
namespace {

constexpr std::chrono::seconds kTimeout{1};

}  // namespace

NetResult<void> PrimaryLink::connect_member(const std::vector<std::string>& addresses,
                                            const MountKey& own_key, const std::string& peer_key) {
  if (addresses.empty()) return make_net_error(ENOENT, "the volume map has no address of it");
  const std::string& address = addresses[failure_count_ % addresses.size()];
  const auto result =
      parse_endpoint(address)
          .and_then([](const Endpoint& endpoint) { return connect_to(endpoint, kTimeout); })
          .and_then([&](UniqueFd socket) {
            return client::start_mount_key_tls(stream_.emplace(std::move(socket)),
                                               {own_key, {peer_key}}, BootClock::now() + kTimeout);
          });
  if (result) return {};
  stream_.reset();
  ++failure_count_;
  return make_net_error(result.error().error_number, address + ": " + result.error().message);
}

NetResult<ExchangeResult> PrimaryLink::call_primary(const ExchangeArgs& args) {
  auto result = client::call_procedure(stream_.value(), kExchangeDrainsProcedure, encode_xdr(args),
                                       BootClock::now() + kTimeout)
                    .and_then([&](const std::string& record) -> NetResult<ExchangeResult> {
                      MessagePrefix prefix;
                      ReplyHeader header;
                      std::optional<ExchangeResult> value;
                      if (!XdrReader{record}(prefix, header, value) || !header.is_success() ||
                          !value || value->drains.size() != args.drains.size()) {
                        return make_net_error(EAGAIN, "the member is not the primary");
                      }
                      return std::move(*value);
                    });
  if (!result) {
    stream_.reset();
    ++failure_count_;
  }
  return result;
}

}  // namespace rangefs
