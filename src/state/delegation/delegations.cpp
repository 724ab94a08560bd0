#include "state/delegation/delegations.h"

#include "state/locking/lock_queue.h"
#include "state/model/file_waits.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"
#include "state/session/callbacks.h"

namespace rangefs {
namespace {

using nfs::DelegationType;
using nfs::NoDelegationReason;
using namespace std::chrono_literals;

constexpr Duration kFirstRecallRetryInterval = 10ms;
/// A client that abandons a return needs another recall, so even an accepted one is repeated.
constexpr Duration kRecallResendInterval = 5s;
/// A delegation that is recalled within this many hold-offs of its grant was not worth granting.
constexpr int kThrashingHoldoffCount = 4;

Duration get_resend_interval(const ServerState& server) {
  return std::min(kRecallResendInterval, Duration{server.options.lease} / 3);
}

/// A holder that was last heard from this soon after a recall began has failed during its return.
Duration get_silence_margin(const ServerState& server) {
  return std::max(kMaxTickGap, Duration{server.options.lease} / 100);
}

/// Schedules a resend after an error, which never ends a delegation.
void handle_recall_reply(EventContext& context, const Client& /*client*/, const Callback& callback,
                         XdrReader* reader) {
  if (reader != nullptr) return;
  ServerState& server = context.server;
  const LockedFile file = server.files.lock_file_if_present(callback.file_id);
  if (!file || callback.is_cancelled || !file->delegation || !file->delegation->recall) return;
  Recall& recall = *file->delegation->recall;
  recall.callback.reset();
  recall.send_time = server.get_lease_time() + recall.retry_interval;
  recall.retry_interval = std::min(2 * recall.retry_interval, get_resend_interval(server));
  schedule_file_check(server, *file, recall.send_time);
}

void send_recall(ServerState& server, FileState& file, Recall& recall) {
  const Delegation& delegation = *file.delegation;
  recall.send_time = server.get_lease_time() + get_resend_interval(server);
  if (!recall.callback.expired()) return;
  auto callback = std::make_shared<Callback>();
  callback->file_id = file.id;
  callback->granting_call = delegation.granting_call;
  callback->arguments = encode_xdr(
      nfs::CallbackRecallArgs{.stateid = encode_stateid(file.id, {delegation.version.serial, 0}),
                              .filehandle = encode_filehandle(server, file.id, file.generation)});
  callback->handle_reply = handle_recall_reply;
  recall.callback = callback;
  send_callback(server, *delegation.holder->client, std::move(callback));
}

bool is_call_executing(Client& client, const GrantingCall& granting_call) {
  const std::scoped_lock lock{client.mutex};
  return std::any_of(client.sessions.begin(), client.sessions.end(), [&](const auto& session) {
    if (session->id != granting_call.session_id) return false;
    const Slot& slot = session->slots[granting_call.call.slot_id];
    return slot.is_executing && slot.sequence_id == granting_call.call.sequence_id;
  });
}

bool has_renewed_since(Client& client, LeaseTime time) {
  const std::scoped_lock lock{client.mutex};
  return client.contact_time > time || client.executing_count > 0;
}

bool is_contended(const ServerState& server, const FileState& file, const Client& client) {
  const LeaseTime now = server.get_lease_time();
  const bool has_other_holder = file.holders.size() > (file.find_holder(client) != nullptr ? 1 : 0);
  const bool is_reserved =
      std::any_of(file.reservations.begin(), file.reservations.end(), [&](const auto& reservation) {
        return reservation.first != client.serial && reservation.second > now;
      });
  return has_other_holder || is_reserved || file.grace_count > 0 ||
         server.is_in_server_wide_grace || !file.parked_compounds.empty() ||
         std::any_of(file.lock_waiters.begin(), file.lock_waiters.end(),
                     [](const LockWaiter& waiter) { return waiter.parked_compound != nullptr; }) ||
         now < file.contention_time + std::max(file.holdoff, server.options.min_delegation_holdoff);
}

std::optional<NoDelegationReason> find_refusal(Compound& compound, const FileState& file) {
  const ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  if (!server.options.grant_delegations) return NoDelegationReason::kWriteNotSupportedForType;
  // A guard needs the lock requests of its client to tell deliberate writes from stale pages.
  if (file.delegation || file.stale_pages || is_contended(server, file, client)) {
    return NoDelegationReason::kContention;
  }
  if (client.overdue_recall_count > 0 || !can_receive_callbacks(client) ||
      check_client_limit(client.stateid_count, server.options.limits.max_stateids_per_client,
                         false) != Status::kOk) {
    return NoDelegationReason::kResource;
  }
  return std::nullopt;
}

/// The zero space limit makes the holder flush on close, and the empty ACE makes it ask the server
/// about each user's access (RFC 8881 section 10.4.1).
nfs::OpenDelegation encode_delegation(const FileState& file) {
  return {.type = DelegationType::kWrite,
          .stateid = encode_stateid(file.id, file.delegation->version),
          .is_recalled = file.delegation->recall.has_value()};
}

nfs::OpenDelegation encode_refusal(NoDelegationReason reason) {
  return {.type = DelegationType::kNoneExtended, .reason = reason};
}

/// The refusal for a request that does not ask for a write delegation.
std::optional<NoDelegationReason> find_unwanted_reason(uint32_t want) {
  if (want == nfs::kWantNoDelegation) return NoDelegationReason::kNotWanted;
  if (want == nfs::kWantCancel) return NoDelegationReason::kCancelled;
  if (want == nfs::kWantReadDelegation) return NoDelegationReason::kNotSupportedForType;
  return std::nullopt;
}

}  // namespace

nfs::OpenDelegation offer_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata, uint32_t share_access,
                                     uint32_t want) {
  auto refusal = find_unwanted_reason(want);
  // A write delegation lets its holder read and write, whatever the mode of this open.
  if (!refusal &&
      ((want == 0 && (share_access & nfs::kShareWrite) == 0) ||
       check_io_permissions(compound.caller, metadata, nfs::kShareBoth) != Status::kOk)) {
    refusal = NoDelegationReason::kNotSupportedForType;
  }
  // Linux would change these locks locally and could then fail to transfer them.
  if (!refusal && file.locks.get_lock_count() > 0) refusal = NoDelegationReason::kContention;
  if (!refusal) refusal = find_refusal(compound, file);
  if (refusal) return want == 0 ? nfs::OpenDelegation{} : encode_refusal(*refusal);
  grant_delegation(compound, file, holder, metadata);
  return encode_delegation(file);
}

