#pragma once

// What precedes the first NFS call on a connection: TLS, and the procedures of wire/member_list.h.

#include <optional>

#include "client/driver/mount_key_store.h"
#include "net/address.h"
#include "net/stream.h"
#include "wire/member_list.h"

namespace rangefs::client {

struct TlsSettings {
  TlsContext context;
  std::string server_name;  ///< Empty means the host of the address.
  /// For a client that may also reach its group over TCP, so that it has one identity.
  bool covers_unix_sockets = false;
};

/// An authenticated connection, and what its server has said about itself.
struct ServerStream {
  Endpoint endpoint;
  Stream stream;
  bool has_mount_key = false;
  std::optional<TlsContext> tls_context;  ///< If this client has presented a certificate.
  std::optional<MemberList> members;      ///< Absent unless the server belongs to a replica group.
  std::string member_name;                ///< Empty if the server lacks kAwaitPrimaryProcedure.
  bool has_other_root_group = false;      ///< False too for a server of release 0.5.0.
};

/// Makes every TCP connection of this process authenticate both sides with the keys of a
/// MountKeyStore, unless `path` is empty. Call it before the first connection.
void set_mount_key_path(std::string path);

/// Starts TLS if it is configured, and asks for the members. Blocks until `deadline` at most.
/// Replaces the context of `tls` if its files have changed.
NetResult<ServerStream> greet_server(const Endpoint& endpoint, UniqueFd socket,
                                     std::optional<TlsSettings>& tls, TimePoint deadline);

/// Fails unless the server has one of the trusted keys.
NetResult<void> start_mount_key_tls(Stream& stream, const MountKeys& keys, TimePoint deadline);
/// Returns the reply, also if it rejects the procedure. `arguments` are encoded.
NetResult<std::string> call_procedure(Stream& stream, uint32_t procedure,
                                      std::string_view arguments, TimePoint deadline);

/// Sends kAwaitPrimaryProcedure.
NetResult<void> request_primary_notice(ServerStream& server, TimePoint deadline);
/// Sets `members` and `member_name` from `record`, the reply to either procedure.
void decode_member_reply(std::string_view record, ServerStream& server);

/// A reset leaves no TIME_WAIT state, in which a host's polling clients could use up its ports.
void reset_at_close(const Stream& stream);

}  // namespace rangefs::client
