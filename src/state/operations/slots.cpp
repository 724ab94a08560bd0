// SEQUENCE and the reply cache (RFC 8881 section 2.10.6).

#include "state/arbitration/access_review.h"
#include "state/linux_compat/kernel_client_guard.h"
#include "state/operations/operations.h"
#include "state/session/callbacks.h"
#include "state/session/change_reports.h"
#include "state/session/leases.h"
#include "state/session/sessions.h"

namespace rangefs {
namespace {

constexpr size_t kAlwaysCachedSize = Slot::kAlwaysCachedSize;
constexpr size_t kSequenceResultSize = 36;
/// Includes a small reply, so that ordinary requests do not touch the host's counter.
constexpr int64_t kSlotCharge = sizeof(Slot) + kAlwaysCachedSize;

int64_t get_reply_charge(const Slot& slot) {
  return slot.cached_results.size() > kAlwaysCachedSize ? std::ssize(slot.cached_results) : 0;
}

/// Requires the client's mutex.
void charge_reply_cache(Session& session, int64_t byte_count) {
  if (byte_count == 0) return;
  session.reply_cache_bytes += byte_count;
  session.client->host_usage->reply_cache_bytes += byte_count;
}

Status check_channel_limits(const Compound& compound, const Session& session,
                            const nfs::SequenceArgs& args) {
  const nfs::ChannelAttributes& channel = session.fore_channel;
  const size_t reply_size = compound.reply.get_size() - kRecordMarkerSize + kSequenceResultSize;
  if (args.slot_id >= channel.max_requests) return Status::kBadSlot;
  if (compound.operation_count > channel.max_operations) return Status::kTooManyOps;
  if (compound.request_size > channel.max_request_size) return Status::kReqTooBig;
  if (reply_size > channel.max_response_size) return Status::kRepTooBig;
  if (args.cache_this && reply_size > channel.max_cached_response_size) {
    return Status::kRepTooBigToCache;
  }
  return Status::kOk;
}

/// Replaces the flags in the result of the compound's SEQUENCE.
void set_status_flags(Compound& compound, uint32_t status_flags) {
  XdrReader reader{compound.reply.get_bytes().substr(compound.results_offset)};
  reader.read_value<nfs::CompoundReplyHeader>();
  reader.read_value<nfs::ResultHeader>();
  reader.read_value<nfs::SequenceResult>();
  compound.reply.set_word(compound.reply.get_size() - reader.get_remaining().size() - 4,
                          status_flags);
}

/// Returns the status flag that announces the position, or 0 if `client` receives none.
uint32_t append_durable_position(Compound& compound, const Client& client) {
  if (!client.receives_durable_position) return 0;
  compound.reply(compound.get_server().store.get_durable_position());
  return nfs::kSequenceHasDurablePosition;
}

/// Replaces the reply with `cached_results`, with current status flags, and ends the compound.
void copy_cached_reply(Compound& compound, const Client& client, std::string_view cached_results,
                       uint32_t status_flags) {
  compound.reply.truncate(compound.results_offset);
  compound.reply.append_bytes(cached_results);
  set_status_flags(compound, status_flags | append_durable_position(compound, client));
  compound.operation_count = 0;
}

void record_activity(const Compound& compound) {
  ServerState& server = compound.get_server();
  const Compound::Transfer& transfer = compound.transfer;
  const Duration latency = server.options.read_clock() - compound.arrival_time;
  server.activity_sampler.record_request(
      compound.get_client(), compound.caller.uid,
      transfer.file_id != 0 ? transfer.file_id : compound.current.file_id,
      {1, transfer.read_bytes, transfer.written_bytes, latency, latency});
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::SequenceArgs& args) {
  ServerState& server = compound.get_server();
  std::shared_ptr<Session>& session = compound.connection->core_state.last_session;
  if (!session || session->id != args.session_id) {
    session = find_session(server, args.session_id, *compound.connection);
    if (!session) {
      KernelClientGuard{compound}.record_unknown_session();
      return Status::kBadSession;
    }
    adopt_connection_access(server, session->client, *compound.connection);
    const std::scoped_lock lock{session->client->mutex};
    session->client->request_connection = compound.connection;
  }
  Client& client = *session->client;
  const std::scoped_lock lock{client.mutex};
  if (session->is_destroyed || client.is_revoked || client.is_fenced) return Status::kBadSession;
  RANGEFS_RETURN_IF_ERROR(check_channel_limits(compound, *session, args));
  if (args.slot_id >= session->slots.size()) {
    if (args.slot_id > 0 && client.host_usage->is_reply_cache_full()) {
      renew_lease(server, client);
      return Status::kDelay;
    }
    charge_reply_cache(*session, (args.slot_id + 1 - std::ssize(session->slots)) * kSlotCharge);
    session->slots.resize(args.slot_id + 1);
  }
  Slot& slot = session->slots[args.slot_id];
  compound.connection->session_regions = {
      get_memory_region(*session), get_memory_region(client), get_memory_region(slot),
      std::as_bytes(std::span{session->callback_slots.data(),
                              std::min<size_t>(session->callback_slots.size(), 1)}),
      std::as_bytes(std::span{slot.cached_results.data(),
                              std::min(slot.cached_results.size(), kAlwaysCachedSize)})};

  const bool is_replay = slot.is_used && args.sequence_id == slot.sequence_id;
  if (!is_replay && args.sequence_id != slot.sequence_id + 1) return Status::kSeqMisordered;
  if (slot.is_executing) return is_replay ? Status::kDelay : Status::kSeqMisordered;
  if (is_replay && slot.uid != compound.principal_uid) return Status::kSeqFalseRetry;

  renew_lease(server, client);
  const uint32_t highest_slot_id = session->fore_channel.max_requests - 1;
  const uint32_t status_flags = get_backchannel_flags(*session);
  compound.reply(nfs::SequenceResult{session->id, args.sequence_id, args.slot_id, highest_slot_id,
                                     highest_slot_id, status_flags});
  if (is_replay) {
    compound.is_replay = true;
    compound.add_statistic(&ServerStatistics::replays);
    if (!slot.cached_results.empty()) {
      copy_cached_reply(compound, client, slot.cached_results,
                        status_flags | get_change_flags(server, client));
    }
    return Status::kOk;
  }
  slot.sequence_id = args.sequence_id;
  slot.uid = compound.principal_uid;
  slot.is_used = slot.is_executing = true;
  ++client.executing_count;
  if (client.recovery) {
    ++client.request_count_since_reclaim;
    client.has_renewed_since_reclaim |= compound.operation_count == 1;
  }
  compound.session = session;
  compound.call = {args.sequence_id, args.slot_id};
  compound.cache_this = args.cache_this;
  KernelClientGuard{compound}.record_request(args);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::CancelCallArgs& args) {
  Session& session = *compound.session;
  std::shared_ptr<Compound> parked;
  {
    const std::scoped_lock lock{session.client->mutex};
    if (args.slot_id >= session.slots.size()) return Status::kOk;
    Slot& slot = session.slots[args.slot_id];
    if (!slot.is_executing || slot.sequence_id != args.sequence_id) return Status::kOk;
    slot.is_cancelled = true;
    parked = slot.parked_compound.lock();
  }
  if (!parked) return Status::kOk;
  parked->is_wait_cancelled = true;
  wake_compound(*compound.context, std::move(parked));
  return Status::kOk;
}

void release_slot(Compound& compound) {
  if (compound.get_server().activity_sampler.is_sampling()) record_activity(compound);
  Session& session = *compound.session;
  Client& client = *session.client;
  const std::string_view results = compound.reply.get_bytes().substr(compound.results_offset);
  const std::scoped_lock lock{client.mutex};
  Slot& slot = session.slots[compound.call.slot_id];
  slot.is_executing = slot.is_cancelled = false;
  const int64_t previous_charge = get_reply_charge(slot);
  if (slot.cached_results.capacity() > 2 * kAlwaysCachedSize) {
    std::string{}.swap(slot.cached_results);
  }
  if (!session.is_destroyed) {
    slot.cached_results = compound.cache_this || results.size() <= kAlwaysCachedSize ? results : "";
    charge_reply_cache(session, get_reply_charge(slot) - previous_charge);
  }
  // Only now, because a parked lock is granted after the changes of the previous holder.
  if (const uint32_t flags = get_change_flags(compound.get_server(), client) |
                             append_durable_position(compound, client);
      flags != 0) {
    set_status_flags(compound, get_backchannel_flags(session) | flags);
  }
  if (compound.park_deadline != kNever) {
    --session.parked_count;
    slot.parked_compound.reset();
    compound.add_statistic(&ServerStatistics::waiting_requests, -1);
  }
  if (compound.connection->is_access_outdated) {
    // It may have got a delegation after the review that the new connection started.
    schedule_access_review(compound.get_server(), session.client, AccessReview::kAllPaths);
  }
  --client.executing_count;
  extend_lease(compound.get_server(), client);  // RFC 8881 section 8.3.
}

}  // namespace rangefs