nfs::OpenDelegation reclaim_delegation(Compound& compound, FileState& file, Holder& holder,
                                       const FileMetadata& metadata) {
  // RFC 8881 section 10.2.1: always granted, because its holder reclaims none of its local locks.
  if (!file.delegation) {
    grant_delegation(compound, file, holder, metadata);
    file.delegation->is_reclaimed = true;
  }
  if (file.holders.size() > 1 || file.grace_count > 1 ||
      !compound.get_server().options.grant_delegations) {
    begin_recall(*compound.context, file);
  }
  return encode_delegation(file);
}

void begin_recall(EventContext& context, FileState& file) {
  if (!file.delegation || file.delegation->recall) return;
  ServerState& server = context.server;
  Delegation& delegation = *file.delegation;
  const LeaseTime now = server.get_lease_time();
  const bool is_thrashing = now - delegation.grant_time < kThrashingHoldoffCount * file.holdoff;
  file.holdoff = is_thrashing ? std::min(2 * file.holdoff, server.options.max_delegation_holdoff)
                              : server.options.min_delegation_holdoff;
  server.statistics.add(&ServerStatistics::recalls);
  server.statistics.add(&ServerStatistics::active_recalls);
  if (is_call_executing(*delegation.holder->client, delegation.granting_call)) {
    server.statistics.add(&ServerStatistics::recalls_racing_grant);
  }
  Recall& recall = delegation.recall.emplace(Recall{.start_time = context.now,
                                                    .start_lease_time = now,
                                                    .retry_interval = kFirstRecallRetryInterval});
  send_recall(server, file, recall);
  schedule_file_check(server, file,
                      std::min(recall.send_time, delegation.holder->client->lease_expiry.load()));
}

