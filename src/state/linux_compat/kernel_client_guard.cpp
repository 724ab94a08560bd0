#include "state/linux_compat/kernel_client_guard.h"

#include "state/linux_compat/arrival_order.h"
#include "state/linux_compat/downgrade_records.h"
#include "state/linux_compat/fences.h"
#include "state/linux_compat/host_drains.h"
#include "state/linux_compat/io_throttle.h"
#include "state/linux_compat/lock_users.h"
#include "state/linux_compat/lost_requests.h"
#include "state/linux_compat/peer_drains.h"
#include "state/linux_compat/pending_changes.h"
#include "state/linux_compat/queue_drain.h"
#include "state/linux_compat/request_keys.h"
#include "state/linux_compat/resend_window.h"

namespace rangefs {
namespace {

/// For each client. Past this, one of the postponed unlocks makes a new request.
constexpr size_t kMaxUnlockDrainCount = 4096;

/// Whether the peer groups have drained `client` since the first call for the unlock with `key`.
/// Requires the client's mutex.
bool is_drained_in_peer_groups(ServerState& server, Client& client, uint64_t key) {
  KernelClientRecords& records = server.kernel_clients;
  if (!records.has_peer_groups) return true;
  auto& request_ids = client.kernel.unlock_drain_ids;
  if (!request_ids.contains(key)) {
    if (request_ids.size() >= kMaxUnlockDrainCount) request_ids.erase(request_ids.begin());
    request_ids[key] = request_peer_drain(records, client);
  }
  return is_peer_drain_confirmed(records, get_fence_id(client), request_ids.at(key));
}

bool is_downgrade(const FileState& file, const HeldLock& lock) {
  return lock.kind == LockKind::kShared &&
         std::ranges::any_of(file.locks.list_overlapping_locks(lock.range), [&](const auto& held) {
           return held.owner == lock.owner && held.kind == LockKind::kExclusive;
         });
}

bool has_overlapping_lock(const FileState& file, const Holder& holder, LockRange range) {
  return std::ranges::any_of(file.locks.list_overlapping_locks(range), [&](const HeldLock& lock) {
    return file.lock_owners.at(lock.owner).holder == &holder;
  });
}

}  // namespace

void KernelClientGuard::record_request(const nfs::SequenceArgs& sequence) {
  // The library sends a longer list of groups separately.
  if (compound_.get_client().is_rangefs_library)
    compound_.caller.last_listed_group = Credentials::kNoGroup;
  if (!is_kernel_client()) return;
  const uint32_t last_slot_id = compound_.session->fore_channel.max_requests - 1;
  compound_.is_slot_table_full = last_slot_id > 0 && sequence.highest_slot_id >= last_slot_id;
  record_connection(compound_.get_client().kernel.arrival_order, compound_.connection);
  record_arrival(compound_.get_client().kernel.arrival_order, compound_.xid, sequence,
                 compound_.is_slot_table_full ? last_slot_id + 1 : 0);
  acknowledge_refusals(compound_.get_server(), compound_.get_client(), sequence);
  record_drain_request(compound_, sequence);
  advance_resend_window(compound_.get_server(), compound_.get_client(), sequence);
}

void KernelClientGuard::record_unsequenced_request() {
  const std::shared_ptr<Session>& session = compound_.connection->core_state.last_session;
  if (!session || !session->client->is_linux) return;
  const auto change_key = compound_.is_replay ? std::nullopt : find_change_key(compound_);
  const std::scoped_lock lock{session->client->mutex};
  record_unsequenced_arrival(session->client->kernel.arrival_order, compound_.xid, change_key);
}

void KernelClientGuard::record_unknown_session() { record_lost_request(compound_); }

Status KernelClientGuard::check_operation(const nfs::WriteArgs& args) {
  if (!is_kernel_client()) return Status::kOk;
  const FileId file_id = compound_.current.file_id;
  const LockRange range = LockRange::from_length(args.offset, args.data.size())
                              .value_or(LockRange{args.offset, args.offset});
  const uint64_t key = make_request_key(file_id, args);
  RANGEFS_RETURN_IF_ERROR(begin_change(key, true, WrittenBytes{file_id, range}));
  return check_throttle(key);
}

Status KernelClientGuard::check_operation(const nfs::ReadArgs& args) {
  if (!is_kernel_client()) return Status::kOk;
  return check_throttle(
      make_request_key(compound_.current.file_id, {}, {args.offset, args.offset}));
}

Status KernelClientGuard::check_throttle(uint64_t key) {
  if (compound_.progress.was_parked) return Status::kOk;
  const std::scoped_lock lock{compound_.get_client().mutex};
  return must_throttle_request(compound_, key) ? Status::kDelay : Status::kOk;
}

Status KernelClientGuard::check_operation(const nfs::RenameArgs& args) {
  if (!is_kernel_client()) return Status::kOk;
  RANGEFS_RETURN_IF_ERROR(begin_change(make_request_key(compound_.current.file_id, args), true));
  if (auto& attempt = compound_.progress.pending_change) attempt->has_growing_pauses = true;
  return Status::kOk;
}

Status KernelClientGuard::check_operation(const nfs::OpenArgs& args) {
  if (!is_kernel_client()) return Status::kOk;
  // Otherwise a program would learn of the fence only from its write-back.
  const bool is_new_writer = (args.share_access & nfs::kShareWrite) != 0 &&
                             args.claim.type != nfs::ClaimType::kPrevious &&
                             !args.claim.has_delegation_stateid();
  if (is_new_writer && is_fenced_for_changes(compound_.get_server(), compound_.get_client())) {
    return Status::kIo;
  }
  // An OPEN can be parked before it reaches its mutation, or knows that it has one.
  if (const auto key = make_truncation_key(compound_.current.file_id, args)) {
    return begin_change(*key, false);
  }
  if (!args.create || compound_.progress.pending_change) return Status::kOk;
  ServerState& server = compound_.get_server();
  const bool is_overdue = is_drain_overdue(server, compound_.get_client());
  const uint64_t name_key = hash_bytes(args.claim.name, compound_.current.file_id);
  if (is_overdue && !admit_overdue_create(server, compound_.get_client(), name_key)) {
    return Status::kDelay;
  }
  RANGEFS_RETURN_IF_ERROR(
      begin_change(make_slot_key(compound_.session->id, compound_.call.slot_id), false));
  if (auto& attempt = compound_.progress.pending_change) attempt->has_live_program = is_overdue;
  return Status::kOk;
}

Status KernelClientGuard::begin_change(uint64_t key, bool survives_its_program,
                                       std::optional<WrittenBytes> written_bytes) {
  if (compound_.progress.pending_change) return Status::kOk;
  Client& client = compound_.get_client();
  const std::scoped_lock lock{client.mutex};
  record_change_slot(compound_);
  record_change_attempt(client.kernel.arrival_order, key);
  RANGEFS_ASSIGN_OR_RETURN(entry_key, begin_attempt(compound_.get_server(), client, key,
                                                    compound_.call.slot_id, written_bytes));
  compound_.progress.pending_change = {entry_key, survives_its_program};
  return Status::kOk;
}

PendingChange KernelClientGuard::get_current_change() const {
  const auto& attempt = compound_.progress.pending_change;
  if (!attempt) return {.start_time = compound_.get_server().get_lease_time()};
  const std::scoped_lock lock{compound_.get_client().mutex};
  return compound_.get_client().kernel.pending_changes.at(attempt->key);
}

Status KernelClientGuard::finish_operation(Status status) {
  if (!compound_.session && compound_.operation_index == 0) record_unsequenced_request();
  if (!is_kernel_client()) return status;
  // After NFS4ERR_EXPIRED, Linux opens the file again without a reclaim, and resends its writes. A
  // retry fails at SEQUENCE instead.
  if (status == Status::kExpired) status = Status::kDelay;
  if (const auto change = std::exchange(compound_.progress.pending_change, std::nullopt)) {
    const bool causes_retry = status == Status::kDelay || status == Status::kGrace;
    const std::scoped_lock lock{compound_.get_client().mutex};
    if (status == Status::kIo &&
        compound_.get_client().kernel.pending_changes.at(change->key).is_superseded) {
      record_refusal(compound_.get_client(), change->key, compound_.call.slot_id);
    }
    end_attempt(compound_.get_server(), compound_.session->client, *change, causes_retry);
  }
  return status;
}

Status KernelClientGuard::check_change() {
  if (!is_kernel_client()) return Status::kOk;
  if (is_fenced_for_changes(compound_.get_server(), compound_.get_client())) return Status::kIo;
  const auto& attempt = compound_.progress.pending_change;
  if (is_drain_overdue(compound_.get_server(), compound_.get_client()) &&
      !(attempt && attempt->has_live_program)) {
    return Status::kIo;
  }
  // Linux abandons this request if its program is killed, so only the slot has to identify it.
  return begin_change(make_slot_key(compound_.session->id, compound_.call.slot_id), false);
}

Status KernelClientGuard::check_write(const FileState& file, Holder* holder, const OpenState* open,
                                      LockRange range) {
  if (!is_kernel_client() || holder == nullptr) return Status::kOk;
  const bool is_superseded =
      is_superseded_write(file, *holder, open, range) || get_current_change().is_superseded;
  // Linux unlocks the written file itself only after its writes.
  return is_superseded && !has_overlapping_lock(file, *holder, range) ? Status::kIo : Status::kOk;
}

void KernelClientGuard::record_write(FileState& file, LockRange range) {
  const Holder* writer = file.find_holder(compound_.get_client());
  supersede_range(file, writer, range);
  if (!compound_.get_server().kernel_clients.has_peer_groups) return;
  const auto& attempt = compound_.progress.pending_change;
  const LeaseTime start_time = get_current_change().start_time;
  for (const auto& [client_serial, holder] : file.holders) {
    if (!holder->client->is_linux) continue;
    const std::scoped_lock lock{holder->client->mutex};
    supersede_pending_writes(
        compound_.get_server(), *holder->client, {file.id, range}, start_time,
        attempt && holder.get() == writer ? std::optional{attempt->key} : std::nullopt);
  }
}

Status KernelClientGuard::check_lock(const FileState& file, std::string_view owner,
                                     const HeldLock& lock) {
  if (!is_kernel_client()) return Status::kOk;
  const uint64_t key = make_request_key(file.id, owner, lock.range);
  if (const std::scoped_lock client_lock{compound_.get_client().mutex};
      !admit_lock(compound_, key)) {
    return Status::kGrace;
  }
  return is_downgrade(file, lock) ? wait_for_earlier_changes(key) : Status::kOk;
}

Status KernelClientGuard::check_unlock(const nfs::Stateid& stateid, LockRange range) {
  if (!is_kernel_client()) return Status::kOk;
  return wait_for_earlier_changes(
      make_request_key(compound_.current.file_id, view_bytes(stateid.other), range));
}

Status KernelClientGuard::wait_for_earlier_changes(uint64_t key) {
  ServerState& server = compound_.get_server();
  Client& client = compound_.get_client();
  KernelClientState& state = client.kernel;
  std::unique_lock lock{client.mutex};
  if (has_several_connections(state.arrival_order) || state.unlock_drain_serials.contains(key)) {
    // The peer groups drain it meanwhile.
    const bool is_drained_in_peers = is_drained_in_peer_groups(server, client, key);
    lock.unlock();
    if (!is_drained_in_this_group(key) || !is_drained_in_peers) return park_until_next_tick();
    lock.lock();
    state.unlock_drain_serials.erase(key);
    state.unlock_drain_ids.erase(key);
    return Status::kOk;
  }
  // An unlock has either entry from the attempt that found no request missing.
  if (!state.unlock_start_times.contains(key) && !state.unlock_drain_ids.contains(key) &&
      !compound_.progress.was_parked && !have_earlier_requests_arrived(compound_, key)) {
    return Status::kDelay;
  }
  if (is_drained_in_peer_groups(server, client, key) && admit_unlock(server, client, key)) {
    state.unlock_drain_ids.erase(key);
    return Status::kOk;
  }
  lock.unlock();
  return park_until_next_tick();
}

bool KernelClientGuard::is_drained_in_this_group(uint64_t key) {
  ServerState& server = compound_.get_server();
  Client& client = compound_.get_client();
  std::unique_lock lock{client.mutex};
  auto& serials = client.kernel.unlock_drain_serials;
  if (!serials.contains(key)) {
    if (serials.size() >= kMaxUnlockDrainCount) serials.erase(serials.begin());
    serials[key] = request_drain(server, get_fence_id(client));
  }
  const uint64_t serial = serials.at(key);
  lock.unlock();
  return settle_drain(server, get_fence_id(client), serial, server.options.lease);
}

Status KernelClientGuard::wait_for_registration() {
  KernelClientRecords& records = compound_.get_server().kernel_clients;
  if (!records.has_unregistered_hosts || !is_kernel_client() ||
      is_host_registered(records, get_fence_id(compound_.get_client()))) {
    return Status::kOk;
  }
  return park_until_next_tick();
}

Status KernelClientGuard::park_until_next_tick() {
  if (!try_park(compound_)) return Status::kDelay;
  ServerState& server = compound_.get_server();
  server.timers.add_timer(server.get_lease_time() + kTickInterval,
                          [parked = compound_.shared_from_this()](EventContext& context) {
                            wake_compound(context, parked);
                          });
  return kSuspended;
}

void KernelClientGuard::record_lock_change(FileState& file, std::string_view owner,
                                           const HeldLock& lock, bool is_reclaim) {
  if (!is_kernel_client()) return;
  record_lock_user(compound_);
  if (!is_reclaim) record_downgrade(compound_, file, owner, lock);
}

void KernelClientGuard::record_reclaimed_open(Holder& holder, OpenState& open) {
  // After RECLAIM_COMPLETE no reclaim is granted, so the window never opens twice.
  if (may_rely_on_locks(compound_.get_server(), compound_.get_client())) {
    open_resend_window(holder, open);
  }
}

Status KernelClientGuard::check_reclaim(nfs::Op op, Status status) {
  ServerState& server = compound_.get_server();
  const Client& client = compound_.get_client();
  const bool is_refusal = status == Status::kNoGrace || status == Status::kReclaimBad ||
                          status == Status::kReclaimConflict;
  if (!is_kernel_client() || !is_refusal) return status;
  if (op != nfs::Op::kLock && !may_be_lock_user(server, client)) return status;
  // Linux sends no other request until it has the answer.
  if (!fence_lock_user(server, client)) return Status::kDelay;
  // After any of the three refusals it would open the file again, and resend its writes.
  return op == nfs::Op::kOpen ? Status::kIo : status;
}

bool KernelClientGuard::complete_reclaim() {
  if (!is_kernel_client()) return false;
  ServerState& server = compound_.get_server();
  const std::shared_ptr<Client>& client = compound_.session->client;
  client->kernel.resend_window.start_time = server.get_lease_time();
  record_mount_return(server, *client);
  start_lock_user_expiry(server, client);
  if (!client->recovery) return false;
  const bool has_resend_grace = may_rely_on_locks(server, *client);
  if (has_resend_grace) adopt_lost_requests(server, client);
  adopt_stored_changes(server, client);
  return has_resend_grace;
}

ResendDrains request_resend_drains(ServerState& server, const Client& client) {
  return {.serial = request_drain(server, get_fence_id(client)),
          .peer_request_id = request_peer_drain(server.kernel_clients, client)};
}

bool are_resends_settled(ServerState& server, const Client& client, ResendDrains drains,
                         Duration timeout) {
  return settle_drain(server, get_fence_id(client), drains.serial, timeout) &&
         is_peer_drain_confirmed(server.kernel_clients, get_fence_id(client),
                                 drains.peer_request_id);
}

}  // namespace rangefs
