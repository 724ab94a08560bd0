#include "replication/membership/group_state_client.h"

#include <fmt/format.h>

#include <functional>

#include "replication/transport/messages.h"

namespace rangefs {

tl::expected<EtcdReply, std::string> GroupStateClient::execute_request(const EtcdRequest& request) {
  const auto record = std::bind_front(&GroupStateClient::record_entry, this);
  // A state that the member has from a heartbeat has no known revision yet.
  if (!request.desired || request.expected != last_state_) {
    auto reply = etcd_.get_entry(key_).and_then(record);
    if (!reply || !request.desired || request.expected != last_state_) return reply;
  }
  return etcd_.compare_and_swap(key_, last_entry_, encode_group_state(*request.desired))
      .and_then(record);
}

tl::expected<EtcdReply, std::string> GroupStateClient::record_entry(EtcdClient::Entry entry) {
  std::optional<GroupState> state;
  if (entry) {
    auto decoded = decode_group_state(entry->value);
    if (!decoded) return tl::make_unexpected(fmt::format("etcd key {}: {}", key_, decoded.error()));
    state = std::move(*decoded);
  }
  last_entry_ = std::move(entry);
  last_state_ = std::move(state);
  return EtcdReply{.is_available = true, .state = last_state_};
}

}  // namespace rangefs
