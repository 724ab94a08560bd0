#pragma once

// The backchannel (RFC 8881 sections 2.10.3 and 20). A callback waits in its client's queue for a
// free slot and then holds the slot until it is answered. Nothing blocks on one. If its session
// loses the backchannel, refuses it or leaves it unanswered, it moves to another session of the
// client, and SEQUENCE reports the path as down.

#include "state/model/compound.h"

namespace rangefs {

/// Queues and sends `callback`. Returns false if it was dropped: only recalls are queued behind a
/// backlog or without a backchannel. A file mutex may be held.
bool send_callback(ServerState& server, Client& client, std::shared_ptr<Callback> callback);

/// Whether the client has a working backchannel without a backlog. A file mutex may be held.
bool can_receive_callbacks(Client& client);

/// No mutex may be held for these two. `reader` is positioned after the message prefix.
void handle_callback_reply(EventContext& context, Connection& connection, uint32_t xid,
                           XdrReader& reader);
void unbind_connection(ServerState& server, Connection& connection);

// The functions below require `session.client->mutex`.

void set_callback_target(Session& session, uint32_t program,
                         const std::vector<nfs::CallbackSecurity>& security);
/// Makes the compound's connection the backchannel. Waiting callbacks are sent at the next
/// tick, so that the client has seen the reply that names the session.
void bind_backchannel(Compound& compound, const std::shared_ptr<Session>& session);
/// Moves the unanswered callbacks of a destroyed session to the client's other sessions.
void close_backchannel(ServerState& server, Session& session);
/// The SEQ4_STATUS flags.
uint32_t get_backchannel_flags(const Session& session);

}  // namespace rangefs
