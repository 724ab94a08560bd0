#include "state/session/callbacks.h"

#include "state/session/client_eviction.h"
#include "state/session/leases.h"
#include "wire/process_types.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxBacklog = 1024;
constexpr Duration kMaxCallbackTimeout = 5s;
/// After NFS4ERR_DELAY from CB_SEQUENCE.
constexpr Duration kRetransmissionDelay = 20ms;

/// Whether the reply to `op` can be a return.
bool has_return_in_reply(nfs::CallbackOp op) {
  return op == nfs::CallbackOp::kRecallRange || op == nfs::CallbackOp::kHandOver;
}

bool is_backchannel_usable(const Session& session) {
  return session.backchannel && !session.has_backchannel_fault &&
         session.back_channel.max_requests > 0 && session.back_channel.max_operations >= 2;
}

bool has_usable_backchannel(const Client& client) {
  return std::any_of(client.sessions.begin(), client.sessions.end(),
                     [](const auto& session) { return is_backchannel_usable(*session); });
}

bool is_backchannel_healthy(const Session& session) {
  return is_backchannel_usable(session) && !session.is_backchannel_unresponsive;
}

bool has_healthy_backchannel(const Client& client) {
  return std::any_of(client.sessions.begin(), client.sessions.end(),
                     [](const auto& session) { return is_backchannel_healthy(*session); });
}

void check_callback_timeouts(EventContext& context, const std::shared_ptr<Session>& session);

/// When the oldest unanswered callback is overdue, or kNever.
LeaseTime get_callback_deadline(const ServerState& server, const Session& session) {
  const Duration timeout = std::min(kMaxCallbackTimeout, Duration{server.options.lease} / 3);
  LeaseTime deadline = kNever;
  for (const CallbackSlot& slot : session.callback_slots) {
    if (slot.callback) deadline = std::min(deadline, slot.send_time + timeout);
  }
  return deadline;
}

void start_callback_timer(ServerState& server, const std::shared_ptr<Session>& session) {
  if (session->has_callback_timer || !is_backchannel_healthy(*session)) return;
  const LeaseTime deadline = get_callback_deadline(server, *session);
  session->has_callback_timer = deadline != kNever;
  if (deadline != kNever) server.timers.add_timer(deadline, session, check_callback_timeouts);
}

/// Queues the unanswered callbacks of `session` for the client's other sessions. Each slot keeps a
/// copy, because it is usable again only after a retransmission (RFC 8881 section 2.10.6.2). A late
/// reply to the copy still counts as a return.
void reassign_callbacks(Session& session) {
  for (CallbackSlot& slot : session.callback_slots) {
    if (!slot.callback || std::exchange(slot.is_reassigned, true)) continue;
    auto copy = std::make_shared<Callback>();
    copy->op = slot.callback->op;
    copy->arguments = slot.callback->arguments;
    copy->batched_file_ids = slot.callback->batched_file_ids;
    copy->granting_call = slot.callback->granting_call;
    copy->file_id = slot.callback->file_id;
    copy->pending_entry = slot.callback->pending_entry;
    if (has_return_in_reply(copy->op)) copy->handle_reply = slot.callback->handle_reply;
    session.client->callback_queue.push_front(std::exchange(slot.callback, std::move(copy)));
  }
}

void transmit_callback(ServerState& server, Session& session, uint32_t slot_id) {
  CallbackSlot& slot = session.callback_slots[slot_id];
  const Callback& callback = *slot.callback;
  nfs::CallbackSequenceArgs sequence{
      .session_id = session.id,
      .sequence_id = slot.sequence_id,
      .slot_id = slot_id,
      .highest_slot_id = static_cast<uint32_t>(session.callback_slots.size() - 1)};
  if (callback.granting_call) {
    sequence.referring_calls.push_back(
        {callback.granting_call->session_id, {callback.granting_call->call}});
  }
  slot.needs_transmission = false;
  const bool has_own_operation = callback.op != nfs::CallbackOp::kWitness;
  const auto operation_count =
      (callback.pending_entry ? 2 : 1) +
      (has_own_operation ? std::max<uint32_t>(callback.batched_file_ids.size(), 1) : 0);
  XdrWriter writer;
  begin_record(writer, slot.xid, MessageType::kCall);
  writer(CallHeader{.program = session.callback_program,
                    .version = kCallbackVersion,
                    .credential = {session.callback_flavor, session.callback_credential}},
         nfs::CallbackHeader{.minor_version = session.minor_version,
                             .operation_count = operation_count},
         nfs::CallbackOp::kSequence, sequence);
  if (callback.pending_entry) {
    writer(nfs::CallbackOp::kWitness,
           nfs::CallbackWitnessArgs{callback.pending_entry->entry,
                                    server.store.get_durable_position()});
  }
  if (has_own_operation) writer(callback.op);
  writer.append_bytes(callback.arguments);
  session.backchannel->send_record(finish_record(writer));
  server.statistics.add(&ServerStatistics::callbacks_sent);
}

