#pragma once

#include <stop_token>

#include "replication/driver/coordinator.h"

namespace rangefs {

/// The standby's end of the log stream. The members must outlive `follow_primary`.
struct LogReceiver {
  const std::string& name;
  const GroupTiming& timing;
  const PeerNetwork& network;
  Coordinator& coordinator;
  ReplicaDisk& disk;

  /// Keeps `disk` a copy of the primary of `role`, reconnecting as necessary, until `stop_token` is
  /// stopped. Fails only if the local disk does.
  IoResult<> follow_primary(const Role& role, const std::stop_token& stop_token) const;

 private:
  IoResult<> receive_streams(const Role& role, const std::stop_token& stop_token) const;
};

}  // namespace rangefs
