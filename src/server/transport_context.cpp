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
  if (is_reserve_exhausted()) {
    return refuse_peer(peer, fmt::format("max_connections={} is reached", limits.max_connections));
  }
  if (!is_local) {
    size_t& host_count = connection_counts_by_host_[convert_to_endpoint(peer).host];
    if (host_count >= limits.max_connections_per_host + limits.reserved_connection_count) {
      get_handler().record_refused_connection(format_endpoint(convert_to_endpoint(peer)));
      return refuse_peer(peer, fmt::format("max_connections_per_host={} is reached",
                                           limits.max_connections_per_host));
    }
    ++host_count;
  }
  ++statistics.connections;
  ++statistics.accepted_connections;
  return true;
}

bool TransportContext::is_over_connection_limit(const SocketAddress& peer) {
  if (static_cast<size_t>(statistics.connections) > options.limits.max_connections) return true;
  if (is_local_address(peer)) return false;
  const std::lock_guard lock(mutex_);
  const auto entry = connection_counts_by_host_.find(convert_to_endpoint(peer).host);
  return entry != connection_counts_by_host_.end() &&
         entry->second > options.limits.max_connections_per_host;
}

bool TransportContext::admit_new_client(const SocketAddress& peer, bool was_over_limit,
                                        size_t absent_count) {
  const TransportLimits& limits = options.limits;
  const auto connection_count = static_cast<size_t>(statistics.connections);
  if (was_over_limit && is_over_connection_limit(peer)) {
    return refuse_peer(peer,
                       connection_count > limits.max_connections
                           ? fmt::format("max_connections={} is reached", limits.max_connections)
                           : fmt::format("max_connections_per_host={} is reached",
                                         limits.max_connections_per_host));
  }
  return connection_count + absent_count <=
             limits.max_connections + limits.reserved_connection_count ||
         refuse_peer(
             peer, fmt::format(
                       "max_connections={} is reached with the {} clients that have yet to reclaim",
                       limits.max_connections, absent_count));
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
