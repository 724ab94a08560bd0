#pragma once

// What members send to each other and store in etcd. Control messages are JSON. Messages of the
// log stream are XDR, or bytes from the store.

#include <optional>
#include <string>
#include <string_view>

#include "replication/core/group_types.h"
#include "storage/log_store.h"

namespace rangefs {

/// The base format of these messages and of the value in etcd. Members of different base formats
/// cannot communicate, so extend a message instead: every version ignores unknown JSON members, and
/// bytes after the XDR fields that it knows.
inline constexpr uint32_t kReplicationFormatVersion = 1;

/// Increase it with each change of the log, of snapshots, of the log stream or of the commit rule
/// that an earlier program cannot follow. A program must be able to follow primaries of all earlier
/// versions.
inline constexpr uint32_t kProtocolVersion = 5;
inline constexpr uint32_t kRepairProtocolVersion = 2;

/// The epoch in the Hello of a connection for repair requests.
inline constexpr Epoch kRepairEpoch = UINT64_MAX;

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
  kRepairRequest,    ///< From the store. Answered with kRepairData or kRepairRefusal.
  kRepairData,
  kRepairRefusal,  ///< The reason, as text.
};

struct Hello {
  uint32_t format_version = kReplicationFormatVersion;
  std::string group;
  Replica sender;
  std::string recipient;
  Epoch epoch = 0;  ///< If not 0, the sender is a standby that follows the primary of this epoch.
  uint32_t protocol_version = kProtocolVersion;  ///< Absent in version 1.
  /// If not 0, the connection becomes a further channel of that stream. Both are absent before
  /// version 4.
  uint64_t stream_id = 0;
  uint32_t channel_index = 0;
};

struct LogRequest {
  LogCursor cursor;
  bool can_rewind = true;
};

struct StreamBatch {
  LogPosition commit_position = 0;
  std::string_view bytes;  ///< Empty in a keepalive.
  /// Unique in an epoch. Absent before version 4, like the members below. See StripedStream.
  uint64_t stream_id = 0;
  uint32_t next_channel_index = 0;
  bool is_incomplete = false;  ///< The next message continues `bytes`.
};

struct SnapshotMessage {
  SnapshotProgress progress;
  std::string_view bytes;
};

std::optional<Hello> decode_hello(std::string_view bytes);
std::optional<StreamBatch> decode_batch(std::string_view bytes);

std::string encode_heartbeat(const Heartbeat& heartbeat);
std::optional<Heartbeat> decode_heartbeat(std::string_view text);

/// A state that protocol version 1 can express gets exactly the text that version 1 gives it,
/// because such members compare their own encoding with the value in etcd.
std::string encode_group_state(const GroupState& state);
std::optional<GroupState> decode_group_state(std::string_view text);

}  // namespace rangefs
