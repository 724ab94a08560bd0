#include "replication/core/etcd_status.h"

#include <fmt/format.h>

namespace rangefs {

std::optional<EtcdRequest> EtcdStatus::plan_request(const std::optional<GroupState>& known,
                                                    std::optional<GroupState> desired,
                                                    bool is_state_confirmed,
                                                    const GroupTiming& timing, TimePoint now) {
  const bool is_urgent = desired || !is_state_confirmed || !is_available_;
  const Duration poll_interval =
      is_urgent ? timing.get_heartbeat_interval() : timing.get_stall_timeout();
  const bool is_due = now >= reply_time_ + poll_interval || (desired && is_available_);
  if (is_request_pending_ || !is_due) return std::nullopt;
  is_request_pending_ = true;
  state_at_request_ = known;
  return desired ? EtcdRequest{.expected = known, .desired = std::move(desired)} : EtcdRequest{};
}

void EtcdStatus::receive_reply(const EtcdReply& reply, bool has_state, TimePoint now) {
  is_request_pending_ = false;
  reply_time_ = now;
  // A key that was deleted or restored from a backup allows no change, like an outage.
  if (reply.is_available) check_state(state_at_request_, reply.state);
  is_available_ = reply.is_available && !has_lost_state_ && (reply.state || !has_state);
}

void EtcdStatus::check_state(const std::optional<GroupState>& known,
                             const std::optional<GroupState>& stored) {
  has_lost_state_ = known && stored != known && !(stored && stored->is_later_than(*known));
}

std::string EtcdStatus::describe_fault() const {
  if (has_lost_state_) return kOutdatedKeyMessage;
  if (write_refusal_.empty()) return {};
  return fmt::format("etcd refuses writes, so no failover is possible ({})", write_refusal_);
}

}  // namespace rangefs