void fill_session_slots(ServerState& server, Session& session) {
  auto& queue = session.client->callback_queue;
  auto& slots = session.callback_slots;
  for (uint32_t slot_id = 0; slot_id < session.back_channel.max_requests; ++slot_id) {
    while (!queue.empty() && queue.front()->is_cancelled) queue.pop_front();
    if (queue.empty()) return;
    if (slot_id == slots.size()) slots.emplace_back();
    CallbackSlot& slot = slots[slot_id];
    if (slot.callback) continue;
    slot.callback = std::move(queue.front());
    slot.send_time = server.get_lease_time();
    slot.is_reassigned = false;
    slot.xid = server.next_callback_xid++;
    queue.pop_front();
    transmit_callback(server, session, slot_id);
  }
}

/// An unresponsive backchannel is used only if the client has no healthy one.
void fill_callback_slots(ServerState& server, Client& client) {
  const bool has_healthy = has_healthy_backchannel(client);
  for (const auto& session : client.sessions) {
    if (has_healthy && !is_backchannel_healthy(*session)) reassign_callbacks(*session);
  }
  for (const auto& session : client.sessions) {
    if (has_healthy ? is_backchannel_healthy(*session) : is_backchannel_usable(*session)) {
      fill_session_slots(server, *session);
      start_callback_timer(server, session);
    }
  }
}

void check_callback_timeouts(EventContext& context, const std::shared_ptr<Session>& session) {
  ServerState& server = context.server;
  const std::scoped_lock lock{session->client->mutex};
  session->has_callback_timer = false;
  if (server.get_lease_time() >= get_callback_deadline(server, *session)) {
    session->is_backchannel_unresponsive = true;
  }
  fill_callback_slots(server, *session->client);
}

/// RFC 8881 section 2.10.6.2: an unanswered callback is sent again with its slot and sequence ID.
void resume_backchannel(EventContext& context, const std::shared_ptr<Session>& bound_session) {
  ServerState& server = context.server;
  Session& session = *bound_session;
  const std::scoped_lock lock{session.client->mutex};
  if (!session.backchannel) return;
  for (uint32_t slot_id = 0; slot_id < session.callback_slots.size(); ++slot_id) {
    const CallbackSlot& slot = session.callback_slots[slot_id];
    if (slot.callback && slot.needs_transmission) transmit_callback(server, session, slot_id);
  }
  fill_callback_slots(server, *session.client);
}

std::vector<std::shared_ptr<Session>> list_backchannel_sessions(Connection& connection) {
  const std::scoped_lock lock{connection.core_state.mutex};
  std::vector<std::shared_ptr<Session>> sessions;
  for (const auto& weak : connection.core_state.backchannel_sessions) {
    if (auto session = weak.lock()) sessions.push_back(std::move(session));
  }
  return sessions;
}

/// Decodes a reply up to the result of CB_SEQUENCE, and returns its status.
Status decode_sequence_status(XdrReader& reader) {
  if (!reader.read_value<ReplyHeader>().is_success()) return Status::kServerFault;
  const auto header = reader.read_value<nfs::CompoundReplyHeader>();
  if (header.result_count == 0) return Status::kServerFault;
  const Status status = reader.read_value<nfs::CallbackResultHeader>().status;
  if (status == Status::kOk) reader.read_value<nfs::CallbackSequenceResult>();
  return reader.is_valid() ? status : Status::kBadXdr;
}

/// Decodes the header of the next result.
bool decode_success(XdrReader& reader) {
  return reader.read_value<nfs::CallbackResultHeader>().status == Status::kOk && reader.is_valid();
}

/// Frees the slot that awaits `xid`, if this session has one, and returns its callback.
std::shared_ptr<Callback> release_callback_slot(ServerState& server,
                                                const std::shared_ptr<Session>& session,
                                                uint32_t xid, Status sequence_status) {
  Client& client = *session->client;
  const std::scoped_lock lock{client.mutex};
  const auto slot = std::ranges::find_if(session->callback_slots, [&](const CallbackSlot& other) {
    return other.callback && other.xid == xid;
  });
  if (slot == session->callback_slots.end()) return nullptr;
  switch (sequence_status) {
    case Status::kOk:
    case Status::kRetryUncachedRep:
      ++slot->sequence_id;
      session->is_backchannel_unresponsive = false;
      if (!client.is_fenced) renew_lease(server, client);  // RFC 8881 section 20.9.3.
      break;
    case Status::kDelay:  // The original may still be executing under this sequence ID.
      slot->needs_transmission = true;
      server.timers.add_timer(server.get_lease_time() + kRetransmissionDelay, session,
                              resume_backchannel);
      return nullptr;
    case Status::kSeqMisordered:
    case Status::kSeqFalseRetry:
    case Status::kBadSlot:
    case Status::kBadHighSlot:
      session->has_backchannel_fault = true;
      break;
    default:
      session->is_backchannel_unresponsive = true;
  }
  auto callback = std::move(slot->callback);
  fill_callback_slots(server, client);
  return callback;
}

}  // namespace