void check_recall(EventContext& context, FileState& file) {
  if (!file.delegation || !file.delegation->recall) return;
  ServerState& server = context.server;
  Client& client = *file.delegation->holder->client;
  Recall& recall = *file.delegation->recall;
  const LeaseTime now = server.get_lease_time();
  const LeaseTime overdue_time = recall.start_lease_time + server.options.lease;
  // A silent holder is about to expire, so its waiters keep waiting.
  if (!recall.is_overdue && now >= overdue_time &&
      has_renewed_since(client, recall.start_lease_time + get_silence_margin(server))) {
    recall.is_overdue = true;
    ++client.overdue_recall_count;
    server.statistics.add(&ServerStatistics::overdue_recalls);
    server.observer.record_overdue_recall(describe_delegation(server, file));
    wake_parked_compounds(context, file);
  }
  if (now >= recall.send_time) send_recall(server, file, recall);
  schedule_file_check(server, file,
                      std::min({recall.send_time, client.lease_expiry.load(),
                                recall.is_overdue ? kNever : overdue_time}));
}

void end_delegation(EventContext& context, FileState& file) {
  ServerState& server = context.server;
  const std::unique_ptr<Delegation> delegation = std::move(file.delegation);
  Client& client = *delegation->holder->client;
  --client.delegation_count;
  --client.stateid_count;
  server.statistics.add(&ServerStatistics::delegations, -1);
  if (const auto& recall = delegation->recall) {
    if (const auto callback = recall->callback.lock()) callback->is_cancelled = true;
    if (recall->is_overdue) {
      --client.overdue_recall_count;
      server.statistics.add(&ServerStatistics::overdue_recalls, -1);
    }
    const Duration duration = std::max(context.now - recall->start_time, Duration{});
    server.statistics.add(&ServerStatistics::active_recalls, -1);
    server.statistics.add(&ServerStatistics::recalls_completed);
    server.observer.record_wait(WaitKind::kRecall, duration);
    file.contention_time = server.get_lease_time();
    const std::scoped_lock lock{client.mutex};
    client.longest_recall = std::max(client.longest_recall, duration);
  }
  wake_parked_compounds(context, file);
}

DelegationReport describe_delegation(const ServerState& server, const FileState& file) {
  const Delegation& delegation = *file.delegation;
  const LeaseTime now = server.get_lease_time();
  DelegationReport report{.file_id = file.id,
                          .client = delegation.holder->client->name,
                          .age = now - delegation.grant_time};
  if (delegation.recall) {
    report.recall_age = now - delegation.recall->start_lease_time;
    report.is_overdue = delegation.recall->is_overdue;
  }
  return report;
}

nfs::OpenDelegation grant_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata) {
  file.delegation = std::make_unique<Delegation>(
      Delegation{.holder = &holder,
                 .version = allocate_stateid(*holder.client),
                 .granting_call = {compound.session->id, compound.call},
                 .grant_time = compound.get_server().get_lease_time(),
                 .granted_change = metadata.change});
  ++holder.client->delegation_count;
  remove_lock_waiters(*compound.context, file, *holder.client);
  // After a restart, no earlier user of the file may be able to reclaim beside this delegation.
  compound.require_durable(file.release_position);
  compound.add_statistic(&ServerStatistics::delegations_granted);
  compound.add_statistic(&ServerStatistics::delegations);
  return encode_delegation(file);
}

std::optional<nfs::OpenDelegation> find_delegation_refusal(Compound& compound,
                                                           const FileState& file, uint32_t want) {
  auto reason = find_unwanted_reason(want);
  if (!reason) reason = find_refusal(compound, file);
  return reason ? std::optional{encode_refusal(*reason)} : std::nullopt;
}

}  // namespace rangefs
