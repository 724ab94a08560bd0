#pragma once

#include "replication/core/group_options.h"
#include "replication/core/group_types.h"

namespace rangefs {

inline constexpr const char* kOutdatedKeyMessage =
    "the group's etcd key is missing or outdated, so no failover is possible; stop all members, "
    "delete the key if it exists, and start all members";

/// Paces a member's requests to etcd, one at a time, and knows whether etcd can be used.
class EtcdStatus {
 public:
  /// A compare-and-swap from `known` to `desired`, or a read, or nothing if neither is due.
  [[nodiscard]] std::optional<EtcdRequest> plan_request(const std::optional<GroupState>& known,
                                                        std::optional<GroupState> desired,
                                                        bool is_state_confirmed,
                                                        const GroupTiming& timing, TimePoint now);
  void receive_reply(const EtcdReply& reply, bool has_state, TimePoint now);
  /// See the methods of GroupMember.
  void check_state(const std::optional<GroupState>& known, const std::optional<GroupState>& stored);
  void set_write_refusal(std::string reason) { write_refusal_ = std::move(reason); }
  [[nodiscard]] std::string describe_fault() const;

  [[nodiscard]] bool is_available() const { return is_available_; }
  [[nodiscard]] bool accepts_writes() const { return is_available_ && write_refusal_.empty(); }
  [[nodiscard]] bool is_request_pending() const { return is_request_pending_; }
  [[nodiscard]] bool has_lost_state() const { return has_lost_state_; }

 private:
  bool is_request_pending_ = false;
  bool is_available_ = false;
  std::optional<GroupState> state_at_request_;
  bool has_lost_state_ = false;  ///< The key is missing, or older than that state.
  std::string write_refusal_;
  TimePoint reply_time_ = TimePoint::min();
};

}  // namespace rangefs
