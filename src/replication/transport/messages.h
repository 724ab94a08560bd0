#pragma once

// What members send to each other and store in etcd. Control messages are JSON. Messages of the
// log stream are XDR, or bytes from the store.

#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "replication/core/group_types.h"
#include "replication/core/stream_messages.h"
#include "storage/log_store.h"
#include "version/compatibility.h"

namespace rangefs {

/// The base format of these messages and of the value in etcd. Members of different base formats
/// cannot communicate, so extend a message instead: every version ignores unknown JSON members, and
/// bytes after the XDR fields that it knows.
inline constexpr uint32_t kReplicationFormatVersion = 1;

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
  kRepairRefusal,    ///< The reason, as text.
  kEpochIdsRequest,  ///< Answered like kRepairRequest, with a vector of EpochId.
  kExitNotice,       ///< ExitNotice: in place of a Heartbeat, and the connection's last message.
};

struct Hello {
  uint32_t format_version = kReplicationFormatVersion;
  std::string group;
  Replica sender;
  std::string recipient;
  Epoch epoch = 0;  ///< If not 0, the sender is a standby that follows the primary of this epoch.
  uint32_t protocol_version = kProtocolVersion;
  /// If not 0, the connection becomes a further channel of that stream.
  uint64_t stream_id = 0;
  uint32_t channel_index = 0;
};

struct SnapshotMessage {
  SnapshotProgress progress;
  std::string_view bytes;
};

/// Below `kMinPeerProtocolVersion`, reads only the fields that a refusal needs.
std::optional<Hello> decode_hello(std::string_view bytes);
/// Why member `name` is refused, and the remedy.
std::string describe_unsupported_member(const std::string& name);

std::string encode_heartbeat(const Heartbeat& heartbeat);
std::optional<Heartbeat> decode_heartbeat(std::string_view text);

std::string encode_group_state(const GroupState& state);
tl::expected<GroupState, std::string> decode_group_state(std::string_view text);

}  // namespace rangefs
