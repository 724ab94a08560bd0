#include "server/transport_context.h"

#include <algorithm>

#include "wire/rpc.h"

namespace rangefs {

TransportContext::TransportContext(TransportOptions transport_options, RecordHandler& handler)
    : options(std::move(transport_options)),
      input_admission(std::max<size_t>(options.limits.max_buffered_bytes / 4 / kMaxRecordSize, 1)),
      handler_(&handler) {}

MemberList TransportContext::list_members() const {
  // In this order, a member that serves never reports an epoch before its own.
  const bool is_serving = get_handler().may_reply();
  MemberList list = options.list_members();
  list.is_serving = is_serving;
  return list;
}

bool TransportContext::admit_peer(const SocketAddress& peer) {
  const TransportLimits& limits = options.limits;
  const bool is_local = is_local_address(peer);
  if (!options.access->get_policy()->allows_network(peer) && !options.access->is_mount_host(peer)) {
    const std::string reason = "its network is not listed in allow_network (--allow-network)";
    options.access->report_refusal(
        {.address = format_endpoint(convert_to_endpoint(peer)), .reason = reason});
    return refuse_peer(peer, reason);
  }
  const std::lock_guard lock(mutex_);
  if (static_cast<size_t>(statistics.connections) >= limits.max_connections) {
    return refuse_peer(peer, fmt::format("max_connections={} is reached", limits.max_connections));
  }
  if (!is_local) {
    size_t& host_count = connection_counts_by_host_[convert_to_endpoint(peer).host];
    if (host_count >= limits.max_connections_per_host) {
      return refuse_peer(peer, fmt::format("max_connections_per_host={} is reached", host_count));
    }
    ++host_count;
  }
  ++statistics.connections;
  ++statistics.accepted_connections;
  return true;
}

void TransportContext::release_peer(const SocketAddress& peer) {
  --statistics.connections;
  if (is_local_address(peer)) return;
  const std::lock_guard lock(mutex_);
  const auto entry = connection_counts_by_host_.find(convert_to_endpoint(peer).host);
  if (--entry->second == 0) connection_counts_by_host_.erase(entry);
}

bool TransportContext::refuse_peer(const SocketAddress& peer, std::string_view reason) {
  ++statistics.refused_connections;
  refusal_log_.log_warning(fmt::format("refused a connection from {}: {}",
                                       format_endpoint(convert_to_endpoint(peer)), reason));
  return false;
}

}  // namespace rangefs
