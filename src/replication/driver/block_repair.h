#pragma once

// Both ends of the connections over which a member fetches a block that is damaged on its own disk.
// The stores make and verify the requests and replies.

#include "replication/driver/coordinator.h"
#include "replication/membership/store_slot.h"

namespace rangefs {

/// Thread-safe. The arguments must outlive this object.
class RepairClient {
 public:
  RepairClient(const GroupConfig& config, const PeerNetwork& network, Coordinator& coordinator,
               const StoreSlot& slot)
      : config_(config), network_(network), coordinator_(coordinator), slot_(slot) {}

  /// A RepairSource: asks each reachable member in turn, those in sync first. Blocks.
  IoResult<std::string> fetch_repair_data(std::string_view request, size_t& replica_index);

 private:
  /// Fails if the log positions of `member` may name other data than those of this store.
  NetResult<void> check_history(const MemberStatus& member);
  NetResult<std::string> ask_member(const std::string& name, PeerMessageType type,
                                    std::string_view request);

  const GroupConfig& config_;
  const PeerNetwork& network_;
  Coordinator& coordinator_;
  const StoreSlot& slot_;
  std::mutex mutex_;
  /// By member. A damaged disk causes many requests, and each connection costs a handshake.
  std::multimap<std::string, std::shared_ptr<Channel>> idle_channels_;
};

/// Answers the requests of one RepairClient connection until it fails or is idle for a while.
void serve_repair_requests(Channel& channel, const StoreSlot& slot);

}  // namespace rangefs