bool send_callback(ServerState& server, Client& client, std::shared_ptr<Callback> callback) {
  const std::scoped_lock lock{client.mutex};
  if (client.is_revoked) return false;
  if (callback->op != nfs::CallbackOp::kRecall && !has_return_in_reply(callback->op) &&
      (client.callback_queue.size() >= kMaxBacklog || !has_usable_backchannel(client))) {
    return false;
  }
  client.callback_queue.push_back(std::move(callback));
  fill_callback_slots(server, client);
  return true;
}

bool can_receive_callbacks(Client& client) {
  const std::scoped_lock lock{client.mutex};
  return client.callback_queue.size() < kMaxBacklog && has_usable_backchannel(client);
}

void handle_callback_reply(EventContext& context, Connection& connection, uint32_t xid,
                           XdrReader& reader) {
  const Status sequence_status = decode_sequence_status(reader);
  for (const auto& session : list_backchannel_sessions(connection)) {
    const auto callback = release_callback_slot(context.server, session, xid, sequence_status);
    if (!callback) continue;
    bool is_success = sequence_status == Status::kOk && decode_success(reader);
    if (callback->pending_entry && is_success) {
      if (reader.read_value<bool>() && reader.is_valid()) {
        context.server.statistics.add(&ServerStatistics::witnessed_entries);
        callback->pending_entry->settle_entry(context);
      }
      is_success = decode_success(reader);
    }
    if (callback->handle_reply != nullptr) {
      callback->handle_reply(context, *session->client, *callback, is_success ? &reader : nullptr);
    }
    return;
  }
}

void unbind_connection(ServerState& server, Connection& connection) {
  {
    const std::scoped_lock lock{connection.core_state.mutex};
    connection.core_state.is_disconnected = true;
    set_latest_client(connection, nullptr);
  }
  for (const auto& session : list_backchannel_sessions(connection)) {
    Client& client = *session->client;
    const std::scoped_lock registry_lock{server.registry_mutex};
    const std::scoped_lock lock{client.mutex};
    if (session->backchannel.get() != &connection) continue;
    session->backchannel = nullptr;
    fill_callback_slots(server, client);
    if (!client.is_revoked && !nfs::find_instance_token(client.name.owner).empty()) {
      server.disconnected_clients.try_emplace({client.name.host, client.serial}, session->client);
    }
  }
  connection.core_state.last_session = nullptr;
}

void set_callback_target(Session& session, uint32_t program,
                         const std::vector<nfs::CallbackSecurity>& security) {
  session.callback_program = program;
  const auto choice = std::find_if(security.begin(), security.end(), [](const auto& option) {
    return option.flavor != AuthFlavor::kGss;
  });
  session.callback_flavor = choice == security.end() ? AuthFlavor::kNone : choice->flavor;
  session.callback_credential =
      session.callback_flavor == AuthFlavor::kSys ? encode_xdr(choice->sys) : "";
}

void bind_backchannel(Compound& compound, const std::shared_ptr<Session>& session) {
  if (session->backchannel == compound.connection && !session->is_backchannel_unresponsive) return;
  {
    Connection::CoreState& state = compound.connection->core_state;
    const std::scoped_lock lock{state.mutex};
    if (state.is_disconnected) return;
    std::erase_if(state.backchannel_sessions, [&](const auto& weak) {
      return weak.expired() || (!weak.owner_before(session) && !session.owner_before(weak));
    });
    state.backchannel_sessions.push_back(session);
    set_latest_client(*compound.connection, session->client);
  }
  session->backchannel = compound.connection;
  session->is_backchannel_unresponsive = false;
  for (CallbackSlot& slot : session->callback_slots) {
    slot.needs_transmission = true;
    slot.send_time = compound.get_server().get_lease_time();
  }
  compound.get_server().timers.add_timer({}, session, resume_backchannel);
}

void close_backchannel(ServerState& server, Session& session) {
  session.backchannel = nullptr;
  reassign_callbacks(session);
  session.callback_slots.clear();
  fill_callback_slots(server, *session.client);
}

uint32_t get_backchannel_flags(const Session& session) {
  if (session.has_backchannel_fault) return nfs::kSequenceBackchannelFault;
  if (is_backchannel_healthy(session)) return 0;
  // A client that negotiated no room for callbacks can do nothing about a flag.
  if (session.backchannel && !is_backchannel_usable(session) &&
      session.client->callback_queue.empty()) {
    return 0;
  }
  if (!has_healthy_backchannel(*session.client)) {
    return nfs::kSequenceCbPathDown | nfs::kSequenceCbPathDownSession;
  }
  const bool has_unanswered =
      std::any_of(session.callback_slots.begin(), session.callback_slots.end(),
                  [](const CallbackSlot& slot) { return slot.callback != nullptr; });
  return has_unanswered ? nfs::kSequenceCbPathDownSession : 0;
}

}  // namespace rangefs
