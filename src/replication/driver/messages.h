#pragma once

// What members send to each other and store in etcd. Control messages are JSON. Messages of the
// log stream are XDR, or bytes from the store.

#include <optional>
#include <string>
#include <string_view>

#include "replication/core/group_types.h"
#include "storage/log_store.h"

namespace rangefs {

/// The version of these messages and of the value in etcd.
inline constexpr uint32_t kReplicationFormatVersion = 1;

/// How long a snapshot or a catch-up may wait for either disk.
inline constexpr std::chrono::seconds kTransferTimeout{120};

enum class PeerMessageType : uint32_t {
  kHello = 1,        ///< Hello: the first message of every connection.
  kHeartbeat,        ///< Heartbeat: only on a connection whose Hello has epoch 0.
  kLogRequest,       ///< LogRequest. Answered with kBatch, kRewind or kSnapshotRequired.
  kBatch,            ///< StreamBatch.
  kAcknowledgement,  ///< The standby's durable position.
  kRewind,           ///< The position after which the standby must discard its log.
  kSnapshotRequired,
  kSnapshotRequest,  ///< The manifest.
  kSnapshotChunk,    ///< SnapshotMessage.
};

struct Hello {
  uint32_t format_version = kReplicationFormatVersion;
  std::string group;
  Replica sender;
  std::string recipient;
  Epoch epoch = 0;  ///< If not 0, the sender is a standby that follows the primary of this epoch.
};

struct LogRequest {
  LogCursor cursor;
  bool can_rewind = true;
};

struct StreamBatch {
  LogPosition commit_position = 0;
  std::string_view bytes;  ///< Empty in a keepalive.
};

struct SnapshotMessage {
  SnapshotProgress progress;
  std::string_view bytes;
};

std::string encode_heartbeat(const Heartbeat& heartbeat);
std::optional<Heartbeat> decode_heartbeat(std::string_view text);

/// Equal states give equal text, because etcd compares the text.
std::string encode_group_state(const GroupState& state);
std::optional<GroupState> decode_group_state(std::string_view text);

}  // namespace rangefs
